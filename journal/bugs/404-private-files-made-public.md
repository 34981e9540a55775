# 404: replacing or copying a private file made it public

**Showed.** `put --replace -` and Python's mode `w` turned 600 into 644. So did Python's `cp` and `put`, and `get -r` turned 700 into 755.

**Cause.** Modes were constants, and no umask was applied.

**Fix.** `client/modes.rs`. A new file or directory has its source's mode, less the umask. A file that is replaced keeps its own (see 327), less the rights of any class that could not read the source. The shard does that in the same step as the save.

**Test.** `replacing-a-private-file-makes-it-public.py`, `copies-of-private-files-are-public.py`, `transfers::a_copy_is_no_more_open_than_its_source_or_than_what_it_replaces`.

**Cost.** `get -r` reads the attributes of each directory. As with `cp`, a file that is replaced no longer gains the bits of its source.

**A hole.** Python's `get` left a local file that was there as open as before. It now closes it as the command does: `test_get_closes_the_file_that_gets_private_bytes`.
