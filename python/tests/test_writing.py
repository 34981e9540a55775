"""A file is saved whole when its writer means it to be, and otherwise not at all."""

import asyncio
import contextlib
import errno
import functools
import gc
import gzip
import io
import os
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import fsspec
import numpy as np
import pyarrow.fs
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


@each_opener
def test_an_exit_stack_counts_as_the_blocks_that_it_stands_for(fs, path, opener):
    with pytest.raises(ZeroDivisionError), contextlib.ExitStack() as stack:
        write_new(stack.enter_context(OPENERS[opener](fs, path)))
        stack.callback(lambda: 1 / 0)
    assert fs.cat(path) == b"old"
    with contextlib.ExitStack() as stack:
        write_new(stack.enter_context(OPENERS[opener](fs, path)))
        stack.enter_context(contextlib.suppress(ZeroDivisionError))
        raise ZeroDivisionError
    assert fs.cat(path) != b"old"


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


@each_opener
def test_an_exit_with_success_saves(fs, path, opener):
    with pytest.raises(SystemExit), OPENERS[opener](fs, path) as file:
        write_new(file)
        sys.exit(0)
    assert fs.cat(path) != b"old"


@each_opener
def test_a_block_that_is_cut_short_with_no_error_raises_one(fs, path, opener):
    def rows():
        with OPENERS[opener](fs, path) as file:
            write_new(file)
            yield

    def preempted():
        with OPENERS[opener](fs, path) as file:
            write_new(file)
            signal.raise_signal(signal.SIGUSR1)

    begun = rows()
    next(begun)
    before = signal.signal(signal.SIGUSR1, lambda *_: sys.exit(0))
    try:
        for cut_short in begun.close, preempted:
            with pytest.raises(OSError) as raised:
                cut_short()
            assert raised.value.errno == errno.ECANCELED and fs.cat(path) == b"old"
    finally:
        signal.signal(signal.SIGUSR1, before)


@pytest.mark.parametrize("how", ["replaced", "wrapped", "interrupt"])
def test_an_exit_on_any_kind_of_signal_saves_nothing(fs, path, how):
    def once(number, frame):
        signal.signal(number, signal.SIG_IGN)
        sys.exit(0)

    handler = {
        "replaced": once,
        "wrapped": functools.partial(lambda code, *_: sys.exit(code), 0),
        "interrupt": signal.default_int_handler,
    }
    before = signal.signal(signal.SIGUSR1, handler[how])
    try:
        with pytest.raises(OSError) as raised, fs.open(path, "wb") as file:
            file.write(b"half")
            try:
                signal.raise_signal(signal.SIGUSR1)
            except KeyboardInterrupt:
                sys.exit(0)
    except SystemExit:
        pytest.fail("half of the file was saved")
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert raised.value.errno == errno.ECANCELED and fs.cat(path) == b"old"


def test_an_exit_that_would_swallow_the_error_cannot_close_in_silence(fs, path):
    class Forgiving(contextlib.closing):
        def __exit__(self, *_):
            self.thing.close()
            return True

    with pytest.raises(ZeroDivisionError), Forgiving(fs.open(path, "wb")):
        raise ZeroDivisionError
    assert fs.cat(path) == b"old"


def test_an_async_block_that_raises_saves_nothing(fs, path):
    class Closing:
        async def __aenter__(self):
            self.file = fs.open(path, "wb")
            return self.file

        async def __aexit__(self, *_):
            await asyncio.sleep(0)
            self.file.close()

    async def fail():
        async with Closing() as file:
            file.write(b"half")
            raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        asyncio.run(fail())
    assert fs.cat(path) == b"old"


def test_a_transaction_takes_only_its_own_files(fs, path):
    with fs.transaction:
        fs.pipe_file(f"{path}.outer", b"")
        with pytest.raises(ZeroDivisionError), fs.transaction:
            fs.pipe_file(f"{path}.inner", b"")
            left_open = fs.open(f"{path}.open", "wb")
            raise ZeroDivisionError
        other = threading.Thread(target=fs.pipe_file, args=(path, b"new"))
        other.start(), other.join()
        assert fs.cat(path) == b"new" and not fs.exists(f"{path}.outer")
    assert fs.glob(f"{path}.*") == [f"{path}.outer"]
    with pytest.raises(OSError, match="transaction has ended"):
        left_open.close()


def test_a_file_keeps_its_mode_and_a_copy_has_its_sources(fs, home, path, tmp_path):
    fs.chmod(path, 0o600)
    fs.write_text(path, "new")
    fs.get(path, str(tmp_path / "copy"))
    fs.put(str(tmp_path / "copy"), f"{home}/again")
    assert fs.info(path)["mode"] == fs.info(f"{home}/again")["mode"] == 0o600


