# 109: a voter that returned after `vouch` answered from the tree that was given up

**Showed.** `109-voter-that-returns-after-vouch-answers-from-the-lost-tree.py`: reads in the primary denied a saved file.

**Cause.** Raft never expects a committed entry to be lost, so indexes stood for entries in three places. A reader compared indexes. The `raft` crate acknowledges its
commit index to any append that starts before it, unread. And the leader counted that acknowledgement once its own log was as long.

**Fix.** Stances and acknowledgements name an entry by term and index, and a canvass carries the candidate's landmarks (`consensus/history.rs`). A replica that is shown a committed entry which
contradicts its own has *diverged* (`replica/divergence.rs`). It stores that, becomes unproven, and keeps its state. A diverged voter shows that state to no reader, and `status` names it.

**Why it is safe.** By [111](111-lost-terms-used-again.md), a term and an index name one entry and all before it, across histories too. Terms never fall along a log, so `Position::contradicts` has no false yes.
If two histories part, one of them leaps there, and the entries on both sides of that leap contradict every later entry of the other.

1. *Reads.* Both findings now ask that an entry is applied here, where they asked for its index. That only ever refuses more.
2. *Commits.* A leader drops an acknowledgement of an entry that it lacks. Where its log is cut it cannot look, but all up to there is committed already.
3. *Elections.* A voter refuses a log that contradicts what it has committed. Raft's own argument says that no such candidate wins unless entries were lost.
4. *Surveys.* A diverged replica reports an empty log and a known loss, which is true of the history that goes on. So it is no floor, and cannot complete a majority that has lost nothing.
5. *No false alarm.* A deposed leader can hold an uncommitted entry that contradicts a committed one. Such an append is dropped. Only two *committed* entries make a replica diverge.

Points 1 to 3 hold before the replica has noticed. Until it has, which takes one append from a leader, it still answers the calls that may be old: volumes, records, and reads of a past time.

**Test.** The script, and `consensus/src/tests/divergence.rs`: a new log that is shorter, longer, or cut; commits; surveys; a lost history with later terms; going back to the diverged voter.
The random faults now also assert that nobody diverges. Their seeds 60 to 1,600 pass, in both variants.

**Cost.** Wire and stored formats changed. A diverged voter needs an operator, and until then its leader sends it an append five times a second.

**A hole, found later.** A replica took a seal unless its last committed entry was of an *earlier* term. If the lost history had the later terms, as after the clocks were set back, a diverged learner
showed its lost tree at a time of the new history. Seals are now checked with `is_contradicted_by`, like appends.
The test is `its_time_stands_still_even_if_the_lost_history_has_the_later_terms`, which keeps the leader from hearing of the learner's term.

`nor_when_machines_keep_rebooting` looks for false alarms: power cuts that interrupt each other, with wrong wall clocks and no harm to any disk.
