# 112: the old machine of a moved voter lost saved files

**Showed.** `old-machine-of-a-moved-voter-loses-saved-files.py`: a voter came back on its first machine, counted as proven, and elected a leader that lacked a saved file.

**Cause.** The high-water mark belongs to a machine, and still fitted the old disk there.

**Fix.** A node numbers its log's writes across processes. Voters store the highest number that they have heard from each other, and echo it in every envelope. A process that started below an echo voids its proofs, as a reboot would
(`consensus/node/serials.rs`). It shows readers no stance until it has heard from most voters.

**Why it is safe.** It only ever takes proofs away. The process on the second machine had no mark, so a survey or an entry proved it, and a majority of the other voters took part in that. Its numbers are beyond those of the first disk, since a log that may be old
skips 2³² and passes every echo. So any majority with the old disk has a voter that has heard a later number. That voter takes no message from a process which has not had its echo.
Only synced numbers are told, so a disk that is whole is never below an echo of its own lineage.

**Not covered.** The other voter must have stored the number, which it does at once for a new process. A snapshot of a machine's memory is noticed only if a voter that is heard has stored a number from after it. With five voters,
a candidate that never heard the second machine could still use the old disk's vote, if the voter that did is cut off from the old machine alone.

**Test.** The script, `a_voter_that_has_run_on_another_machine_is_not_counted_on_its_first_one`, and `a_start_on_the_wrong_disk_does_not_discredit_the_right_one`.

**Cost.** About 25 bytes in each envelope, and 20 for each other voter in each write of the log. After a restart, reads wait for one exchange of envelopes. A voter that was away while another lost its disk may make that one prove itself once more.
