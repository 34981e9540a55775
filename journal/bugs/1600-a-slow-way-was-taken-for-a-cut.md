# 1600: a slow way to the primary was taken for a cut

**Showed.** In audit seed 590008, 12 s after a cut had healed, the west refused writes for 8 s and granted a shared lock beside another mount's exclusive one. In 590002 the north went on refusing for 130 s after its heal.

**Cause.** A node called the primary unreachable when none of its own reports had been answered within 1.5 s. It threw late answers away, and took `Busy` for silence. Nor did it count that the leaders were reaching it all the while, on connections that they had dialed.

The slow way was most likely the relay of `dev up`, which had been given one thread for each dialing region a few hours earlier. In that audit the thread needs 10% of a core, and up to 16% after a heal. At a load of 300 to 590 on 24 cores it gets less.
The records cannot show that. But with that thread alone starved after a heal, the old binary said "unreachable" to 15 writes of 15.

The mount made it worse. It granted a reader's lock unasked after any failure but `Busy`, so also after a mere timeout, and in the primary itself.

**Fix.** [telling-slow-from-cut-off.md](../telling-slow-from-cut-off.md).

**Test.** The five in `simulated/slow_ways.rs`. The mount's own rule has no new test.

**Changed tests.** Script 1024 gave the region 6 s to reach the unasked grant, which now takes that long. It first takes a lock on another file, which returns once the cut is known. Its assertions are the same.
`verification_excuses_refusals_only_for_a_while` got its refusals by dropping only the reports. It now drops them for 30 s longer before it begins, and asserts the same.

**Cost.** The first shared lock in a cut waits for 6 s, where it waited for 1.5.
