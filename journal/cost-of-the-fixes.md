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

## The same again, at 7429db73

That commit also has the fixes up to 3282. Each write waits for a storage node's answer (2831), and each open of over 1 KiB for one more (2841). The method and the kind of machine were the same, and no answer was wrong.

| Build | At 200,000: bounds missed | `stat`: median, slowest 1%, ms | µs a call: metadata, storage, load | At 500,000: served | Refused | Unknown | Told to retry | Never sent | Host's delay, s |
|---|---|---|---|---|---|---|---|---|---|
| f470ff93 | 0 | 2.3, 5.0 | 45.4, 12.8, 35.7 | 368,052 | 88,444 | 53,039 | 206,253 | 573,088 | 4 |
| | 0 | 2.2, 4.9 | 44.0, 12.4, 35.0 | 373,313 | 75,699 | 59,151 | 209,230 | 679,271 | 9 |
| | **3** | 2.6, 9.2 | 49.5, 13.9, 40.8 | 345,096 | 87,150 | 56,844 | 149,298 | 331,806 | 35 |
| 7429db73 | **27** | 3.5, 19.6 | 51.3, 14.2, 45.4 | 265,046 | 1,302 | 40,223 | 914,982 | 1,633,932 | 155 |
| | **8** | 2.5, 8.3 | 50.8, 13.4, 39.6 | 288,414 | 912 | 41,577 | 842,400 | 1,568,502 | 24 |
| | **23** | 3.1, 19.3 | 51.8, 14.0, 44.0 | 266,013 | 458 | 37,069 | 912,511 | 1,573,233 | 60 |

At 200,000 all was served and no call failed, but **the new build kept the bounds in no run**, and a call cost the metadata nodes 13% more. Its host delayed it more, so these runs cannot say how much of the waits is the code's.
In the flood it serves 28% less. **The second fix of 2306 did not end the refusals**: there were more than before it.

From afar, each median was within 2 ms of the table above, except for one run of the untraced mount, whose save took 328 ms and whose rewrite took 335.

## And at 9a4582df

That has the fixes up to 3580. The largest new cost is that of 3143: outside the primary, each read of the latest state waits for a round trip among the region's replicas. No answer was wrong.

| Build | At 200,000: bounds missed | `stat`: median, slowest 1%, ms | µs a call: metadata, storage, load | At 500,000: served | Refused | Unknown | Told to retry | Never sent | Host's delay, s |
|---|---|---|---|---|---|---|---|---|---|
| f470ff93 | **25** | 3.3, 25.3 | 50.7, 13.9, 43.8 | 385,514 | 101,023 | 49,536 | 194,172 | 383,691 | 76 |
| | 0 | 2.4, 7.0 | 46.1, 13.0, 36.3 | 394,476 | 101,718 | 45,501 | 222,416 | 314,892 | 31 |
| | 0 | 2.2, 4.8 | 44.4, 12.4, 35.3 | 399,451 | 71,817 | 52,821 | 138,369 | 324,963 | 4 |
| 9a4582df | **12** | 4.9, 15.3 | 56.0, 13.7, 43.3 | 255,536 | 750 | 29,258 | 1,422,217 | 4,252,464 | 21 |
| | **16** | 4.5, 15.9 | 55.9, 13.3, 41.2 | 298,038 | 182 | 29,005 | 1,048,163 | 3,489,195 | 6 |
| | **10** | 3.7, 11.3 | 55.7, 12.8, 37.8 | 289,259 | 738 | 38,489 | 1,180,599 | 3,000,455 | 2 |

At 200,000 all was served and no call failed. But **the bounds are missed on a quiet host too**, `stat` takes about twice as long, and a call costs the metadata nodes 21% more. In the flood it serves 27% less, and about seven times as many calls fail. We did not look for the rate at which the bounds hold again.

From afar, the range of the three runs' medians, in ms:

| Mount | Build | Save a new file | Rewrite | Remove | `stat` | Open and read |
|---|---|---|---|---|---|---|
| plain | f470ff93 | 111-113 | 216 | 106-107 | 0.5 | 1.4-1.5 |
| | 9a4582df | 217-218 | 217-219 | 107-108 | 1.0-1.1 | 2.1-2.3 |
| untraced | f470ff93 | 112-113 | 215-217 | 107-108 | 0.9-1.1 | 1.7-2.1 |
| | 9a4582df | 323-326 | 327-329 | 215 | 108-109 | 110 |
| `--cache 1s` | f470ff93 | 108-112 | 215-216 | 107 | 0.1 | 0.9-1.1 |
| | 9a4582df | 218-219 | 218 | 108 | 0.3-0.4 | 1.9-2.3 |
