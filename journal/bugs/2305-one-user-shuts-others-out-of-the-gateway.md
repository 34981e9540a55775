# 2305: one user shuts others out of the gateway

**Found by** the review of f470ff93.

**How it showed.** Beside 64 slow uploads or downloads of one user, another's get of 1 MiB gave 503.

**Cause.** All users drew on one semaphore, in the order of arrival.

**Fix.** A user may hold no more than is then left, and has a queue of their own.

**Options that lost.** With a fixed half, two users would shut out a third.

**Cost.** One user has 32 long transfers at a time in one gateway, where there were 64. Six users who all take their most still make a seventh's long transfer wait.

**Test.** `2305-one-users-slow-uploads-shut-others-out-of-the-gateway.py`, and the test in `crates/s3/src/memory.rs`.
