# 1078: the mount's model took a rename and its save for one step

**Showed.** Once, seed 0 of `random_system_calls_agree_with_the_model` disagreed about the length of a log that had been extended by `ftruncate`. The same seed then agreed 16 times of 16, so it takes a race.

**Cause.** A rename of a file with unsaved changes is two writes: the save, and then the move. Another mount's periodic save of a log can fall between them. That log then has the new version under the old name, so a later open
of the new name makes a second draft. The model let such a save come only before both or after both. That this was the order is inferred: the mounts do not log their saves.

**Fix.** Only the model changes. After a rename has saved something, logs may be saved before the move, as they may between an `fsync` and a rename. Seeds, limits and calls are the same.

**Test.** The recorded calls and observations, replayed: the old model refuses the last one, and the new one accepts all.
