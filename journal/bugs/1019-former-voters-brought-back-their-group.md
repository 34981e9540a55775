# 1019: former voters that lost their journals brought back their old group

**Showed.** Seed 800004 of `nor_when_stores_lose_their_journals`. A group had moved to other nodes. All of its former voters then lost their stores' journals and restarted.
They proved each other, elected a leader, and answered a read without writes that the real group had confirmed.

**Cause.** A replica that is dropped empties its log, and on a quiet node the write that drops its state stays in the journal for good ([823](823-rot-in-the-stores-journal.md)).
Without that write the old state is back. Recovery took a state that is ahead of its log for a snapshot just installed, and so for no loss.

**Fix.** A replica that finds a state beside an emptied log knows that it has lost entries. Such replicas cannot prove each other, and are dropped again once they hear the map.

**Test.** The seed, and `former_voters_that_lose_their_journals_do_not_bring_back_their_group`.

**Cost.** A new replica that stops just as it installs its first snapshot also counts as having lost entries, until it has caught up. It was unproven before too.
