# An update of a version from a lost history got `EROFS`

**Found by** a tester of the operator's tools.

**How it showed.** After a rejoin, a write to a large open file that had been saved in the lost history waited for the whole timeout, and got `EROFS` in a healthy cluster.

**Cause.** The client reports a purged version as something to retry, since opening the path again helps. A draft cannot do that, and took it for an outage.

**Fix.** Wherever a draft reads or shares its saved version, a purge gives `ESTALE` at once. An unfinished version goes without those bytes, as it does if they are lost.

**Cost.** None.

**Test.** `2771-update-after-a-rejoin-is-told-read-only.py`.
