# 2769: `rejoin` gave up quotas and attributes unseen

**Found by** a tester of the operator's tools.

**Showed.** No line named a quota, and nothing recorded the exported files' owners, modes or extended attributes. A directory's `chmod` was not listed once the retention had passed.

**Cause.** The export wrote only bytes, and quotas were not compared. A directory counted as old only if it still had a row from before the cut.

**Fix.** The export has a manifest with a line of JSON for each change, new directories included. The two sides' quotas are compared. A directory is old if the walk finds it under the path that it had at the cut.

**Options that lost.** Giving the copies their attributes, as `cp -a` does: it needs root and a file system with extended attributes, and puts users' set-id programs on the operator's machine.

**Cost.** Two more reads for each changed directory. Quotas have no history, so one that the survivors have changed is listed too. A rerun repeats the manifest's lines.

**Tests.** `2769-rejoin-gives-up-quotas-and-attributes-unseen.py`; `2769-export-forgets-directories-attributes-and-removed-quotas.py`.
