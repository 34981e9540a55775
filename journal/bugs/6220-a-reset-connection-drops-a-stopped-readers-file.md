# 6220: one reset connection drops a stopped reader's file

**Open.** It came with [naming a file within its lookup](../naming-in-the-lookup.md), and breaks H8, which that change had to keep whole.

**Found by** its author, who first recorded it as a cost. A script then showed it on real processes.

**Shows.** Twelve Python readers stop as their opens return, and their connections to one of three metadata nodes are ended. Seven lost their removed files. None did without the reset, and none on b8b6e82a.

**Cause.** A list went over connections to two nodes, and each dropped it at its own hang-up. A slot has only the connection to the node that answered the lookup, and the others take that node's word for the client's end.

**Why the change stays for now.** Without it a cluster that is larger than its memory fails calls at half of the rate. This loss needs a stop within 250 ms of the open that outlasts the retention period, and a reset of both connections lost the file before too. It must be mended, or the change undone, before a release.

**Options, by reasoning.** None was built.

| Option | Against |
|---|---|
| A hang-up voids no name that has rested | A reader that is stopped and then killed keeps its room until `region_grace`, against H5 |
| The client says which peer has its second connection, and names go there first | Batches by destination, and a slow peer delays every open |
| **Left to try:** a connection says once which process it belongs to, and a slot's id has that. A hang-up voids a name only when no node of the set has a connection of that process | A client needs two connections to the set before it uses a slot, and the question for serials needs a new reply. No call gets dearer |

**Test.** `storage/6220-reset-connection-drops-a-stopped-readers-file.py` is expected to fail.
