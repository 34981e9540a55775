# 2840: one hung disk kept its node from starting

**Found by** the review of f470ff93, by reading.

**Showed.** With a FIFO in the place of one disk's segment, the node's other disk did not serve a minute after its start.

**Cause.** The start waited for every disk to open.

**Fix.** Once one disk is open, the node starts when no other has opened for 15 s. The rest join when they have.

**Cost.** A disk that is that much slower than the others counts as missing meanwhile.

**Left.** The node still waits if even opening a disk's top directory hangs.

**Tests.** `2840-one-hung-disk-keeps-its-node-from-starting.py`.
