# A home replica for each shard

**Measured as an experiment, and not in the product.**

## The problem

A client reads from one node of each set, so all three nodes cache the same rows. In a tree that is larger than memory 31% of lookups miss, by calculation, where three different caches would miss 23% and warm three times as fast.

## The experiment

The commit "Experiment: read each shard at a home replica" sends every read of a shard to the node that its number picks, and has each client take a ticket from all three. It does nothing for a hot directory or a young cluster, so it is a ceiling.

`scripts/bench-crowd --regions 1 --writes 3 --aged --scale 0.25 --retention 10 --timeout 5s --clients 3000 --rates 8000` on ten cores, for 20 s, two runs each in turn. That was before [misses became cheap](cheap-misses.md), and builds filled the machine's other cores.

| | Disk reads a second | µs of the servers a call | Slowest 1% of `stat`, ms | Bounds missed |
|---|---|---|---|---|
| A client keeps to its node | 10,939; 10,737 | 484; 462 | 10.7; 15.2 | 3; 5 |
| Homes | 8,414; 8,405 | 434; 431 | 7.2; 7.3 | 0; 0 |

So it spared 22% of all reads of the disk. We had expected 0.08 reads a call and got 0.3, probably because such a run is over before the caches are warm.
With 13,000 clients and the servers' cores full, one run was worse: 15,713 calls failed, against none. We did not find out why. Each client has a third connection, and greetings rose by half.

## What a real one needs

This was written, and there was no time to try it under faults, so it was left out.

- **A node asks for it**, by a bit in its datagrams, when it has a crowd and its store is larger than its cache. A young cluster then pays for no third ticket.
- **A shard that comes twice among a client's last 16 reads stays with the client's own node.** Otherwise one hot file would put two thirds of a set's load on one node.
- **A client goes back to its own node for 10 s after any trouble.** A node's death still costs every client one late read, where it now costs a third of them.
- **The third ticket must be got ahead of the load.** Taken at the first refresh of the map, it would add 40,000 handshakes to the cold start.

Homes among only the two nodes that a client has tickets from would need no further connection, but by calculation give a fifth of the gain.
