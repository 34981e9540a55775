# 923: on a mount, `restore` of a directory guesses what its removal took

**Showed.** Fifteen ways to remove a tree on a mount were run, each followed by `restore`. All gave the right tree if no file had been removed from it in the 30 s before. If one had, GNU's and BusyBox's `rm`, `find`, `mv`, `git clean`, `shutil.rmtree` and Go's `os.RemoveAll`
still did. After `rsync --delete`, Perl's `rmtree`, Node's `fs.rm` and a loop over `os.walk`, that file came back too. And by [781](781-restore-after-two-removals.md)'s rule, what an interrupted program other than `rm` had removed is left out, if over 30 s pass before the rest goes.

**Cause.** A mount sees only single calls. See [206](206-restored-directory-has-too-much.md).

**No guess** is right in both cases. Take a process that lists a directory, removes its first file and ends, and a second that later removes the rest and the directory. If the first was an `rmtree` that Ctrl-C ended, the file must come back.
If it was a job that drops the oldest part of a data set, the file must not (206). The mount gets the same calls from both.

Counting a listing that was closed as the start of a removal would mend the four programs above, when they run to their end. But a second run of one that was interrupted would then leave out the first run's files, which now come back if it follows within 30 s.
Marking its removals instead would bring back what a program removed on purpose just before its own `rmtree`, which is now left out. A file too many is the lesser harm, so neither was done.

**Fix.** The guess is no longer silent, and no longer goes by a program's name. `restore` prints the instant that it has used and names the removals that it has left out, and
`restore --at` takes a directory. `emptying.rs` is gone.

- *Nothing in its place* was the first plan: every removal on a mount would go by pauses alone. Then `rm d/old; rm -r d; restore d` brings `old` back, which is 206 again, in the commonest case.
- *The first removal by the process that calls `rmdir`* needs no listing, but an interrupted `rm -r` and a second one at once would lose the first's files.
- *Chosen:* `fs/listers.rs`, a bounded cache of when each process last listed each directory. It counts closed listings too, which mends `os.walk`. The price is the one named above: what a process removed on purpose
  from a directory that it had listed comes back, if the rest goes within 30 s.

Two runs of `rm -r` on a mount that are over 30 s apart no longer count as one, since only the name `rm` told them from a job that drops old files. The first run's files are named in the output.
`tidewater rm -r` stays exact by its marks. One atomic detach of the subtree was not built: it would need purging to walk trees.

**Test.** `923-restore-guesses-what-a-removal-took.py` asked for a right guess in both cases. It still does for `os.walk`. For the interrupted run it asks that the tree is that of the printed instant, that the missing file is named,
and that `--at` brings it back. The two cases of `781-restore-after-removals-on-a-mount.py` that interrupt an `rm -r` no longer wait 32 s before the second run.
