# 923: on a mount, `restore` of a directory guesses what its removal took

**Showed.** Fifteen ways to remove a tree on a mount were run, each followed by `restore`. All gave the right tree if no file had been removed from it in the 30 s before. If one had, GNU's and BusyBox's `rm`, `find`, `mv`, `git clean`, `shutil.rmtree` and Go's `os.RemoveAll`
still did. After `rsync --delete`, Perl's `rmtree`, Node's `fs.rm` and a loop over `os.walk`, that file came back too. And by [781](781-restore-after-two-removals.md)'s rule, what an interrupted program other than `rm` had removed is left out, if over 30 s pass before the rest goes.

**Cause.** A mount sees only single calls. See [206](206-restored-directory-has-too-much.md).

**No fix is possible** that is right in both cases. Take a process that lists a directory, removes its first file and ends, and a second that later removes the rest and the directory. If the first was an `rmtree` that Ctrl-C ended, the file must come back.
If it was a job that drops the oldest part of a data set, the file must not (206). The mount gets the same calls from both.

Counting a listing that was closed as the start of a removal would mend the four programs above, when they run to their end. But a second run of one that was interrupted would then leave out the first run's files, which now come back if it follows within 30 s.
Marking its removals instead would bring back what a program removed on purpose just before its own `rmtree`, which is now left out. A file too many is the lesser harm, so neither was done.

**Test.** `restore-guesses-what-a-removal-took.py`. `get -r --at` gives the tree of an exact time.
