# 5515: a name with a line feed forges a line of `watch`

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** A new file's name adds a line which says that another file was removed (Z1). `--json` is right. Two lesser faults were seen with it: `fs.watch` ends in silence after any exception, and each thread that waits in it takes the GIL 20 times a second, as in 6028.

**Cause, by reading.** `cli/src/watch.rs` prints names as they are. `fs.watch` is a generator.

**Fix left to try.** Escape control characters in the text form, and make the watch an iterator class.

**Test.** `5515-name-with-a-line-feed-forges-a-line-of-watch.py` is expected to fail. It checks only the forged line.
