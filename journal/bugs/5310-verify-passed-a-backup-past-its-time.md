# 5310: `backup verify` passed a backup whose time was over

**Found by** the review of b8b6e82a.

**Showed.** `verify` exited with 0 after "good until". And `create` did not notice metadata nodes that lost writes while it ran, so its shards could be of two histories.

**Cause.** `verify` never looked at the clock. `create` looked only for a change of the primary.

**Fix.** `verify` exits with 1 once that time has passed by this machine's clock. The plan has the cluster's term jump, which rises whenever writes are given up: a run ends with an error, and a resumed one begins anew, if that has changed. A rollback that the cluster itself does not notice (3124) is not seen here either.

**Test.** `tests/regressions/backup/5310-*.py`.
