"""Times reads and writes on the cluster of $TIDEWATER_CLUSTER, and prints the median of five."""

import os
import random
import statistics
import time
import uuid

import fsspec

LONG_BYTES, SHORT_BYTES, RANGE_BYTES, COUNT = 256 << 20, 20_000, 4096, 2000


def report(name, amount, unit, call, runs=5):
    seconds = []
    for _ in range(runs):
        began = time.perf_counter()
        call()
        seconds.append(time.perf_counter() - began)
    print(f"{name:40} {amount / statistics.median(seconds):10,.0f} {unit}")


def measure(fs, home):
    long, megabytes, data = f"{home}/long", LONG_BYTES / 1e6, os.urandom(LONG_BYTES)
    shorts = [f"{home}/{number}" for number in range(COUNT)]
    starts = [random.randrange(LONG_BYTES - RANGE_BYTES) for _ in range(COUNT)]
    ends = [start + RANGE_BYTES for start in starts]
    buffer = bytearray(LONG_BYTES)

    def with_long(call):
        with fs.open(long) as file:
            call(file)

    def read_through(file):
        while file.read(1 << 20):
            pass

    def ranges_in_turn():
        for start, end in zip(starts, ends):
            fs.cat_file(long, start, end)

    report("pipe, 256 MiB (once)", megabytes, "MB/s", lambda: fs.pipe(long, data), runs=1)
    report("cat, 256 MiB", megabytes, "MB/s", lambda: fs.cat(long))
    report("readinto, 256 MiB", megabytes, "MB/s", lambda: with_long(lambda f: f.readinto(buffer)))
    report("read, 1 MiB at a time", megabytes, "MB/s", lambda: with_long(read_through))
    report("4 KiB ranges, one by one", COUNT, "/s", ranges_in_turn)
    report(
        "4 KiB ranges, cat_ranges",
        COUNT,
        "/s",
        lambda: fs.cat_ranges([long] * COUNT, starts, ends, on_error="raise"),
    )
    fs.pipe(dict.fromkeys(shorts, data[:SHORT_BYTES]))
    report("20 kB files, one by one", COUNT, "/s", lambda: list(map(fs.cat_file, shorts)))
    report("20 kB files, cat", COUNT, "/s", lambda: fs.cat(shorts))
    report("info, one by one", COUNT, "/s", lambda: list(map(fs.info, shorts)))


if __name__ == "__main__":
    fs, home = fsspec.filesystem("tidewater"), f"/python-bench-{uuid.uuid4()}"
    fs.mkdir(home)
    try:
        measure(fs, home)
    finally:
        fs.rm(home, recursive=True)
