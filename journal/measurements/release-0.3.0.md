# The benchmark of release 0.3.0

**No run of two minutes kept its bounds, and the host was very busy.** So this shows neither the rate that 0.3.0 holds, nor that it holds what `46a6e048` once did. No answer was wrong in any run.

## How

A virtual machine of 32 AMD EPYC cores and 128 GiB, on tmpfs, with 88 GB of its memory used once beforehand. These are all of the runs, in their order within each table.

- **0.3.0** is `a237fbc6` with the version raised. `scripts/package` ran to its end in about 12 minutes, beside other builds, and the program is that of the Debian package: guided, thin LTO. It made a wheel too. A wheel built beside it by the same command was installed, and imports.
- **Plain** is the same code from `cargo build --release`, and so are `ec2acdd3` and the first version, `aa8b29a6`.

The versions took turns. The host reported how long the machine's cores had waited for its own:

| Turn | `ec2acdd3` and `aa8b29a6`: seconds, and core-seconds waited | 0.3.0 |
|---|---|---|
| The ladder | 139; 63 | 114; 44 |
| 1 | 183; 119 | 225; 213 |
| 2 | 182; 163 | 235; 495 |
| 3, which has the other mixes too | 185; 137 | 680; 1,907 |

That is 0.4 to 2.8 cores on average, and most in the turns of 0.3.0. [Twenty minutes earlier](../longer-rounds.md#at-full-size) another such machine lost under 0.05.

## 40,000 clients

    scripts/bench-crowd BINARY --rates RATE --seconds SECONDS --timeout 5s --warm-up 8

The long runs began at 93% of the ladder's top for 0.3.0, and at its top for `ec2acdd3`. Each miss lowered the next by a tenth.

| Turn | Build | For, s | Offered | Served | Bounds missed | Failed calls | `stat`: median, slowest 1%, ms | Longest, ms | µs: metadata, its ports, storage, load | Idle cores: servers, load |
|---|---|---|---|---|---|---|---|---|---|---|
| Ladder | `ec2acdd3` | 8 | 160,000 | 159,878 | **0** | 0 | 2.9, 6.4 | 331 | 63.2, 26.3, 14.4, 41.1 | 2.9, 9.2 |
| | | 8 | 200,000 | 186,437 | 33 | 0 | 5.0, 1,543 | 4,390 | 60.6, 26.4, 13.5, 44.4 | 1.1, 6.7 |
| | 0.3.0 | 8 | 260,000 | 259,603 | **0** | 0 | 3.0, 5.7 | 167 | 28.9, 14.5, 10.1, 26.3 | 5.2, 9.0 |
| | | 8 | 300,000 | 299,709 | 33 | 0 | 11.7, 349 | 1,356 | 35.0, 17.2, 10.4, 36.7 | 1.3, 4.1 |
| 1 | `ec2acdd3` | 30 | 160,000 | 159,845 | 18 | 0 | 3.3, 16.1 | 354 | 63.8, 25.9, 14.5, 41.0 | 2.8, 9.1 |
| | 0.3.0 | 120 | 241,000 | 240,909 | 33 | 0 | 3.3, 178 | 3,490 | 34.6, 15.3, 11.6, 28.2 | 4.0, 8.7 |
| 2 | `ec2acdd3` | 30 | 144,000 | 143,906 | 33 | 0 | 3.2, 29.6 | 364 | 66.8, 27.0, 15.5, 43.7 | 3.3, 9.2 |
| | 0.3.0 | 120 | 216,000 | 215,987 | 33 | 90 | 3.4, 241 | 3,164 | 37.2, 16.9, 10.4, 32.0 | 4.3, 8.2 |
| 3 | `ec2acdd3` | 30 | 129,000 | 128,943 | 11 | 0 | 3.0, 14.2 | 320 | 72.6, 28.1, 15.8, 44.2 | 3.7, 9.9 |
| | 0.3.0 | 120 | 194,000 | 193,990 | 33 | 0 | 3.2, 95.3 | 1,555 | 38.0, 16.9, 10.9, 31.3 | 5.2, 9.1 |
| | Plain | 8 | 260,000 | 259,846 | 33 | 0 | 28.0, 771 | 2,694 | 41.9, 20.3, 11.3, 48.2 | 1.0, 2.7 |
| | 0.3.0, `--voters 5 --users` | 8 | 320,000 | 276,494 | 33 | 27,663 | 477, 2,230 | 16,124 | 44.1, 21.7, 6.7, 53.2 | 0.4, 0.1 |
| | `--writes 10` | 8 | 100,000 | 83,311 | 33 | 72,544 | 45.5, 3,791 | 13,712 | 122.7, 37.8, 43.4, 142.6 | 0.5, 2.5 |
| | `--hot-file 0.5` | 8 | 320,000 | 184,579 | 33 | 2,668 | 3,809, 7,193 | 14,482 | 39.5, 20.8, 12.0, 59.7 | 1.2, 0.0 |
| | `--zipf 0` | 8 | 320,000 | 291,816 | 33 | 234 | 2,687, 4,004 | 9,068 | 34.5, 20.0, 9.0, 49.9 | 0.9, 0.0 |
| | `--sync-ms 1` | 8 | 240,000 | 240,150 | 13 | 0 | 3.3, 10.9 | 257 | 39.3, 15.8, 12.3, 29.2 | 2.9, 8.8 |

The four mixes were offered twice what older commits had held, which was the goal. Each missed it, and three of them were offered more than the main job held here.

**The long runs are not explained.** They had usual medians and four or five idle cores, so they had stalls and were not overloaded. `ec2acdd3` missed in all three turns too, also at rates well below those that it holds on a quiet host. So the host is the likely cause.
But the slowest 1% of 0.3.0 waited 95 to 241 ms against 14 to 30, in runs that were four times as long and lost more cores. No timeline was kept. **A regression, in stalls or in getting over them, is not ruled out.** The next step is one long run on a quiet host, with `--gauges --timeline`.

## A few busy clients

    scripts/bench BINARY lookup create move write read --seconds 2
    scripts/bench BINARY lookup create --seconds 1 --clients 1 --in-flight 1

| A second, in turns 1, 2 and 3 | `aa8b29a6` | `ec2acdd3` | 0.3.0 |
|---|---|---|---|
| `lookup`, thousands | 397, 416, 442 | 717, 754, 647 | 1,047, 1,335, 1,517 |
| `create`, thousands | 49.0, 47.6, 51.4 | 39.6, 63.9, 43.9 | 78.4, 97.1, 111.9 |
| `move`, thousands | 12.1, 12.6, 12.7 | 24.4, 25.1, 19.8 | 31.2, 34.0, 38.0 |
| `write`, MB | 3,307, 3,337, 3,529 | 1,456, 2,274, 1,984 | 2,211, 2,465, 2,642 |
| `read`, MB | 6,222, 6,516, 6,669 | 4,569, 6,578, 6,858 | 5,160, 5,028, 8,050 |
| One `lookup` at a time | 2,049, 1,953, 2,209 | 1,894, 3,655, 2,624 | 2,508, 2,512, 4,478 |
| One `create` at a time | 1,328, 1,174, 1,278 | 481, 659, 667 | 1,033, 990, 1,071 |

The medians of `read` and of a lone `lookup` are below those of `ec2acdd3`, and within its range.

## Bytes

    scripts/time-mount BINARY --only streams
    scripts/bench-ways BINARY --only op,cli

After a slash come the CPU-seconds for a GB.

| In turns 1, 2 and 3 | `ec2acdd3` | 0.3.0 |
|---|---|---|
| One stream on a mount, MiB/s | 829, 863, 699 | 917, 870, 878 |
| Four | 1,475, 1,411, 1,446 | 2,199, 2,106, 1,617 |
| `bench op write`, MB/s | 1,908/10.15, 2,424/9.21, 2,219/9.43 | 2,887/7.53, 2,802/7.83, 2,467/8.25 |
| `bench op read` | 5,667/2.63, 5,946/2.60, 4,673/2.98 | 7,015/2.26, 6,880/2.38, 4,724/2.78 |
| `put` of 2 MB | 58/46.0, 65/40.7, 59/47.7 | 83/30.0, 71/38.4, 83/33.6 |
| `get` of 2 MB | 60/42.6, 71/34.0, 62/39.1 | 86/25.8, 67/34.9, 86/25.8 |
| `put` of 2 GB | 1,239/6.73, 1,098/7.48, 1,155/7.14 | 1,840/5.46, 1,389/6.77, 1,813/5.46 |
| `get` of 2 GB | 1,624/3.15, 1,356/3.73, 1,538/3.09 | 1,605/2.86, 1,338/3.49, 1,607/2.86 |

`scripts/bench-link BINARY herd` ran once for 0.3.0. It took 7.1 s, the bytes crossed the link 1.016 times, the busiest node had 1.75 times the mean, and no read failed.
