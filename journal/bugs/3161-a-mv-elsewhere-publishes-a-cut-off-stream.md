# 3161: a `mv` in the primary published the start of a cut-off stream

**Found by.** The author of the fix of [2595](2595-another-machine-published-a-failed-stream.md), which left it.

**Showed.** `job > tmp` saved its first half, and its region was then cut off. After the job's end, `mv tmp final` in the primary replaced a good file by that half. The job itself had failed. The same happened after the job's mount was killed.

**Cause.** The primary learnt that a file was only the start of a stream from a mark that the mount sent after the failure. A mount that is cut off or dead sends nothing.

**Fix.** The burden of proof is turned round. A save that more of the stream may follow takes a lease on the name, in the same step. The mount renews the lease for as long as no save has failed. The shard moves or links such a file only within a second of a renewal, and until then the mover waits, by an answer that clients of 0.2.0 already wait on. After 30 s of silence the answer is `EPERM`. A close that fails returns only once the last renewal is a second old.

The lease ends with the stream's last save, with its last close, or when the name gets another file or a rewrite. So `echo a > f` takes none, and the output of a job that is running can still be moved from anywhere.

**Options that lost.** None was built. A mark in the file's entry would follow the file into its history and its backups, and renewing it would add a version every few seconds. One lease for all streams in a directory would let one job's silence hold up the finished outputs of others.

**Cost.**

- The lease is a stored field, so it needs `finalize`.
- An open output that is idle costs one write every 2.5 s, and a move of it waits up to 1.5 s.
- If a parent still has the file open at its child's exit, as `dash` does, its own close takes one more round trip.
- The output that a job had open when its machine died cannot be renamed for 30 days, or for an hour where hundreds of leases share its shard, unless it is written anew. Nobody can know that it is whole. It can be read, copied and removed.

**What the lease does not claim.** A log takes none, since rotation must work whatever has become of its writers. A move within a second of a mount's death is decided as if it had come just before, when the job was still running. A running job's output that somebody has moved is leased again at its next save.

**Tests.** `mv-elsewhere-publishes-the-start-of-a-cut-off-stream.py`, and `mv-publishes-an-output-whose-mount-is-silent.py` for a killed mount, an outage, a link, and the moves that must still work.
