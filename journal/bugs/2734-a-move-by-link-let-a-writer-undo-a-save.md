# A move by link let an outdated writer undo a save

**Found by** a tester of the mount's fixes.

**Cause.** A link's entry has another version id, so at the unlink a clean draft took whatever version the new name had.

**Fix.** It does so only if it had the old name's last version, and the new name has not changed since the unlink. Otherwise it keeps its version, and its save meets the conflict. It costs nothing.

**The option that lost.** Noting both versions at the link needs one more lookup. The unlink looks up what it has taken anyway.

**Test.** `2734-move-by-link-lets-an-outdated-writer-undo-a-save.py`.
