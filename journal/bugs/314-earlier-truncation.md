# 314: an earlier truncation wiped out later saves

**Showed.** A process held a file open with `O_TRUNC`. Another saved bytes in it, and the first one's close took them away. Nobody got an error.

**Cause.** The first save after `O_TRUNC` replaced whatever the name held.

**Fix.** The save names the version that its open saw, and a version records whether it is all one overwriting writer's. The shard lets the save replace only
those two, or an empty file. Otherwise a log or a bare truncation keeps the others' bytes, as if it had come first, and any other writer gets `ESTALE`.

The fix of 760 opened a hole: the save replaced any *other* file that had taken the name, with the lines that had been appended to that. So a rotation
between the open and the close lost them. Another file is now replaced only if it is all one overwriting writer's, like the same file.
`314-truncation-wipes-out-appends-to-a-new-file.py` shows it.

**Test.** `314-earlier-truncation-wipes-out-later-saves.py`, `a_truncation_undoes_only_what_it_saw_or_an_overwrite` in the simulator, and the mount's model, which
has the new rule.

**Cost.** A flag in each entry and in each save, and `Onto::Truncate`. At first it misjudged the saves of other regions: see 760. Any writer now keeps others' appends: see 761, 810, 811 and 850.
