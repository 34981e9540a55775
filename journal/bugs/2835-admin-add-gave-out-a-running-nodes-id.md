# 2835: after a restore, `admin add` gave out a running node's id

**Found by.** A tester of restores, by reading.

**Showed.** Two nodes were added after a backup. After the restore, the next `admin add` issued the first one's id again, and removed the second one's configuration.

**Cause.** A node's id came from the ordinal of the map that added it, and a restore takes the ordinals back. And every command removed the file of each node that its map lacked. By reading, a slow command did that to a node that was added meanwhile, too.

**Fix.** `admin add` passes over every id for which the deployment has issued a credential. A node's file is removed only by the command that removes that node, or once its region is retired.

**Options that lost.** Random ids would need no record, but an epoch has too few bits for them to be safe in a large fleet. It was not built.

**Cost.** A node that is removed from another copy of the deployment's directory leaves its file in this one.

**Test.** `tests/regressions/commands/2835-admin-add-after-a-restore-gives-out-a-running-nodes-id.py`.
