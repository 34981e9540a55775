# 4430: a held read could list a moved directory as it never was

**Found by** the author of [held batches](../held-batches.md), by reading, minutes after they landed in `cb56f8e3`. No release has it, and no test or benchmark had shown it.

**Showed.** In the primary, a listing of `/new` was empty, although the directory had been given a file before it was moved there. Both writes overlapped the read, but no order of the three explains the answer.

**Cause.** A read used to find its path first and be confirmed afterwards. So the replica had the intent of the move that made the path, and all before it. A held read is confirmed first. If the node then learnt a newer path from the coordinator,
while its replica of the shard lagged, the read joined a path from after the move to rows from before the save. The shard's check of paths only looks for moves *after* a path's time.

**Fix.** A read counts an earlier confirmation only if its replica's safe time has reached the newest link of its path (`is_path_older_than_replica`). Otherwise it asks anew. A handler that reuses the port's confirmation goes by the same rule.
Other regions were never affected, since a read there waits until its replica has reached the read's time.

**Cost.** One atomic load for a read by path, and a second round trip for a held read of a directory that is younger than its shard's last seal.

**Tests.** `read_port::a_held_read_never_finds_a_moved_directory_without_what_it_had_before_the_move`, which fails on each of its seeds with the planted `ConfirmBeforeNewPath`.
