# 2107: the export left out a snapshot's files

**Found by.** The review of f470ff93.

**Showed.** A file was saved after the cut, put in a snapshot and replaced. `rejoin --export --yes` exited with 0, and the file was gone.

**Cause.** The export walked only the live tree. Without `--export` nothing was listed at all, and nothing kept the region from taking writes after the walk.

**Fix.** `rejoin` first sends the lost region the record of the promotion, and waits until its nodes have stored that. A deposed node confirms no write, not even one that it had already let in. `cli/src/admin/rejoin/changes.rs` then finds all that the region alone has: the tree against that of the cut, snapshots by their ids, and from the rows replaced and unfinished versions and directories' attributes. The list is always printed. The command goes on only if all could be read and written, or with `--lose-files`. It shares its walk with `check`.

**Options that lost.** Going by the rows alone would be quicker, but a removal leaves no row once its retention has passed. Copying only the changed files of a snapshot would be smaller, but the survivors may since have purged the others. Neither was built.

**Cost.** `rejoin` now needs the lost region's tree to be readable, or its disks to be empty, or `--lose-files`. It reads every entry and every row even without `--export`, and copies each new snapshot whole.

**Test.** `tests/regressions/regions/2107-export-leaves-out-a-snapshots-files.py` and `2107-rejoin-gives-up-what-it-has-not-named.py`.
