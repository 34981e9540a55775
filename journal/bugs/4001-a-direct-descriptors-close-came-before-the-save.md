# 4001: the close of an `io_uring`'s direct descriptor returned 0 before the save

**How it showed.** A program wrote through a direct descriptor and closed it. Its mount died, and the file was gone. And a writer's death was saved like a close, which was a part of [1935](1935-a-killed-writer-leaves-half-a-file.md).

**Cause.** Such a close sends no flush, only a release, for which it does not wait. No rule for that release can be right.

**Fix.** The mount refuses with `EOPNOTSUPP`. An open to write by a ring's worker is refused if any ring of its process has a table of files, or if no ring can be seen. A ring's change through an open file is refused if its process has no descriptor of the file left.
Synchronous writes need no close, so they pass, unless the open creates or truncates.

**Options that lost.**

- Refusing only the first write leaves a create or a truncation, whose close has the same fault.
- Letting appends pass, as first planned, leaves their close returning 0 before the save.
- An ordinary open has reserved a descriptor while it waits, and `/proc` shows how many are reserved. But a thread in `accept` has reserved one too, and a direct create then passed for an ordinary one.
- Refusing every ring's open would stop Node and Tokio, whose rings have no table ([340](340-io-uring-open.md)).

**Cost, and what is left.** An ordinary open through a ring is refused too if the process has a table. Each open to write by a ring reads the process's descriptors. A registered descriptor is not refused while the process has another open of the same file, whose close then saves both.

**Test.** `4001-io-uring-close-succeeds-before-the-save.py`. It replaces the scripts of 333, 703, 983, 1090, 1091, 1180 and 1225 that demanded a save at the release.
