# 4002: Python's recursive copy skipped a file that was renamed meanwhile

**Found by** a study of the open bugs.

**Showed.** `fs.copy(recursive=True)` raised nothing, and its copy lacked a file that had been in the tree all along.

**Cause.** fsspec lists the tree, copies by name, and by default ignores `FileNotFoundError` in a recursive copy.

**Fix.** The default is to raise. We then read every method that the file system and its mapper inherit, for the same kind of fault:

| Call | What it did | Now |
|---|---|---|
| recursive `copy`, `get`, `cat`, `put` | dropped a missing source from a list | raises |
| recursive `put` | left out the contents of a local directory that it could not list | raises before it copies |
| `find`, `ls`, and so `copy` | showed a directory as empty, or as its own entry, if it took the name between two reads | answers for one instant |
| `du` | asked for each listed file's size by name, and failed after a rename | sums one listing |
| `walk(on_error=...)` | did not report a directory that had gone | reports it |
| a mapper's `clear` | left a key that was renamed meanwhile | lists again |

`get`, `cat`, `mv` and `rm` already raised for a listed file that had gone, and `glob` is one listing.

**Option that lost.** To read the whole source at one instant, as `tidewater cp -r` does, would succeed where this raises. It needs a second, frozen file system inside each of fsspec's calls, and a copy that outlasts the retention would begin to fail.

**What remains.** Files are read by name, so names that are swapped meanwhile give the bytes that they have when they are read, as with a local `cp -r`. Several sources are listed one after another. By default `walk` leaves out a directory that has gone, as `os.walk` does.

**Tests.** `4002-recursive-copy-skips-a-moved-file.py`, and `python/tests/test_races.py`, of which 15 cases failed before.
