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

`d27304e` and `ab7f5ba` in turns, three runs each, on 32 otherwise idle cores with tmpfs and thin LTO: `scripts/bench` for 3 to 5 s, and `scripts/bench-mount`.

| A second | Before: median (range) | After | Ratio |
|---|---|---|---|
| the main job | 349,680 (334,353 to 369,312) | 357,116 (355,394 to 357,458) | 1.02 |
| lookups | 736,760 (735,670 to 812,224) | 713,350 (676,839 to 721,541) | 0.97 |
| empty files saved | 109,020 (103,727 to 112,619) | 104,906 (104,299 to 111,647) | 0.96 |
| MB written | 2,562 (1,381 to 2,573) | 2,447 (2,408 to 2,472) | 0.96 |
| publishes of 2 MB on a mount, one process | 88 (81 to 95) | 84 (81 to 91) | 0.95 |
| the same, 16 | 676 (570 to 682) | 638 (614 to 643) | 0.94 |
| publishes of 4 KiB, one process | 277 (247 to 287) | 224 (223 to 258) | 0.81 |
| the same, 16 | 2,860 (2,677 to 2,996) | 2,607 (2,565 to 2,696) | 0.91 |

Only lookups and the short publishes lie outside the old range. The mounts were in the primary. Elsewhere an open to write takes another round trip, and so does a shared lock. Those were not measured.

The wire is now `tidewater/5`, and a metadata directory's format 11. Neither works with the one before, and there is no conversion.
