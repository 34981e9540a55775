# 5608: a local user can take the name of a node's mark

**Open.** No fix has been tried.

**Found by** the review of b8b6e82a, in a caveat of security.md.

**Shows.** Another user has made a file under the mark's name. The node logs a warning and runs without a mark, so each restart counts as a reboot. With another voter dead, nothing is served (X9, P6).

**Cause, by reading.** The name is no secret, and `/dev/shm` is sticky, so the node cannot remove that file (`consensus/src/real/shared_memory.rs`).

**Fix left to try.** Keep the mark in a directory that only the node's user may write, such as a service's own below `/run`.

**Test.** `5608-local-user-takes-the-name-of-a-nodes-mark.py` is expected to fail.
