# 4261: a slow move into a quota was confirmed before its tree was counted

**Found by** a script of [1822](1822-a-quota-was-exceeded-at-a-change-of-leader-or-after-a-move.md), which failed with 64 scripts running at once.

**Showed.** A tree of 100 levels was moved into a quota of 100 kB. After the move had returned, a file of 1 MB was saved at its bottom.

**Cause.** A write is checked against the label of its own directory, and a label spreads one level at a time, with two log entries for each. The fix of 1822 held the move's answer back until the ledger had seen that end. By reading, it had three gaps:

- It gave up after 10 s, and then confirmed the move.
- A repeat waited only until its request's `not_after`, about 2 s. A later one got the stored outcome at once.
- Only the leader that had admitted the move knew that repeats must wait.

**Fix.** Before it confirms such a move, or any repeat of a move, the leader looks at the tree itself (`quotas/arrivals.rs`). If the entry is a directory that has gained a quota, it walks down as `measure` does, and asks whether any directory has yet to pass its label on.
If so the call ends as lost, and the client repeats it. A repeat is known by an outcome that is older than its admission, so no state is kept.

**Options that lost.** Neither was built.

- Waiting for the ledger with no limit. The ledger knows only whether a whole quota is at rest, so others' moves out of it could starve a move in.
- Checking each write against the quotas of all its ancestors. That costs every write, and a write by a directory's id has no path.

**Cost.** The tree, of up to 20,000 directories, is walked once more. If the spreading outlasts the client's timeout, the move ends with an unknown outcome, though it has taken effect.

**What remains.** Others' writes in the tree are unchecked while it is `counting`, as quotas.md says. A leader that has just started has not heard of quotas for up to half a second, and confirms a repeat at once. So does any leader if the tree has been moved on.

**Test.** `a_move_into_a_quota_is_not_confirmed_however_long_its_tree_takes_to_count` gives the voters slow disks. Both of its seeds failed without the fix.
