# 2624: under a quota on `/`, removed files gave no room to an S3 upload

**Found by.** A tester of the fix of [1801](1801-a-quota-purged-before-the-write-was-decided.md), which caused it.

**Showed.** The third upload got `QuotaExceeded`, with no object listed.

**Cause.** The fix of [1803](1803-roots-import-purged-a-users-history.md) knew an upload's directory by a quota that is not above it, and `/` is above all.

**Fix.** It is known by being below `/.s3`.

**Options that lost.** A field in the request would not come from gateways of 0.2.0. It was not built.

**Cost.** One more lookup for each save by root that sets an owner under a quota.

**Test.** `2624-s3-upload-gets-no-room-back-from-a-quota-on-the-root.py`.
