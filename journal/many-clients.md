# What 40,000 clients cost

## Connections

A client reads from one node of each replica set. So a node has a third of its region's clients however many sets there are, 4,400 at the target.
The most that any node can have is all of them, 13,300: the coordinator's leader does, and in time each storage node. Files over 128 KiB take a
second connection to a storage node, which would in the end pass the 18,000 that a server takes. It used to refuse all newcomers then, for good.

| Option | For | Against |
|---|---|---|
| A quiet client uses one node, which passes its calls on | one connection, and its requests carry its acknowledgements | a round trip more on most calls, and more packets at the servers unless four or more reads share each one between them |
| Clients hang up when idle | few connections | an idle client would miss [announced maps](client-retries.md), in small clusters too |
| **A server that is nearly full closes what is idle** | costs nothing below 15,000 | a call can cross the close, and is then sent again |

Only the last was built, and it has only a unit test: no rehearsal reached 15,000.

All clients of a node that died used to fall back on the same other node, which doubled its load. Their second choices now differ.

## A few busy clients

Chance spreads a crowd evenly, but of eight clients on five nodes three or four usually share one. So a client that makes 512 requests in a quarter of a second
takes a number, once, from the first of its region's coordinator replicas, and picks its nodes by that. A quiet client never asks, and one that gets no answer stays
where it is. Asking when a client connects would have sent all 40,000 to one node.

On a busy machine six runs of `lookup` gave 743,000 to 834,000 a second by chance, and ten runs a few minutes later 850,000 to 982,000 with numbers.

## What else a client sends

- **Greetings.** A busy client asked for the map once a second, which at the target is 40,000 calls a second that no report counts. Since
  nodes announce maps it now asks every 15 s, and after any rest of a second, in which a connection may have closed.
- **Pings** go only while an answer is outstanding. An idle client sends nothing.
- **The registry** is asked for a sample of open volumes every 30 s by a client that writes, and for a page of volumes at most every 20 s by one that
  reads. By those constants that is about 1,300 calls a second in each region, all to the first set. We left that alone.

## Bare acknowledgements

On small machines packets are the first limit, and a quiet client sends a third one for most calls, only to acknowledge the reply. Linux waits
40 ms for a request to carry it, which cannot be lengthened, and after one wait in vain it does not wait the next time. A socket that has been quiet now
tells it to wait again. Bare acknowledgements for each call, from a script that made calls at random over loopback:

| mean time between calls on a connection | 20 ms | 40 ms | 80 ms | 160 ms |
|---|---|---|---|---|
| which at 50 calls a second is so many replica sets | 1 | 2 | 4 | 8 |
| as Linux does it | 0.22 | 0.59 | 0.84 | 0.94 |
| told to wait | 0.11 | 0.33 | 0.57 | 0.72 |

Real clients on two sets went from 0.59 to 0.35.
Servers sent next to none either way. So few large sets cost fewer packets than many small ones. We did not do the same at the reading end of
connections that carry only notices: a sender may have ten small packets unacknowledged, and we feared that it would then stand still for the 40 ms.

## Measured

36 metadata nodes (four sets a region), 9 storage nodes and 48 load processes on 16 cores, over loopback, on a million files. One run.

| | no clients | 40,000, idle | making 30,000 calls a second |
|---|---|---|---|
| connections of clients | | 253,000 | 258,000 |
| the most descriptors in one node | 139 | 13,473 | 13,473 |
| cores of the metadata nodes | 1.5 | 1.7 | 8.2 |
| memory of the metadata nodes | 11.9 GB | 18.9 GB | 19.0 GB |
| memory of the load | | 6.5 GB | 6.8 GB |

So a connection costs a server at most 28 KB (the jobs' first files are in that figure too), and a client with six connections at most 160 KB. Its cache of
paths comes on top, as it fills. No answer was wrong and no call failed. The bounds on reads were missed, with a slowest 1% of 13 to 21 ms, on a
machine where threads spent four times as long waiting for a core as running. With 3,000 clients and half the rate they held.

## The load generator

- Parts used to take ranges of directories. The lowest digit of a directory's number is the top of its path, so every part made nearly all of the
  upper directories again. A part now takes whole families, and makes the next batch of directories while it fills the last.
- Every client called `sync`, which asks every shard; now one in each region does. Every job made its first files at once, more than the coordinator
  takes; now all parts together keep to 16,384. Every part's audit listed all parts' files in the shared directories; now it lists its own.
- Those three were found by reading. After them, connecting 40,000 clients and making their 200,000 directories and 320,000 files took 70 s on the 16 cores.
- A million files took 15 and 21 s there, with nine replicas of each. That is 7 to 9 core-hours for 100 million if it stays linear, so we did not add a batched create.
