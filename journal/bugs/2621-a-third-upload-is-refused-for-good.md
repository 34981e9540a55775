# 2621: the third upload of a key is refused for good

**Found by** a tester of the fixes to quotas and S3.

**How it showed.** In a quota with room for two versions, the third `upload_file` onto one key got `QuotaExceeded`, and so did each later one. It was a regression of 37dacf41.

**Cause.** A file's last earlier version gives way only to a write of that file, and a part passed for a new file.

**Fix.** An upload that [borrows](2630-an-upload-that-cannot-fit-purges-history.md) asks for room under its object's name.

**Options that lost.** Telling the ledger which file a part is for would have let an upload that is then aborted purge the key's last good version.

**Cost.** That of 2630.

**Test.** `2621-s3-third-upload-of-a-key-is-refused-for-good.py`.
