# 4660: a restarted leader was not dialled again

**Found by** `the_primary_goes_round_all_regions_under_load_and_no_call_fails_or_waits_for_long`, once other changes had shifted its timing. One `mkdir` took 3.06 s, where 3 are allowed.

**Showed.** In the trace, two voters named the leader four times within 0.4 s, and the client sent that leader nothing.

**Cause.** A link whose dial was refused dials again only when it is called, so that a crowd does not come back to an overloaded node unasked. And a client does not call a leader that is silent.
So a leader that had refused one dial while it restarted stayed silent, until after 1.5 s the client had a voter pass its write on.

**Fix.** A voter's hint at such a leader has the client greet it on the side, which starts a dial. A client that finds the cluster overloaded does not.

**Test.** `a_leader_that_refused_a_dial_while_it_restarted_is_dialled_again_once_it_is_named` restarts three voters, one ahead of the others. Without the fix 3 of its 24 writes take 1.5 to 1.7 s, and with it none takes over 0.97.
The first two forms of the test showed no difference: the voter that came back first always won the election.
