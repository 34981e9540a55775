# A link of a log stored all its bytes again

**Found by** the review of f470ff93.

**How it showed.** A link of a file of 200 appends of 100 kB took 98% of its room again.

**Cause.** A join was allowed one extent for each 256 KiB, like a patch that is saved again and again. Beyond that it stored all extents below a length again, and a log's appends are all alike.

**Fix.** A join may have as many extents as a save can carry, 10,000. Beyond a limit, joins and patches store again only about as many as that takes.

**Options that lost.** Sharing the source's list of appends would change what is stored. It was not built.

**Cost.** A link writes a row for each append, up to that number. Appends beyond the first 16,384 are still stored again.

**Test.** `1941-link-of-a-log-stores-all-its-bytes-again.py`, and `a_few_extents_too_many_cost_only_a_few`.
