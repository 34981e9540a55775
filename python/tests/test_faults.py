"""What Python sees while nodes are paused, cut off or killed."""

import errno
import os
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import fsspec
import pytest
from workers import FORK, TIMEOUT_SECONDS, forked


@pytest.fixture
def hasty(cluster):
    return fsspec.filesystem("tidewater", timeout=1)


def errno_of(call):
    with pytest.raises(OSError) as raised:
        call()
    return raised.value.errno


def until_served(call):
    """Repeats a call that does no harm twice, for as long as the cluster cannot serve it."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            return call()
        except OSError as error:
            is_outage = error.errno in (errno.EAGAIN, errno.EROFS, errno.ETIMEDOUT)
            if not is_outage or time.monotonic() > deadline:
                raise
            time.sleep(0.05)


@contextmanager
def interrupted_in(function):
    """Sends Ctrl-C once the block has been in `function` for a while. It comes from a Python
    thread, which runs only if the block has given up the GIL."""

    def interrupt(thread):
        while sys._current_frames()[thread].f_code.co_name != function:
            time.sleep(0.01)
        time.sleep(0.3)
        os.kill(os.getpid(), signal.SIGINT)

    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        threading.Thread(target=interrupt, args=[threading.get_ident()], daemon=True).start()
        yield
    signal.signal(signal.SIGINT, before)


def test_the_file_system_below_a_cache_of_fsspec_tells_of_an_outage(cluster, hasty, path, tmp_path):
    until_served(lambda: hasty.touch(path))
    cached = fsspec.filesystem("simplecache", fs=hasty, cache_storage=str(tmp_path))
    with cluster.paused("meta"):
        with pytest.raises(BlockingIOError):
            cached.fs.exists(path)


def test_a_mapper_takes_no_outage_for_an_answer(cluster, hasty, home, path):
    until_served(lambda: hasty.touch(path))
    mapper = hasty.get_mapper(home)
    calls = [lambda: mapper.__delitem__("file"), mapper.clear, lambda: mapper.pop("file", None), lambda: "file" in mapper]
    with cluster.paused("meta"), ThreadPoolExecutor(len(calls)) as pool:
        assert set(pool.map(errno_of, calls)) <= {errno.EAGAIN, errno.EROFS, errno.ETIMEDOUT}


def test_a_transaction_saves_nothing_unless_all_its_bytes_are_stored(cluster, hasty, home):
    with cluster.paused("storage"), pytest.raises(OSError), hasty.transaction:
        hasty.pipe({f"{home}/short": b"short", f"{home}/long": bytes(100_000)})
    assert until_served(lambda: hasty.ls(home)) == []


def test_a_call_that_has_changed_something_never_says_that_it_has_not(cluster, hasty, home):
    files = {f"{home}/short": b"short", f"{home}/long": bytes(100_000)}
    until_served(lambda: hasty.touch(f"{home}/short"))
    with cluster.paused("storage"):
        number = errno_of(lambda: hasty.pipe(files))
    assert number == errno.ETIMEDOUT or until_served(lambda: hasty.cat(f"{home}/short")) == b""


@pytest.mark.parametrize("how", ["pipe_file", "put_file", "put"])
def test_a_directory_that_a_call_has_made_counts_as_a_change(cluster, hasty, home, tmp_path, how):
    (local := tmp_path / "long").write_bytes(data := bytes(100_000))
    call = {
        "pipe_file": lambda: hasty.pipe_file(f"{home}/new/long", data),
        "put_file": lambda: hasty.put_file(local, f"{home}/new/long"),
        "put": lambda: hasty.put(str(tmp_path), f"{home}/new", recursive=True),
    }[how]
    until_served(lambda: hasty.ls(home))
    with cluster.paused("storage"):
        number = errno_of(call)
    assert number == errno.ETIMEDOUT or until_served(lambda: hasty.ls(home)) == []


def test_an_outage_never_looks_like_a_missing_file(cluster, hasty, home, path):
    until_served(lambda: hasty.touch(path))
    calls = [
        lambda: hasty.exists(path),
        lambda: hasty.isfile(path),
        lambda: hasty.isdir(home),
        lambda: hasty.find(home),
        lambda: hasty.glob(f"{home}/*"),
        lambda: list(hasty.walk(home)),
        lambda: hasty.cat([path], on_error="omit"),
        lambda: hasty.get_mapper(home).getitems(["file"], on_error="omit"),
    ]
    with cluster.paused("meta"), ThreadPoolExecutor(len(calls) + 2) as pool:
        sent = pool.submit(errno_of, lambda: hasty.rm_file(f"{home}/none"))
        unsent = pool.submit(errno_of, lambda: hasty.open(f"{home}/new", "xb"))
        assert list(pool.map(errno_of, calls)) == [errno.EAGAIN] * len(calls)
        assert (sent.result(), unsent.result()) == (errno.ETIMEDOUT, errno.EROFS)


def test_a_region_that_is_cut_off_reads_and_refuses_writes(cluster, home, path):
    west = fsspec.filesystem("tidewater", region="west", timeout=3)
    until_served(lambda: (west.sync(), west.pipe(path, b"before")))
    cluster.dev("cut", "west")
    try:
        # The first may be sent before the region has noticed.
        assert errno_of(lambda: west.touch(f"{home}/first")) in (errno.ETIMEDOUT, errno.EROFS)
        assert errno_of(lambda: west.pipe(path, b"after")) == errno.EROFS
        assert west.cat(path) == b"before"
    finally:
        cluster.dev("heal")


def test_makedirs_does_not_go_by_what_a_cut_off_region_shows(cluster, fs, home):
    west = fsspec.filesystem("tidewater", region="west", timeout=3)
    until_served(lambda: fs.makedirs(f"{home}/gone", exist_ok=True))
    until_served(west.sync)
    cluster.dev("cut", "west")
    try:
        until_served(lambda: fs.rmdir(f"{home}/gone"))
        assert until_served(lambda: west.isdir(f"{home}/gone"))
        assert errno_of(lambda: west.makedirs(f"{home}/gone", exist_ok=True)) == errno.EROFS
        refused = errno_of(lambda: west.makedirs(f"{home}/new", exist_ok=True))
        assert refused in (errno.ETIMEDOUT, errno.EROFS)
        # An open claims nothing. Its close decides.
        west.open(f"{home}/file", "wb").discard()
    finally:
        cluster.dev("heal")


def test_a_job_waits_until_its_files_are_in_a_second_region(cluster, fs, home, path):
    west = fsspec.filesystem("tidewater", region="west", timeout=3)
    # It is coded on six of the seven nodes, so without two it can be read but not copied.
    data = os.urandom(300_000)
    until_served(lambda: (west.sync(), west.pipe(f"{home}/early", data), west.sync_replicated(home)))
    with cluster.paused("storage", slice(2)):
        with cluster.paused("storage", slice(2, None)):
            until_served(lambda: west.pipe(path, data))
            assert errno_of(lambda: west.sync_replicated(home)) == errno.EAGAIN
            # For all that anyone can tell, the region's disks are gone.
            assert errno_of(lambda: west.sync_replicated(f"{home}/early")) == errno.EAGAIN
        until_served(lambda: west.sync_replicated(f"{home}/early"))
        assert errno_of(lambda: west.sync_replicated(home)) == errno.EAGAIN
        until_served(lambda: west.sync_replicated(f"{home}/early"))
    until_served(lambda: west.sync_replicated(home))
    assert errno_of(lambda: fs.sync_replicated(f"{home}/none")) == errno.ENOENT


def test_a_failed_read_loses_no_bytes_and_a_failed_write_saves_none(
    cluster, hasty, long_file, path
):
    source, data = long_file
    reader, writer = until_served(lambda: (hasty.open(source), hasty.open(path, "wb")))
    head = until_served(lambda: reader.read(10))
    with cluster.paused("storage"):
        assert errno_of(lambda: reader.read(1 << 20)) == errno.EAGAIN
        assert errno_of(lambda: writer.write(data * 2)) == errno.EROFS
    assert head + until_served(lambda: reader.read(1 << 20)) == data[: 10 + (1 << 20)]
    assert errno_of(writer.close) == errno.EROFS
    assert not until_served(lambda: hasty.exists(path))


def test_ctrl_c_ends_a_call_that_would_wait_for_a_day(cluster, long_file, path):
    fs, (source, data) = fsspec.filesystem("tidewater", timeout=86_400), long_file
    writer = fs.open(path, "wb")
    with cluster.paused("storage"):
        with interrupted_in("cat_ranges"):
            fs.cat(source)
        with interrupted_in("_send"):
            writer.write(data * 2)
    with cluster.paused("meta"), interrupted_in("info"):
        fs.info(source)
    assert errno_of(writer.close) == errno.ECANCELED
    assert not fs.exists(path)
    assert fs.cat(source) == data


def test_forked_workers_publish_and_read_while_nodes_are_killed(cluster, fs, home):
    workers, done = range(6), FORK.Event()
    published = FORK.Array("i", len(workers), lock=False)
    fs.mkdir(f"{home}/shared")

    def contents(name):
        draw = random.Random(name)
        return draw.randbytes(draw.choice([10, 5_000, 300_000]))

    def work(worker):
        while not done.is_set():
            name = f"{worker}-{published[worker]}"
            fs.pipe_file(f"{home}/{name}", contents(name), mode="create")
            fs.rename(f"{home}/{name}", f"{home}/shared/{name}", replace=False)
            published[worker] += 1
            names = [f"{other}-{count - 1}" for other, count in enumerate(published) if count]
            paths = [f"{home}/shared/{name}" for name in names]
            assert fs.cat_ranges(paths, None, None) == list(map(contents, names))

    def wait_for_progress():
        before, deadline = published[:], time.monotonic() + TIMEOUT_SECONDS
        while any(now < then + 5 for now, then in zip(published, before)):
            assert time.monotonic() < deadline
            time.sleep(0.01)

    with forked(work, workers):
        for pair in zip(cluster.nodes("meta"), cluster.nodes("storage")):
            wait_for_progress()
            for node in pair:
                os.kill(node["pid"], signal.SIGKILL)
            wait_for_progress()
            cluster.dev("up")
        done.set()
    names = [f"{worker}-{number}" for worker in workers for number in range(published[worker])]
    wanted = {f"{home}/shared/{name}": contents(name) for name in names}
    assert fs.cat(home, recursive=True) == wanted
