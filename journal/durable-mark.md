# A durable high-water mark, and no suspension

The rules are in `crates/consensus/src/node/marks.rs`. This replaces [suspension](suspension.md) and the storage nodes' quorum in [witnessing voters](bugs/880-witnesses-of-a-replica-set.md).

## The problem

The high-water mark lived in `/dev/shm`, so every reboot made a disk suspect, and a rebooted voter had to hear from *all* others. To get past one dead voter we had added suspension.
That lost saved files after a truthful `vouch` ([606](bugs/606-vouch-past-a-suspension.md), [1301](bugs/1301-an-empty-disk-after-a-vouch.md)), stopped a healthy majority ([520](bugs/520-a-suspended-voter-cannot-stand-in.md)),
made reboots wait for storage nodes ([885](bugs/885-a-reboot-waits-for-storage-nodes.md)), and did nothing for the likeliest outage: a power cut after which one machine stays down.

Each of those pages proves that no fix exists. The proofs are sound if *all* of a machine's storage can go back unnoticed and the set must still serve. So one of the two had to give.

| Option | Against it |
|---|---|
| Five voters alone | A survey still asks every voter, so the power cut still waits. |
| Five voters, and a survey that ends with four | It gives up two old machines beside a dead one, for everybody, and does nothing for three voters. |
| A durable mark that always counts as proof | One machine restored from an image, beside a dead and a lagging voter, loses files by default. The planted bug `TrustMarkUnasked` is this design. |
| **A durable mark that counts as proof only on the operator's word** | By default, three voters wait where a suspension let them go on. Chosen: that costs time, and never an answer. |

Only the last two were built. The first two were judged by reading.

## The argument

A node syncs its log, then the mark, and only then sends what the write promised. So *every promise is covered by a mark that was once durable.*

**By default** the durable mark can only turn "unknown" into "known to be lost". A replica is proven as before: by the volatile mark, by a committed entry with its nonce, or by a survey, which now always asks every voter.
None of those reads the durable mark, so an image of a whole machine is only one more old disk. Knowing of a loss adds waits: when a majority knows, and at `vouch`.

**With trust,** log and mark never go back together. Take a log that agrees with its mark. If the mark is current, the log has every promise. If the mark went back, then the log did not, and has them too.
So the node is exactly as after a restart of its process, which Raft allows for. It keeps its proof and does not leap, so no pass over the tree follows a power cut.

"Agrees" allows the mark to be one write behind, since the power can go between the two syncs. A mark that is further behind is *old*, and proves nothing. That is more than the argument needs. It catches an operator who broke
the word by restoring both from different times. Writes of different processes are ordered by their serials. Without those, an old mark beside a current log would look like a lost log, and `vouch` would ask to accept a loss that never happened.

**Turning trust off** is the subtle part. An image made under trust still says "trust me". So:

1. The command succeeds only when *every* metadata node has stored the newer setting. A majority is not enough: the one node that missed it, with one image, is a majority of three.
2. Every envelope carries the setting, and a voter counts only once its process has met a majority.
3. A rebooted voter that learns before then that trust has ended begins a new lineage, and writes that before it stores the setting. Until then it raises no volatile mark, so a restart of its process does not hide the reboot.

So an image is found out by any majority that is not made of images alone. One that is cannot be told from a power cut under trust, by any protocol. The manual says so.

**Logs of format 13** may suspend a voter. A suspension only kept a voter out of quorums that were majorities anyway, so those logs obey Raft's rules, and we go on by those alone. The fields stay in the layout, unread.
The cost is a wait: a cluster that is upgraded with a dead voter no longer gets past it after a reboot.

## Choices on the way

- **The volatile mark stays.** We first meant to put the kernel's boot id into the durable one. But the file in memory also catches data and mark that are rolled back together without a reboot, and it is all that a node without `mark_dir` has.
- **The setting is not in the cluster map.** A node starts from its founding map, and its stored map is on the data disk, which is the thing in doubt. It is a last-writer-wins value beside the mark, where "off" wins a tie.
- **One slot, written in place.** With two slots in turn, damage to the newer would yield an older mark. One sector is written whole, and if not, the checksum makes the mark missing, which is safe.
- **Other nodes still witness.** It is the only thing that notices a whole set restored from images, and it costs one call at a start.
- **Batches do not overlap.** The next write of the log waits for the mark. See the cost below. (They [do now](rounds.md).)

## What we got wrong

- We deleted the storage nodes' testimony believing that the mark covered all of its uses. The scenario of a restored set whose clocks were set back failed: storage nodes had also remembered the *terms*, which a leap must pass. The mark now has the highest term.
  Nor did it cover all voters restored whole with no other region, so the testimony is back, with no quorum ([1390](bugs/1390-a-set-restored-whole-served-its-old-tree.md)).
