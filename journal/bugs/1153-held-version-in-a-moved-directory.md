# 1153: `restore --at` did not find a held version whose directory had been moved

**Showed.** A job replaced `stage/out` and published `stage` by a move, and its region lost its storage. After the retention period `restore --at` said "no such file" by the old path, and
on a quiet cluster by the new one too. If the directory had then been removed, no command reached the version, though its blocks were kept.

**Cause.** The old name of a moved directory is pruned. The new path led nowhere at the time that was named, and the present was tried only if a shard said "pruned", and only for a directory that is still there.

**Fix.** Before the retention period, the version is also looked for in the directory that has the path now, or else in those that were removed there and are kept ([117](117-held-version-without-a-directory.md)).
So the last path of a directory always leads to its held versions. A name that was free in that directory at the time is still not found.

**Test.** `replacements::or_by_their_last_path_after_they_were_moved`.

**Cost.** Up to two reads for each name of the path, where the answer was a no.
