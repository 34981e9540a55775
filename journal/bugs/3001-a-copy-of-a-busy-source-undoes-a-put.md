# 3001: an S3 copy of a busy source undoes a confirmed put

**Found by** a tester of the core.

**How it showed.** A rising number was put to `a` and then to `b`, and both puts were confirmed. A copy of `a` to `b` then gave `b` an older number. No order of the requests explains that.

**Cause.** [Our fix of 2004](2004-a-copy-undoes-a-confirmed-put.md) let a copy that had lost races for two seconds save with no condition on its source.

**Fix.** A copy always keeps that condition. So that it does not starve, it then pauses the saves of its source, as it already did for its target. It takes the two pauses in the order of their paths, so that crosswise copies do not wait for each other.

**Options that lost.** Reading the target before the source would keep every confirmed put, but a reader could still see the old bytes arrive after newer ones were in the source. Pausing for a user who may only read the source would let any reader hold up a file's writers. Neither was built.

**Cost.** The source's writers wait for one try of the copy, and for 10 s at most. A user who could only read the source got 503 if it never rested, which was [3401](3401-a-readers-copy-of-a-busy-source-was-refused.md).

**Test.** `3001-s3-copy-of-a-busy-source-undoes-a-confirmed-put.py`.
