# 409: one user's saves stopped all transactions

**Showed.** Sixty saves with 4 KiB of extended attributes and one with the longest layout made a batch of settles that was longer than a log entry. It was refused and sent again for ever, by a new leader too.

**Cause.** The coordinator's outbox weighed a settle by its spans alone.

**Fix.** Settles and prepares are weighed by their encoded size, so a batch has at most 1 MiB before its last step.

**Test.** `oversized_settles` in the simulator.

**Cost.** None.
