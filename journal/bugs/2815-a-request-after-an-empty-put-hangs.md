# 2815: the request after an empty put hangs

**Found by** the author of the fix of 2630, who ran its tests with another boto3.

**How it showed.** With boto3 1.43.11, the put after an empty put ran into its read timeout, or came back with no ETag. So it did at f470ff93. With 1.45.16 it did not.

**Cause.** boto3 sends `Expect: 100-continue`, and hyper answers an empty body at once. That release of boto3 seems to keep the status line for the connection's next answer.

**Fix.** Such an answer closes its connection.

**Options that lost.** hyper has no way to send "100 Continue" for a body that is not read.

**Cost.** A new connection after each empty put by a client that sends `Expect`.

**Test.** `test_a_connection_ends_after_an_empty_put_that_got_no_continue`.
