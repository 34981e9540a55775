# 2410: a voter that was killed as it started counted as rebooted

**Found by** the review of f470ff93.

**Showed.** One voter was down, and another was killed during the first sync of its start. The set waited for `vouch`, though nothing had rebooted.

**Cause.** A process writes its header, and then raises the marks. The next process knew that miss to be innocent, but did not call the log whole.

**Fix.** The log is whole if its last write is the first of a process that found it whole by the very mark that is still there. That first write also reuses a serial that never got its mark. So under `--trust-marks` the log stays one ahead of the durable mark, however many power cuts come there.

**Cost.** None.

**Tests.** `a_voter_that_stops_again_and_again_between_its_first_write_and_its_marks_still_counts`; `2410-voter-killed-as-it-starts-counts-as-rebooted.py`.
