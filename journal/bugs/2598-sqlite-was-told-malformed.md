# SQLite called a sound database malformed after a pause

**Found by** the audit, once, with seed 630002. A mount was stopped for 46 s just as a transaction began, with a retention of 6 s, while another mount committed twice.

**What the record shows.** The error came from the transaction's first statements, about 3 s after the mount went on. The record has no errno, so the cause is inferred. I found two ways there.

**First cause, which fits the record best.** The holder of a lapsed lock stays on its version. That version had been purged, since the mount was stopped before it could pin it (1943). A read takes 3 s to call bytes lost, and then gives `EIO`.
SQLite turns `EIO` from a read into `SQLITE_CORRUPT`.

**Second cause.** A grant got its lease, and then looked for the newest version twice: once to judge the holder's shared lock, and once to move its draft. Nothing checked that the lease had lasted until then.
A pause after the primary's answer let the step from reading to reserving succeed, and move the descriptor to another mount's commit. The earlier script paused before the request, where the shard refuses the step.

**Fix.** A read that finds its bytes gone, on a file whose lock may have lapsed, gives `ESTALE`, which SQLite reports as an I/O error.
A grant checks after its lookup that the lease is within its term, or renews it, and the draft takes the version that this lookup found. A lost exclusive lock no longer excuses its holder's shared locks from being judged.

**The option that lost.** Asking for the lease again after the lookup would take a new shared lease in place of the lost one, and grant the version from before the pause.

**Cost, and what is left.** One lookup fewer for a grant, and a round trip more if the term has run out. A draft whose file another mount has moved still looks a second time, so a pause of 30 s between those two lookups is not covered.

**Since then.** That second look is gone: [3109](3109-a-grant-on-a-moved-file-looked-twice.md).

**Tests.** `2598-sqlite-whose-lock-lapsed-is-told-malformed.py`, and `2598-reader-whose-lock-lapsed-sees-two-versions.py`, which now also pauses while the answer is on its way.
