# 1804: a purge reached a removed directory whose parent had left the quota

**Found by.** The review of f470ff93.

**Showed.** After `rm -r /q/p/d` and `mv /q/p /p`, a write in `/q` erased the history of `/p/d`. Writes that were refused in the end purged too.

**Cause.** Labels spread by the coordinator's tree, which has no removed directories. The purge went by the stale label.

**Fix.** Vetting climbs from a removed directory to the nearest listed one, and goes by that one's label. If that has left the quota, the version is spared, and from format level 1 the directory stops counting there, so the write gets its room. [1801](1801-a-quota-purged-before-the-write-was-decided.md) has the refused writes, and [2800](2800-a-restore-purged-its-own-source.md) the restore that purged its source.

**Options that lost.** Spreading labels to removed directories would make each move read the history of every directory below it. It was not built.

**Cost.** Such history counts against its old quota until a plan or a `quota purge` meets it, and against none after that.

**Test.** `1804-purge-in-a-removed-directory-that-has-left.py`; `a_removed_directory_leaves_a_quota_with_its_parent` and `a_write_that_is_refused_or_abandoned_purges_nothing` in `keeper/purging.rs`.
