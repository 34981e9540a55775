# 1540: after faults, mounts stay on TLS

**Showed.** In four of eight audits some mount read over TLS for all of the 120 s in which it was watched, long after the last fault. No answer was wrong.

**Cause.** One pong that took 200 ms sent a link's reads to its connection for a minute. The rule was meant for links that are short of packets, but a stall of either machine looks the same. And it renewed itself: a client pings only while
a call is open on the connection, so one that read there was sure to see the next stall. In the records, the mounts of four separate clusters on one machine went back to datagrams within the same second, twice. So the stalls were the machine's.

The same rule turned an overload into [a collapse](../floods.md), since a read over TLS costs several times as much.

**Fix.** The rule is gone. Where packets are short, a ticket for a second node and a window of one packet do its job better. Two relatives went with it:

- A pong that ended a stall of over 800 ms, and came just before the datagram's answer, passed for proof of a firewall. A call must now have been repeated twice to a node that is alive.
- Reads went to the connection while that was silent, though datagrams were being answered. Either is now a sign of life.

**Test.** `a_stall_of_all_nodes_does_not_send_reads_to_the_connection` in `simulated/datagrams.rs`, and `a_pong_that_ends_a_long_stall_does_not_show_that_datagrams_are_blocked`.
