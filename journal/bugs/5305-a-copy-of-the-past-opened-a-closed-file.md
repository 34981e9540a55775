# 5305: a copy of the past opened a file that had been closed since

**Found by** the review of b8b6e82a.

**Showed.** A file was 644, and is 600. `cp --at`, `get --at`, `export --at` and Python's `at=` all made copies of mode 644.

**Cause.** The rule that the past is closed by the present was the server's and `restore`'s. Each command copied the old mode by itself.

**Fix.** All ask `Client::access_of_copy`, which in a view of an earlier time gives what a restore would. `export` lists each entry that it has narrowed. `get --unfinished` is narrowed by the file that the version was written for. `backup get` has no present to ask.

**Cost.** With `--at`, one more lookup and one more call for each file. Copies of the present ask nothing more.

**Test.** `tests/regressions/export/5305-*.py`.
