# The whole crowd, after datagrams, rounds and batches

The aim was 500,000 operations a second from 40,000 clients, inside every wait bound for two minutes, in three runs of three. **It was missed: 200,000 held in two runs of three, and the third collapsed.**

`scripts/bench-crowd` on a fresh virtual machine of 32 AMD EPYC cores: 16 for the servers of three regions, 16 for the load, tmpfs, thin LTO, three voters, the admin's credential. Old and new took turns, three times each. No answer was wrong in any run.
Runs lasted 8 s on a fifth of the tree, unless the row says otherwise.

| Code | Offered | Held | `stat` p99, ms | µs a call: metadata | storage | load |
|---|---|---|---|---|---|---|
| `06cc586` | 80,000 | 4 of 6 | 4.2 to 9.4 | 122 to 126 | 27 to 33 | 70 to 78 |
| | 120,000 | 1 of 3 | 27, 9.7, 5.9 | 90 to 92 | 24 to 30 | 61 to 85 |
| [Datagrams](datagrams.md) and [the read port](read-port.md), before rounds and batches | 80,000 | 3 of 3 | 2.4 to 4.2 | 92 to 97 | 23 to 26 | 61 to 69 |
| | 160,000 | 2 of 3 | 14, 4.7, 4.4 | 62 | 19 to 25 | 48 to 56 |
| | 260,000 | 0; served 200,000 to 241,000 | seconds | | | |
| `3a3db2fe`, with [rounds](rounds.md) and [batches](small-files-in-batches.md) | 240,000 | 0; one collapsed | 2,396, 22, 8.6 | 41 to 49 | 17 to 20 | 43 to 61 |
| | 340,000 | 0; served 170,000 to 187,000 | seconds | | | |
| `6bf63fa7`, **120 s on the whole tree** | 200,000 | **2 of 3** | 37,782, 5.1, 5.3 | 46 | 14 | 39 to 40 |

**The collapse does not end by itself.** In the first long run the host kept the machine's cores waiting for 44 s in all, against 1 to 2 s in the others. We take that for the trigger. The cluster served 109,000 a second, 7 million calls failed with a timeout of 5 s, and 42,000 writes were refused.
A call then cost the metadata nodes 112 µs and the load 142, so overload makes each call two to three times as dear. We have not profiled that. Our guess is the fall back to TLS after 800 ms, and pings.

**Where the 12.4 busy server cores go at 200,000**, where 500,000 would allow 25 µs a call and a bare server needs 8:

- Metadata nodes take 46 µs. By the parts' own figures, 2,600 writes a second at 765 µs or more are at least 10 of those, and a lookup in full batches is 14. At 22,000 calls a second for each node the batches are not full.
- Storage nodes take 14 µs, or 2.8 ms a publish, against 1.14 ms with 300 clients. We take the difference for 160,000 first handshakes and for cold connections.
- The load takes 40 µs, so its 16 cores end near 400,000 whatever the servers do.

Not run: fat LTO, five voters, users' credentials, a real disk, a hot file, a flat spread, ten times the writes, and separate machines.
