# 2804: `test -r` says yes at the top of a snapshot that is closed to the user

**Found by.** A tester of the fix of 2213, which caused it.

**Showed.** A user who can list and read nothing there passes `test -r` and `cd`.

**Cause.** The mount checks callers itself where one mode cannot, but the kernel answers `access` from the mode.

**Open, and nothing was built.** The mount would have to take over all checks from the kernel.

**Test.** `access-says-yes-at-a-closed-snapshots-top.py`.
