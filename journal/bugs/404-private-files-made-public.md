# 404: replacing or copying a private file made it public

**Showed.** `put --replace -` and Python's mode `w` turned 600 into 644. So did Python's `cp` and `put`, and `get -r` turned 700 into 755.

**Cause.** Modes were constants, and no umask was applied.

**Fix.** `client/modes.rs`. A new file or directory has its source's mode, less the umask. A file that is replaced keeps its own (see 327), less the rights of any class that could not read the source. The shard does that in the same step as the save.

**Test.** `404-replacing-a-private-file-makes-it-public.py`, `404-copies-of-private-files-are-public.py`, `transfers::a_copy_is_no_more_open_than_its_source_or_than_what_it_replaces`.

**Cost.** `get -r` reads the attributes of each directory. As with `cp`, a file that is replaced no longer gains the bits of its source.

**A hole.** Python's `get` left a local file that was there as open as before. It now closes it as the command does: `test_get_closes_the_file_that_gets_private_bytes`.

**More holes**, each with a test in `transfers`, or the last in `library`.

- `get` kept the bits of a local file, but gave it the caller's owner and group. So 640 opened it to another group, and 600 shut out its owner. It now keeps the group and the access control list (the list has no test), or else
  gives the group no more than others. Root also keeps the owner, if that user owns the source or all may read it.
- Root's `put --replace` of a private file onto one that a stranger had planted in a sticky directory gave the stranger the bytes. There the file is now replaced by another, which its lock does not cover.
  The older test kept an owner in the root directory, which is sticky. It now does the same in a plain directory.
- `restore --at` copied the bytes of a private version into a later version that all could read. It now replaces that file by one with the old permissions.