@pytest.mark.parametrize("options", [{}, {"compression": None, "buffer_size": 100}])
def test_a_stream_of_pyarrow_is_saved_by_its_block_and_not_when_it_is_collected(fs, path, options):
    arrow = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(fs))
    with pytest.warns(UnsavedFileWarning):
        arrow.open_output_stream(path, **options).write(b"half")
    assert fs.cat(path) == b"old"
    with pytest.raises(ZeroDivisionError), arrow.open_output_stream(path, **options) as stream:
        stream.write(b"never")
        raise ZeroDivisionError
    assert fs.cat(path) == b"old"
    with arrow.open_output_stream(path, **options) as stream:
        stream.write(b"new")
    assert arrow.open_input_stream(path, **options).read() == b"new"


class Closer:
    def __init__(self, file):
        self.file = file

    def write(self, data):
        self.file.write(data)

    def __del__(self):
        self.file.close()


@pytest.mark.parametrize("compression", [None, "gzip"])
@pytest.mark.parametrize(
    "write",
    [
        lambda file: io.TextIOWrapper(file).write("new"),
        lambda file: io.TextIOWrapper(io.BufferedWriter(file)).write("new"),
        lambda file: Closer(file).write(b"new"),
    ],
)
def test_a_wrapper_that_is_collected_leaves_the_file_to_its_block(fs, path, write, compression):
    with fs.open(path, "wb", compression=compression) as file:
        write(file)
        assert fs.cat(path) == b"old"
    with fs.open(path, compression=compression) as file:
        assert file.read() == b"new"


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_block_that_raises_saves_nothing_through_a_cache(fs, path, tmp_path, cache, mode):
    url, options = f"{cache}::tidewater://{path}", {cache: {"cache_storage": str(tmp_path)}}
    with pytest.raises(ZeroDivisionError), fsspec.open(url, mode, **options) as file:
        write_new(file)
        raise ZeroDivisionError
    assert fs.cat(path) == b"old"

    def report():
        with fsspec.open(url, mode, **options) as file:
            write_new(file)

    with pytest.raises(ZeroDivisionError), contextlib.ExitStack() as stack:
        stack.callback(report)
        raise ZeroDivisionError
    assert fs.cat(path) == b"new"


def test_a_transaction_that_fails_saves_none_of_its_files(fs, path):
    with pytest.raises(FileExistsError), fs.transaction:
        fs.pipe_file(path, b"new")
        for _ in range(2):
            fs.pipe_file(f"{path}.taken", b"", mode="create")
    assert fs.cat(path) == b"old"


@pytest.mark.parametrize("handler", [lambda it: it.close(), lambda it: it.write(b"x")])
def test_a_handler_that_interrupts_a_compressor_garbles_no_file(fs, path, handler):
    def interrupt(frame, event, called):
        if event == "c_return" and called.__name__ == "compress":
            handler(file)

    file = fs.open(path, "wb", compression="gzip")
    with pytest.raises(RuntimeError, match="reentrant"):
        sys.setprofile(interrupt)
        try:
            file.write(os.urandom(1 << 20))
        finally:
            sys.setprofile(None)
    with pytest.raises(OSError):
        file.close()
    assert fs.cat(path) == b"old"


@pytest.mark.parametrize("region", ["east", "west"])
@pytest.mark.parametrize("how", ["taken", "directory", "moved", "closed", "sticky", "open"])
def test_a_transaction_foresees_what_would_fail_it(cluster, fs, home, path, how, region):
    fs.chmod(home, 0o777), fs.mkdir(f"{home}/d"), fs.chmod(f"{home}/d", 0o777)
    issued = cluster.issue("user:1001:100")
    user, last = fsspec.filesystem("tidewater", cluster=issued, region=region), f"{home}/d/last"
    spoil, error = {
        "taken": (lambda: fs.touch(last), FileExistsError),
        "directory": (lambda: fs.mkdir(last), IsADirectoryError),
        "moved": (lambda: fs.rename(f"{home}/d", f"{home}/e"), FileNotFoundError),
        "closed": (lambda: fs.chmod(f"{home}/d", 0o555), PermissionError),
        "sticky": (lambda: (fs.chmod(f"{home}/d", 0o1777), fs.touch(last)), PermissionError),
        "open": (lambda: user.open(f"{home}/open", "wb"), ValueError),
    }[how]
    user.sync()
    with pytest.raises(error), user.transaction:
        user.pipe_file(path, b"new")
        user.pipe_file(last, bytes(2000), mode="create" if how == "taken" else "overwrite")
        spoil()
    assert fs.cat(path) == b"old"
    with user.transaction:
        user.pipe({path: bytes(2000), f"{home}/new": b"new"})
    assert fs.cat([path, f"{home}/new"]) == {path: bytes(2000), f"{home}/new": b"new"}


