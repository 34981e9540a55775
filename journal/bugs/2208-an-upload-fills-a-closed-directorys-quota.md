# 2208: an upload fills the quota of a closed directory

**Found by** the review of f470ff93.

**How it showed.** After `chmod 700`, another user's parts still got 200, and filled the owner's quota.

**Cause.** The right was checked when the upload began, and root saves the parts.

**Fix.** Each part is checked as the beginning is.

**Options that lost.** Saving parts as the user would ask about `/.s3`, and not about the target.

**Cost.** A few lookups for each part, and outside the primary a round trip. Parts that were accepted before the `chmod` count until their upload ends.

**Test.** `2208-s3-upload-fills-the-quota-of-a-closed-directory.py`.
