# A hung spool stopped the whole mount

**Found by** the review of f470ff93.

**How it showed.** With the spool's file system frozen, eight `echo line >> log` stopped `cat` of an unrelated file.

**Cause.** The mount made, linked, removed and briefly wrote spool files on the few threads that serve all calls.

**Fix.** All of that runs on other threads, of which the spools' reads and writes take at most 64. A removal runs in the background, and the same draft's next note, next file and end wait for it. The making of a file gives up at the timeout, so a log is then saved without a note.

**Options that lost.** Giving up on a note that is being written would let it land after its lines were saved, and the next mount would save them again. It was not built.

**Cost.** A change of threads for each short read or write of the spool, and for each rename. On a very busy machine, random writes of 4 KiB took 290 and 430 µs in a test build, against 240 in a release build of before, which bounds it only roughly. Calls on a draft that already has a file in the spool wait for as long as the disk hangs.

**What is left.** That wait breaks P6c, and is [3108](3108-a-spooled-file-hangs-with-its-spool.md).

**Test.** `2303-hung-spool-stops-the-whole-mount.py`.
