# 2121: after a long outage of one set, `promote` finds no consistent cut

**Found by.** The review of f470ff93, in the documents.

**Showed.** One set of the primary is out of the survivors' reach while another takes many writes. The primary is then lost, and `promote` wants `--accept-damage`.

**Cause.** A learner holds back what lies beyond its region's tide mark only until its memory or its log is full, or it needs a snapshot.

**Given up.** A learner must store nothing beyond the mark, or keep the old state beside the new, or the uneven cut must be taken.

- *Store nothing beyond the mark.* This was built, in the commit "Try learners that store nothing beyond their tide mark". The test of this bug then passed. But a region that had been away for long never caught up, and six of the nine tests of absent regions that we ran failed. The mark moves only once every group has, a group that is far behind moves only by storing a snapshot, and so each waited for the others.
- *Take the uneven cut without asking.* It is consistent if the set was really down. But the survivors have stored the same if it was only cut off from them, and took part in a move. `an_uneven_cut_can_tear_a_move_so_it_takes_the_operators_word` does that, and the file ends up in two directories.
- *Keep the old state too.* This was not built. It takes a new format, and room for a second copy of every group on every learner. The cut that it offers lies at the start of the outage, and gives up every write of the sound sets since, which `--accept-damage` keeps. So the operator would still have to choose.

The refusal is true, and the flag loses nothing that a survivor has.

**Test.** `a_promotion_finds_a_cut_after_a_snapshot_has_overtaken_the_other_groups` is expected to fail. It used to assert the refusal before the promise, so that no fix could have passed it.

**Now a limit.** It gives no wrong answer, and the argument above holds. So it is in [limits.md](../../docs/limits.md), and its test demands what that page says ([why](../refusing.md)).
