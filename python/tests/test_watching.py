"""Waiting for the changes of a directory."""

from itertools import islice

import pytest
from tidewater import TidewaterFileSystem


def test_a_watch_goes_on_from_the_cursor_of_any_change(fs: TidewaterFileSystem, home: str) -> None:
    fs.pipe({f"{home}/{name}": b"1" for name in "abc"})
    watch = fs.watch(home)
    first = list(islice(watch, 3))
    assert [(it["name"], it["path"], it["change"]) for it in first] == [(x, f"{home}/{x}", "added") for x in "abc"]
    fs.rm(f"{home}/a")
    assert next(watch)["change"] == "removed"
    fs.pipe(f"{home}/b", b"2")
    assert next(watch)["change"] == "changed"

    resumed = [(it["name"], it["change"]) for it in islice(fs.watch(home, first[0]["cursor"]), 4)]
    assert resumed == [("b", "added"), ("c", "added"), ("a", "removed"), ("b", "changed")]


def test_a_watch_that_cannot_begin_raises_at_once(fs: TidewaterFileSystem, home: str) -> None:
    with pytest.raises(FileNotFoundError):
        fs.watch(f"{home}/missing")
    with pytest.raises(ValueError, match="not a cursor"):
        fs.watch(home, "nonsense")
