# 112: the old machine of a moved voter lost saved files

**Showed.** `112-old-machine-of-a-moved-voter-loses-saved-files.py`: a voter came back on its first machine, counted as proven, and elected a leader that lacked a saved file.

**Cause.** The high-water mark belongs to a machine, and still fitted the old disk there.

**Fix.** A node numbers its log's writes across processes. Voters store the highest number that they have heard from each other, and echo it in every envelope. A process that started below an echo voids its proofs, as a reboot would
(`consensus/node/serials.rs`). It shows readers no stance until it has heard from most voters.

**Why it is safe.** It only ever takes proofs away. The process on the second machine had no mark, so a survey or an entry proved it, and a majority of the other voters took part in that. Its numbers are beyond those of the first disk, since a log that may be old
skips 2³² and passes every echo. So any majority with the old disk has a voter that has heard a later number. That voter takes no message from a process which has not had its echo.
Only synced numbers are told, so a disk that is whole is never below an echo of its own lineage.

**Not covered.** The other voter must have stored the number, which it does at once for a new process. A snapshot of a machine's memory is noticed only if a voter that is heard has stored a number from after it.

**A gap with five voters, found later.** A candidate that had never heard the second machine used the old disk's vote, if the voters that had were cut off from the old machine. And those that commit a proof need not hear the node that it proves.
Now voters pass a skip in a node's numbers on to each other, in the envelope that carries the proof's entry at the latest. So a majority of the others have stored it. And a voter neither votes nor is counted for a commit or a seal until its process has heard from
enough others to make a majority, one of which is among those, or until an entry has proven it. Both only take proofs away. The tests are `nor_among_five_voters_that_do_not_all_hear_each_other` and the two after it. Envelopes between voters are about 20 bytes longer for each other voter.

**Test.** The script, `a_voter_that_has_run_on_another_machine_is_not_counted_on_its_first_one`, and `a_start_on_the_wrong_disk_does_not_discredit_the_right_one`.

**Cost.** About 25 bytes in each envelope, and 20 for each other voter in each write of the log. After a restart, reads wait for one exchange of envelopes. A voter that was away while another lost its disk may make that one prove itself once more.
