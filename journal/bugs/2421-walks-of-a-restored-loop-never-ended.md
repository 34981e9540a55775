# 2421: a snapshot of a loop that a restore had left never ended

**Found by** the review of f470ff93.

**Showed.** After one replica set was restored, two directories each listed the other. `snapshot create`, `du`, `get -r` and `cp -r` went round for ever, and the build stopped all pruning.

**Cause.** None of those walks looked at the directories above.

**Fix.** The snapshot's builder, `Client::list_levels` and `du` carry a `Descent`, and give `ELOOP` for a directory that is inside itself. `du` goes on with the rest. `check` names the loop.

**Options that lost.** A set of all directories seen: it would also refuse a directory with two names, which can be copied. An error of its own: a build's failure is stored, so that would wait for `finalize`. The text of `ELOOP` speaks of symbolic links.

**Elsewhere.** `chmod -R` had ended at its limit on a path's length, and went round for ever once [2032](2032-chmod-r-stopped-at-2048-levels.md) had lifted that. It now lists each directory once, as the export of `admin rejoin` does. S3's listings end at the longest key, and each key that they give does lead to its object.

**Cost.** Each waiting directory holds the ids of those above it.

**Tests.** `restored_loops::walks_end_with_an_error`; `2421-snapshot-of-a-restored-loop-never-ends.py`, `2421-chmod-r-of-a-restored-loop-never-ends.py`, and `2421-export-of-a-restored-loop-ends.py`, which needed no fix.
