"""Owed (M7, M10, P3): a reader keeps the version that it opened, and gets no false end of the file.

Instead, if its process or an ancestor has the file open to append, and a line lands on another writer's shorter version, then a seek to the end shows the new
length, and after that `sendfile` ends at once, with no error. So a copy as `shutil.copyfile` makes it is cut short.

CONTROL=1: the log's writer adds no line.
"""

import os

from rig import Cluster, promise

SIZE = 200_000

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    path = c.mount() / "log"
    with open(path, "ab", buffering=0) as log:
        log.write(b"1" * SIZE), os.fsync(log)
        reader, copy = os.open(path, os.O_RDONLY), os.memfd_create("copy")
        os.sendfile(copy, reader, None, SIZE // 2)
        c.run("put", "--replace", "-", "/log", data=b"rotated\n")
        if os.environ.get("CONTROL") != "1":
            log.write(b"a line\n"), os.fsync(log)
        log.seek(0, os.SEEK_END)
        try:
            while os.sendfile(copy, reader, None, SIZE):
                pass
        except OSError:
            os.write(copy, os.read(reader, SIZE))
        got = os.pread(copy, 2 * SIZE, 0)
        promise(got == b"1" * SIZE, f"the copy ended after {len(got)} of {SIZE} bytes, with no error")
    print("held")
