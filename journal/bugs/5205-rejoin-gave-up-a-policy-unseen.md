# 5205: `rejoin` gave up a change of policy unseen

**Found by** the review of b8b6e82a.

**Showed.** A `policy set` that only the lost region had confirmed was not listed, and `rejoin` exited with 0 with neither `--export` nor `--lose-files`.

**Cause.** It compared quotas ([2769](2769-rejoin-gave-up-quotas-and-attributes.md)), and not policies.

**Fix.** It compares each directory's `DirSettings`, by the directory's id. A difference is listed as `policy: PATH`, and the export's manifest has the policy.

**Test.** The regression script 5205.
