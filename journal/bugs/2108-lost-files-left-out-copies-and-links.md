# 2108: `lost-files` left out copies and links

**Found by.** The review of f470ff93.

**Showed.** Of a file and its copy, and of two links, all unreadable, only one each was named. `retire-region` and `check` went by the same list.

**Cause.** A check kept one path for each record, and looked in a snapshot only for a file's own id.

**Fix.** `Findings::names` has every entry that has some of a record's bytes, by its directory's id and its name. In snapshots the extents of appends, copies and links count too. If a shard could not be read to its end, the command says "retry".

**Cost.** `check` repeats a problem for each name. If anything is wrong, it reads the extents of each appended or copied file in a snapshot.

**Test.** `tests/regressions/regions/2108-lost-files-leaves-out-copies-and-links.py` and `2109-lost-files-leaves-out-names-that-are-not-utf8.py`.
