# A truncating writer lost to a file that was linked in

**Found by** a tester of the clients.

**How it showed.** While `job > result` ran, another client published a file there by `link` and `unlink`. The job's save gave `ESTALE`.

**Cause.** A link's entry was not marked as a whole file, so it passed for an update in place, which a truncation never undoes.

**Fix.** A link asks for that mark, by the field that other saves use for it. No earlier client sets that in a link, and a new one does only after `finalize`, so every replica applies each entry alike.

**The option that lost.** The mount could ask the history whether the file had that name when its version was made. But a version's time of birth is its client's reckoning, so that could undo a real update.

**Cost.** None, but it waits for `finalize`.

**Test.** `2539-truncating-writer-loses-to-a-file-that-was-linked-in.py`.
