# A killed mapper without a descriptor left half a file

**Found by** the review of f470ff93. It was a part of [1935](1935-a-killed-writer-leaves-half-a-file.md).

**How it showed.** A program mapped a file, closed it and stored into it. Its pages were written back, and then it was killed. The half was saved.

**Cause.** Such a death sends only a release, when `/proc` may no longer have the process.

**Fix.** The mount takes a pidfd of each mapper at a write-back, and at the release asks `PIDFD_GET_INFO` how it ended. It does not follow one whose pages are written back by its own `munmap`.

**Options that lost.** The first version followed those too. A program that killed itself straight after its `munmap` then had 0 of 25 files saved, where it had had all 25. With a millisecond in between, all 25 were saved. With the look for `munmap`, all 25 are saved either way.

**Cost.** A descriptor for each mapper, a look at `/proc` on a new thread for each write-back, and an `unsafe` call. A kill within a moment of an `munmap` that was not seen, such as one without a changed page, leaves an unfinished version. Kernels before 6.15 save as before.

**Test.** `killed-mapper-without-a-descriptor-leaves-half-a-file.py`.
