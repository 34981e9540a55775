# 5105: `--at` shows another instant after many corrections of the clock

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a.

**Shows.** After 1,060 steps of the wall clock, `cat --at` of a date between a file's second and third saves gave the first version, and `restore --at` put that in its place. Both exited with 0 (H2). A stall of over a second counts as a step.

**Cause, by reading.** The calendar (`protocol/src/calendar.rs`) drops its oldest eras whatever the retention, and then uses the oldest offset that is left as if it had held from the start.

**Fix left to try.** When the list is full, merge the two neighbouring eras that differ least, as `Uptime::push` does. At the least, refuse a date before the first era once any has been dropped.

**Test.** `5105-at-shows-another-instant-after-many-corrections-of-the-clock.py` is expected to fail.
