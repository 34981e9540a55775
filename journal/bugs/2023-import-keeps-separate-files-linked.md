# 2023: a second import keeps separate files linked

**Found by** the review of f470ff93.

**How it showed.** Two names had been separated in the source by `cp -p` and `mv`. In the cluster they stayed one file, so a `chmod` of one opened the other.

**Cause.** A copy passed for up to date by its size, time and attributes, whatever its other names were.

**Fix.** A linked copy stands only for a source that has several names, and in one run for only one such source.

**Options that lost.** Saving every linked file anew would copy all their bytes at each run.

**Cost.** About 50 bytes for each linked file, up to 8 million. Further ones are copied again. So is a file that somebody has linked in the cluster alone.

**Test.** `2023-import-again-keeps-separate-files-linked.py`.
