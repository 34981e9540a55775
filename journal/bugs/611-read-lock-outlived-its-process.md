# 611: a dead process's `fcntl` read lock stayed while its child had the descriptor

**Cause.** Read-only opens asked the kernel to send no flush, and a flush is the only news of such a close. For the same reason, closing a read-only descriptor did not end its process's other locks on the file.

**Fix.** Every close sends a flush.

**Test.** `any_close_or_death_ends_a_record_lock_though_a_child_has_the_descriptor`. The model no longer allows either outcome.

**Cost.** One more request from the kernel for each close of a file that was only read. Such a close now waits for a mount that is stopped, and fails if the mount has died.
