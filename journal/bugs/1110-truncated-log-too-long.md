# 1110: `ftruncate` left a log longer than it asked, and returned 0

**Showed.** In the trace of [1078](1078-the-model-took-a-rename-for-one-step.md), where the mount's model allowed it. A log had 4 bytes, another machine appended 6, and `ftruncate` to 100 left 106.
With unsaved lines, a shorter or equal length left the other's bytes in too. Outside the primary so did a truncation that changed nothing, since the lookup of [973](973-confirmed-and-not-saved.md) could lag.

**Cause.** Any other draft meets the newer version as a conflict. A log's save goes after it, and took the truncation for lines.

**Fix.** `mount/draft/resize.rs`. A log's truncation first looks for the version that its save would meet. If the draft has not seen that, the call gives `ESTALE` and changes nothing, and the log goes on.
A call that extends a log also saves it, or two machines' zeros would add up. If that save is overtaken, the zeros are taken back, with the same error.

**Ruled out.** To cut the newest version, as a local disk does. The caller may have the length from `fstat`, which need not show the other's lines, and would then erase confirmed lines unawares.

**Test.** `1110-truncated-log-ends-up-longer-than-asked.py`. The mount's model now requires the error and the save.

**Cost.** A lookup for each truncation of a log, and a save for each that extends one. Outside the primary those and a truncation that changes nothing take a round trip, and are refused in an outage.
After `ESTALE` a log that only writes gets it again, until it has saved a line or is opened anew. `fallocate` is as it was: it promises only a least length.
