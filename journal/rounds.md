# Consensus, seals and the tide mark in rounds

## The problem

At 500,000 operations a second the main job has 6,500 writes, and each cost the nine metadata nodes 1,000 µs. Twenty writes a second took over two cores, because one write from afar had
256 shards sealed every 10 ms for 300 ms, each with its own messages. The goals were 300 µs and one core. **The second is about met. The first is missed by far.**

## What each change gained

`scripts/bench-crowd` with a copy of `main.toml` that has only its writes, and files with no blocks: three regions, 1,500 clients, a fiftieth of the tree, tmpfs, no LTO. Servers had seven cores and the load one.
Compilers filled the machine's other 24, and with them the one cache that all cores share, so every figure is high and the waits are noisy. Runs last 6 or 10 s, with a profiler attached for part of that. Each figure is one run.

| Each row adds to the last | 20 a second: cores of metadata nodes, relay, all servers | `remove` from the north then, median ms (round trip 100) | 6,500 a second: µs a write | `move` then, p99 ms: primary; north |
|---|---|---|---|---|
| Before | 2.20, 0.22, 2.53 | 121 | 997 | 719; 1,355 |
| 1. One seal message, safe times in a table, learners fed in rounds | 1.70, 0.22, 2.02 | 123 | 946 | 771; 1,202 |
| 2. Seals on demand, gossip without rests, group commit | 0.95, 0.20, 1.27 and 0.85, 0.19, 1.16 | 108 and 109 | 861, 913, 887, 884 | 534, 184, 201, 111; 870, 441, 447, 295 |
| 3. Resting, flushing in turn, shared packets, the relay's threads | 0.83, 0.13, 1.08 | 107 | 868 | 148; 358 |

A build took 5 to 15 minutes, so the changes within a row were not timed apart. At 6,500 a second the seven cores were about nine tenths full in every row, and no row keeps the wait bounds there.

Before and after all of it, in turns, two runs each:

| | Before | After |
|---|---|---|
| The whole mix at 25,000 a second on six cores: metadata nodes, µs an operation | 155, 157 | 148, 138 |
| `move` then, p99 ms: primary; north | 70, 86; 211, 185 | 46, 27; 157, 140 |
| A lone `create`; `move`, median ms, tmpfs | 0.75, 0.94; 1.62, 1.91 | 0.58, 0.58; 1.21, 1.43 |
| Eight clients with 512 in flight, thousands a second: `create`; `move` | 29, 28; 9.9, 9.8 | 31, 43; 10.7, 11.6 |
| 64 clients with one `create` each, thousands a second | 16.3, 16.7 | 15.9, 18.6 |
| One region on ext4, a lone `create`, median ms | 2.23, 1.63 | 3.37, 1.45 |
| The same with 8; 64 in flight, thousands a second | 1.6, 3.5; 8.7, 16.9 | 2.7, 3.8; 14.5, 16.6 |

The compilers used that disk too, and log and mark shared it. So **no gain of the overlap is shown**. That takes two quiet devices.

`move`'s p99 in the crowd had been 38 ms against 11 at `06cc586`, in one pair. **We did not find why.** At 12,000 a second it was 43 and 30 ms there, and 394 and 57 before these changes, but `stat` stalled about as long in each run.
The median had risen from 5 and 7 ms to 11 and 10. A move waits for two writes of the log in a row, each now with its mark, but the newer binary also lacked LTO.

Later, on a quieter machine, and together with the store's hashed layer and the read port, in runs of 4 s. Twenty writes a second then took 0.77 cores in all.
The old binary had far shorter waits here too, so **the first table's waits overstate the gain**. The variants were constants changed in a scratch build, and none stands clear of the noise.

| 6,500 a second | µs a write | `move`, p99 ms: primary; north (bounds 50; 200) |
|---|---|---|
| Before | 931 | 49; 197 |
| **As it is** | 756, 775 | 35, 28; 205, 166 |
| Rounds of 20 ms | 716, 762 | 35, 36; 172, 184 |
| The driver applies everything itself | 726 | 43; 180 |
| Batches of 512 entries | 744 | 90; 229 |
| One thread for each node's tasks | 696 | 42; 178 |

## The changes, and why each is safe

**One seal message.** The rule for each group is unchanged: a majority upholds the time in the leader's term, and the entry before the seal is committed. What changed is where the facts are read. Each replica that a turn
has touched puts a summary into a table, and seals are judged only at the end of a turn, so no vote can slip in between a summary and its use. Debug builds compare the two at every motion. A motion now ends with a change of members,
which is stricter than before. The header is still rebuilt from all rows, and a seal after any entry but the last committed one is still checked against the replica's history.

