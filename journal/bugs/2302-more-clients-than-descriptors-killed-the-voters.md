# 2302: more clients than descriptors killed the voters

**Found by** the review of f470ff93.

**Showed.** Under a limit of 1,024 open files, 1,500 clients made the voters exit with "Too many open files".

**Cause.** A node took 18,000 clients whatever its limit was. The log then could not open a segment, and took that for a failed disk.

**Fix.**
- The caps on clients and on handshakes come from the limit (`net/src/descriptors.rs`).
- A connection whose descriptor is among the last 1,024, or the last three eighths, is closed at once. The kernel gives out the lowest free number, so that needs no counting, and covers nodes, strangers, `/metrics` and the S3 gateway alike.
- The store's open tables and the log's segments each keep to an eighth of the limit. fjall alone would have kept 900.

**Options that lost.** Trying again after `EMFILE`. fjall opens files in its own threads, and takes no write after one of them has failed. Caps alone: a handshake that loses its place is closed only when its task next runs, so a burst overshoots.

**Cost.** A limit of 1,024 admits 344 clients at a time, and one of 20,000 admits 16,928. With 1,024 the log is at most 1 GiB.

**Tests.** `2302-more-clients-than-descriptors-kill-the-voters.py`.
