"""Judging a watch: its batches must lead from one listing that the directory has had to the next.

A listing maps each name to the number of the write that gave it its file.
"""

Listing = dict[str, int]


def difference(before: Listing, after: Listing) -> list[list[str]]:
    def word(name: str) -> str:
        return "added" if name not in before else "removed" if name not in after else "changed"

    return [[name, word(name)] for name in sorted({*before, *after}) if before.get(name) != after.get(name)]


def points(listings: list[Listing], batches: list[dict]) -> list[int]:
    """Which of the listings the batches can have led to. None can be later than the writes that had `begun` when it came."""
    reached = [0]
    for batch in batches:
        reached = [
            to
            for to in range(min(batch["begun"] + 1, len(listings)))
            if any(at <= to and difference(listings[at], listings[to]) == batch["changes"] for at in reached)
        ]
    return reached
