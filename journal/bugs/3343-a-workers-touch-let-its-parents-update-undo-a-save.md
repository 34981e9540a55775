# 3343: a worker's touch of an inherited mapping let its parent's outdated update undo a save

**Found by** a tester of the fixes to the mount.

**How it showed.** A parent opened a counter with `O_RDWR`, mapped it, and read it by `read`. Another client saved a new value. A forked worker then read one byte of the inherited mapping. The parent's increment of the old value was saved over the new one, with no error.

**Cause.** The first touch of a mapping claims the file, and a claim moves the open file to the newest version. The fix of 3101 leaves behind the relatives that have an open of their own. Here the worker and its parent had the same open.

**Fix.** The claim moves nothing if the open has been read through, and the process that touches the page is not the one that opened it. Both then go on seeing the version that was opened, and a save gives `ESTALE`.

**Options that lost.** To move the file and leave the parent's open behind would refuse the worker's page faults too, since they come through that open. It was not built.

**Cost.** Such a worker maps the version that its parent has read, and not a newer one.

**Test.** `3343-workers-read-of-an-inherited-mapping-lets-an-update-undo-a-save.py`.
