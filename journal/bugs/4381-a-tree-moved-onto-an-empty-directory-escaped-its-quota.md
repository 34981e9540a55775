# 4381: a tree that was moved onto an empty directory escaped its quota

**Found by** a tester of quotas.

**Showed.** After `mkdir /team/data`, `mv /data /team/` took a quota of 1,000 bytes to 5,000. With the name free it was refused.

**Cause.** The rules charge a move for its name, and the leader adds what is below a directory. A move onto an empty directory adds no name, so the charge was dropped as empty before anything was added to it.
For the same reason the move did not wait to be counted ([4261](4261-a-slow-move-into-a-quota-was-confirmed-uncounted.md)).

**Fix.** A directory's charge keeps each quota that it enters, even at zero. The rules demand a grant for such a charge only from format level 2: an older log has those moves without one, and must replay as it ran.

**Option that lost.** To change only the leader's admission needs no test of the level. But a leader that has not yet heard of any quota relies on the rules to tell it. It was not built.

**Cost.** Such a move is now measured, so with over 20,000 directories it gives `EXDEV`, as one onto a free name does.

**Test.** `4381-tree-moved-onto-an-empty-directory-escapes-the-quota.py`. No test replays such a move from an older log.
