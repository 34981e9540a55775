# 2209: refused uploads take a quota beyond its limit

**Found by** the review of f470ff93.

**How it showed.** A quota of 5 files held 35 after 30 refused uploads.

**Cause.** The manifest was saved under no quota, and the first part moved it under one without asking.

**Fix.** The upload's directory is labelled while it is empty, so the manifest is admitted like any file. If that is refused the directory is removed.

**Options that lost.** Admitting the label would need the shard to count a directory within one log entry.

**Cost.** In a full quota the beginning of an upload is refused, and not only its first part.

**Test.** `2209-s3-refused-uploads-take-a-quota-beyond-its-limit.py`.
