# 848: a cut of over an hour cost jobs the locks that nobody else wanted

**Showed.** By reading. A shard dropped each lease an hour after its last renewal. Since [798](798-lost-lock-file.md), every write of a job that had locked its pid file then gave `ESTALE`.

**Cause.** The hour bounds the memory that the leases of dead mounts take, and applied however few there were.

**Fix.** A shard keeps its 256 most recently renewed leases for 30 days. Only a surplus goes after an hour.

**Test.** `a_lock_that_nobody_wants_outlasts_a_long_outage_unless_its_shard_is_crowded`.

**Cost.** Up to 330 kB for each shard. A lease that is dropped is lost as the documents allow: its holder's writes fail, and none is saved wrongly.
