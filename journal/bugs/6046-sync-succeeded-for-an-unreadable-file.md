# 6046: `sync --contents` succeeded for a file that a restore had left unreadable

**Found by** a tester of the operator's tools.

**Showed.** The command exited with 0, and `stat` named both regions, for a file whose record was lost.

**Cause.** As in [6045](6045-a-lost-record-passed-for-a-purged-one.md). The client also took a missing page of a tail for a purge.

**Fix.** The same answer serves both, and the client asks the home about such a tail. `stat` names no region.

**Test.** The regression script 6046.
