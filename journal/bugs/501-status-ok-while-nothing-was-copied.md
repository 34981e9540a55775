# 501: `status` said OK while nothing was copied

**Showed.** Two regions' storage nodes could not reach each other. Every file stayed in one region, and `status` said OK.

**Cause.** The verdict never looked at the backlog.

**Fix.** Each replica says when the oldest file was saved that its region has yet to copy. After a minute `status` says DEGRADED, and the console warns.

**Test.** The script, and `lab/tests/keeper/stale_answers.rs`.

**Cost.** A region that works off a long backlog is DEGRADED until it is within a minute. `ReplicaStatus` has a new field.
