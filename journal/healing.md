# Repair, scrub and reaping

## The successor's own node does the work

The registry only appoints successors. Each is filled by the node that it is on, so a repair is spread exactly as the
successors are, needs no owner, and is resumed by listing again. A boot check and the scrub are the same procedure on a
disk that is listed already. A volume with a successor is closed to writers, which spares them a second set of disks.

At first a successor was listed only if it was complete, and its predecessor then erased what it held. That lost files and
stopped repairs: [last-copies](last-copies.md) has what replaced it.

## What the simulator found

The copies of a dead file never went away. Each disk's scrub erased its own, and then restored it from the other two. A
listed disk now asks the shard before it takes back a block of an old file.

## Measured

`scripts/bench-keeper rebuild`, at 4+2, with disks in memory and a limit on what each node sends. It ran on one 32-core VM
with a load average of 110 to 210 from other work, so trust only large ratios.

Rebuilding a node of 100 MB, at 100 Mbit/s a node and with no users, one run each:

| nodes | 7 | 10 | 15 |
|---|---|---|---|
| seconds | 6.8 | 4.5 | 4.0 |
| what the links allow | 5.3 | 3.6 | 2.3 |

The slowest 1% of 30 reads a second of 2 MB files, on 8 nodes of 400 Mbit/s, in ms:

| while there are users, a node mends | before | rebuilding |
|---|---|---|
| up to 128 MB at once, and rests 3 times as long as each span took | 45 | 1,512 |
| 2 MB at once, but at full speed half a second after the last user | 37 | 1,093 |
| 2 MB at once, and expects users back for 5 s | 32, 39, 32 | 100, 115, 95 |
| the same, and rests 9 times as long (kept) | 90, 43, 51 | 79, 79, 78 |

The aim was less than twice. The last row meets it against its own baselines, which were noisy because its three runs shared
the machine. Measured again one after another, at a load average of 32 to 41, the same code went from 31 to 54 ms, from 41 to
46, and from 36 to 52: at worst 1.7 times.

The first row was the wrong guess: resting after each span does nothing while 64 spans take turns at it.

Yielding makes repair slow on a busy cluster, so a volume that one more failure would cost data does not yield at all.
At first the allowance was for a node, and its scrub read one disk at a time, so a node of a hundred disks would have been a
hundred times too slow. Both are now for each disk. That is reasoning: the runs above had one disk a node.

## Leftovers

The test that passes three times the capacity through a cluster failed once, on a machine with a load average of 180:
space did not come back within two minutes. We did not catch it in the act. Two things leave blocks that no chore names,
and both waited for the sweep, which comes after `abandon_after`: a writer that gives up a slow volume, and a copy that
lands after its file was erased. The simulator shows each.

Asking the home shard about every young block would find both, at the price of a lookup for each block that is ever
written. Instead a storage node remembers which files were lately erased from which volumes, and a writer tells the disks
of the volumes that it gave up once its file is saved. Only such blocks are asked about, and they are erased on the same
logged decisions as any other. A writer that exits before its notices have left still leaves them to the sweep.
