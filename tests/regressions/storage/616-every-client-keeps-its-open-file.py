#!/usr/bin/env python3
"""Owed (semantics.md, rule 7): a reader keeps the version that it opened, whatever becomes of the name, and its room comes back when it closes.

Instead, each of these lost its file a retention period after the removal: a descriptor that only reads, one that can write and has read
nothing yet, one that has saved what it wrote, and a `cat` whose output is not being read.
"""
from rig import *

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 1, "--retention", "8s") as c:
    data, mount = os.urandom(3_000_000), c.mount()
    used = lambda: c.json("df")[0]["used_bytes"]
    long = os.urandom(20_000_000)
    for name in "read", "update", "printed":
        c.run("put", "-", f"/{name}", data=data)
    with open(mount / "printed", "ab") as file:
        file.write(long)
    files = [os.open(mount / "read", os.O_RDONLY), os.open(mount / "update", os.O_RDWR), os.open(mount / "saved", os.O_RDWR | os.O_CREAT)]
    os.write(files[2], data), os.fsync(files[2])
    cat = subprocess.Popen([BINARY, "cat", "/printed"], env=c.env(), stdout=subprocess.PIPE)
    printed = cat.stdout.read(1)
    c.run("rm", "/read", "/update", "/saved", "/printed")
    # The one shard purges in the order of the removals. Each byte is stored three times: 87 MB for those, and 120 MB for this.
    c.run("put", "-", "/closed", data=os.urandom(40_000_000))
    given(within(60, lambda: used() > 150_000_000), "`df` does not show the files")
    c.run("rm", "/closed")
    given(within(120, lambda: used() < 150_000_000), "a file that nobody has open was not purged")
    for number, file in enumerate(files):
        try:
            read = os.pread(file, 200_000, 2_900_000), os.pread(file, 9, 3_000_000), os.fstat(file).st_size
        except OSError as error:
            read = error
        promise(read == (data[2_900_000:], b"", len(data)), f"descriptor {number} gave {str(read)[:80]}")
        os.close(file)
    promise(printed + cat.stdout.read() == data + long and cat.wait() == 0, "`cat` did not print its file")
    promise(within(120, lambda: used() == 0), "the room did not come back")
