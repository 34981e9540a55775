# The bugs since `d27304e`

One page for each bug that was fixed or tried, by its number. [open.txt](../../tests/bugs/open.txt) says which are open.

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

`d27304e` and `2e5e380` in turns, three runs each, on 32 otherwise idle cores with tmpfs and thin LTO: `scripts/bench` for 3 to 5 s, and `scripts/bench-mount`.

| A second | Before: median (range) | After | Ratio |
|---|---|---|---|
| the main job | 366,829 (325,585 to 376,027) | 345,500 (338,723 to 365,873) | 0.94 |
| lookups | 806,984 (794,253 to 842,728) | 732,736 (719,947 to 822,081) | 0.91 |
| empty files saved | 111,633 (111,567 to 120,227) | 109,027 (108,768 to 111,327) | 0.98 |
| MB written | 2,587 (1,487 to 2,901) | 2,265 (2,236 to 2,304) | 0.88 |
| MB read | 6,627 (6,504 to 6,761) | 5,507 (5,023 to 5,725) | 0.83 |
| publishes of 2 MB on a mount, one process | 102 (94 to 112) | 87 (86 to 92) | 0.85 |
| the same, 16 | 714 (686 to 736) | 642 (625 to 650) | 0.90 |
| publishes of 4 KiB, one process | 319 (263 to 328) | 254 (233 to 266) | 0.80 |
| the same, 16 | 3,227 (2,952 to 3,323) | 2,388 (2,285 to 2,395) | 0.74 |

The ranges overlap only for the main job, lookups, MB written and the short publishes of one process. We did not look for the causes. Readers now hash what they read (895), and a create claims its directory (329).
The mounts were in the primary. Elsewhere an open to write takes another round trip, and so do a shared lock and `cd`. Those were not measured.

The wire is now `tidewater/6`, and a metadata directory's format 12. A disk's format is 5, for the proofs of 895. None of these works with the one before, and there is no conversion.
The fixes of 827, 916, 1001, 1005, 1017 and 1028 changed the wire or the metadata format again, under the same numbers, since neither had been released.
