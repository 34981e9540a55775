# The bugs since `d27304e`

One page for each bug that was fixed or tried, by its number. [open.txt](../../tests/regressions/open.txt) says which are open.

[admitted.md](../admitted.md) judges each limit that the documents admitted at `d27304e`.

## The shelved work

`c15dc10` mixed fixes with features. We read its journal, its documents, its tests of what is no feature, and its changes to existing code, but for the benchmark, the transport and the client's retries, which it had rewritten for speed.
We also ran its 15 new tests of the mount that need no feature.

- **Two bugs were still there**: 890 and 891. Its notes on `NOTIFY_STORE` led to 892.
- Its other fixes were those of 109, 115, 116, 118, 122, 214, 216, 220, 301, 307, 313, 322, 330, 336, 416, 513, 515, 524 and 615.
- Eight more of those tests fail. One shows 336, and the others expect an answer that the fixes of 301, 312, 313, 318, 322 and 327 chose otherwise, or that rule 5 allows.
- A write just after the primary's death, which ended as unknown there, was refused here in 132 of 132 simulated runs and 7 of 7 real ones.
- Its listing's cursor cannot skip entries here, since the index by time is never fetched in the background.
- We left out what breaks no promise: refusing a file that is too long before it is sent, forgetting the ids of removed directories, spreading published directories over the shards, and printing `ls` a page at a time.

## What the fixes cost

`d27304e` and `8375e49` in turns, five runs each, on 32 otherwise idle cores with Linux 6.18, tmpfs and thin LTO: `scripts/bench` for 3 to 5 s, and `scripts/bench-mount`.

| A second | Before: median (range) | After | Ratio |
|---|---|---|---|
| the main job | 367,934 (316,754 to 373,619) | 309,568 (287,576 to 316,050) | 0.84 |
| lookups | 753,972 (719,961 to 787,160) | 733,310 (701,146 to 757,010) | 0.97 |
| empty files saved | 115,912 (106,353 to 120,359) | 109,412 (96,964 to 113,273) | 0.94 |
| MB written | 2,575 (2,554 to 2,714) | 2,317 (2,269 to 2,367) | 0.90 |
| MB read | 6,663 (6,291 to 7,158) | 5,357 (4,685 to 5,518) | 0.80 |
| publishes of 2 MB on a mount, one process | 92 (89 to 100) | 82 (78 to 86) | 0.89 |
| the same, 16 | 662 (646 to 718) | 593 (577 to 640) | 0.90 |
| publishes of 4 KiB, one process | 291 (285 to 307) | 241 (217 to 251) | 0.83 |
| the same, 16 | 3,035 (2,878 to 3,069) | 2,288 (2,226 to 2,349) | 0.75 |

The ranges overlap only for lookups and empty files. We did not look for the causes. Readers now hash what they read (895), and a create claims its directory (329).
The final code, `018ff9f`, costs about the same. In three more turns with `d27304e`, whose ranges do not overlap, the ratios of the medians were 0.87 for the main job (347,310 to 303,521), 0.87 for MB written (2,615 to 2,279),
0.78 for MB read (6,715 to 5,213), and 0.88, 0.86, 0.81 and 0.76 for the four kinds of publish.
The mounts were in the primary. Elsewhere an open to write takes another round trip, and so do a shared lock and `cd`. Those were not measured.
Two other costs are large. Outside the primary, each lookup of a caller that a writable mount may not trace waits for the primary: `ls -l` of 100 files took 26 s in place of 0.14 s, at a round trip of 100 ms (1012).
And after most voters of a set have rebooted together, the whole tree is read and noted once, and no room is freed meanwhile (827, 1001). That was not measured.

These fixes made the wire `tidewater/6`, and a metadata directory's format 12. A disk's format is 5, for the proofs of 895. None of these works with the one before, and there is no conversion.
The fixes of 827, 916, 1001, 1005, 1017 and 1028 changed the wire or the metadata format again, under the same numbers, since neither had been released.
The branches of 1001 came after that release, and made them `tidewater/7` and 13, again without a conversion. 1192 added a field under that same wire, and 1121 a call.
The note of a pending log in a mount's spool has format 3 since 1112. A mount reports a log of any other format, and leaves it (1113).
