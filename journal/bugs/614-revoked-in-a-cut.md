# 614: a cut-off region serves a revoked credential

**Showed.** The script revokes a credential during a cut, and reads with it in the west.

**Cause.** The region cannot hear of the revocation.

**Fix.** None is possible while P5 holds. The region cannot tell a cut with a revocation from one without, so it would have to refuse every credential after a while, and reads must go on. A witness cannot help, since all that the region hears is inside it, and neither can short-lived credentials, since their renewal is cut off too. `admin revoke` names the nodes that have not heard.

**Test.** `cut-off-region-serves-a-revoked-credential.py`, which is expected to fail.

**Cost.** None.
