# 3361: a pipe or socket that was made and removed blocked `rejoin --export`

**Found by.** A tester of the operator's tools. 0.2.0 exported no replaced versions, and did not have it.

**Showed.** After the cut, a job in the lost region made and removed a FIFO. The export said that a file could not be read, and the region could rejoin only with `--lose-files`.

**Cause.** Every version that had ended was opened in order to copy it, whatever its type.

**Fix.** A special file gets its line in the manifest, and is not opened. That costs nothing.

**Test.** `3361-a-removed-socket-blocks-the-export.py`.
