"""Files that are opened with `a`."""

import os
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pandas as pd
import pytest
from tidewater import TidewaterFileSystem


def test_an_append_makes_the_file_or_goes_on_its_end(fs: TidewaterFileSystem, path: str) -> None:
    pieces, west = [b"one", b"", os.urandom(50_000_000), b"two"], fsspec.filesystem("tidewater", region="west")
    for count, piece in enumerate(pieces):
        with (west if count % 2 else fs).open(path, "ab") as file:
            assert file.tell() == sum(map(len, pieces[:count]))
            file.write(piece)
    assert fs.cat(path) == b"".join(pieces)


def test_an_append_follows_a_link(fs: TidewaterFileSystem, home: str, path: str) -> None:
    fs.symlink("file", f"{home}/link")
    for line in "one\n", "two\n":
        with fs.open(f"{home}/link", "a", encoding="utf-16") as file:
            file.write(line)
    assert fs.cat(path) == "one\ntwo\n".encode("utf-16")


def test_appends_that_race_all_arrive_whole(fs: TidewaterFileSystem, path: str) -> None:
    lines = [f"{number}\n".encode().rjust(700) for number in range(40)]

    def append(line: bytes) -> None:
        with fs.open(path, "ab") as file:
            file.write(line[:300])
            file.write(line[300:])

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(append, lines))
    assert sorted(fs.cat(path).splitlines(keepends=True)) == sorted(lines)


def test_a_block_that_raises_appends_nothing(fs: TidewaterFileSystem, path: str) -> None:
    fs.pipe(path, b"whole\n")
    with pytest.raises(KeyError), fs.open(path, "ab") as file:
        file.write(b"half")
        raise KeyError
    assert fs.cat(path) == b"whole\n"


def test_a_transaction_appends_at_its_end(fs: TidewaterFileSystem, home: str, path: str) -> None:
    fs.pipe(path, b"one")
    with fs.transaction:
        with fs.open(path, "ab") as file:
            file.write(b"two")
        fs.pipe(f"{home}/other", b"")
        assert fs.cat(path) == b"one"
    assert fs.cat(path) == b"onetwo"


@pytest.mark.parametrize("name", ["table.csv", "table.csv.gz"])
def test_pandas_appends_rows(home: str, name: str) -> None:
    url = f"tidewater://{home}/{name}"
    for row in range(3):
        pd.DataFrame({"x": [row]}).to_csv(url, mode="a", header=row == 0, index=False)
    assert list(pd.read_csv(url).x) == [0, 1, 2]


@pytest.mark.parametrize("size", [5, 5_000_000])
def test_an_append_follows_a_file_that_was_moved_onto_its_name(fs: TidewaterFileSystem, home: str, size: int) -> None:
    line = (b"0123456" * size)[:size]
    for n in range(6):
        with fs.open(log := f"{home}/log-{n}", "ab") as appender:
            appender.write(line)
            fs.pipe_file(f"{home}/{n}/draft", b"header")
            fs.rename(f"{home}/{n}/draft", log)
        assert fs.cat(log) == b"header" + line
