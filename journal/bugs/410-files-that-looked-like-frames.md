# 410: small files that looked like log frames kept the primary down

**Showed.** After a power cut every voter found two "frames" in the stale rest of a segment, took its log for cut short, and waited for `vouch`. They were a user's file.

**Cause.** The search for frames beyond the end of the log took any bytes with a fitting checksum.

**Fix.** Each log draws a random secret, and has it in the head of every frame, under the checksum. The search takes only heads that have it. The secret is read from the newest sound segment,
so no new file can be lost. A log with no sound frame has no secret, and has lost everything whatever the search finds.

**Test.** `410-small-files-that-look-like-log-frames-keep-the-primary-down.py`, whose bytes are of the old format, and `entries_that_look_like_frames_are_not_taken_for_damage_when_their_segment_is_used_again`, which uses another log's real frames.

**Cost.** The log's format: a frame is 8 bytes longer.
