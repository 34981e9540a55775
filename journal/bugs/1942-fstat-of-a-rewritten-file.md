# `fstat` of a rewritten file gives `ESTALE` to a thread that has opened it again

**Found by** the review of f470ff93, from the pages of 328 and 799. Its mended part is now [3106](3106-fstat-of-an-idle-reader-gave-estale.md), and the rename that blames its target is [3107](3107-an-untraced-rename-blames-its-target.md).

**How it shows.** A thread keeps an old version open without reading, polls it with `fstat`, and also opens the name again. Its third `fstat` gives `ESTALE`.

**Cause.** Those are the very calls of GNU `tail -F`. That takes a name which keeps its inode number for the same file, and only an error makes it start again.

**Given up.** The two programs make the same calls, and one needs the error, so no rule of the mount can serve both. A new inode number for each rewrite would need no error, but SQLite refuses a database whose number has changed.

**`ESTALE` from `open` under racing rewrites** was the third part of this number. It comes from [an early page](../file-versions-on-a-mount.md), and was never run again. f470ff93 already lets such an open succeed, and leaves the conflict to its later calls.
I got none in about 32,000 opens with ten sets of flags: as root and as a user, from the primary, from afar and with `--cache`, while another mount rewrote, replaced, moved and removed the file. `an_open_succeeds_whatever_another_mount_does_to_the_file_meanwhile` demands that.

**Test.** `1942-fstat-beside-a-new-open-gives-estale.py`, which is expected to fail.

One full run of the tests did give a writer of `racing_replacements_never_mix` `ESTALE`. The likely cause is [3420](3420-a-new-mounts-first-release-was-overtaken.md), which is mended.

**Now a limit.** It gives no wrong answer, and the argument above holds. So it is in [limits.md](../../docs/limits.md), and its test demands what that page says ([why](../refusing.md)).
