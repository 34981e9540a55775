# 799: `fstat` gave `ESTALE` to a program that was reading

**Showed.** A program called `fstat` and `pread` in turn on a file that another mount had rewritten. It came with the fix of 328.

**Cause.** The mount took it for idle, since the kernel answered its reads from the page cache.

**Fix.** The old version's pages are dropped before the last look, so that a read is seen.

**Test.** The script.

**Cost.** Such a reader fetches its pages again, at most once a second. One that calls `fstat` twice, half a second apart, with no read in between can still get the error.
