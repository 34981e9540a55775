# 4511: a session ticket ended the connection

**Found by** the audit, seed 689446 on `d3637114`. Its first fault puts a proxy that ends TLS between a client and the nodes, and nothing got through. No release had the bug.

**Cause.** Our own [record layer](../tls-records.md) took no message after the handshake but a key update. Our servers send no session tickets, and the tests' rustls was told not to. OpenSSL sends two unasked, as RFC 8446 allows.
So each dial failed as "the node cannot be reached". The audit's faults that garble calls and forge blocks would have passed with no call made.

**Fix.** A record that holds only whole tickets is passed over. No session is ever resumed.

**The option that lost.** The proxy could have been told to send none. But the wire was said to be unchanged, and an operator's proxy cannot always be told.

**Tests.** `session_tickets_are_passed_over_and_no_other_message_is`, and the audit's `eavesdrop` and `borrow-calls`.
