# What the fixes since 0.2.0 cost together

f470ff93 and 1e299115 took turns, three runs each, on an otherwise idle virtual machine of 32 AMD EPYC cores. Both were `release` builds, with their data on tmpfs. No answer was wrong.

    scripts/bench-afar BINARY
    scripts/bench-crowd BINARY --rates 200000,500000 --seconds 30 --timeout 5s --touch 60

## The crowd at 200,000 calls a second

All was served, and no call failed. The last column is how long the machine's cores waited for their host during both commands.

| Build | Bounds missed, of 33 | `stat`: median, slowest 1%, ms | µs a call: metadata, storage, load | Host's delay, s |
|---|---|---|---|---|
| f470ff93 | **3** | 2.7, 9.6 | 45.9, 13.0, 39.6 | 130 |
| | 0 | 2.3, 5.4 | 45.8, 12.8, 36.9 | 14 |
| | 0 | 2.2, 4.6 | 42.7, 12.3, 33.9 | 12 |
| 1e299115 | 0 | 2.3, 5.3 | 47.3, 12.7, 37.3 | 8 |
| | 0 | 2.4, 7.1 | 47.8, 13.1, 37.8 | 52 |
| | **8** | 2.8, 14.1 | 49.2, 13.5, 41.1 | 92 |

A call costs the metadata nodes 4% more at the median. Each build missed bounds in the run that its host delayed most.

## The crowd at 500,000

That is about twice what the machine can serve within the bounds. The load's own processes were starved too: their slowest 1% of calls went out 10 to 12 s late with the old build, and 19 s late with the new.

| Build | Served a second | Writes refused | Outcome unknown | Told to retry | Never sent |
|---|---|---|---|---|---|
| f470ff93 | 370,948 | 95,743 | 45,433 | 203,971 | 627,021 |
| | 374,662 | 68,835 | 57,466 | 139,755 | 370,413 |
| | 405,837 | 95,210 | 49,034 | 215,164 | 342,576 |
| 1e299115 | 341,789 | 175 | 32,805 | 785,494 | 1,857,779 |
| | 327,353 | 149 | 35,664 | 786,718 | 1,790,792 |
| | 301,361 | 27 | 25,398 | 770,701 | 1,426,067 |

The first fix of [2306](bugs/2306-load-alone-got-writes-refused.md) had been tried only in the simulator and on a small crowd. At full size it ended nearly all refusals, but not all.
**It also serves 13% less in such a flood, and over three times as many calls fail.** We did not measure which of the fixes costs that.

## A mount 100 ms from the primary

The range of the three runs' medians, in ms.

| Mount | Call | f470ff93 | 1e299115 |
|---|---|---|---|
| plain | save a new file | 110-112 | 215-217 |
| | rewrite | 215 | 215-217 |
| | `stat` | 0.49-0.52 | 0.55-0.66 |
| | open and read | 1.4-1.5 | 1.2-1.7 |
| | remove | 106-107 | 106-107 |
| untraced | save a new file | 111-112 | 321-322 |
| | rewrite | 215-216 | 322-325 |
| | `stat` | 0.8-1.0 | 106-107 |
| | open and read | 1.7-2.0 | 108-109 |
| | remove | 107 | 213-214 |
| `--cache 1s` | `stat` | 0.11-0.15 | 0.26-0.42 |
| | the same `stat` again | 0.003-0.006 | 0.30-0.35 |

A create waits for the primary again (1909, 1910), which is one more round trip. A mount that cannot trace its callers cannot tell a read's lookup from a write's, so it asks the primary for each (1921).
That is the largest cost of all: such a `stat` takes over a hundred times as long. With `--cache` the kernel no longer answers by itself (1930).
