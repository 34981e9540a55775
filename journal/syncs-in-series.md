# Syncs in series

## The problem

With syncs of 5 ms the crowd missed 17 to 24 of its 33 bounds. Lone writes with syncs of 40 ms showed how many each waits for:

| | By the code | Measured |
|---|---|---|
| `remove`, `rename` | 2: the log, then the high-water mark | 2.3, 2.7 |
| `move` | 4: those for the prepare and for the decision | 4.2 |
| `publish` | 4: the bytes, their slot, the log, the mark | 4.2 |
| From another region | 5 more: a voter's seal (2), the learner's log (2), the tide mark (1) | `rename` 6.6, `publish` 9.2, `move` 12.5 |

## The options

| | |
|---|---|
| Sync the high-water mark in the background | Rejected. It took the missed bounds from 17 and 19 to 2 and 7, but a disk that lost an acknowledged write could then go unnoticed, against promise O13. |
| **Store a ceiling for the clock ahead of time, so that a seal needs no sync** | Built. It takes the seal's two syncs off a write from afar. |
| One sync for a packed block and its slot | Not built. |

A voter that upholds a seal promises that its clock is past that time, also after a power cut. Each write of its log now stores a time 100 ms ahead, and the next process starts its clock there.
A seal below the ceiling that has been synced, with its mark, is upheld at once. No promise rests on a clock's rate: a seal above the ceiling waits for a write, as all did before.

The price is that a restart moves cluster time on by up to 100 ms. A voter's start therefore takes at least that long, so that ages never run ahead of real time.

## What it gains

`scripts/bench-crowd --sync-ms 5 --scale 0.005 --clients 600 --rates 4000 --writes 5 --seconds 6`, on four server cores of a busy machine, two runs each in turn.
The programs differ in other changes too, among them [the learner's applying before its sync](waiting-for-the-disk.md#a-learner-applies-before-its-sync).

| Median ms | f1cd14a7 | acfb147d |
|---|---|---|
| `remove` in the primary | 17.6, 18.0 | 18.1, 18.3 |
| `remove` from 60 ms away | 115, 117 | 111, 110 |
| `publish` from there | 130, 135 | 125, 125 |
| `move` from there | 142, 144 | 135, 135 |
| Bounds missed | 3, 4 | 0, 3 |

A write from afar gains 4 to 10 ms, where two syncs are 10.

## What stands in the way

Writes in the primary have as many syncs as before, and with O13 two is their least. A `move` has four, and with syncs of 5 ms its slowest 1% took 49 ms of its 50 even at this low rate.
