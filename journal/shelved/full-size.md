# Storing 500 million files

**Verdict.** The benchmark is ported, as `scripts/bench-size`. The halt of writes that it found was mended otherwise ([524](../bugs/README.md)).

What follows describes commit `c15dc10`, not today's code.

journal/measurements/scaling.md (in `c15dc10`) has the figures. This is how they were got, and what broke.

## The loader

Clients made 50,000 to 70,000 files a second on one machine of 8 cores, so 500 million would have taken two hours or more. `crates/cli/examples/preload.rs` has the real state machines make the rows, a group
at a time, and writes them through the real store in the order of their keys. The 20,000 files with contents are then saved by a client. It took 19 minutes.

That flatters the store in two ways. It has no outcomes and no history, and it is compacted as it would be after a long rest. A file took 46.5 bytes, where trees that clients made have settled at 55 to 57.

We first loaded three replicas alike, to time a rebuild. The emptied one then caught up from the log, which knew nothing of the tree. So the loader takes only a lone node, and that tree is made by clients.

## The store stopped for good

The first attempt hung after about 35 million rows, with every thread idle. fjall halts a writer while its first level has 30 runs, and asks its workers to compact only after a flush. Thirty had piled up
behind one long compaction, the requests that came meanwhile had found nothing that they could do, and no flush was to follow. A node would have stopped applying in the same way, most likely while it
installed large snapshots. A writer that finds the level deep now compacts it itself (`store/src/disk/write_halt.rs`).

## The longest file

A layout is one log entry, so a file has at most 65,536 spans. It used to fail when those ran out, after terabytes had been sent, and on a mount only at its close. Lifting the limit needs a save in several
entries, with its own fencing and reaping; longer spans would have given only 4.2 TB. We chose to refuse at once. The limit follows from the map alone, so the mount can check each write without asking. It is a tenth
below what the spans could hold, since those that are written while machines are down are shorter. Each append has a layout of its own, so the library can grow a file beyond it.
