"""I2, I4: "A file that changes while it is read is read again", and after a run that exits with 0 every entry is there with
its bytes, "whatever had changed in the source".

A program overwrites a file in place, by one `write`, while an import runs. The import saves a mixture of the old and the
new bytes, with the new time of modification, and exits with 0. So does every later run, with the source at rest.
"""

import mmap
import os
import random
import subprocess
import time

from rig import BINARY, Cluster, given, promise

SIZE = 16 << 20

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4, "--retention", "2s") as c:
    source = c.root / "source"
    source.mkdir()
    began = time.monotonic()
    for attempt in range(60):
        (source / "f").write_bytes(b"o" * SIZE)
        with mmap.mmap(-1, SIZE) as zeros, open(source / "f", "r+b", buffering=0) as file:
            first = subprocess.Popen([BINARY, "import", source, "/copy"], env=c.env(), stdout=subprocess.DEVNULL)
            if os.environ.get("CONTROL"):
                first.wait()
            time.sleep(random.uniform(0, 0.04))
            given(file.write(zeros) == SIZE, "a short write")
        first.wait()
        c.run("import", source, "/copy")
        copy = c.run("cat", "/copy/f")
        promise(
            copy == (source / "f").read_bytes(),
            f"at attempt {attempt}, a run with the source at rest exits with 0, and {copy.count(b'o')} of the copy's {SIZE} bytes are old",
        )
        if time.monotonic() - began > 100:
            break
