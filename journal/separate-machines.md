# What only separate machines can tell

1. **Does the rate grow with the replica sets?** On one machine more sets share the same cores. With a few hundred busy clients over TLS it was 62% of linear at three sets. Reads now come as datagrams, from independent clients.
2. **Do consensus in rounds, the durable mark and packed blocks outlast a real loss of power?** A kill drops no unsynced write, and the simulator's disk is our own idea of one.
3. **Do datagrams work at an MTU of 1,500, with 1% loss?** Loopback has neither.

All runs are on virtual machines with an MTU of 1,500, whose traffic passes through tunnels that use their own cores. A bare echo by UDP took 2 ms, and 3 to 12 at its slowest 1%. Builds had no link-time optimisation.

## Power cuts

Commit a1d841e4, on three regions of three machines with one core each, 60 and 100 ms from the primary. Each machine ran a metadata node and a storage node. 180 clients offered 1,200 calls a second for 235 s, with ten times the main job's writes.
Power was cut 13 times for 3 s, which dropped all that was not synced on the data's device: six times on one voter, twice in the primary, once in another region, and four times everywhere. The marks in shared memory were removed each time, as by a reboot.

No answer was wrong, and the load's ledgers matched the tree at the end. `check --contents` found no problem in 52,901 files and 34,362 blocks in each region. No node took its disk for an old one.
1,364 writes were refused or left unknown, and the longest wait was 17 s. The primary's volumes counted as degraded for over a minute after the last cut, and were sound within two.

**Not shown:** the marks' own device kept its unsynced writes, so a missing sync of a mark would have passed.

## Loss

On that cluster, with 1% of every machine's packets lost, 360 clients were served all of 3,000 calls a second, at 1.12 requests each. `stat` took 4 ms, and 48 at its slowest 1%.
The slowest 1% of publishes took 4.5 s. Our guess is TCP between regions, which carries about 150 kB/s at that loss and distance.

## Growth

The first try, at a1d841e4, could not measure a peak. One set of one-core machines served 8,000 calls a second, and when offered 16,000 it served 7,100 and did not recover in time for the next run.

The second try, at 5864b110, came after floods were kept in their clients. [journal/measurements/scaling.md](measurements/scaling.md#growth) has its figures. With three times the machines, clients and files, three sets served three times the rate up to 45,000 for each set, with like waits at that rate.
At 30,000 for each set their slowest 1% was ten times one set's, and at the highest rate they served 88% of three times as much. But one set served all that it was offered there, with some of its warm-up's backlog, so its own peak is higher and 88% is an upper bound.

We expected a sharp peak. There is none, since a client's calls gather into one packet while it waits. Three sets were much busier at a low rate: their metadata machines used about 80% of their cores at 10,000 for each set, where one set's used 60%.
We did not profile that. Seals, gossip and steps between sets are the suspects.

## Power cuts again, for 0.2.0

**The question:** a node now makes its writes to a quick disk on the thread that runs its tasks, and new leaders feed learners in a new way. The simulator does not run the first. Do both outlast a real loss of power, and do a quota's counts?

The same nine machines and load, for 200 s, with a development build of the release's servers and the default MTU. The whole job was under a quota. Power was cut 12 times: four times on one voter, twice in the primary, once in the west, and five times everywhere.

No answer was wrong, and the ledgers matched. `check --contents` reported no problem in 12,396 files and 27,915 blocks in each region. The quota's 13,760 entries and 54,992,657 live bytes were exactly those of a walk.
1,174 calls failed, and the longest wait was 19 s. The marks' device again kept its unsynced writes.

## Power cuts once more, for 0.3.0

**The question:** a learner now applies before its own sync, and a seal is upheld with no sync. Do saved writes, and what readers have seen, outlast a real loss of power? This time the marks' device loses its unsynced writes too.

`ef3e683a` without LTO, on three regions of 3 metadata and 4 storage machines of two cores, with the load on three more that kept their power. 1,800 clients offered 4,500 calls a second for 235 s, with ten times the main job's writes.
Power was cut 12 times: on each voter once, on a learner, on a storage node, twice in the whole primary, once in the west, once in the north while it was cut off, and twice everywhere. The marks in shared memory were removed each time.

No answer was wrong, and the ledgers matched. `check --contents` found no problem in 38,897 files and 124,005 blocks in each region. No node took its disk for an old one.
6,100 writes from other regions were refused and 813 were left unknown, 29 calls were told to retry, and the longest wait was 33 s. One machine's cut did not show in the rate. A whole region served again about 7 s after its nodes were started.

**Not shown:** the load checks each client's reads against its own ledger, so it would not see every case of a tide mark that goes back. The audit does, with modelled power cuts.
