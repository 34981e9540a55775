# The bugs since `d27304e`

One page for each bug that was fixed or tried, by its number. [open.txt](../../tests/bugs/open.txt) says which are open.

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
