# 6027: an S3 copy goes on hashing for a caller that has left

**Open.** No fix has been tried.

**Found by** a tester of the clients.

**Shows.** The gateway works on at a full core after its caller has timed out, and each retry starts another such copy (Q2, X8).

**Cause, by reading.** A write has a task of its own, and `Transfers::receive` never asks `Caller::is_waiting`. A put notices by its body, but a copy reads from the cluster.

**Fix left to try.** Ask `is_waiting` for each piece.

**Test.** `6027-s3-copy-goes-on-hashing-for-a-caller-that-has-left.py` is expected to fail.
