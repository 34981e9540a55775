# 730: a FIFO that a user may open one way can be reopened the other way

**Showed.** A user who may only read a FIFO of mode 644 reopens it to write through `/proc/self/fd`.

**Cause.** The kernel opens FIFOs without asking the mount, which since 405 judges them at the lookup. A reopen has no lookup.

**Fix.** None yet. `default_permissions` would do it, at a request for each component of every path. It was not tried.

**Test.** Its script, which is expected to fail.

**Cost.** None.
