# 5307: `remove` dropped the kept blocks of a stopped node

**Found by** the review of b8b6e82a.

**Showed.** After a restart of the registry's leader, `drain`, `remove` and `retire-region` said that a stopped node could be switched off, with blocks that a backup needed.

**Cause.** The registry has the kept bytes only from heartbeats, and shows an empty report where it has none. The commands took that 0 for an answer.

**Fix.** They ask the nodes. A disk that does not answer may keep some, unless the region's other nodes, the registry and the nodes' files beside the cluster file have something to say, and none has `keep_erased`. What a drained disk has yet to erase counts as kept. `retire-region` looks again after its hand-over.

**Rejected.** Refusing every silent disk: each cluster without backups would need `--drop-kept` to remove a dead node.

**Left.** If a whole region is silent since before the registry's start, and its setting was made only on its machines, the files beside the cluster file mislead. The registry would have to log the setting. `df` still shows 0 kept for a silent disk.

**Cost.** A dead node in a keeping region always takes `--drop-kept`.

**Test.** `tests/regressions/backup/5307-*.py`. `commands/5307-*.py` runs the commands that give a verdict with each node silent in turn. It cannot fail single calls, which are inside TLS.
