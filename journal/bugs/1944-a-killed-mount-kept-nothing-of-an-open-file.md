# A killed mount kept nothing of an open private file

**Found by** the review of f470ff93.

**How it showed.** After `kill -9`, the next mount with that spool stored no unfinished version.

**Cause.** A private file's bytes were in memory, or in a file without a name.

**Fix.** One that is unsaved gets [a stream's note](980-mount-killed-while-it-saves-a-log.md) every two seconds, with a flag. The next mount takes it up only to set it aside. A save, or a write over noted bytes, drops the note.

**Options that lost.** The first version waited for a second tick, to spare short-lived files, which can miss a file that is three seconds old. A note before each `write` returns would keep every byte, but would send all writes through the spool's disk. It was not built: no such byte is confirmed, and its writer's close fails.

**Cost.** Such a file takes a descriptor and room in the spool, and its calls wait if that disk then hangs. The last two seconds are not kept. Nor is a file that is being written over, that its writer may not read, or for which room or descriptors are short.

**Why that breaks no promise.** None of those bytes was confirmed, and their writer's next call gives `ENOTCONN`. E6 is about a killed writer, and a save that is refused or loses a race. For a killed mount the manual of f470ff93 promised no unfinished version at all.

**Test.** `1944-killed-mount-keeps-nothing-of-an-open-file.py`.
