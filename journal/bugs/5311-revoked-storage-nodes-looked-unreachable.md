# 5311: after a thief's revocations, `backup get` said only that the nodes could not be reached

**Found by** the review of b8b6e82a.

**Showed.** A stolen `admin` credential revoked the storage nodes' own. Their blocks were whole, but nothing told the operator how to get at them.

**Cause.** A node whose credential is revoked hangs up before the handshake, which looks like any outage. The manual promised to survive such a thief, and lacked the step.

**Fix.** When nodes do not answer, `backup get` names `admin renew`, and so does the manual. The revocation itself must stay possible, for a machine that is really lost.

**Test.** `tests/regressions/backup/5311-*.py`, which also follows that advice with no metadata node.
