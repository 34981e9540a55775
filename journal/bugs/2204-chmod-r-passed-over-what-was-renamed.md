# 2204: `chmod -R` passed over what was renamed

**Found by.** The review of f470ff93.

**Showed.** A directory that was renamed within the tree meanwhile kept all its files open, and the exit code was 0. `chown -R` has the same code.

**Cause.** Entries were named by their paths, and "not found" was taken for "needs no change". Each directory was also listed at its own time, so an entry that moved to one that had been listed was never seen.

**Fix.** The tree is listed at one instant, and directories are named by their ids. A file that has lost its name by the time of its change is looked for by its inode in another pass. After eight passes it is named, and the exit code is 1.

**Options that lost.** Neither was built. Going over the tree until nothing needs a change never ends beside a job that makes files. Reporting each "not found" would fail whenever a temporary file goes.

**Cost.** One more listing of the tree if a file went away meanwhile, and a lookup a file for a symbolic mode. A directory that is moved out of the tree during the command is still changed, as with coreutils.

**Test.** `permissions::a_tree_is_changed_whole_while_its_entries_are_renamed`, `2204-chmod-r-passes-over-what-is-renamed.py`.