We had meant to send only the groups that changed. The whole list is a few hundred bytes, and needs no versions, so it can still be lost, repeated or overtaken. The cost had been in visiting the replicas.

**Safe times** are published by the driver, after the state that they describe. The tide mark reads 256 numbers, and takes no shard's lock.

**Learners** get only committed entries, with each seal. That is one message and one write where there were two of each. Raft allows any delay in sending. Without a seal they get them within 10 ms.

**Seals on demand.** A write from afar asks for one seal, at once. Leaders seal at a steady pace only above some 65 such writes a second. A lost request costs the 200 ms until the next idle seal, as before.
With the next change this took 13 ms off a lone write from afar. It also ends the 30 syncs of the tide mark that each node made after one.

**Gossip** slept for 3 ms after each look, and a seal takes three messages in a row to become visible. Now four may follow each other, at the same rate in the long run. Small steps of the safe time wait for a moment, and
with one replica set no message is sent for `visible` alone. Each report is as true as before, and leases are untouched.

**Group commit** follows the earlier attempt: who waits depends on how often that client writes. That attempt counted a second write within 100 ms as streaming, which a crowd does by chance, so now it takes a fourth.
The coordinator starts a round's transactions together, and logs their decisions together. Other writes go along with any proposal or seal, and forwarded ones leave so as to arrive just before a round.
While a crowd writes, a busy client in another region shares that last wait, of up to a round.

**Resting.** A replica with nothing to do is left out of pulses, and its heartbeats are sent and received through a table. Nothing on the wire changed. All replicas get every pulse while a voter is out of touch or the node must hand over.

**Flushing in turn.** Under a steady load a sixteenth of the groups is flushed every 150 ms. The store's share of the profile fell from 14% to 8%. The count of dirty bytes still means those since the last flush began, so a slow store
is noticed as before, and at 4 MiB all groups are flushed. A restart may apply about 32 MiB again.

**Overlapping the log and the mark.** Each write is still "log, then mark, then acknowledge", and each stage takes writes in order. After a power cut the mark can now be two writes behind. Allowing that always would have passed
an old mark as sound in a case that `what_a_rebooted_node_makes_of_its_disks` has, so a write that overlaps says so in its header. If a later write replaces entries of one that is under way, the earlier no longer counts them as synced.
A lone write gains nothing, since its two syncs must follow each other. It stays one job, so it loses nothing either.

## Wrong guesses

- *That messages for each group were most of a write's cost.* Row 1 removed most of them, and gained 5%. Full cores had already forced large batches.
- *That rounds would leave few packets between voters.* A round with moves has a prepare at each leader, a decision, and a settle at each leader, and every voter logs each. At 1,500 writes a second a voter still made 6,000 calls of the `write` family a second.
- An assertion said that a motion's entry is the end of the log. That is false for one that is repeated, and 23 tests of the simulator said so.

## Tests that changed

- The seeds that roll back a voter stopped catching `TrustMarkUnasked` and `TrustOldLog`, which they had caught only by luck. Envelopes that the cut had held up gave the old disk away when it healed. The voters that were left out
  are now mostly restarted first. `TrustOldLog` also has a scenario, which catches it on every seed.
- `they_get_over_it_under_a_fifth_more_load` failed once, with 87% served where it wants 90%, and was not changed. It passed on the next build, which had no fix for it, and again with the clients' later cut in pings.
- Seed 350 has a retention of 1 ms, and a walk rightly ended in `InstantLost`. The simulator's driver did not know that error, which used to be "retry". It now accepts it, but only from a read that has outlasted the retention.

## Where the time goes

Of 7,296 samples of the nine nodes in row 3, at 6,500 a second:

| Applying | Drivers | Sockets, TLS and sessions | Parking and waking | Store | Handlers, coordinator, tide mark | Log |
|---|---|---|---|---|---|---|
| 30% | 20% | 25% | 8% | 8% | 6% | 2% |

The profile is flat, and its top is the allocator, `memcmp` and first touches of a replica: cache misses. Applying and the store alone are 330 µs, so 300 cannot be had while nine replicas run every write through the rules and an LSM tree.
A round has about one entry for each group, so little is shared within a group. What could still be large: sending learners rows instead of commands, fewer logs for the same shards, and a single thread for a node's peers and driver.
