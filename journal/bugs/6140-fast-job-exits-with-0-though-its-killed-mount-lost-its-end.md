# 6140: a fast job exits with 0 though its killed mount has lost the end of its output (open)

**Found by** the work on [4167](4167-a-job-exits-with-0-though-its-last-lines-are-lost.md), of which it is the rest.

**How it shows.** A job prints over 4 MiB within two seconds, its mount is killed, and it exits with 0. The file has only the first 4 MiB of those. No client can move it, if it is an output, and no mount with that spool if it is a log.
The same goes for what is written under a lock, or while the spool is full.

**Why it is left.** A stream that grows so fast is sent from memory, and need not fit in the spool. To note every byte first would limit it to the speed and the size of that disk. Lines that were written under a lock must not be saved by the next mount, after another holder's.

**Read again, and not built.** To drop the test of the length in `note_write` is not enough: a note covers only bytes that are in the spool's file, and a long stream's are in memory or in spans under way. Each would have to be written through to the spool, and the note renewed
as spans are stored. That still leaves a lock and a full spool, where only a save for each write would help.

**Test.** `6140-fast-job-exits-with-0-though-its-killed-mount-lost-its-end.py`, an expected failure.
