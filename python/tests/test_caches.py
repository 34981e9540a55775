"""fsspec's caches above our file system serve and upload only what their callers have saved."""

import contextlib
import errno
import gzip
import os
import pickle
import stat
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fsspec
import numpy as np
import pandas as pd
import pytest
from fsspec.core import OpenFile, OpenFiles

from tidewater import FileReader

STACKS = ["simplecache", "filecache", "filecache simplecache", "blockcache simplecache filecache"]


@pytest.fixture
def path(fs, home):
    fs.pipe_file(f"{home}/file", b"old")
    return f"{home}/file"


@pytest.fixture(params=STACKS)
def cached(request, fs, tmp_path):
    for level, name in enumerate(request.param.split()):
        fs = fsspec.filesystem(name, fs=fs, cache_storage=str(tmp_path / str(level)))
    return fs


def save(fs, path, data, mode="wb"):
    with fs.open(path, mode) as file:
        file.write(data)


def many(fs, paths, mode, **options):
    return OpenFiles([OpenFile(fs, path, mode, **options) for path in paths], mode=mode, fs=fs)


def fail_once(call, monkeypatch):
    """Has `call` meet an outage after it has opened its file."""

    def outage(*_):
        raise BlockingIOError(errno.EAGAIN, "an outage")

    with monkeypatch.context() as patch, pytest.raises(BlockingIOError):
        patch.setattr(FileReader, "read", outage)
        call()


def between(call, monkeypatch, owner=FileReader, name="_fetch_range"):
    """Has another thread make `call` after the next call of a method, by default a fetch of bytes."""
    original = getattr(owner, name)

    def then_call(*arguments, **options):
        monkeypatch.undo()
        result = original(*arguments, **options)
        with ThreadPoolExecutor() as pool:
            pool.submit(call).result()
        return result

    monkeypatch.setattr(owner, name, then_call)


def test_a_cache_follows_the_transaction_below_it(fs, cached, path, tmp_path):
    assert cached.cat(path) == b"old"
    with contextlib.suppress(KeyError), fs.transaction:
        save(cached, path, b"bad")
        raise KeyError
    assert fs.cat(path) == cached.cat(path) == b"old"
    with fs.transaction:
        save(cached, path, b"new"), save(cached, path, b"er", "ab")
        assert (fs.cat(path), cached.cat(path)) == (b"old", b"newer")
    assert fs.cat(path) == cached.cat(path) == b"newer"
    assert not list(tmp_path.glob("*/draft-*"))


def test_stacked_caches_pass_calls_on_to_our_own_methods(fs, cached, home, path):
    fs.mkdir(f"{home}/d"), fs.symlink(home, f"{home}/d/link")
    cached.mv(f"{home}/d", f"{home}/e")
    assert fs.ls(f"{home}/e")[0]["islink"]
    cached.rm(f"{home}/e", recursive=True)
    assert fs.ls(home, detail=False) == [path]


def test_writers_and_readers_of_one_path_do_not_share_a_file(fs, cached, path):
    with cached.open(path) as reader:
        first, second = cached.open(path, "wb"), cached.open(path, "wb")
        first.write(b"the first"), second.write(b"2nd")
        assert cached.cat(path) == b"old"
        first.close(), second.close()
        assert reader.read() == b"old"
    assert fs.cat(path) == cached.cat(path) == b"2nd"


def test_a_copy_in_the_cache_decides_no_write(fs, cached, path):
    cached.cat(path), fs.pipe_file(path, b"another's")
    save(cached, path, b"+", "ab")
    assert fs.cat(path) == b"another's+"
    cached.rm(path), save(cached, path, b"new", "xb")
    assert fs.cat(path) == b"new"


def test_a_transaction_of_a_cache_may_write_a_path_again(fs, cached, path):
    with cached.transaction:
        save(cached, path, b"1"), save(cached, path, b"2", "ab")
        with contextlib.suppress(KeyError), cached.transaction:
            save(cached, path, b"bad")
            raise KeyError
        assert (fs.cat(path), cached.cat(path)) == (b"old", b"12")
    assert fs.cat(path) == cached.cat(path) == b"12"


def test_a_file_that_is_to_wait_for_its_commit_does(fs, cached, path):
    file = cached.open(path, "wb", autocommit=False)
    file.write(b"new"), file.close()
    assert fs.cat(path) == b"old"
    file.commit(), file.commit()
    assert fs.cat(path) == cached.cat(path) == b"new"


def test_a_file_of_a_cache_goes_on_where_it_is_unpickled(fs, cached, path):
    file = cached.open(path, "wb")
    file.write(b"ne")
    file = pickle.loads(pickle.dumps(file))
    file.write(b"w"), file.close()
    assert fs.cat(path) == b"new"


def test_a_child_does_not_save_its_parents_file(fs, cached, path):
    file = cached.open(path, "wb")
    if (child := os.fork()) == 0:
        try:
            file.close()
        finally:
            os._exit(0)
    os.waitpid(child, 0)
    assert fs.cat(path) == b"old"
    file.write(b"new"), file.close()
    assert fs.cat(path) == b"new"


