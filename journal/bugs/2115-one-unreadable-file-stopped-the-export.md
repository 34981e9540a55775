# 2115: one unreadable file stopped the whole export

**Found by.** The review of f470ff93.

**Showed.** The export stopped at `/a`, whose bytes were out of reach, and never copied `/z`.

**Cause.** The first error ended the walk.

**Fix.** Each failure is printed and counted, and the command fails at the end. `--lose-files` accepts what could not be read, but never what could not be written locally.

**Cost.** Each unreadable file takes the timeout, several at once.

**Test.** `tests/regressions/regions/2115-one-unreadable-file-stops-the-whole-export.py`.
