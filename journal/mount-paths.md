# Paths through a mount, and why there are no leases

**The problem.** The kernel may cache no name, so it asks the mount for each component, and the mount asked the cluster for each. A `stat`
at depth 6 took 3.3 to 4.2 ms, and a move 10 to 12. Figures here are from a virtual machine on which waking an idle core takes about 30 µs, and
one lookup in the cluster about 450 µs.

## What each design assumes about clocks

| Design | Assumes |
|---|---|
| Checked paths, in the library | Nothing. A shard compares log times, in the same step as the operation. |
| Leases, in the library | The holder's monotonic clock and the leader's run at the same rate to within a tenth, and the holder's does not stand still, as it can in a machine that is suspended or migrated. A paused *process* is safe, since it reads its clock after the answer. Wall clocks play no part. |
| Leases, handed to the kernel | All that, and that **no time passes** between the mount reading its clock and the kernel taking in the reply. FUSE takes a duration, not a deadline. |
| The scout, which we kept | Nothing. |

## Leases, built and removed

They are in commit `433f4ff`, and were measured before it was carried over to a newer coordinator. A client that takes a step (a name in a directory) twice within 60 ms asks the coordinator's leader for a lease of
30 ms, in the background. The leader honours it for 33 ms, and holds back a move until then; a longer term would break a move's bound of 50 ms.
The library sends no path with a lookup whose steps are all leased, and the mount gives the kernel what is left of a lease, less two ticks.
Everything else stays checked. So do the other regions, where a lease would run out on its way, which is why leases cannot spare the shards
any work. The prototype only guesses when a transaction of an earlier leader has ended.

Alternating runs of one binary, on 16 cores. The library ran `main.toml` at scale 0.1 in a closed loop, in the primary region of three. The
mount ran `scripts/bench-mount --only mix` in one region. Both sides of the mount had the scout.

| | checked | leases |
|---|---|---|
| library, operations a second | 170,000; 183,000; 155,000 | 146,000; 115,000; 127,000 |
| requests an operation | 1.02 | 1.64 to 1.67 |
| directory moves (23 to 37 a run, at full load), median and slowest, ms | 18/39; 21/32; 24/50 | 32/67; 41/71; 33/68 |
| mount, 1 process, operations a second | 810; 923 | 778; 996 |
| mount, 16 processes | 12,200; 11,700 | 15,300; 15,400 |
| directory moves beside those 16, median and slowest, ms | 4.0/4.6; 4.1/4.8 | 25/37; 27/37 |

So leases gain 28% on a busy mount, and lose everywhere else. Then we paused things. One process looked for a file by one path, over and over, while
another mount moved a directory on it. The table counts the moves after which a call that *began later* still found the file.

| Pause | checked | leases |
|---|---|---|
| the mount is stopped at a random moment, for the length of the move | 0 of 81 | 0 of 59 |
| the caller is | 0 of 78 | 0 of 57 |
| the caller is starved of its core | 0 of 187 | 0 of 133 |
| **the mount is held for 80 ms just before some of its replies**, by `strace -e inject=writev:delay_enter` | 0 of 314 | **5 of 272** |

A stop at a random moment rarely lands in the few microseconds that matter, so the usual test of pauses passes. That is what makes the fault
dangerous. No slack cures it, since a pause has no bound.

## No clocks: three ideas that do not work

We reasoned about these, and built none.

* **Long timeouts for directories, and each request checks its path.** Some calls end at a cached directory without any request. `O_PATH` opens one that
  has moved away, and `mv` opens its target so. `unlink`, or an open for writing, says `EISDIR` of a name that has become a file. Nor can the mount tell a stale
  path from a call that is rightly relative to a directory that has moved, and `fstat` is not retried after `ESTALE`.
* **The mount answers for directories from its cache, and the thread's next request checks them.** That mends relative calls. But the last lookup of
  `mkdir` looks like any other and no request follows it, so a lock directory that another mount has removed would give `EEXIST` for ever.
* **The first lookup checks the cache, and those that follow from the same thread are free.** After `O_PATH`, the one that follows can belong to a call an hour later.

All three lack the same fact: where a system call's path ends.

## The scout

The caller is asleep while it waits for the mount. `/proc` shows its system call and arguments, and root may read its memory. So at the first lookup the
mount reads the path, and has the library trace the rest of it in one checked request. It answers the other lookups from that. The trace was true at one moment
within the call, so there is nothing to take back and no `ESTALE`. A rename traces both of its paths at once, and so before the kernel takes its lock.

The path is only a guess at what the kernel will ask: a link outside the mount, or a mount point inside it, can end the walk early. A wrong guess must not
leave an answer for a later call. So each is used once, in order, only while `/proc` shows the same call with the same paths, and not after any other request.
It is also void if this mount has changed the name meanwhile, or a draft that was saved during the walk would vanish for a moment.

**Two traces at once were a mistake.** In about one of 100,000 racing calls, we were told, the target was resolved before the source, and `rename("B/d/f", "A/d/f")`
returned 0 while another mount moved `A/d` to `B/d`. The traces still start together, but the target's is made again if it is older than the time since which the source's
path is known to have held. Comparing the two answers' own times was our first try: a publish then made 4.0 lookups instead of 3.0, since an idle shard's time is always the earlier. The kernel's own order has
the mirror image of that race, on a local disk too. A test forces it, by pausing a mount on the way to the target, and `sightings.rs` now catches it when both ends are one entry.

A `stat` at depth 6 fell from 2.6 ms to about 0.9, where one that is relative to its directory takes 0.5. The price is a dependence on the right to trace the
caller, without which the mount is as slow as before, and a table of system calls. Reading memory can block, so one thread is always kept from it.
