# 1192: a reader of lost appends followed its name, and showed a mix of two logs

**Showed.** In the simulator and on a mount. A log is open, with appends that a restore loses. It grows past its old length, most voters reboot, and it is appended to again.
The reader then gave the lost bytes followed by the newest ones. On a mount the lost bytes were in the pages of an inode that now stood for the new log.

**Cause.** An entry names its branch and that one's parent, so a reader cannot tell what lies further back. It took any branch that starts beyond its end for its own.

**Fix.** In that case it asks the home which version on the new path had its length (`Client::tail_follows`). A mount does so before an inode grows, and leaves the descriptor on the old log if the answer is another.
`Reader::grow` cannot wait, so there the next read asks, and fails.

A descriptor that appends as well as reads is not covered. Its reads are not cached, and go on to the new log at every offset, as if the file had been written over.

**Tests.** `a_reader_of_lost_appends_does_not_read_on_two_branches_later` in `keeper/branches.rs`, and `tests/regressions/regions/1192-reader-of-lost-appends-spoils-the-page-cache.py`.
That script and `a_busy_log_is_whole_and_followed_through_reboots_and_failovers` show that a reader which has lost nothing still follows.

**Considered.** To ask by the time at which the reader found its version, which needs no new field. But an inode's time may be that at which it lost its name.

**Cost.** A round trip for a reader that has missed a whole branch. `GetTailAt` has one more field, still under `tidewater/7`.
