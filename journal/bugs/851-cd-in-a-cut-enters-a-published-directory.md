# 851: a cut-off region entered a directory that had been moved, and wrote there later

**Showed.** In a cut, after `mv /stage /published` had returned, the west ran `cd /stage`. After the cut its `rm f` removed `/published/f`. So did an `O_PATH` open, `openat2`,
a caller that the mount may not trace, and any open of the directory within a second of the move.

**Cause.** Reads must go on in a cut (P5), so the `cd` can be neither checked nor refused. A working directory must also survive a move that comes after it was entered.

**Fix.** Outside the primary, each `cd` or open of a directory is noted on its inode, and on those above it, with the process, the moment and the lookups (`mount/src/visits.rs`). Unchecked lookups are judged once the
primary is back (`mount/src/steps.rs`). A write that starts at the directory is traced to a visit: the writer's own, or the last that an ancestor made before it forked. If that was stale, the write gets `ESTALE`.
A lookup by a call that the mount cannot make out counts as a visit of that process alone, and is judged only if it writes from there.

The primary's time of a lookup is known only to within a trip. An unchecked call now returns only after that doubt has passed, so a later move is surely seen to be later. Every remaining doubt refuses the write.
That replaces the second of grace which unlisted descriptors had. The time is counted back from a reading after the outage, and also forward from one before it, since the primary's clock may have stood still.
To count forward from a reading of a cut-off node failed in about one run of eight: such a node forgets for how long it has stood still whenever a neighbour tells it a later time.

**Test.** `851-cd-in-a-cut-enters-a-published-directory.py`. `851-directory-is-held-in-a-cut-by-a-stale-path.py` holds one directory before, during and after the move in 18 ways, and stops the primary's clock.

**Cost.** In an outage, `cd` and checked opens of directories take 250 ms. A directory keeps a few hundred visits at most, and one for each living visitor. These right writes now get `ESTALE`:

- by an `opendir`, `openat2` or untraced `O_PATH` descriptor, if another mount moved the directory within a trip after the open;
- from a directory that was entered while the primary had no majority, and moved within about a second after it had one again;
- by an orphan that was started after another process's stale visit to the same directory, although its own parent had come in time.

**Limit.** `/proc` does not say who forked an orphan, so it is judged by the last visit before its start. A process that holds one inode by a stale path and by a right one, which takes a link, is judged by the later.
A descriptor that is sent over a socket, or one of `opendir` that a child inherits, carries no visit: its holder named no path, and goes where the descriptor leads.

**Earlier attempts.** To judge every descriptor at its first write refused a right write after a move just behind the open. To have the primary check every open made `find` over 100 directories take 11.6 s in place of 0.4 s.
