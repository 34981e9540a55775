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

## From ec2acdd3 to f440c678

Between them lie the next bug fixes, the new write request and the deletion of the read lease. They were measured only together.
The two took turns, the old one first, three runs each and no warm-up round, on an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB.
Both were built by `cargo build --release --locked`, with their data on tmpfs. Every run is here. No call failed, and no answer was wrong.

The first try, at c436b0ba, did not compile: the mount used a macro that only a build of the whole workspace turns on. f440c678 mends that.

### The crowd

    scripts/bench-crowd BINARY --clients 40000 --rates 160000,200000 --seconds 10 --touch 30

All that was offered was served. The host delayed the machine's cores by 0.6 to 1.3 s in a whole run, less than in any run above. The servers have 16 cores.

| Calls a second | Build | Bounds missed, of 33 | `stat`: median, slowest 1%, ms | µs a call: metadata, storage, load | Cores: metadata, storage |
|---|---|---|---|---|---|
| 160,000 | ec2acdd3 | **6** | 3.1, 9.8 | 63.1, 17.9, 40.2 | 10.1, 2.9 |
| | | 0 | 2.9, 6.6 | 63.7, 14.1, 40.9 | 10.2, 2.3 |
| | | 0 | 3.0, 6.6 | 64.9, 14.9, 42.1 | 10.4, 2.4 |
| | f440c678 | 0 | 3.0, 6.6 | 63.0, 14.2, 40.6 | 10.1, 2.3 |
| | | 0 | 2.9, 6.3 | 62.9, 14.5, 37.3 | 10.1, 2.3 |
| | | 0 | 2.9, 6.6 | 63.2, 13.8, 38.6 | 10.1, 2.2 |
| 200,000 | ec2acdd3 | **16** | 4.3, 19.9 | 53.0, 17.7, 40.3 | 10.6, 3.5 |
| | | 0 | 3.3, 8.8 | 52.6, 12.9, 38.9 | 10.5, 2.6 |
| | | 0 | 3.4, 8.2 | 52.4, 13.9, 37.4 | 10.5, 2.8 |
| | f440c678 | **1** | 3.5, 9.0 | 52.3, 13.1, 38.8 | 10.5, 2.6 |
| | | **2** | 3.6, 9.4 | 53.4, 13.6, 36.4 | 10.7, 2.7 |
| | | **9** | 4.0, 12.3 | 55.2, 14.0, 39.2 | 11.0, 2.8 |

**The new build kept every bound at 160,000 in all three runs, and at 200,000 in none.** Each miss was a `stat` or an `open` whose slowest 1% took 10 to 13 ms, against a bound of 10. We tried no rate between the two, and no run longer than 10 s.

The old build kept the bounds at both rates in two runs of three. Its bad run was the machine's first, and the load itself was late in it: the slowest 1% of calls went out 3.1 and 7.6 ms late, against 1.3 to 1.5 ms in all others.
The ranges of the waits and of the costs overlap, so these runs show neither a gain nor a loss. Without that first run the new build would be the slower at 200,000, so a small loss there is possible.

Setting up the cluster and its tree took 16, 18 and 15 s, against 22, 21 and 20 s with the old build.

### Mounts

This ran on a second machine of the same kind. Its host delayed the old build's runs by 27, 9 and 2 s, and the new build's by 28, 7 and 3 s. Each cell has the three runs in order.
The cluster was `dev up --rtt 60,100,150 --storage-nodes 4 --disk-size 8GiB`, with two mounts in the primary and one 100 ms from it.

We expected two costs: each `fstat` of an open file now reads `/proc`, and a redirected output takes one more write. An ordinary user repeated each call below for 2 s, and at least ten times. The shell's lines ran by `sh -c`, on new names. These are medians:

