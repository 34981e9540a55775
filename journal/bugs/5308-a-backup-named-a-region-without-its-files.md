# 5308: a backup named a region that had none of its files

**Found by** the review of b8b6e82a.

**Showed.** With the west cut off, `create` and `verify` said "by the storage nodes of east, west". The loss of the east then lost a file.

**Cause.** Any one keeping region was enough for a record, and all were printed.

**Fix.** A home says which keepers have each record. The backup notes the gaps in a table that lasts only while it is unfinished, and its manifest has the regions with none. If there is no such region, or the backup is an older one, it says that it takes them together.

**Cost.** Up to 15 s more for a keeper that is cut off or that a policy leaves out. With no wait, a busy cluster's second region would never be named.

**Test.** `tests/regressions/backup/5308-*.py`.
