# 2544: a write with `at` replaces the present file

**Found by** a tester of the clients.

**How it showed.** `pipe_file(path, data, at=time)` succeeded.

**Cause.** It dropped the options that it did not know.

**Fix.** Every writing call that takes options honours `at`, and so raises `PermissionError`.

**Options that lost.** Refusing all unknown options would break the libraries that pass their own.

**Cost.** None.

**Test.** `2544-python-write-with-at-replaces-the-present-file.py`.
