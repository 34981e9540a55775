# 4010: `wait-healthy` exited with 0 while `status` said FAILING

**Showed.** With three spans lost, `status` said FAILING and `wait-healthy` returned at once. So it did in a full cluster. The manual uses it to say when the next node may be stopped.

**Cause.** It had its own list of what to wait for, and nothing tied that to the findings of `status`.

**Fix.** It takes those findings from the crate `health`, and waits while any is FAILING. A kind of failure that is added later counts without more code. Its own list stays for what only a rolling restart cares about, such as each replica having reached where its group was.

**The way past.** Some failures last until the operator acts, and acting may need a restart: a full cluster needs new disks. `--despite SECTION` accepts one kind, by the runbook's section that `status` names. One flag for all failures lost, since a script that has it would pass the next loss too.
Waiting for DEGRADED findings lost as well: a lost region or a nearly full disk would stop every rolling restart.

**Test.** `tests/regressions/commands/4010-*.py`.
