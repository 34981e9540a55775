# 4143: a restore undoes a revocation that no surviving node knows

**Showed.** A credential is revoked, and the metadata nodes are restored from before that. The credential is served again. It was left by [996](996-the-map-could-not-change-after-a-restore.md).

**Why it is open.** Each node of either kind stores the signed revocation, and tells the others. So it is lost only if every node that had it was restored too. The cluster is then in the state of a run in which nothing was revoked, and must serve that credential in that run.
Only the operator's own files know better, so `vouch --accept-loss` now says to repeat each `revoke`.

**Test.** `tests/regressions/restore/4143-*.py` is expected to fail.
