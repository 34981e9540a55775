# 2701: after `admin replace`, a quota erased open files

**Found by.** A tester of the core.

**Showed.** Two running metadata nodes were replaced and left on. Then 4 and 5 of 6 readers got `EIO` once a write had taken their files' room.

**Cause.** A client went on naming its open files to the node that it had last told, for as long as that was connected. A purge asks only the nodes of the map.

**Fix.** A client turns to another node once its own has left the map. For 9 s after a node leaves, nothing is collected, as after one falls silent.

**Options that lost.** Having the old node hang up would rest on its hearing of its own removal. It was not built.

**Cost.** Purged blocks stay 9 s longer after a replacement. A client that is stopped throughout cannot turn to another node.

**Test.** `2701-quota-erases-open-files-after-admin-replace.py`.