def test_a_transaction_that_loses_a_race_keeps_its_earlier_files_and_says_so(fs, path):
    with pytest.raises(FileExistsError) as raised, fs.transaction as transaction:
        fs.pipe_file(path, b"new")
        fs.pipe_file(f"{path}.taken", b"", mode="create")
        commit = transaction.files[0].commit
        transaction.files[0].commit = lambda: (commit(), fs.mkdir(f"{path}.taken"))
    assert fs.cat(path) == b"new"
    assert raised.value.__notes__ == [f"The transaction had saved 1 files, up to {path}."]


@pytest.mark.parametrize("compression", ["gzip", "bz2"])
def test_threads_that_write_one_compressed_file_wait_for_one_another(fs, path, compression):
    pieces = [os.urandom(50_000) for _ in range(40)]
    with fs.open(path, "wb", compression=compression) as file, ThreadPoolExecutor(4) as threads:
        list(threads.map(file.write, pieces))
    with fs.open(path, compression=compression) as file:
        assert sorted(iter(lambda: file.read(50_000), b"")) == sorted(pieces)


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_an_archive_is_saved_by_the_transaction_of_a_cache(fs, path, tmp_path, cache):
    cached = fsspec.filesystem(cache, fs=fs, cache_storage=str(tmp_path))
    with cached.transaction:
        archive = fsspec.filesystem("zip", fo=fsspec.core.OpenFile(cached, path, "wb"), mode="w")
        archive.pipe_file("member", b"new"), archive.close()
    with fs.open(path) as file:
        assert fsspec.filesystem("zip", fo=file).cat("member") == b"new"


@pytest.fixture(params=["simplecache", "filecache"])
def cached(request, fs, tmp_path):
    return fsspec.filesystem(request.param, fs=fs, cache_storage=str(tmp_path))


def save(fs, path, data, mode="wb"):
    with fs.open(path, mode) as file:
        file.write(data)


def test_a_cache_saves_again_after_an_upload_has_failed_its_transaction(fs, cached, path):
    with pytest.raises(NotADirectoryError), cached.transaction:
        save(cached, f"{path}/below", b""), save(cached, path, b"dropped")
    assert fs.cat(path) == cached.cat(path) == b"old"
    save(cached, path, b"new")
    assert fs.cat(path) == b"new"


def test_a_pipe_through_a_cache_only_creates_if_told_to(fs, cached, path):
    with pytest.raises(FileExistsError):
        cached.pipe_file(path, b"new", mode="create")
    assert fs.cat(path) == cached.cat(path) == b"old"


def test_a_block_ends_the_transaction_that_it_has_started(fs, path):
    with fs.start_transaction():
        save(fs, path, b"new")
        assert fs.cat(path) == b"old"
    assert fs.cat(path) == b"new"


def test_a_request_of_fsspec_compresses_each_time_that_it_is_opened(fs, path):
    request = fsspec.open(f"tidewater://{path}", "wb", compression="infer")
    for data in b"", b"first", b"second":
        file = request.open()
        file.write(data)
        file.close()
        assert gzip.decompress(fs.cat(path)) == data


def test_compressed_utf_16_has_its_byte_order_mark(fs, path):
    with fs.open(path, "w", compression="gzip", encoding="utf-16") as file:
        file.write("new")
    assert gzip.decompress(fs.cat(path)) == "new".encode("utf-16")


@pytest.mark.filterwarnings("error")
def test_a_file_that_a_cache_has_dropped_does_not_warn_when_it_is_collected(fs, path, tmp_path):
    cached = fsspec.filesystem("simplecache", fs=fs, cache_storage=str(tmp_path))
    transaction = cached.transaction
    transaction.start()
    file = cached.open(path, "w")
    transaction.complete(commit=False)
    del file


def test_a_copy_stores_no_bytes_and_outlives_its_original(cluster, fs, home):
    def files_with_blocks():
        # The other region may still be copying the original's blocks. Bytes that are stored again get another id.
        return {it.name.split(".")[0] for it in cluster.directory.glob(f"data/*/disk-1/blocks/*/*.{len(data)}.*")}

    data = os.urandom(9_000_001)
    fs.pipe(f"{home}/tree/original", data)
    before = files_with_blocks()
    fs.copy(f"{home}/tree", f"{home}/copied", recursive=True), fs.cp_file(f"{home}/copied/original", f"{home}/last")
    assert len(before) == 1 and files_with_blocks() == before
    fs.rm([f"{home}/tree", f"{home}/copied"], recursive=True)
    assert fs.cat(f"{home}/last") == data
