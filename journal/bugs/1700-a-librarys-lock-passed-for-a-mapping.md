# 1700: a lock of the library passed for a mapping's claim

**Shows.** While a program that uses the Rust client holds a file's lock for over a second, `open` with `O_RDWR` on a mount gives `EBUSY`. It was never in a release.

**Cause.** A claim was known by covering a byte that no mount's lock covers. The library's lock of a whole file covers every byte.

**Fix.** A claim is known by ending at that byte.

**Test.** `two_minutes_of_faults_break_no_promise` and `accidents_that_outlast_every_period…` mix the library with mounts, and both failed. The tests of mappings and the audit use only mounts' locks, and had passed.
