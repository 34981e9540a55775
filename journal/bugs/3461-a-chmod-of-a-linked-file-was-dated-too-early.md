# 3461: a `chmod` of a linked file was dated before a move that had been answered

**Found by** a tester of the core, by reading. It was shown on the state machines, and not on real processes.

**Showed.** `/a/f` and `/c/g` are one file, on one shard. A move of `/c/x` to another shard is answered, and that shard has yet to hear the decision. A `chmod /a/f` that follows got an earlier time than the move.
A listing of `/c` shows one time, so it could show the new mode of `g` beside `x`, which had left before.

**Cause.** A write to a directory in which some name has an intent first waits until its leader's clock has passed the coordinator's. That rule looked only at the directories that the request names. A change of a linked file also changes the entries of its other names.

**Fix.** The rule also looks at the directories of those names. The leader does so at once. The shard checks it again as it applies the entry only from format level 1, since replicas of 0.2.0 would not.

**Cost.** While a shard has any intent, each write reads its entries once more. One to a linked file may take one more round trip within the primary.

**Test.** `a_chmod_comes_after_an_answered_move_beside_another_name_of_its_file`.
