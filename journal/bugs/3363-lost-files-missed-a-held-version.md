# 3363: `lost-files` missed the version that a changed replacement had replaced

**Found by.** A tester of the operator's tools. 0.2.0 has it too.

**Showed.** A file was replaced, the replacement got a `chmod`, and its region was lost. After the retention `lost-files` knew no readable version, though the old one was held. The runbook then has the operator remove the file, which gives that version up.

**Cause.** The command stepped back through a name's history, each time to the instant before a version began. The version that the `chmod` had ended was pruned, and the walk stopped at that gap.

**Fix.** The rows that the command reads now say which file replaced each version. From any version it also steps to the latest row that is left of the same file, or of the one that it replaced, under whatever name. So it passes the gap of a removal and a restore too.

**Cost.** A replaced version's row is about 20 bytes longer in the answers that `check` reads. Servers of 0.2.0 do not send the field.

**Test.** `3363-lost-files-misses-a-held-version-after-a-chmod.py`.
