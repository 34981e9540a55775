# 2502: a replaced version was erased once its replacement had moved by link and unlink

**Found by.** A tester of the core.

**Showed.** With west's storage down, a file was replaced by a copy, which was then moved by `ln` and `rm`. After the retention the old version was gone, though the new bytes were in east alone.

**Cause.** A held version knows its replacement's id. A link has another id, and once the first name's tail was purged, the home said that nothing was left to lose.

**Fix.** From format level 1, the purge of a tail notes those of its records that are shared and in one region (`files/survivors.rs`). The file counts as copied only when they are. A note goes with its record, so removing every name still gives the old version up.

**Options that lost.** Putting off the tail's purge needs no table. But two removed copies would then keep each other, and their room, for as long as a region is away. It was not built.

**Cost.** While a shard has a backlog, the purge of a tail reads its extents once more. A quota's own purge had the same mistake: [3141](3141-a-purge-gave-up-a-version-whose-replacement-lived-on.md).

**Test.** `2502-old-version-is-erased-once-its-replacement-moves-by-link.py`.
