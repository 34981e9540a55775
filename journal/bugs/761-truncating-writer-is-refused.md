# 761: a truncating writer was refused if another had appended since its open

**Showed.** Promise M5 says that the first save after `O_TRUNC` replaces whatever is there. Since the fix of 314 it gave `ESTALE` if another writer had
appended to the file since the open. `job > f` then exited with 0 and its output was not saved.

**Cause.** Only a log or a bare truncation kept others' appends. And an entry did not say which of its bytes were appended, so an append to another's overwrite looked like an update.

**Fix.** An entry counts the bytes at its end that were appended. Every truncating save now takes away what its open saw, or what one writer has overwritten that with,
and puts the appended bytes after its own (`mount/src/draft/merge.rs`). 811 says how it gets its turn.

To the letter, M5 would have those bytes go. But they were confirmed, and the only request to be rid of the file came before them, so P1 comes first. A write at an offset still conflicts: see 850.

**Test.** `761-truncating-writer-is-told-estale.py`, `761-truncating-writer-keeps-what-was-appended-since.py`, and the mount's model, which has the new rule.

**A wrong test.** `truncating-writer-is-refused-after-an-append.py` demanded that the confirmed line be lost, which is bug 314. The new script has its case, and demands exact contents too.

**Cost.** A number in each entry. A save that meets appends sends its bytes twice.
