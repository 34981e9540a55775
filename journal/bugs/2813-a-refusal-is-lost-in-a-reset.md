# 2813: the refusal of a long put is lost in a reset

**Found by** the review of f470ff93, as a lead.

**How it showed.** Refused puts of 30 MiB got a broken connection, and not their status.

**Cause.** The gateway closed with the body unread, so the kernel reset the connection while the client was still sending.

**Fix.** After its last answer a connection is read to its end, for a minute at most.

**Options that lost.** Reading the body before the answer would keep a client waiting that reads while it sends.

**Cost.** A refused body crosses the network.

**Test.** `crates/cli/tests/e2e/s3/test_edges.py`.
