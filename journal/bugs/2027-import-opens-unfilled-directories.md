# 2027: an import over its quota opens unfilled directories

**Found by** the review of f470ff93.

**How it showed.** The run exited with 1, and directories that lacked files had mode 755.

**Cause.** A directory stayed closed only if the whole run had stopped, which a full quota does not bring about.

**Fix.** A directory stays closed if the cluster has refused any of its entries.

**Options that lost.** Ending the run would leave out the parts of the tree that are under other quotas.

**Cost.** None.

**Test.** `2027-import-over-its-quota-opens-unfilled-directories.py`.
