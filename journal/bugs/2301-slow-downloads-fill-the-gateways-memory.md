# 2301: slow downloads fill the gateway's memory

**Found by** the review of f470ff93.

**How it showed.** Under a cap of 6 GiB the gateway aborted at about 1,280 unread downloads of 4 MiB.

**Cause.** A body of one stretch gave its room back before it was sent, and nothing ended a connection that took no bytes.

**Fix.** The bytes themselves hold the room, until the last is written. Short transfers, which were not counted, have a pool of their own. `TCP_USER_TIMEOUT` ends a stalled connection.

**Options that lost.** A cap on connections would let callers without a key shut everybody out.

**Cost.** A download waits, and after a minute gets 503, where it used to be served from unbounded memory.

**Test.** `2301-slow-downloads-fill-the-gateways-memory.py`, and the test in `crates/s3/src/memory.rs`.
