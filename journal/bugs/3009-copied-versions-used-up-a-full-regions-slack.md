# 3009: versions that had a copy used up a full region's slack

**Found by** a tester of the core. It is a gap in the fix of 2414.

**Showed.** The west was full. Seven files that had a `cp` were replaced, and then eight that had none. The west stayed full with 39 MiB listed, where 60 fit.

**Cause.** A full region copies a replacement into the slack that is kept for repair if that frees at least as much. It counted all of the old version as freed, though the copy kept those bytes.

**Fix.** The shard says which records a copy, a snapshot or a reader keeps. Replacements that pay without those go first. The others may use only the upper half of the slack.

**The option that lost.** Never counting a shared record is simpler. But if a file and its copy are both replaced, neither replacement would ever be copied, and the region would stay full as in 2414. It was not built.

**Cost.** One more call for each held version while a region is over three quarters full. Repair can be left with half of its slack.

**Test.** `3009-copied-versions-use-up-a-full-regions-slack.py`.
