# An append let an outdated update undo another's save

**Found by** a tester of the clients.

**How it showed.** A process read a file, another client replaced it, and the process appended through one descriptor and updated through another. The update overwrote the other's bytes.

**Cause.** As in [2547](2547-reader-beside-an-appender.md), the append had moved the shared draft, so the update followed a version that its writer had never seen.

**Fix.** After such an append, changes through the opens that write at offsets give `ESTALE`, until a lock or a truncation. Ending the whole draft would have ended its log too. It costs nothing.

**Test.** `2548-an-append-lets-an-outdated-update-undo-anothers-save.py`.
