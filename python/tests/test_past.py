"""Reading the tree as it was."""

import pickle
import time
from datetime import UTC, datetime

import fsspec
import pandas as pd
import pytest
from tidewater import TidewaterFileSystem


@pytest.fixture
def then(fs: TidewaterFileSystem, home: str) -> datetime:
    """A time after which `table` was replaced, `gone` removed and `new` made."""
    fs.pipe({f"{home}/table": b"x\n1\n", f"{home}/gone": b"old"})
    # The cluster's dates may be a little off this process's.
    time.sleep(1)
    instant = datetime.now(UTC)
    time.sleep(1)
    fs.pipe({f"{home}/table": b"x\n22\n", f"{home}/new": b"new"})
    fs.rm(f"{home}/gone")
    return instant


def test_each_read_takes_a_time(fs: TidewaterFileSystem, home: str, then: datetime) -> None:
    gone, table = f"{home}/gone", f"{home}/table"
    assert (
        fs.ls(home, detail=False, at=then) == fs.find(home, at=then) == fs.glob(f"{home}/*", at=then) == [gone, table]
    )
    assert fs.cat(f"{home}/*", at=then.isoformat()) == {gone: b"old", table: b"x\n1\n"}
    assert fs.read_text(gone, at=then) == "old"
    assert fs.cat_file(table, 2, at=then) == b"1\n"
    assert (fs.info(table, at=then)["size"], fs.du(home, at=then)) == (4, 7)
    assert (fs.isfile(gone, at=then), fs.size(table, at=then), fs.tail(gone, 2, at=then)) == (True, 4, b"ld")
    assert not fs.exists(f"{home}/new", at=then)
    assert fs.cat(table) == b"x\n22\n"


def test_a_file_system_stays_at_its_time(home: str, then: datetime) -> None:
    assert list(pd.read_csv(f"tidewater://{home}/table", storage_options={"at": then}).x) == [1]
    for past in fsspec.filesystem("tidewater", at=then), fsspec.filesystem("tidewater").at(then):
        assert pickle.loads(pickle.dumps(past)).cat(f"{home}/gone") == b"old"
    assert list(pd.read_csv(f"tidewater://{home}/table").x) == [22]


def test_ago_counts_from_the_making_of_each_file_system(fs: TidewaterFileSystem) -> None:
    first, second = (fsspec.filesystem("tidewater", at="1s ago") for _ in range(2))
    assert first.storage_options["at"] != second.storage_options["at"]
    assert pickle.loads(pickle.dumps(first)).storage_options["at"] == first.storage_options["at"]


def test_the_past_cannot_be_changed(fs: TidewaterFileSystem, home: str, then: datetime) -> None:
    past, table = fs.at(then), f"{home}/table"
    for write in lambda: past.pipe(table, b""), lambda: past.rm(table), lambda: fs.open(table, "wb", at=then):
        with pytest.raises(PermissionError):
            write()
    with pytest.raises(ValueError, match="expected a time"):
        fs.ls(home, at="yesterday")
    with pytest.raises(OSError, match="in the future"):
        fs.ls(home, at="2199-01-01T00:00:00Z")
    assert fs.cat(table) == b"x\n22\n"
