"""Forked and spawned workers are clients of their own, and leave their parent's alone."""

import errno
import gc
import multiprocessing
import os
import pickle
import threading
from concurrent.futures import ProcessPoolExecutor

import pytest
from workers import forked


def test_children_share_no_identity(fs, home):
    """Under one id, the cluster would answer all but one of them from its stored outcomes."""

    def work(name):
        for number in range(10):
            fs.mkdir(f"{home}/{name}-{number}")
            fs.pipe(f"{home}/{name}-{number}/file", name.encode())

    def work_with_a_child(name):
        work(name)
        with forked(work, [f"{name}-child"]):
            work(f"{name}-again")

    with forked(work_with_a_child, "abcd"):
        work("parent")
    files = fs.find(home, detail=True)
    assert len(files) == 130
    assert len({info["id"][-16:] for info in files.values()}) == 130


def test_a_child_can_neither_save_nor_harm_its_parents_file(fs, path):
    data = os.urandom(20 << 20)
    files = [fs.open(path, "wb")]
    files[0].write(data)

    def meddle(call):
        file = files.pop()
        with pytest.raises(OSError) as raised:
            call(file)
        assert raised.value.errno == errno.EBADF
        del file, raised
        gc.collect()

    with forked(meddle, [lambda file: file.write(b"child"), lambda file: file.close()]):
        pass
    assert not fs.exists(path)
    files[0].write(b"parent")
    files[0].close()
    assert fs.cat(path) == data + b"parent"


def test_an_open_file_goes_on_in_a_child_and_in_a_pickle(fs, long_file):
    path, data = long_file

    def read_on(file):
        assert file.read(1 << 20) == data[1000 : 1000 + (1 << 20)]

    with fs.open(path) as file:
        file.read(1000)
        with forked(read_on, [file, file]):
            read_on(pickle.loads(pickle.dumps(file)))
            read_on(file)


def test_but_never_with_the_bytes_of_another_file(fs, path):
    def is_stale(call):
        with pytest.raises(OSError) as raised:
            call()
        assert raised.value.errno == errno.ESTALE

    fs.pipe(path, b"old")
    with fs.open(path) as file:
        fs.pipe(path, b"new")
        with forked(is_stale, [file.read]):
            is_stale(lambda: pickle.loads(pickle.dumps(file)))
        assert file.read() == b"old"


def test_forks_while_other_threads_are_in_the_client(fs, long_file):
    (path, data), done, reads = long_file, threading.Event(), []

    def read(start):
        assert fs.cat_file(path, start, start + 300_000) == data[start : start + 300_000]

    def keep_reading():
        while not done.is_set():
            reads.append(read(len(reads)))

    threads = [threading.Thread(target=keep_reading) for _ in range(4)]
    for thread in threads:
        thread.start()
    try:
        for _ in range(5):
            with forked(read, range(8)):
                pass
    finally:
        done.set()
        for thread in threads:
            thread.join()
    assert reads


def test_a_spawned_worker_gets_the_file_system_by_pickle(fs, path):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        pool.submit(fs.pipe, path, b"spawned").result()
        assert pool.submit(fs.cat, path).result() == fs.cat(path) == b"spawned"


def test_a_writer_cannot_be_pickled(fs, path):
    with fs.open(path, "wb") as file, pytest.raises(RuntimeError):
        pickle.dumps(file)
