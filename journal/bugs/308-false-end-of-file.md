# 308: in an outage a read gave the end of the file, though more had been saved

**Showed.** `308-false-end-of-file-after-an-append.py`.

**Cause.** If the cluster did not tell an open file's length within a second, the mount answered with the old one, and trusted that anew.

**Fix.** The kernel names the open file when it asks for a read or for `SEEK_END`. Those now wait for the length, as rule 10 has them wait for bytes. `fstat` still answers after
a second with the last known length, which is then not taken as fresh.

**Test.** The script.

**Cost.** While a file's shard cannot be read in the reader's region, a read that asks for bytes beyond the known end waits, even if it begins before that end.