def test_the_copy_of_a_private_file_stays_private(fs, cached, path):
    fs.chmod(path, 0o600), cached.cat(path), save(cached, path, b"new")
    with cached.open(path) as file:
        assert stat.S_IMODE(os.stat(file.name).st_mode) == 0o600


def test_a_cache_never_serves_what_it_is_still_fetching(fs, cached, path, monkeypatch):
    read, meanwhile = FileReader.read, []

    def read_later(*arguments):
        monkeypatch.undo()
        meanwhile.append(cached.cat(path))
        return read(*arguments)

    monkeypatch.setattr(FileReader, "read", read_later)
    assert [cached.cat(path)] == meanwhile == [b"old"]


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


@pytest.fixture
def checking(fs, tmp_path):
    return fsspec.filesystem("filecache", fs=fs, cache_storage=str(tmp_path), check_files=True)


@pytest.mark.parametrize("how", ["open", "many"])
def test_a_file_may_be_replaced_during_its_download(fs, checking, path, monkeypatch, how):
    between(lambda: fs.pipe_file(path, b"new"), monkeypatch)
    with many(checking, [path], "rb") if how == "many" else checking.open(path) as opened:
        assert (opened[0] if how == "many" else opened).read() == b"old"
    assert checking.cat(path) == b"new"
    monkeypatch.setattr(FileReader, "read", None)
    with many(checking, [path], "rb") as files:
        assert files[0].read() == b"new"


def test_a_slow_download_does_not_pass_for_a_later_one(fs, checking, path, tmp_path, monkeypatch):
    other = fsspec.filesystem("filecache", fs=fs, cache_storage=str(tmp_path), skip_instance_cache=True)
    between(lambda: (fs.pipe_file(path, b"new"), checking.cat(path)), monkeypatch)
    assert other.cat(path) == b"old"
    assert checking.cat(path) == b"new"


def test_nor_if_the_clock_is_set_back_between_them(fs, checking, path, monkeypatch):
    def later():
        monkeypatch.setattr(time, "time", lambda now=time.time: now() - 3600)
        fs.pipe_file(path, b"new"), checking.cat(path)

    other = fsspec.filesystem("filecache", fs=fs, cache_storage=checking.storage, check_files=True)
    between(later, monkeypatch)
    assert other.cat(path) == b"old"
    assert checking.cat(path) == b"new"


def test_nor_a_later_one_for_a_version_that_is_put_back(fs, checking, path, monkeypatch):
    aside = f"{path}.aside"
    between(lambda: (fs.mv(path, aside), fs.pipe_file(path, b"new")), monkeypatch, type(fs), "ukey")
    assert checking.cat(path) == b"new"
    fs.mv(aside, path)
    assert checking.cat(path) == b"old"


@pytest.mark.parametrize("step", ["_check_file", "save_cache"])
def test_nor_for_a_read_that_it_overlaps(fs, checking, path, monkeypatch, step):
    checking.cat(path)
    copy = checking._check_file(path)[1]
    os.rename(copy, slow := f"{copy}.slow"), fs.pipe_file(path, b"new")
    if step == "_check_file":
        checking.cat(path)
    between(lambda: os.rename(slow, copy), monkeypatch, type(checking), step)
    assert checking.cat(path) == b"new"


def test_threads_may_record_their_downloads_at_once(fs, checking, path, monkeypatch):
    checking.cat(path), fs.pipe_file(other := f"{path}.other", b"other")
    being_saved = iter(checking._metadata.cached_files[-1])
    monkeypatch.setattr(type(checking), "save_cache", lambda _: None)
    checking.cat(other)
    assert list(being_saved) == [path]


@pytest.mark.parametrize("name", ["simplecache", "filecache"])
@pytest.mark.parametrize("extension", ["bz2", "xz", "gz", "zip"])
def test_open_local_gives_the_copy_of_a_compressed_file(fs, home, tmp_path, name, extension):
    with fs.open(path := f"{home}/file.{extension}", "wb", compression="infer") as file:
        file.write(b"data")
    options = {name: {"cache_storage": str(tmp_path)}}
    local = fsspec.open_local(f"{name}::tidewater://{path}", compression="infer", **options)
    assert Path(local).read_bytes() == fs.cat(path)


BLOCK = FileReader.DEFAULT_BLOCK_SIZE
OLD, NEW = (b"".join(bytes([first + n]) * BLOCK for n in range(4)) for first in (1, 11))


@pytest.fixture(params=[False, True], ids=["trusting", "checking"])
def blocks(request, fs, path, tmp_path):
    fs.pipe_file(path, OLD)
    return fsspec.filesystem("blockcache", fs=fs, cache_storage=str(tmp_path), check_files=request.param)


def test_an_open_file_of_blockcache_keeps_its_version(fs, blocks, path):
    with blocks.open(path) as file:
        head = file.read(1)
        fs.pipe_file(path, NEW)
        assert set(head + file.read()) == set(OLD)