- The call that asked witnesses had a second user, which frees abandoned blocks once every region has followed a leap. Two scenarios failed until it used the new call.
- At first *any* voter that heard of the end of trust just after its start took its proof back, rebooted or not. On real processes, a node that had merely missed the change then stopped a set with one voter dead.
- Every test that staged "an old disk and a reboot" became easier, and still passed, since the node now knew. They now roll the mark back too.

## What it costs

A second `fdatasync`, of 64 bytes, after each write of the log. Log and mark were on one virtual disk with ext4, which other work shared: the load was 135 to 215 on 32 cores. So these are rough.
Clusters had three voters and 16 shards, with and without `mark_dir`, and ran `bench op create` for 3 s in turn, on the optimised debug build.

| | Without the mark | With it |
|---|---|---|
| the syncs alone, median of 300, three runs | 0.24, 0.12, 0.15 ms | 0.28, 0.26, 0.53 ms |
| the same, at a busier time | 0.75, 0.63, 0.56 ms | 1.5, 1.8, 1.8 ms |
| one create at a time, median, four runs | 2.1, 2.2, 2.2, 2.1 ms | 3.9, 3.3, 3.6, 3.1 ms |
| the same, at a busier time | 5.6, 5.9, 10.2, 9.7 ms | 17.1, 12.3, 13.9, 10.3 ms |
| 512 in flight, creates a second | 2,771, 3,605, 2,923, 4,892 | 4,126, 3,905, 4,601, 5,152 |

So a lone write takes about 60% longer, which no overlap can win back: the two syncs of one write must follow each other. Under load no cost showed, since batches grow. Overlapping the mark of one batch with the
log of the next would need two writes in flight in each replica, and was not built. Measure on a quiet machine with two devices before you build it.

With trusted marks, we cut the power of a dev cluster of three regions and 256 shards three times, and left one voter down. From the others' start, `mkdir` in the primary ended after 2.4, 2.4 and 1.4 s, and a `put` of 300 kB
after 2.5, 1.1 and 1.0 s. The slowest write from another region ended after 4.8 s.

## How it was attacked

Seeds from 4,000,000,000 roll back or empty the data, the mark or both of one voter, just as the other holders of the latest writes are cut off. They also turn trust on and off, and cut the power of all voters with one staying down.
Two planted bugs must be caught by them: trusting a mark unasked, and trusting a log that misses its mark.
The first went uncaught for a while. We blamed luck, but 100 seeds that restore only whole machines (from 5,000,000,000) missed it too, and so did a scripted scenario.
The bug was only half planted: a node that hears that trust is off takes its verdict back, and that had been added since. It is now planted in both places, and the scenario stays in `reboots.rs`.
The 200 seeds of the test suite catch both. They pass otherwise, and so did 600 fresh ones, from 4,000,770,000. None of them changed the design: the mistakes above came from scenarios and from real processes.

One older seed failed once, while the tide mark still rested on storage nodes. In 6,000,000,031, with one node that had lost its route to another region, a read in the second region said "retry" for 10 s. It passes since the tide
mark was rebuilt, as did 120 fresh seeds of its kind. But any change of timing changes a seed, and we did not find the cause.

## Tests that were replaced

| Gone | In its place |
|---|---|
| `consensus`, `tests/suspension.rs`: a long-dead voter, and the others reboot with any disk or all at once | `tests/marks.rs`: five voters in turn, and any majority with trust. By default, a test of the wait |
| the same file: who is suspended, when, and what it may do | nothing is suspended. `a_voter_that_was_away_for_long_stands_in_for_another`, and `logs_of_format_13_that_suspend_a_voter_go_on_by_rafts_rules` |
| `divergence.rs`: two tests of a `vouch` past a suspension, one expected to fail | `what_vouched_voters_have_confirmed_outlasts_any_disk_of_one` |
| `random.rs`: faults with suspension after 50 ms | the same seeds with trusted marks |
| simulator, `suspension.rs` | `reboots.rs`, and the seeds from 4,000,000,000 |
| simulator, `witnesses.rs`, the voters' half | `reboots.rs`, with the marks as one more witness |
| the accident "a dead voter and a reboot", in the simulator, the fault runner and the audit | the same with `--trust-marks` |
| `metadata_faults`: `with_one_node_long_dead_the_others_reboot_without_an_operator` | `with_trusted_marks_the_others_reboot_beside_a_dead_node_without_an_operator` |
| the scripts of 516 and 880 | those of 521 and 606 |
