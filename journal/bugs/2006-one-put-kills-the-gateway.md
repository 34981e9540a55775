# 2006: one put kills the gateway

**Found by** the review of f470ff93.

**How it showed.** A put with the metadata `=?=` aborted the gateway.

**Cause.** `s3s` slices that value out of bounds. The server meant to answer a panic with 500, but our panic hook aborts in every build, and so did the release profile.

**Fix.** Every build unwinds. The hook still aborts before anything has unwound, unless the thread is polling one of the gateway's connections or requests. A build with `panic = "abort"` no longer compiles. `screen` gives that one value a 400, since clients retry a 500.

**Options that lost.** The check in `screen` alone would leave every other panic of `s3s` fatal. Taking the hook out of the gateway would let the client's background tasks die unnoticed.

**Cost.** The release binary has unwinding code. We did not measure its size or speed.

**Test.** `2006-s3-one-put-with-odd-metadata-kills-the-gateway.py`, and `a_panic_ends_the_process_unless_it_is_in_a_request_to_the_gateway`.
