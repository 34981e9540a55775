# 2022: S3 lists a key that is not there

**Found by** the review of f470ff93.

**How it showed.** A directory of symbolic links was listed as `aliases/`. Its get gave 404, and it stayed listed after its delete.

**Cause.** The listing called a directory empty if it had no keys, and a get if it had no names.

**Fix.** Both go by names.

**Options that lost.** Going by keys in both would need a delete to remove the links.

**Cost.** Such a directory is in no recursive listing, and still keeps its bucket from being deleted.

**Test.** `2022-s3-lists-a-key-that-is-not-there.py`.
