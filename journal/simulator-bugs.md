# What the simulator has found

Each has a scenario in `testing/simulator/tests/simulated/regressions.rs`, unless it says where else. None lost a saved file or applied a write twice.

## A cluster or a client that stopped

1. **A power cut just after a dead voter was removed stopped its groups until an operator stepped in.** A voter wrote its commit index only
   along with other changes. Back from the cut, each went by the members before the removal, and waited to hear from
   every one of them. A change of members is now written at once, and `Status` shows it only when it is synced.
2. **A replaced learner that ran on held up every write of its region.** Nobody told it the mark any more, but it kept
   reporting the last one, and a write waits for all who report. A node outside every replica set now forgets the mark.
3. **Replica sets drifted apart.** They share no group, so no envelope carried the clock between them. After one set's
   wall clocks had leapt 12 minutes, the other refused its clients until it had lived that long. The poll for the map now
   carries the clock too.
4. **A busy client was stranded when the last node that it had begun with was replaced.** It asked for the map only after
   many failures in one call, and there had always been one old node left to answer. Now it asks the node that answers
   after any failure. A client that is idle while all the addresses that it knows die is still stranded.
5. **A client that had heard of a leap in time that was never logged** dated its requests far ahead, and was told to retry
   until the cluster got there. Such a request is now `Expired`, and so is dated anew.
6. **After a leap of most clocks, each client's next write ended in "outcome unknown"**, though it had never run. If no
   attempt was lost, the client now dates it anew.

## Wrong answers

7. **A learner that was cut off from its region went on serving its old mark**, so its clients missed writes that had
   been answered there. We first narrowed the check to new clients, as a limit of the design. Then the mark got a lease
   (`tide-mark.md`), and the check is whole again.
8. **`restore` was two steps.** Of two at once, one said "not found" although there was a version to restore, and one could
   bring back a version that was no longer the last. The shard now checks that it is, and else the client looks again.
9. **The list of removed versions was no snapshot.** A version that was restored after the tide mark was missing at the
   mark. A version now keeps the time of its restore.
10. **`restore` looked in a removed directory by its cached path**, when another had that path by then.
11. **A read was dated before the `chmod` that allowed it.** Opening a directory to searching touched only its own shard, so
    an idle shard below it answered as of a time when the path was closed. Any change of who may search now visits all
    shards. That makes `chmod 755` of a 700 directory cost what a directory move does.
12. **A directory's chosen mtime vanished too early** in other regions: as soon as the replica had a later change, whatever
    the mark. A chosen mtime now goes into the history. One that entries set is still only near the truth at a past time.
13. **A move reported its target's error before its source's** "permission denied". Found by the property test.
14. **A write was answered on a mark that only one replica had reached.** After a restart of a whole region, a node that
    is away counts as ahead. A write was called visible on that mark; the region restarted again with all its nodes, and
    found a lower one. Visible now also means that most replicas have it. Its test is in `metadata/src/tide/mark.rs`.

## Catching up

15. **A leader gave a group back while two learners were taking its snapshot, and their region's writes waited for minutes.**
    The next leader had cut its log, so each learner finished a useless snapshot and then began a second, of a state that
    had grown threefold. With pieces of 512 bytes, one a round trip, that took 18 s and then 60 s. It looked like a stuck
    tide mark, which was our first guess. A leader now stays, and a snapshot that has become useless is dropped at once.
    The scenarios are in `crates/consensus/src/tests/snapshots.rs`.
16. **One worthless span made every volume of a disk count as degraded.** Its writer had given up with only some blocks
    written, and those then rotted. The disk that lacked its block kept trying, since the file might yet be saved, and so
    would not have finished its check until the file was abandoned. Once all of its disks have answered, such a span is now
    given up. The scenario is in `testing/simulator/tests/keeper/healing.rs`.
17. **Number 4 again, for a client that no node had failed.** It kept to one node, and so never noticed that the other two had
    been replaced. Then its own was destroyed. A client that makes calls now asks for the map once a second, on the side.
    (Less often since nodes announce maps: [many-clients](many-clients.md).)

## Where the model was wrong

`chown` clears set-gid on a file that its group may run, as on Linux. And `restore` of a name that a directory once had
takes many steps, so the workload gives directories no file's name.

## Where the harness was wrong

**It went beyond the promises, and a committed entry was lost.** A voter that was being replaced got an old disk. It was no
longer in the map, so it counted as recovered at once, although its groups still went by it. A second of the three voters
then got an old disk too. A node now counts as recovered only once it has ceased to vote wherever the map has no place for it.
That run showed what happens after such a loss: learners that had applied the lost entry stay behind for good, and log nothing.

**It took the cluster for quiet too early.** A move whose client had given up arrived late, between the final listing and the
read of an entry. Each unknown write now allows one more listing. The last must still be read through without a miss.

With the first thirteen fixed, seeds 0 to 9,999 passed.

## What 100,000 seeds at ef845a4 left

**Stranded clients** (268372 and 290961). Every node that the client knew was destroyed within seconds, and its call failed
at its timeout. We had guessed that a `Hello` each second would end these, and then that the client overlooked a known node
that was still in the map. That node was in the map, but had no power.

- In 290961 the last known node had a newer map for 1.6 s before it died, and answered the client three times meanwhile. But
  no `Hello` was due when those calls began.
- In 268372 the client was paused from before the first death until after the third. No way of asking could have helped.

So nodes now [announce each new map](client-retries.md#when-the-nodes-are-replaced).

**The simulator lost what a paused process had been sent**, if the sender lost power before the process woke. It asked whether
frames could pass when they were read, not when they arrived. A kernel keeps them, as a test with `SIGSTOP` on real processes
shows, and now the simulator does too.

**The harness was too eager** (141177 at d1bd277). It required a write to succeed 300 ms after a heal, when the learner had
yet to hear the primary's first reply. Now a region other than the primary may refuse it until 3 s after the last fault, and must
then take it. Any other failure is still a violation. In that seed the second try succeeds, 50 ms later.

## A snapshot that never ended

Seed 62479 at `6b2eec6`, one of 100,008. A follower was offered a snapshot and then caught up by the log after all. The leader drops a snapshot
that its follower has passed, and begins another at the next pull. So while writes went on the follower pulled first chunks for ever, and
for all that time refused reads and could not stand for election. It now gives up a snapshot that its log has overtaken.

## A founding that never ended

Seeds 546452, 572208 and 577159 at `8a001f2`, three of 101,000. [The cure](old-disks.md#a-set-that-loses-every-disk-is-not-new) is three lines. We had known of the gap and
written it down as a price, believing it too narrow to meet. It was the tenth of a second in which a new cluster holds its first elections.
