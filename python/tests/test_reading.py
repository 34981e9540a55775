"""Every way to read gives the bytes that a local file would."""

import io
import itertools
import pickle
import random

import fsspec
import pytest


@pytest.mark.parametrize("cache_type", ["readahead", "none", "blockcache"])
def test_any_run_of_calls_does_what_it_does_in_memory(fs, long_file, cache_type):
    (path, data), draw = long_file, random.Random(1)

    def read_into(file, length):
        buffer = bytearray(length)
        return file.readinto(buffer), buffer

    calls = [
        lambda file, length: file.read(length),
        lambda file, length: file.readline(length),
        lambda file, length: file.readline(),
        lambda file, length: file.seek(length * 7919 % len(data)),
        lambda file, length: file.seek(10 - length, io.SEEK_END),
        read_into,
    ]
    with fs.open(path, cache_type=cache_type) as file, io.BytesIO(data) as model:
        for _ in range(300):
            call, length = draw.choice(calls), draw.randrange(1 << draw.randrange(21))
            assert call(file, length) == call(model, length)
            assert file.tell() == model.tell()
        assert file.read() == model.read()
    with pytest.raises(ValueError, match="closed"):
        file.read(1)


@pytest.mark.parametrize("size", [0, 10, 100_000])
def test_ranges_are_slices(fs, path, size):
    data = random.randbytes(size)
    fs.pipe(path, data)
    offsets = [None, 0, 3, -3, size, size + 5, -size - 5, 1 << 70]
    starts, ends = zip(*itertools.product(offsets, offsets))
    wanted = [data[start:end] for start, end in zip(starts, ends)]
    assert fs.cat_ranges([path] * len(starts), starts, ends) == wanted


def test_ranges_across_spans(fs, long_file):
    path, data = long_file
    starts = list(range(0, len(data), 3_000_001))
    ranges = fs.cat_ranges([path] * len(starts), starts, [start + 3_000_001 for start in starts])
    assert b"".join(ranges) == fs.cat(path) == data


def test_each_error_of_a_batch_stays_in_its_place(fs, home):
    a, none, b = paths = [f"{home}/{name}" for name in ("a", "none", "b")]
    fs.pipe({a: b"first", b: b"second"})
    first, error, second = fs.cat_ranges(paths, 1, [3, 3, None])
    assert (first, type(error), error.filename, second) == (
        b"ir",
        FileNotFoundError,
        none,
        b"econd",
    )
    everything = {a: b"first", b: b"second"}
    assert fs.cat(paths, on_error="omit") == fs.cat(home, recursive=True) == everything
    assert isinstance(fs.cat(paths, on_error="return")[none], FileNotFoundError)
    with pytest.raises(FileNotFoundError):
        fs.cat(paths)
    with pytest.raises(FileNotFoundError):
        fs.cat_ranges(paths, 0, 1, on_error="raise")


def test_an_open_file_keeps_its_bytes_when_it_is_replaced(fs, path):
    data = random.randbytes(1 << 20)
    fs.pipe(path, data)
    with fs.open(path) as file:
        head = file.read(10)
        fs.pipe(path, b"shorter")
        assert head + file.read() == data


def test_lines_and_pickles(fs, path):
    lines = ["a\n", "é" * 100_000 + "\n", "\n", "end"]
    fs.write_text(path, "".join(lines), encoding="utf-8")
    with fs.open(path, "r", encoding="utf-8") as text, fs.open(path) as binary:
        assert list(text) == [line.decode() for line in binary] == lines
    with fs.open(path, "wb") as file:
        pickle.dump(lines, file)
    with fs.open(path) as file:
        assert pickle.load(file) == lines


def test_what_is_in_the_disk_cache_needs_no_storage_node(cluster, long_file, tmp_path):
    (path, data), options = long_file, {"cache_dir": tmp_path, "cache_size": "64MiB"}
    assert fsspec.filesystem("tidewater", **options).cat_file(path) == data
    # Another timeout makes it another client.
    later = fsspec.filesystem("tidewater", timeout=29, **options)
    with cluster.paused("storage"):
        assert later.cat_file(path) == data
        assert later.cat_file(path, 20_000_001, 20_100_000) == data[20_000_001:20_100_000]
    with pytest.raises(ValueError):
        fsspec.filesystem("tidewater", cache_dir=tmp_path, cache_size="plenty")
