# Small reads by datagram

This entry has the format, the tickets and the client's repeats. [client-fast-path.md](client-fast-path.md) has what a call costs the client. An earlier attempt is in
[shelved/datagrams.md](shelved/datagrams.md), with the reasons against QUIC and IP fragments, which still hold. Writes now [go this way once](write-port.md).

## The problem

40,000 quiet clients share no packets. Over TLS each call finds a socket, a task and a cipher's state cold at both ends, and is followed by an acknowledgement. A bare server needs 12 to 15 µs for
such a read over TCP, and 7 to 8 over UDP. The earlier attempt had UDP working, but a review found five holes: packets could be replayed, the key that sealed tickets never changed, a forged refusal
was believed, no user had a budget, and a client whose connections were idle missed leaps and dead nodes.

## Tickets are rows in a table

The earlier ticket was stateless (RFC 5077): the key and the credential, sealed under the node's own key, in every packet. We meant to keep that, and add a time and a rotating key. But a time only shortens
the window for replays. To close it the node needs a row for each client, and once it has one, sealing the ticket buys nothing. This was reasoned, and the stateless kind was not built again.

| | Stateless | A row in a table |
|---|---|---|
| Replays | possible within a window | each packet is opened once |
| Old traffic after a break-in | readable until the sealing key is rotated | there is no such key |
| For each packet | unseal, expand a key, decode a role, which allocates | one hash probe, and some 700 cold bytes |
| A user with many groups | gets no ticket | is like any other |
| Memory | none | 28 MB for 40,000 clients; bounded, with a share for each user |

A refusal cannot be sealed, since the node no longer has the key. It must name a 64-bit ticket that only those on the path can see, and it only sends the client to its connection.
Each packet of a long reply is sealed by itself. The earlier design sealed the whole, so one forged fragment spoilt a listing.

A ticket is asked for by an ordinary call, after a client's fourth read, and not in the handshake. So a one-shot command pays nothing. No read goes by UDP until a probe has come back, so a firewall
delays no call. The call names the port that was dialed, and gets no ticket if the node listens on another: datagrams must not go around a proxy.

Packets have 1,200 bytes, so nobody discovers an MTU. A long reply leaves by one system call with segmentation offload, and the client's socket takes joined packets. Each states its length, so the client needs
no control messages. A client has one connected socket for each node that it reads from, which is one for each replica set. The kernel then keeps the route, and reports a closed port.

Every reply has the node's map version and leap. So a client that has rested need not greet the node, which was 0.06 `Hello`s a call. A mount still does, since it wants the node's posts about room.

## When to repeat a call: four wrong guesses

A lost packet should cost a few round trips, and the earlier attempt had found that quick repeats feed overloads. The judge was `simulated/overload.rs`: 4,000 clients make 1,000 calls a second, each machine takes
in 2,000 packets a second, and a leader dies. At least 90% must be served in seconds 20 to 25. We counted packets by kind, with switches for each variant, in the commit
"Experiment: count packets by kind in the overload simulation, with switches" (`27f5a48f`).

| Variant, each on top of the last | Served at the end, by seed | What the counts showed |
|---|---|---|
| No datagrams | 100, 95, 100 | only the second seed brings the voters down |
| Repeats at 5, 10, 20… ms from a budget of 12, then always at 100, 200 and 400 | failed | not counted. The nodes' own asks were also repeated every 2 ms |
| Two early repeats at most, one saved at the start; late ones only after a sign of life; asks back off | 57 | 1,400 to 1,850 datagrams for 1,000 calls, before any fault |
| No early repeats | 67 | |
| None saved at the start; a late pong sends reads to the connection | 93, 85, 94 | |
| And a read that fails over waits 900 ms for the node that it dials | 95, 96, 91 | 1,020 datagrams for 1,000 calls |
| The same without the rule of the late pong | 84, 78, 79 | |
| Both rules, and a greeting every 60 s instead of 15 | 94, 94 | not kept |

Then the same with a fifth more load, where 90% must be served in seconds 50 to 55. One seed each:

| Variant | Served at the end |
|---|---|
| No datagrams | 100, from second 23 on |
| No datagrams, but the wait of 900 ms | 89 |
| A late pong counts for 15 s, with that wait; without | 72; 54 |
| Without it, and a quiet client confirms only its first slow pong by a second ping | 89 |
| **And a late pong counts for 60 s** | 100, from second 41 on |
| And an open call stays with its datagram at a late pong | 84 |
| Or no slow pong is ever confirmed | 100, from second 39 on. Not kept: one stall would pass for congestion |

- **That a budget of an eighth makes repeats harmless.** It does in the long run. But a quiet client lives on what it starts with, and 4,000 of them spent that together.
- **That the datagram's own backoff could replace TCP's.** Where packets are short, the connection gathers calls, and its rules were tuned for this case. A pong that is 200 ms late now sends reads there for a minute.
  A port that only sheds says so in its replies, and its clients stay with datagrams, since TLS would cost it more.
- **That patience with the second node would spare the third its dials.** It helped under the lighter load and hurt under the heavier, even with no datagrams. It was removed in
  "Confirm only a quiet client's first slow pong, and time only datagrams that were sent once".
- **That RFC 6298 would do with a low floor.** Answers that share a packet have the same round trip, so the deviation would fall to nothing, and the next call be repeated for no reason. As in Linux, the floor is on the slack.
  We also timed repeated calls, so that needless repeats would lengthen the timeout. With 1% loss each way, one read in 200 then took over four times the median. Karn's rule mended that.

**Left:** where packets are short, datagrams still do worse than TLS alone. Under the lighter load the voters stumbled on each of three seeds, against one, and the heavier takes 30 to 40 s to get over, against 18.
Once a read takes 200 ms clients ping, and pings are then half of all packets. The failure detector needs a budget. And a client with nothing saved pays 300 ms for a lost packet, as in its first eight calls.
Loss was only simulated, and no real link with an MTU of 1,500 was tried.
