# 2024: an import into a read-only directory splits hard links

**Found by** the review of f470ff93.

**How it showed.** Four names of one file became two files, with exit code 0 and nothing listed.

**Cause.** A name was counted off when its turn began. One that was tried again after `EACCES` counted twice, so the file was forgotten early.

**Fix.** A name is counted off when it is done. A file that changes between two of its names was also split in silence, and is now listed.

**Options that lost.** Never forgetting a file would take memory for every linked file of the tree.

**Cost.** None.

**Test.** `2024-import-into-a-read-only-directory-splits-hard-links.py`.
