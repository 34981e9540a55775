# 2121: after a long outage of one set, `promote` finds no consistent cut

**Found by.** The review of f470ff93, in the documents.

**Showed.** One set of the primary is out of the survivors' reach while another takes many writes. The primary is then lost, and `promote` wants `--accept-damage`.

**Cause.** A learner holds back what lies beyond its region's tide mark only until its memory or its log is full, or it needs a snapshot.

**Given up.** Three ways were thought through, and none was built:

- *Learners stop at that limit.* There is then always a cut, at the start of the outage. But it gives up every write of the sound sets since, which `--accept-damage` keeps today, and none of those files would be copied to another region meanwhile. That loses more confirmed data than it saves.
- *Take the uneven cut without asking.* It is consistent if the set was really down. But the survivors cannot tell that from a set that was only cut off from them, and took part in moves.
- *Learners log how to undo what they store beyond the mark.* The operator could then choose either cut. It takes a new format, room without a bound, and a second copy of each group that gets a snapshot.

The refusal is true, and the flag loses nothing that a survivor has.

**Test.** `a_promotion_finds_a_cut_after_a_snapshot_has_overtaken_the_other_groups` is expected to fail.
