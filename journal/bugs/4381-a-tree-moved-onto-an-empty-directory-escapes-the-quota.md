# 4381: a tree that is moved onto an empty directory escapes the quota

**Found by** a tester of the fix of [4261](4261-a-slow-move-into-a-quota-was-confirmed-uncounted.md). ec2acdd3 has it too.

**Showed.** After `mkdir /team/data`, `mv /data /team/` brought 5,000 bytes into a quota of 1,000. Such a move also returned before its tree was counted, so the mover's next save deep in it was not checked.

**Cause.** The top of the tree has no bytes, and takes a name that is counted already. So `charge` finds that no quota gains anything, and gives no charge. Only a charge has the leader measure the tree and hold back its answer.

**Open.** A directory's move should charge each quota that its source is not under, even with nothing for its top. The rules demand a grant for each charge, and old logs have such moves without one. So the new demand must go by the format level.

**Test.** `4381-tree-moved-onto-an-empty-directory-escapes-the-quota.py`.
