# 1050: former founders that lost their journals founded their group again

**Showed.** In the consensus crate's simulated cluster, as in [1019](1019-former-voters-brought-back-their-group.md), but the stores' journals held all that had been written since the founding.
The three former voters elected a leader of an empty group, beside the real one, with no leave to found it.

**Cause.** A founder whose store has no state starts from the founding state. The fix of 1019 took only a later state beside an emptied log for a loss.

**Fix.** The founding state counts too. A founder's own log never ends before that state, so only a replica that was dropped has both.

**Test.** `nor_do_they_found_it_again_if_their_journals_had_everything`.
`a_group_needs_no_operator_wherever_all_nodes_stop_in_its_move` checks that neither fix makes a healthy group wait.

**Cost.** None.
