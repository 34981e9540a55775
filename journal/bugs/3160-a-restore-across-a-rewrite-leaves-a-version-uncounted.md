# 3160: a restore across a rewrite leaves a version uncounted

**Found by.** The author of the fix of 2802, by reading. It is a regression of that fix.

**Showed.** A file of 96 MiB was updated in place, rewritten whole, and restored to its first version. Once the version in between had been purged, the rewritten one counted with 4 MiB.

**Cause.** A restore hands the discount of the version before an update to the version that it replaces, also if those two share nothing.

**Open, and nothing was built.** The quota is short by at most that version, until it is purged. Without the discount such a restore would need bytes, which quotas.md says it does not. A fix would give the discount to the version in between, whose row the restore does not lock yet.

**Test.** `restore-across-a-rewrite-leaves-a-version-uncounted.py`.
