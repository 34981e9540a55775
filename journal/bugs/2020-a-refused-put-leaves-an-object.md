# 2020: a refused S3 put leaves an object

**Found by** the review of f470ff93.

**How it showed.** After a 403 the bucket listed `table/day=2/`. Listings beside puts and deletes showed such keys too.

**Cause.** Nothing undid the directories that the put had made, and any empty directory was an object.

**Fix.** A failed save prunes them. An implied directory is no object even while it is empty. One that stays empty gives way to a put of its name, and goes with its bucket.

**Options that lost.** Hiding it only for a while would make an object appear with no write.

**Cost.** A listing reads past empty implied directories, and with a delimiter still shows them as prefixes. The mark is a second step, so a new directory still shows as an object for that moment.

**Test.** `s3-refused-put-leaves-an-object.py`, and `crates/cli/tests/e2e/s3/test_races.py`.
