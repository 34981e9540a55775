# 411: transactions that kept coming starved a directory

**Showed.** Four denied moves at a time stopped all reads below `/home`. Beside sixteen jobs that made directories, `touch` of their parent was refused.

**Cause.** Reads under a path's intent, and writes that one shard decides, waited for a moment without an intent. Each settle travels with the next prepare, so none came.

**Fix.** A read waits only for the intents that were there before it chose its time. A write that is overtaken by a later intent gets the logged outcome "needs the coordinator", and is sent there anew, where it has a place in the queue.
In that queue users take turns, so one user's backlog delays another by one or two transactions. Denied calls still take their locks: most errors need the shards' facts to come in Linux's order.

**Test.** `411-refused-moves-starve-a-directory.py`, `411-touch-of-a-busy-directory-is-refused.py`, `attacks::denied`, and `a_user_does_not_wait_for_all_that_another_has_queued`.

**Cost.** The formats of `Mutate` and of the shards' commands. A contended write may take a transaction where it took one entry.
