# The figures of 06cc586, with the ported benchmarks

The earlier figures had two dozen clients, and called the mount as root in the primary. Before making either faster we wanted the starting point with
40,000 clients, an ordinary user and another region, and to see what the fixes since 06cc586 cost.

**An ordinary user gets about a twelfth of root's rate from a busy mount. With 40,000 clients, 80,000 calls a second held the bounds on a quiet host, and on a busy one 40,000 often did not.
The fixes changed no rate or cost by more than the noise.**

*Old* is commit `8c672787` (8c672787): 06cc586's servers, client and mount, renamed, with the ported load generator. Old and new took turns three times on a quiet
virtual machine of 32 cores (AMD EPYC, Linux 6.18, data on tmpfs), a fresh one for each series. Cells give the three rounds in order. No run that ended reported an error or a wrong answer.

| Series | New | Build | Seconds that the host held back the cores, all added up: old | new |
|---|---|---|---|---|
| 1 | a9a30d86, before suspension was removed | `--profile dist` | 7, 17, 361 | 10, 27, 131 |
| 2 | d713f0e8, without suspension and with the synced tide mark | `--release` | 345, 201, 1 | 249, 100, 0 |

## The mount

In the primary, series 1, calls a second. A dash is a run that our limit of 45 s for each command cut off.

    scripts/compare-mounts BIN new=BIN --uid 1000|0 --region east --runs 1 --seconds 2 --scale 0.2 --jobs main,import,build,rsync

| Job, threads | Root: old | new | Ordinary user: old | new |
|---|---|---|---|---|
| `main`, 1 | 622, 434, 332 | 411, 492, 415 | 178, 233, 254 | 278, 89, - |
| `main`, 32 | 4,658, 4,728, 5,082 | 5,000, 4,560, 3,597 | 394, 333, 462 | 408, 368, - |
| `import`, 1 | 1,248, 1,043, 1,106 | 1,000, 903, 1,089 | 596, -, 548 | 577, -, - |
| `import`, 32 | 11,842, 12,048, 12,100 | 12,889, 11,850, 11,710 | - | - |
| `build`, 1 | 760, 716, 834 | 890, 880, 736 | - | - |
| `build`, 32 | 9,617, 10,078, 9,946 | 9,578, 10,639, 8,718 | - | - |
| `rsync`, files | 91, 97, 98 | 82, 105, 87 | - | - |

With 32 threads a call of `main` costs the mount 1.0 to 1.2 ms of CPU for root, and 7.1 to 9.7 ms for an ordinary user. The servers take 0.3 ms and 0.7 to 1.2 ms.
The user's rate is 3 to 4 busy cores of the mount's 16, so something there is serial. It was not profiled.

From 100 ms away, series 2. The two callers ran side by side, each with its own cluster and 16 cores.

    scripts/compare-mounts BIN new=BIN --uid 1000|0 --cores 0-15|16-31 --region north --runs 1 --seconds 2 --scale 0.05 --jobs import

| Job, threads | Root: old | new | Ordinary user: old | new |
|---|---|---|---|---|
| `import`, 1 | 854, 900, 1,248 | 1,079, 986, 1,236 | 441, 444, 594 | 518, 460, 605 |
| `import`, 32 | 6,159, 7,898, 9,224 | 8,400, 8,505, 10,490 | 332, 901, 970 | 764, 769, 938 |

That job only reads. `rsync -a` of 20 files from there (series 1, `--scale 0.01`) made one file a second, to the nearest whole number, in every run of both versions and both callers.

## The crowd

Series 2: 40,000 clients, and a fifth of the main job's tree.

    scripts/bench-crowd BIN --rates 40000,80000 --seconds 10 --warm-up 3 --scale 0.2

| 40,000 a second | Old | New |
|---|---|---|
| bounds missed | 8, 0, 0 | 1, 5, 0 |
| `stat` in the primary, slowest 1% in ms | 14.2, 8.1, 3.9 | 9.8, 12.5, 3.9 |
| `move` there | 33.0, 16.6, 7.5 | 37.5, 30.8, 18.4 |
| `publish` there | 48.1, 40.6, 16.2 | 36.5, 40.0, 33.2 |
| `publish` from 100 ms away, median | 138.9, 128.8, 125.4 | 128.3, 133.5, 123.6 |
| metadata nodes, µs a call | 200, 211, 193 | 213, 227, 185 |
| storage nodes, µs a call | 55, 51, 42 | 44, 51, 35 |

Old missed the 10 ms of `stat`, `stat_missing` and `open`, in all regions but for `open` in one. New missed `stat_missing` in the primary (11.3 ms); and then those three there (13 ms),
with `mkdir` and `rmdir` from 100 ms away (206 and 204 ms, of 200). Every miss is in a run whose cores the host held back for 100 s or more.

| 80,000 a second, round 3 only | Old | New |
|---|---|---|
| bounds missed | 0 | 0 |
| slowest 1% in the primary: `stat`, `move`, `publish` | 5.1, 10.9, 25.3 | 4.5, 38.0, 22.7 |
| µs a call: metadata nodes, storage nodes | 122, 28 | 124, 23 |

In rounds 1 and 2 our limit of 95 s cut that rate off, in both versions, so it has no result on a busy host. From 40,000 to 80,000 the metadata nodes go from 7.5 cores to 9.9:
most of their time at these rates is not for the call itself.

**One thing to watch:** the slowest 1% of `move` in the primary was higher in new in all four pairs, though its median was not. We did not find out why.
On tmpfs a sync is free, so these runs say nothing of what the tide mark's syncs cost on a disk.

## `import` beside `put -r`

Series 1, new only: `scripts/bench-import BIN`. Seconds; every copy was read back and compared.

| | `put -r` | `import` | `import` again, with nothing to do |
|---|---|---|---|
| 3,000 small files in 300 directories, primary | 0.32, 0.32, 0.29 | 0.46, 0.44, 0.41 | 0.19, 0.17, 0.15 |
| the same from 100 ms away | 2.22, 2.12, 2.17 | 1.75, 1.69, 1.69 | 0.31, 0.28, 0.28 |
| 4 files of 128 MiB, primary | 1.21, 0.89, 0.81 | 1.70, 0.96, 0.93 | 0.02, 0.02, 0.02 |
| the same from 100 ms away | 1.77, 1.13, 1.21 | 2.13, 1.58, 1.57 | 0.14, 0.13, 0.14 |

`import` wins only with small files from afar, by a fifth. Elsewhere it takes 1.1 to 1.4 times as long. It always ran second, on the same cluster.

## Builds

A cold `cargo build --release` of a9a30d86, with the crates already fetched, took **128 s**, once: 8 s over the target of 2 minutes.
Old and new side by side took 772 s with `--profile dist`, and about 175 s with `--release`.

## Wrong guesses, and what is missing

- We allowed a few minutes for the `dist` builds. They took 13, which is why series 2 has thin LTO. Do not compare rates across the series.
- We guessed that 45 s would do for three jobs through a mount. As an ordinary user it did not, and from 100 ms away not one line of `main` came, even as root.
  We did not see which step took the time. Give those commands several minutes.
- Not run: `main` and `build` from afar; `loader`, `walk` and `poll`; `scripts/bench BIN ops`; a lone write from another region; the crowd above 80,000, or on a disk.
