# 781: after an interrupted `rm -r` and a second, `restore` brought back only the second's files

**Showed.** It exited with 0, and the first run's files were purged when their retention ended. On a mount the same happened if the runs were over 30 s apart.

**Cause.** It came with [206](206-restored-directory-has-too-much.md): a directory's removal was dated by the run that finished it.

**Fix.** Each removal that `rm -r` makes below its top says so (`Bulk::Surely`), and the removed version keeps that mark. `restore` takes every marked version that is the last of its name, whichever run removed it.
A mount sets the mark for a process named `rm` that has listed the directory (`mount/src/emptying.rs`, which [923](923-restore-guesses-what-a-removal-took.md) has removed).

A mark on the directory was considered. It takes a write of its own, and is wrong once an `rm -r` has failed before it removed anything.

**Test.** `781-restore-after-two-runs-of-rm-r.py`, `781-restore-after-removals-on-a-mount.py`, and `restored_directories` in the keeper's scenarios, which interrupts a removal every 3 ms.

**Cost.** Wire, log and store: a mark in `Mutate`, in each removed version and in `RemovedPage`. A mount reads its caller's name at each listing and each unmarked removal.

**Limit.** If the directory was used again between the runs, the first run's files come back beside the new ones. That cannot be told from an `rm -r` that failed because a job was still writing, where leaving them out would lose them.
On a mount, an interrupted `shutil.rmtree` or `find -delete` makes the same calls as one that meant to remove only some files. Those removals count if no more than 30 s lie between them and the next: [923](923-restore-guesses-what-a-removal-took.md).
