# 2402: a new hard link came apart when a leader stalled

**Found by** the review of f470ff93.

**Showed.** A file's first link went to another shard, and the new name was at once changed, renamed or removed. Every call succeeded, but the names then had different modes or counts for good.

**Cause.** The id of a new list of links is drawn at the decision, so no shard holds a lock on it. The next transaction's prepare overtook the settle that writes the list, found no list, and took the file to have one name. `CountLinks` had the same gap.

**Fix.**
- The driver's outbox keeps that lock. It sends no prepare for a list until the shard has confirmed the last settle that writes it. A new driver inherits the settles, and so the lock.
- A `CountLinks` that finds no list first waits for the intents that may have committed by the time that its client has seen.
- Before a decision is stored, `coordinator/coverage.rs` checks that each effect has a lock and an intent, and otherwise the answer is no. Replicas of 0.2.0 refuse nothing, so that check begins at format level 1. We ran the tests of the tree, the simulated clusters and 77 of the keeper's with it as an assertion, and it never fired.

**Option that lost.** Drawing the id before the prepare, and locking it on the shard. Old replicas derive the id from the commit time when they apply the decision, so links would have stayed unsafe until `finalize`.

**Damage that is there already.** `check` names the files, and `touch` mends their lists. A name that lost its mark is a file of its own from then on: remove it and link it again.

**Cost.** A transaction on a linked file may wait one round trip for the settle of the one before.

**Tests.** `a_use_of_a_new_name_waits_for_the_settle_that_begins_its_list`, `a_change_of_attributes_mends_a_list_that_missed_a_removal`; `2402-new-hard-link-comes-apart-when-a-leader-dies.py`.
