# A close moved a file's `ctime`

**Found by** the review of f470ff93, and by `git rebase` in the corpus, which failed now and then.

**How it showed.** git notes a file's times by `fstat` before it closes it. If a second ticked before the save, it took its own checkout for a local change, and stopped.

**Cause.** A draft is dated by each write, and an entry by its save. The save kept the draft's `mtime`, but only if that was under a second old, which a busy machine can exceed. Nothing kept the `ctime`.

**Fix.** A new file keeps an `mtime` that `stat` has shown, however long its upload takes, if that is [under a second old](2605-backup-missed-a-new-file.md) at the close. The mount that saves it remembers the `ctime` that it showed, and shows that for as long as the entry is the one that it saved (`ctimes.rs`).

**A failed attempt.** I first kept the `ctime` of every new file. A test that compares two mounts then failed, rightly. Now mounts differ only for a file whose writer has looked.

**The option that lost.** The save could carry the `ctime`. But an entry's `ctime` is also the date of its version in the history, so it would need a second stored date in each entry, and would work only after `finalize`. Not built.

**Cost, and what is left.** Up to 5 MiB of a mount's memory. Other mounts show the date of the save. A rewrite or an append is still dated by its save, on purpose: `make` must find it newer than all that was built from the version before.

**Why that breaks no promise.** D2 excepts what semantics.md lists, and that says that a save dates the file. Other mounts never saw the earlier date, so for them nothing moves.

**Tests.** `1922-ctime-moves-at-the-close.py`, and `a_close_keeps_the_times_that_fstat_has_shown_of_a_new_file`.