| Call | Mount | ec2acdd3 | f440c678 |
|---|---|---|---|
| `fstat` of a file open for reading, µs | primary | 77, 56, 63 | **167, 129, 162** |
| | afar | 51, 47, 46 | **114, 132, 164** |
| `fstat` of a file being written, µs | primary | 54, 58, 60 | **179, 125, 158** |
| | afar | 52, 44, 45 | **145, 135, 152** |
| `echo x > f`, ms | primary | 8.0, 6.9, 6.8 | 7.0, 7.0, 6.3 |
| | afar | 225, 222, 222 | 223, 219, 222 |
| `echo x > t; mv t f`, ms | primary | 15.8, 11.9, 13.5 | 12.1, 11.6, 11.4 |
| | afar | 339, 336, 336 | **436, 435, 437** |

**An `fstat` takes about 0.1 ms more, which is nearly three times as long.** The shell does not wait for the further write, but **a move right after it takes one more round trip to the primary.**

`scripts/bench-afar`, in its form of f440c678 for both builds, in ms:

| Mount | Call | ec2acdd3 | f440c678 |
|---|---|---|---|
| plain | save a new file | 220, 219, 219 | 220, 218, 218 |
| | rewrite | 221, 220, 219 | 221, 219, 221 |
| | remove | 108, 109, 108 | 108, 108, 108 |
| | `stat` | 1.1, 1.0, 1.3 | 1.3, 1.2, 1.3 |
| | open and read | 2.7, 2.7, 2.7 | **3.6, 3.7, 3.2** |
| untraced | save a new file | 328, 328, 326 | 328, 327, 325 |
| | rewrite | 330, 329, 329 | 330, 330, 330 |
| | remove | 216, 217, 216 | 215, 217, 216 |
| | `stat` | 110, 109, 110 | 109, 110, 109 |
| | open and read | 111, 111, 110 | 111, 112, 111 |
| `--cache 1s` | save a new file | 220, 219, 218 | 221, 217, 220 |
| | rewrite | 220, 218, 219 | 220, 220, 222 |
| | remove | 108, 108, 109 | 108, 108, 109 |
| | `stat` | 0.42, 0.30, 0.35 | 0.47, 0.41, 0.31 |
| | open and read | 2.6, 2.0, 2.2 | **3.3, 3.0, 3.0** |

Opening and reading a small file takes 0.5 to 1 ms more. Python calls `fstat` in it, but we did not measure how much that explains.

`scripts/bench-mount A B --only files mix listing`, on the two mounts in the primary, in calls a second:

| Call | ec2acdd3, 1 process | f440c678 | ec2acdd3, 16 processes | f440c678 |
|---|---|---|---|---|
| publish, 4 KiB | 128, 122, 117 | 155, 132, 127 | 985, 1388, 1369 | **1436, 1506, 1514** |
| move | 141, 157, 156 | **170, 163, 158** | 237, 253, 247 | **274, 277, 259** |
| move and `fsync` | 145, 160, 169 | 173, 171, 167 | 248, 268, 266 | 263, 270, 286 |
| cold read | 322, 343, 443 | 327, 334, 309 | 3704, 3748, 4450 | 3180, 3985, 3635 |
| `stat` | 970, 914, 1048 | 1028, 922, 857 | 7312, 6912, 9249 | 6860, 9568, 7905 |
| publish, 2 MB | 42, 47, 51 | 49, 47, 48 | 202, 224, 269 | 233, 281, 251 |
| move | 117, 115, 110 | **144, 140, 133** | 186, 174, 229 | 180, 189, 191 |
| move and `fsync` | 118, 125, 113 | **147, 147, 163** | 217, 222, 244 | 233, 218, 234 |
| cold read | 99, 117, 105 | 114, 103, 110 | 789, 845, 878 | 817, 840, 872 |
| `stat` | 1003, 789, 1001 | 946, 882, 810 | 6486, 5940, 6950 | 5746, 5918, 6394 |
| the main job's mix | 524, 526, 506 | 463, 472, 635 | 4062, 5646, 5938 | 3634, 5688, 5756 |
| `ls -l` of 1,000 files, cold, in ms | 1182, 1204, 1198 | 1145, 1336, 983 | | |
| the same again, in ms | 1043, 1110, 909 | 1111, 1226, 888 | | |

Of these 24 pairs of ranges, the five in bold do not overlap. All five are writes, and favour the new build. But chance alone parts one pair in ten, and some of these lines time only a few dozen calls, so that is a hint and no more.
