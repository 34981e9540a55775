# 2020: a refused S3 put leaves an object

**Found by** the review of f470ff93.

**How it showed.** After a 403 the bucket listed `table/day=2/`. Listings beside puts and deletes showed such keys too.

**Cause.** Nothing undid the directories that the put had made, and any empty directory was an object.

**Fix.** A failed save prunes them. An implied directory is no object even while it is empty. One that stays empty gives way to a put of its name, and goes with its bucket. At first a new directory got its mark in a second step, and a listing with a delimiter showed an empty one as a prefix. Now it is made with its mark, and a prefix is listed only if a key is below it.

**Options that lost.** Hiding it only for a while would make an object appear with no write.

**Cost.** A listing takes one more request for each common prefix, and two for each implied directory down to its first key. It looks 32 levels deep, and at one page of each. Until `finalize` the mark is a second step.

**Test.** `2020-s3-refused-put-leaves-an-object.py`, and `crates/cli/tests/e2e/s3/test_races.py`.
