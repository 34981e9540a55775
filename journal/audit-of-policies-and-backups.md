# Auditing policies, exports and backups

Since `b0b17178` there are directory policies, `export`, backups and tokens for old ids, and writes are hedged and recalled in new ways. Somebody who wrote none of it extended the audit, ran it, read the code, and tried the features where they meet.

## How the new promises are judged

| Promise | Options | Choice |
|---|---|---|
| An export shows one instant | Compare it with `ls --at`. Record it as calls | It is one listing and a read of each file, so the judge's search for an order covers it. `--at` rests on the same history as `export` does |
| No file expires early | Add a removal of unknown outcome to the model. A judge of its own | Its own. A file can expire in several windows, and a write of unknown outcome has only one. A window opens when a change was *sent*, plus the lifetime, so no slack is needed |
| A file is where its policy says | Look at the disks. Ask `stat` | Both. `stat` works under every fault of the large cluster. A small one then kills all other regions' storage, to see that `stat` is right |
| A backup survives | Keep erased blocks in the large cluster. A small one | A small one, since the drill destroys it, and `keep_erased` would change what drains and H5 owe. So a backup meets only kills and an interruption |

The rounds' policies are all removed before the finale, which destroys regions. That every file then reaches two regions is itself a check.
The self-test has 25 more planted violations.

## Where the audit was wrong

- **`EBUSY` from `write`.** semantics.md gives it for an overload, in place of `EAGAIN`, and no run had been slow enough to meet it. Two seeds reported it under E1, and each mount's log has "the node is overloaded" at that second.
  The judge now takes it for `EAGAIN`, so it is still a violation in a flood, a stall or a move, and from any other call.
- **A region "had" a file that it does not keep.** The new check of J1 read a scratch file with its holders dead, and got it. A courier keeps a span in memory for 5 s. `df` showed no stored byte, and after a restart the read said "retry". The check now restarts those nodes first.

## Found by reading

Neither loses data or gives wrong bytes, and both are mended: [4610](bugs/4610-versions-waited-for-a-retired-region.md) and [4611](bugs/4611-s3-keys-expired-under-the-roots-policy.md).

These were tried by hand, and held:

| What | |
|---|---|
| Tokens | `ec2acdd3` wrote long, patched, appended and copied files. After the upgrade a plain user read and copied them by Python, S3, `export`, three kinds of mount and a snapshot, and patched them. A metadata node of each region was wiped under an open reader, twice. 83 comparisons |
| `export` | Onto a mount, with set-id bits, links, a pipe and a date of 1960. Links that were split by a restore or a replacement. Two snapshots of one linked file |
| Backups | Files that a mount had patched, appended to or left sparse, and a database. All three storage nodes were then replaced by six and drained. `--node` found a block with no metadata node. Only the file whose kept blocks went with `--drop-kept` was named as lost |
| Policies | A promotion and `rejoin --export` with scratch files, one of which was published while its region was lost |

One thing is true and may surprise. An output that stays open and quiet for longer than its directory's expiry is removed. The job's `mv` then fails, and all of the output is an unfinished version.

| Suspicion | Why not |
|---|---|
| `export /.snapshots` links two versions of a file that share an inode number | In a snapshot each name is a file of its own |
| A node declines a recalled write that it has run, once the id has left its window | An id that is too old counts as seen, and is not declined |
| A backup takes "no copy is queued" for "that region has it" | It asks the one function that policies ask. The drill now has a file that only a region without `keep_erased` keeps |

## The runs

Each but the narrowed one was `--duration 4m`. All were on new seeds, once, with debug assertions, on 24 cores that builds and other tests used too.

| Seed | Commit | Shape, finale | Calls recorded, and checked by benchmarks | Verdict |
|---|---|---|---|---|
| 100365 | `b23f8487` | plain, small logs; a diverged region | 120,505 and 502,471 | **Held** |
| 808726 | `b23f8487` | two sets; a lost replacement | 110,157 and 514,757 | **E1 reported broken**, by `EBUSY` twice. With the judge mended, the same record passes |
| 662957 | `b23f8487` | short retention, small logs | 8,748 and 20,981 | **Could not tell**, at its second fault. It was not run again |
| 613162 | `7e418ea0` | short retention; all clocks wrong | 156,942 and 505,556 | No promise broken, with the new rounds. **Could not tell**, since the two new small clusters did not start: the rig set a signal's handler outside the main thread |
| 216521 | `7e418ea0` | two sets, small logs; narrowed to the new rounds, their two small clusters and seven other faults, with no finale | 5,987 and 154,634 | **Held** |

The first three ran side by side, and with all else the machine's load reached 580. Plain calls took 10 to 40 s. In 662957 a `mv` that sets up a fault ended as unknown after 30 s, with no fault, which is K46 by our reading.
Its record, judged as it was left, has one `EBUSY`. It also has five reports of calls that ended in the last two seconds, as the cluster was taken down under calls that were never recorded. We did not trace those further.
The first four seeds happened to get the same fifth of the faults, which is why the fifth run was given others.

## The runs after the freeze

All are of `8fdaf54d`, beside the whole test suite. **The fix of 4640, by which `stat` leaves out a region that has lost the file, came later, and no audit has run with it.**

| Seed | Shape, finale | Calls recorded, and checked by benchmarks | Verdict |
|---|---|---|---|
| 436265 | plain, small logs; a diverged region | 120,428 and 578,267 | **Held** |
| 436266 | two sets; all clocks wrong | 92,283 and 561,732 | **Held** |
| 436267 | short retention, small logs; lost spans | 95,698 and 531,019 | **I1 reported broken**, wrongly. With the judge mended, the same record passes |
| 436268 | two sets, short retention; stopped | 30,327 and 151,398 | **Could not tell** |
| 436269 | five voters, small logs; stopped | 29,069 and 107,414 | **Could not tell** |
| 436268 | the same; a lost replacement | 112,629 and 612,645 | **J4 broken**, once: [4612](bugs/4612-sync-counts-two-regions-for-each-record.md), which is open. All else held |
| 436269 | the same; a retired region | 148,747 and 579,678 | **B3 reported broken**, wrongly, which ended its backup drill. All else held |

**Five runs at once need more than 125 GB.** With 1.2 GB left we stopped the two that had got least far, before either had a verdict, and started them again once others had ended.
Their records, judged as they were left, report only calls that ended in the last three seconds, as the clusters were taken down. One is a read of bytes whose write was under way, and so never recorded.

Three more checks were wrong:

- **I1.** A killed import had left a whole file under the name `.import-…`, and the next run removed it, as [2025](bugs/2025-a-killed-import-leaves-a-stray-name.md) intends. The audit's tree had no hard link before. Such a name must now be a whole file of its directory, and is still a violation after a run that succeeds.
- **B3.** The `backup create` that was to be killed had ended already, and the next rightly refused to overwrite it. The drill now removes such a backup first. So replaced, it held by itself on that seed.
- **A `stat` with no regions** ended its round in silence, as a second reader found. It is now a violation unless there is a fault. Of 800 such calls in the five whole runs, one named no regions and one said "retry", each during a fault.
