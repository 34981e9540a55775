# 1340: what a mount could not save stayed on one machine, for an hour

**Showed.** A killed writer's bytes were in a file of the spool that only root could read, and any user who filled the spool erased them all with no line in the log.

**Fix.** They become an [unfinished version](../unfinished-versions.md), and wait in the spool within their user's share until the cluster takes them.

The first version of the fix kept them only when a draft ended. A parent that still had the file open dropped them by its next lock or truncation, so those keep them too.

**Test.** `1340-unsaved-bytes-stay-on-one-machine.py`, `1340-killed-writers-bytes-go-with-the-next-lock.py`, and `unfinished` in the keeper's scenarios. `close::what_was_not_saved_is_logged_counted_and_kept` read both of its files
from the spool. It now reads one from the cluster, and from the spool the one whose directory is gone.
