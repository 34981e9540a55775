"""fsspec's caches above our file system work, as far as that is up to us."""

import errno
import gzip
from pathlib import Path

import fsspec
import numpy as np
import pandas as pd
import pytest
from fsspec.core import OpenFile

from tidewater import FileReader


@pytest.fixture
def path(fs, home):
    fs.pipe_file(f"{home}/file", b"old")
    return f"{home}/file"


def save(fs, path, data, mode="wb"):
    with fs.open(path, mode) as file:
        file.write(data)


def fail_once(call, monkeypatch):
    """Has `call` meet an outage after it has opened its file."""

    def outage(*_):
        raise BlockingIOError(errno.EAGAIN, "an outage")

    with monkeypatch.context() as patch, pytest.raises(BlockingIOError):
        patch.setattr(FileReader, "read", outage)
        call()


@pytest.mark.parametrize("how", ["cat", "open"])
def test_a_download_that_fails_leaves_no_outdated_copy_in_force(fs, path, tmp_path, monkeypatch, how):
    cached = fsspec.filesystem("filecache", fs=fs, cache_storage=str(tmp_path), check_files=True)
    cached.cat(path), fs.pipe_file(path, b"newer")
    read = {"cat": lambda: cached.cat(path), "open": lambda: cached.open(path).read()}[how]
    fail_once(read, monkeypatch)
    assert read() == b"newer"
    monkeypatch.setattr(FileReader, "read", None)
    assert read() == b"newer"


@pytest.mark.parametrize("name", ["simplecache", "filecache"])
def test_nor_half_a_file_in_a_cache_that_decompresses(fs, path, tmp_path, monkeypatch, name):
    cached = fsspec.filesystem(name, fs=fs, cache_storage=str(tmp_path), compression="gzip")
    fs.pipe_file(path, gzip.compress(b"whole"))
    fail_once(lambda: cached.open(path), monkeypatch)
    with cached.open(path) as file:
        assert file.read() == b"whole"
    assert not list(tmp_path.glob("draft-*"))


@pytest.mark.parametrize("name", ["simplecache", "filecache"])
@pytest.mark.parametrize("stem", ["array", "é" * 125], ids=["short", "long"])
def test_a_file_of_a_cache_can_be_used_by_its_local_name(fs, home, tmp_path, name, stem):
    cached = fsspec.filesystem(name, fs=fs, cache_storage=str(tmp_path), same_names=True)
    with cached.open(f"{home}/{stem}.npy", "wb") as file:
        np.save(file.name, [1, 2])
    with fs.open(f"{home}/{stem}.npy") as saved:
        assert list(np.load(saved)) == list(np.load(file.name)) == [1, 2]


@pytest.mark.parametrize("name", ["simplecache", "filecache"])
@pytest.mark.parametrize("extension", ["bz2", "xz", "gz", "zip"])
def test_open_local_gives_the_copy_of_a_compressed_file(fs, home, tmp_path, name, extension):
    with fs.open(path := f"{home}/file.{extension}", "wb", compression="infer") as file:
        file.write(b"data")
    options = {name: {"cache_storage": str(tmp_path)}}
    local = fsspec.open_local(f"{name}::tidewater://{path}", compression="infer", **options)
    assert Path(local).read_bytes() == fs.cat(path)


def append_alone(cached, path):
    with cached.open(path, "a") as file:
        file.write("third")


def append_in_a_transaction(cached, path):
    with cached.transaction:
        append_alone(cached, path)


def append_among_several(cached, path):
    with fsspec.core.OpenFiles([fsspec.core.OpenFile(cached, path, "ab")], mode="ab", fs=cached) as (file,):
        file.write(b"third")


@pytest.mark.parametrize("name", ["simplecache", "filecache"])
@pytest.mark.parametrize("append", [append_alone, append_in_a_transaction, append_among_several])
def test_an_append_to_the_copy_of_a_cache_is_refused(fs, path, tmp_path, name, append):
    cached = fsspec.filesystem(name, fs=fs, cache_storage=str(tmp_path))
    first = cached.cat(path)
    with fs.open(path, "ab") as file:
        file.write(b"second")
    with pytest.raises(OSError, match="append without"):
        append(cached, path)
    assert fs.cat(path) == first + b"second"


BLOCK = FileReader.DEFAULT_BLOCK_SIZE
OLD, NEW = (b"".join(bytes([first + n]) * BLOCK for n in range(4)) for first in (1, 11))


def test_a_transaction_takes_its_files_however_it_was_begun(fs, path):
    started = fs.start_transaction()
    save(fs, path, b"1")
    with started:
        pass
    assert fs.cat(path) == b"1"
    for transaction in started, fs.transaction:
        for data in b"2", b"3":
            with transaction:
                save(fs, path, data)
                assert fs.cat(path) != data
            assert fs.cat(path) == data
    fs.start_transaction()
    with fs.transaction:
        save(fs, path, b"4")
    assert fs.cat(path) == b"3"
    fs.end_transaction()
    assert fs.cat(path) == b"4"


@pytest.mark.parametrize("compression", [None, "gzip", "bz2", "xz", "zip"])
def test_utf_16_can_be_read_back(fs, path, tmp_path, compression):
    options = {"compression": compression, "encoding": "utf-16"}
    cached = fsspec.filesystem("simplecache", fs=fs, cache_storage=str(tmp_path))
    for opener in fs.open, cached.open, lambda *it, **options: OpenFile(fs, *it, **options):
        with opener(path, "w", **options) as file:
            file.write("new")
        with fs.open(path, "r", **options) as file:
            assert file.read() == "new"
    # pandas has codecs of its own.
    options["compression"] = None
    pd.DataFrame({"a": [1]}).to_csv(f"tidewater://{path}", index=False, **options)
    assert list(pd.read_csv(f"tidewater://{path}", **options)) == ["a"]


def test_blockcache_does_not_mix_versions(fs, path, tmp_path):
    blocks = fsspec.filesystem("blockcache", fs=fs, cache_storage=str(tmp_path))
    fs.pipe_file(path, OLD)
    with blocks.open(path) as file:
        head = file.read(1)
        fs.pipe_file(path, NEW)
        assert head + file.read(2 * BLOCK - 1) == OLD[: 2 * BLOCK]
    with blocks.open(path) as file:
        assert file.read() == NEW
