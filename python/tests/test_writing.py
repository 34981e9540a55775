"""A file is saved whole when its writer means it to be, and otherwise not at all."""

import contextlib
import gc
import io
import os

import fsspec
import numpy as np
import pytest

from tidewater import UnsavedFileWarning

OPENERS = {
    "binary": lambda fs, path: fs.open(path, "wb"),
    "text": lambda fs, path: fs.open(path, "w"),
    "gzip": lambda fs, path: fs.open(path, "wb", compression="infer"),
    "gzip text": lambda fs, path: fs.open(path, "w", compression="gzip"),
    "own text wrapper": lambda fs, path: io.TextIOWrapper(fs.open(path, "wb")),
    "own buffer": lambda fs, path: io.BufferedWriter(fs.open(path, "wb")),
    "closing": lambda fs, path: contextlib.closing(fs.open(path, "wb")),
    "url": lambda fs, path: fsspec.open(f"tidewater://{path}", "wb"),
    "url text": lambda fs, path: fsspec.open(f"tidewater://{path}", "w"),
    "url gzip text": lambda fs, path: fsspec.open(f"tidewater://{path}", "w", compression="gzip"),
}
each_opener = pytest.mark.parametrize("opener", OPENERS)


@pytest.fixture
def path(fs, home):
    fs.pipe(f"{home}/file.gz", b"old")
    return f"{home}/file.gz"


def write_new(file):
    file.write("new" if isinstance(file, io.TextIOBase) else b"new")
    file.flush()


@each_opener
def test_a_block_that_ends_well_saves(fs, path, opener):
    with OPENERS[opener](fs, path) as file:
        write_new(file)
        assert fs.cat(path) == b"old"
    with fs.open(path, compression="gzip" if "gzip" in opener else None) as file:
        assert file.read() == b"new"


@each_opener
@pytest.mark.parametrize("error", [ZeroDivisionError, KeyboardInterrupt])
def test_a_block_that_raises_saves_nothing(fs, path, opener, error):
    with pytest.raises(error), OPENERS[opener](fs, path) as file:
        write_new(file)
        raise error
    del file
    gc.collect()
    assert fs.cat(path) == b"old"


@each_opener
def test_a_file_that_is_only_collected_is_not_saved(fs, path, opener):
    with pytest.warns(UnsavedFileWarning, match=path):
        write_new(OPENERS[opener](fs, path).__enter__())
        gc.collect()
    assert fs.cat(path) == b"old"


def test_a_close_that_is_asked_for_saves_while_an_error_is_handled(fs, path):
    file = fs.open(path, "w")
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        file.write("failed")
        file.close()
    assert fs.cat(path) == b"failed"


def test_an_exit_can_save_a_file_of_its_own_or_insist_on_another(fs, path):
    log = fs.open(f"{path}.log", "wb")
    with pytest.raises(ZeroDivisionError), contextlib.ExitStack() as stack:
        stack.callback(fs.write_text, path, "report")
        stack.callback(log.commit)
        log.write(b"log")
        raise ZeroDivisionError
    assert (fs.cat(path), fs.cat(f"{path}.log")) == (b"report", b"log")


def test_of_two_exclusive_writers_the_first_to_close_wins(fs, home):
    loser, winner = fs.open(f"{home}/lock", "xb"), fs.open(f"{home}/lock", "xb")
    loser.write(b"loser")
    winner.close()
    for _ in range(2):
        with pytest.raises(FileExistsError):
            loser.close()
    assert fs.cat(f"{home}/lock") == b""


def test_a_transaction_saves_at_its_end_or_never(fs, path):
    with pytest.raises(ZeroDivisionError), fs.transaction:
        fs.write_text(path, "never")
        raise ZeroDivisionError
    with fs.transaction:
        fs.write_text(path, "new")
        assert fs.cat(path) == b"old"
    assert fs.cat(path) == b"new"


def test_any_buffer_is_written_as_it_was_at_the_call(fs, path):
    grid, reused = np.arange(200_000.0).reshape(400, -1), bytearray(os.urandom(5 << 20))
    parts = [b"a", grid, grid.T, grid[:0], b"", reused, b"z"]
    wanted = b"".join(memoryview(part).tobytes() for part in parts)
    with fs.open(path, "wb") as file:
        assert sum(map(file.write, parts)) == file.tell() == len(wanted)
        reused[:] = b"changed"
    assert fs.cat(path) == wanted
