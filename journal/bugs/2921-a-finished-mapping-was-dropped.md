# A finished mapping was dropped if its writer died just after `munmap`

**Found by** a tester of an attempt at [1935](1935-a-killed-writer-leaves-half-a-file.md), which caused it.

**How it showed.** `munmap` returned 0, a signal came at once, and the name kept its old bytes.

**Cause.** The attempt (e4324e4f) took a pidfd of each mapper, and asked `PIDFD_GET_INFO` at the release how it had ended. That did keep a killed mapper's half from being saved. But `munmap` does not wait for its release: a program that killed itself straight after had 0 of 25 files saved, and with a millisecond in between all 25.

**Fix.** The attempt is undone. A finished file comes first, as in [1090](1090-closed-direct-descriptor-was-given-up.md).

**Options that lost.** Sparing a mapper that is seen in `munmap` during a write-back (9defe57e) saved 25 of 25. The tester still lost 16 of 75 that a second thread unmapped, and 29 of 75 whose pages had been written back before. Those send no request at all, so nothing shows whether the `munmap` or the death came first.

**Cost.** The mapping's part of 1935 stays open.

**Test.** `2921-mapping-is-lost-if-its-writer-dies-after-munmap.py`.

**Reversed** by [4161](4161-a-killed-mapper-without-a-descriptor-left-half-a-file.md). The test now also accepts an unfinished version from a writer that is killed.
