# 3336: `import` closed only the newest copy

**Found by** a tester of the clients and connectors. Release 0.2.0 has it too.

**Showed.** A file was imported, changed and imported again. After `chmod 600` of the source and a third run, a stranger still read the first copy with `--at`.

**Cause.** Each run saved a new file in place of the old copy, and a `chmod` closes only the past of its own file.

**Fix.** A run saves the next version of the copy that is there, as `put --replace` does.

**Cost.** A copy keeps its inode number. One that is a hard link, or whose owner has changed, is still replaced, after it has been closed as far as the source is at that time. From then on it is a removed file, which security.md says is judged as it last was.

**Test.** `3336-import-leaves-older-copies-open.py`.
