# Read replicas

**Verdict.** Dropped. On one machine they cost more than they saved, and one could confirm reads of a tree that the voters had lost.

What follows describes commit `c15dc10`, not today's code.

## The problem

The primary's clients talked to its voters: to one for reads, and to each shard's leader for writes. So every voter had a connection to nearly every client,
a leader's death sent all of them looking for the next, and a hot file could be served only by as many machines as vote. More voters make each write dearer.

## The design

A read replica is a learner of one replica set in the primary. The map lists it beside the set, not in it, so nothing that counts a majority had to change.

- **Reads** are confirmed exactly as on a voter ([confirming-reads](../confirming-reads.md)), which never counted a learner's own word. It asks two voters of three where a voter asks one.
- **Writes** are passed on, and held through an election. A write that may have been applied is never reported as anything but lost. A read replica never says that the primary is
  unreachable, since it may be the one that is cut off. If it does not hear most voters it sends nothing, and it fails probes, so that its clients stay away.
- **A client** treats a set's read replicas as a tier in front of the voters, and uses the voters while they rank better in its failure detector. No constant was added to it.

What a learner of another region could do without, and this one could not:

- Entries for learners were batched for 10 ms, which each read after a write would have waited for. Read replicas are fed like voters.
- Each replica of the registry takes its own census of disks, so storage nodes send their heartbeats to read replicas too.
- Keepers read chores without confirming, so a read replica that lagged would have held up space. They keep to the voters.
- After `vouch` gives writes up, a learner's log may be *longer* than the voters', and it would have confirmed reads of a tree that no longer exists. A reader now notices the leap in terms.

Not built: read replicas outside the primary. A reader there needs a lease on the tide mark, which counts majorities among a set, and a set there can simply be made larger.
Nor was a stateless proxy, since it would pass every read of a hot file on to the voters.

## Measured

`scripts/bench-crowd --rates 45000 --clients 6000 --scale 0.05 --seconds 12`, at c8fff91 without LTO, when reads still went over connections and not by datagram. A third of the load
is in the primary. These are single runs on a machine on which other work took 13 to 17 of 28 cores, so trust the CPU time more than the waits. Every run missed some wait bounds; none had an error or a wrong answer.

| Load | Read replicas | Cores of each voter | of each read replica | All regions' metadata nodes, µs a call | `stat` in the primary, median / slowest 1%, ms | Longest call, ms |
|---|---|---|---|---|---|---|
| plain | 0 | 0.77 | | 119 | 3.2 / 15 | 196 |
| | 3 | 0.55 | 0.64 | 142 | 4.2 / 43 | 483 |
| `--fault kill` | 0 | 0.89 | | 117 | 2.8 / 14 | 351 |
| | 3 | 0.60 | 0.67 | 141 | 4.7 / 18 | 401 |
| `--hot-file 0.5` | 0 | 0.86 | | 130 | 2.7 / 12 | 171 |
| | 3 | 0.62 | 0.72 | 157 | 3.1 / 13 | 176 |
| | 6 | 0.69 | 0.62 | 201 | 3.3 / 14 | 194 |

At 100,000 a second from 8,000 clients that machine was overloaded either way, and worse with them: 3,139 calls were turned away without, and 19,469 with three.
Each voter then took 0.87 cores without them, and 0.53 with, while each read replica took 0.70.

- **They take 30 to 40% off each voter's work.** The rest stays, since the voter still feeds each read replica and answers its confirming rounds.
- **They spread a hot file evenly**, to within 0.03 cores. But twice as many did not halve the work of each: at this rate most of it is applying the log and confirming, which every one of them does.
- **They add a fifth to the CPU time of all metadata nodes**, and 0.4 to 1.9 ms to the median `stat`, which asks two voters and may wait for the learner's own sync. On one machine they lose.
- **A leader's death cost no less.** We had expected it to, but with 2,000 clients in the primary the election is all of the cost. That no client moves is shown by a test, not by these figures.

Not measured: separate machines, 40,000 clients, a real disk, or the peak rate with more of them, which is the claim that matters.

## When to add them

Not by default. While reads are spread over the tree, add replica sets, which also divide the writes. Add read replicas, each on a machine of its own with an SSD, when the voters of *one* set are short of CPU
because of reads, as for one hot file or directory, or when they have too many connections. Add more than the set has voters, since they take all of its clients.

## Not solved

- A new client greets one node of its cluster file at random, which may be a voter, and leaves that connection idle. Listing only read replicas in the clients' file avoids it.
- The leader does not shed writes that a node passes on, nor share them out among users. Only its bounded queues hold a flood of them back, as for other regions.
- A read replica whose disk is slow holds up nobody but its own clients, who leave it only once a read has waited for most of a second.
