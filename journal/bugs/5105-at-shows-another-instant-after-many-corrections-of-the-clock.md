# 5105: `--at` shows another instant after many corrections of the clock

**Found by** the review of b8b6e82a.

**Showed.** After 1,060 steps of the wall clock, `cat --at` of a date between a file's second and third saves gave the first version, and `restore --at` put that in its place. Both exited with 0 (H2). A stall of over a second counts as a step.

**Cause.** The calendar (`protocol/src/calendar.rs`) drops its oldest eras whatever the retention, and then uses the oldest offset that is left as if it had held from the start.

**Fix.** A full calendar forgets its oldest era only if that ended before the retention period. Otherwise it merges the two neighbours that have the least time still to lose, and marks the result. A date that may lie in a merged era is refused. So the long eras stay exact.

**Options that lost.** To merge the eras that differ least, with no mark, still gives another instant in silence. To refuse all before the first era lets a minute of bad clocks take a day of history.

**Cost.** It takes effect after `admin finalize`. While any era is merged, a date that an outage skipped is refused too. A client of 0.3.0 ignores the mark.

**Test.** `5105-at-shows-another-instant-after-many-corrections-of-the-clock.py` and `a_full_calendar_gives_the_right_time_for_a_date_or_none`.
