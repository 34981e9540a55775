# 811: a log whose appenders never pause could not be truncated

**Showed.** Beside writers that open, append and close in a loop, `: > log` and `job > log 2>&1` exited with 0 and left the old bytes. The fix of 314 caused it.

**Cause.** A truncation must keep what was appended since its open. It read that and saved it anew, which takes several round trips, and was refused if another
append had come meanwhile.

**Fix.** It first takes a *pause* on the name: a lease for which other saves wait, as they do for a claim. The truncating save ends it. A long stretch of appends is copied before the pause.
The save still names the exact version that it follows, so a pause that runs out costs only another try.

The shard could not drop the start of a file by itself without two versions sharing one tail, which is owned and purged whole. So we did not try that.

**Test.** `811-busy-log-cannot-be-truncated.py`, and `a_pause_keeps_appends_from_overtaking_a_truncation` in the simulator.

**Cost.** `Op::Pause` and `Onto::Carry`, on the wire and in the log. Appenders wait for a few of the truncating mount's round trips, and for 10 s if that dies or is cut off just then.

**Limit.** A writer who may not read the file cannot copy the appends. Its log is then appended, and otherwise it gets `ESTALE`.
