# A line at the write gate

This follows [floods.md](floods.md) and [queueing-a-flood.md](queueing-a-flood.md). **Its gain on real processes has not been measured**, and a light user's bounds beside a flood are not shown.
It had a part in [a collapse of writes on 84 machines](writes-through-a-failover.md#on-84-machines-writes-collapsed).

## The problem

`scripts/bench-crowd` with 4,000 clients, three server cores, a build without LTO, 35,000 calls a second and six times that for 7 s, and the default timeout of 30 s. One run, with the write port and the old gate:

| | |
|---|---|
| Served during the flood | 109,000 a second, and no call failed |
| Reads, slowest 1% | 5.4 to 8.6 s |
| `publish` from afar: median; slowest 1% | 5.4 s; 12 to 14 s |
| `remove` and `move` from afar | 12 to 13 s; 22 to 23 s |
| The longest wait | 24 s |
| `Mutate` calls for each write, forwarding included | 3.8, where about 1.9 is usual |

The servers were never idle, so the writes' backlog was worked off as fast as it could be. But it was served in no order. A deferred write came back after up to 4 s, and got in if there happened to be room.
And a save was admitted up to twice the limit, since its blocks were stored already, so saves kept the gate shut for all other writes. A longer flood would have timed those out.

## The limit

In order of arrival, no write waits longer than the backlog takes: about 16 s in that run, by the time at which it was over. A deferral costs a call over TLS, which is some 5% of a write.

## The design

- **The limit on open writes is as it was**, by Little's law with a period of 600 ms. We did not cut it to the 50 ms that a light user's bound would need. The limit follows what a period finishes, so wherever a write takes longer
  than the period for another reason, such as a slow machine that holds up the tide mark, it would fall to its floor and throttle a healthy cluster. [A period of 200 ms](floods.md#what-failed-and-wrong-guesses) had failed that way.
- **A line for each user, oldest first**, about half a period long. Room goes to the next in line at once. An older write displaces its user's youngest, which is deferred.
- **Not all of the excess queues at the node.** A call that is open is pinged or probed five times a second. For 40,000 clients that is 200,000 packets a second, where a deferred write costs none.
- **A write's age is the date of its request id**, so the wire has no new field. The request that replaces a deferred one is dated back, by a minute at most. A client that lies about it passes only its own user.
- **Users take turns at cost**: one turn for a write on one shard, two for a save and three for a transaction. A user with less than an equal share of the open writes still passes a full gate.
- **A write waits only as long as its request allows**: 100 ms if its client has not heard of a crowd, and 2.5 s if it has. Otherwise it would be repeated, or logged as too late.
- **A publish waits for its turn before its first block** (`AwaitTurn`), once its client has heard of a crowd. Its save is dated back to that, so it comes to the head of the line and needs no double room.
  The turn counts as an open write for 100 ms, or the room for one would let every publish in line through.

A controller that paces clients was tried on a copy of ec2acdd3, and is not built. It took a light user's median `stat` to 7 ms, but in a flood by everyone the goodput fell from about 100,000 a second to 40,000.

## What was measured

The same flood with the line and the turn switched off, and then on. **Both runs are void**: other work took 4.6 and 3.3 of the eight cores, and the load itself ran 32 and 20 s late. No call failed in either, and no answer was wrong.
The simulator's floods pass unchanged.

## What stands in the way

Writes that have been admitted share one queue, of up to 600 ms, and on shared cores they compete with the flood's reads. So a light user's writes pass the gate at once, and still miss their bounds.
That needs turns in the log's own queues. Storage nodes have no turns either.