@pytest.mark.parametrize("length", [1, len(OLD)])
@pytest.mark.parametrize("is_by_another_process", [False, True])
def test_blockcache_does_not_mix_versions(fs, blocks, path, tmp_path, length, is_by_another_process):
    if is_by_another_process:
        cache = f"fsspec.filesystem('blockcache', target_protocol='tidewater', cache_storage='{tmp_path}')"
        script = f"import fsspec; {cache}.head('{path}', {length})"
        subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)
        blocks.load_cache()
    else:
        blocks.head(path, length)
    fs.pipe_file(path, NEW)
    blocks.head(path, 1)
    assert set(blocks.cat(path)) == set(NEW)


def test_blockcache_serves_no_block_that_has_not_come(fs, blocks, path, monkeypatch):
    def outage(_):
        monkeypatch.undo()
        assert set(blocks.head(path, 9)) == {1}
        raise BlockingIOError(errno.EAGAIN, "an outage")

    with blocks.open(path) as file:
        monkeypatch.setattr("tidewater._native.read_ranges", outage)
        pytest.raises(BlockingIOError, file.read)
        assert set(file.read()) == set(OLD)


def test_nor_one_that_nobody_has_read(blocks, path):
    blocks.cat_file(path, BLOCK)
    assert set(blocks.cat(path)) == set(OLD)


def test_blockcache_keeps_what_it_has_fetched(fs, blocks, path, tmp_path, monkeypatch):
    fs.pipe_file(path, data := os.urandom(3 * BLOCK + 7)), fs.chmod(path, 0o600)
    for start, end in (BLOCK, 2 * BLOCK), (len(data) - 1, None), (5, None):
        assert blocks.cat_file(path, start, end) == data[start:end]
    monkeypatch.setattr("tidewater._native.read_ranges", None)
    assert blocks.cat(path) == data
    assert [stat.S_IMODE(it.stat().st_mode) for it in tmp_path.iterdir()] == [0o600]
    blocks.pop_from_cache(path)
    assert not list(tmp_path.iterdir())


def test_a_transaction_of_simplecache_describes_what_it_would_save(fs, path, tmp_path):
    cached = fsspec.filesystem("simplecache", fs=fs, cache_storage=str(tmp_path))
    with cached.transaction:
        with contextlib.suppress(KeyError), cached.open(path, "wb"):
            raise KeyError
        assert cached.exists(path) and cached.info(path)["size"] == 3
        save(cached, path, b"1"), save(cached, path, b"2", "ab")
        assert cached.info(path)["size"] == 2
        save(cached, f"{path}.d/file", b"")
        assert cached.isdir(f"{path}.d")


def test_a_get_through_a_cache_still_writes_through_a_local_link(cached, path, tmp_path):
    (tmp_path / "target").touch(), (tmp_path / "link").symlink_to("target")
    cached.get(path, str(tmp_path / "link"))
    assert (tmp_path / "target").read_bytes() == b"old"


def test_files_that_a_cache_opens_together_are_encoded_and_compressed(fs, cached, path):
    with many(cached, [path], "w", encoding="latin1", compression="gzip") as files:
        files[0].write("é")
    assert gzip.decompress(fs.cat(path)) == b"\xe9"
    with many(cached, [path], "r", encoding="latin1", compression="gzip") as files:
        assert files[0].read() == "é"


@pytest.mark.parametrize("mode, compression", [("r+b", None), ("w", "gzip")])
def test_a_cache_serves_none_of_the_files_of_a_block_that_raised(fs, cached, path, mode, compression):
    fs.pipe_file(other := f"{path}.other", b"old")
    with pytest.raises(KeyError), many(cached, [path, other], mode, compression=compression) as files:
        files[1].write(b"bad" if "b" in mode else "bad"), files[1].flush()
        raise KeyError
    assert fs.cat(other) == cached.cat(other) == b"old"


@pytest.mark.parametrize("is_cached", [False, True])
def test_a_transaction_takes_its_files_however_it_was_begun(fs, cached, path, is_cached):
    layer = cached if is_cached else fs
    started = layer.start_transaction()
    save(layer, path, b"1")
    with started:
        pass
    assert fs.cat(path) == b"1"
    for transaction in started, layer.transaction:
        for data in b"2", b"3":
            with transaction:
                save(layer, path, data)
                assert fs.cat(path) != data
            assert fs.cat(path) == data
    layer.start_transaction()
    with layer.transaction:
        save(layer, path, b"4")
    assert fs.cat(path) == b"3"
    layer.end_transaction()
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


def test_appended_utf_16_has_one_byte_order_mark(fs, cached, home):
    for _ in range(2):
        with cached.open(f"{home}/log", "a", compression="gzip", encoding="utf-16") as file:
            file.write("a")
    assert gzip.decompress(fs.cat(f"{home}/log")) == "aa".encode("utf-16")
