# A `mv` on another machine published a failed stream

**Found by** a tester of the fixes.

**How it showed.** `job > tmp` saved its first half and failed with the second. `mv tmp final` on another machine replaced a good file by that half.

**Cause.** Only the mounts of the job's spool knew of the failure.

**Fix.** The mount marks the file in the cluster, and the writer's close or exit waits for that. The shard refuses to move or link a marked file, whoever asks. Appends and updates keep the mark, and an overwrite ends it. The shard sets none if another writer has overwritten the file meanwhile, and the mount asks for none if the stream has left an earlier file's bytes untouched.

**Options that lost.** Neither was built. An extended attribute would show in listings and be copied. Marking every stream until its close would also cover a stream that waits in a cut, but a running job's output could then not be moved.

**Cost.** A field in the entry, so it needs `finalize`. The refusal is `EPERM`, which old clients know. A machine that is cut off cannot set the mark, so other machines can still move the start of a stream whose rest waits. That is [3161](3161-a-mv-elsewhere-publishes-a-cut-off-stream.md).

**Test.** `2595-mv-on-another-machine-publishes-a-failed-stream.py`.
