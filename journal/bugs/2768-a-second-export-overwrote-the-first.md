# 2768: a second export overwrote the first

**Found by** a tester of the operator's tools.

**Showed.** After a second loss, the same `--export DIR` replaced the first export's file of the same path.

**Cause.** The export replaced what was there, so that it could be run again.

**Fix.** It replaces nothing. A file that is there is compared with what would be written. If they differ, the region stays lost and the operator is told to name a new directory. A copy is synced before it gets its name, so a crash leaves no torn one in the way. After a rejoin, a rerun succeeds only for a directory that has this loss's manifest.

**Options that lost.** Marking the directory and refusing any other that is not empty: it refuses directories that work today, and a second export of a rival primary, whose tree goes on changing, would still overwrite.

**Cost.** A rerun reads the local copies, where it wrote them again.

**Tests.** `2768-a-second-export-overwrites-the-first.py`. `2107-rejoin-gives-up-what-it-has-not-named.py` exports twice into one directory.
