# 920: a killed appender leaves a hole in its log

The mechanism of this fix has gone. [Private files and streams](../private-files-and-streams.md) has the rule that holds now, and what became of the tests.

**Showed.** In the audit, with seed 520001. An appender's `fsync` was refused in an outage. It wrote one more line, and was killed. The log then got that line, and never those before it.

**Cause.** The end of a process withdraws its appends whose `fsync` was refused, and leaves its later ones to be saved (`mount/src/draft/lines.rs`).

**Fix.** A further append by that process, through the same open file, takes the refusal back. All its lines are then saved, as they would be if it lived.

**Test.** `920-killed-appender-leaves-a-hole.py`.

**Cost.** A writer that repeats a refused line through the same open file gets it twice, as it already did if it lived.
