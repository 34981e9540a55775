# 110: a snapshot overwrote a diverged region

**Showed.** `110-diverged-region-is-overwritten-by-a-snapshot.py`: once the primary's log was cut, west lost the last copy of a file.

**Cause.** A learner did not know that it had diverged, and took any snapshot that went beyond its commit index.

**Fix.** It [knows and stores that](109-diverged-voter.md), and takes no offer. One that was away until the log was cut sees no contradicting append. So every state keeps the entries around its last 64 leaps,
and each chunk of a snapshot is checked against the receiver's committed entries before it is written. A diverged replica follows again if a leader's log turns out to have its entries, as when the right disks are put back.

**Test.** The script, and in `consensus/src/tests/divergence.rs` the cases with a short log.

**Cost.** Checkpoints and chunks carry the landmarks. A replica that is away for more than 64 leaps, and whose log is not reached, may not notice.
