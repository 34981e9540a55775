"""Owed (Y1): nothing is saved if a file is never closed. That holds through pyarrow.

Instead, if a job raises while it has a buffered or compressed stream of pyarrow open, the collection of that stream saves the half
that was written over the good file.
"""

import os
import subprocess
import sys

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
JOB = f"""
import fsspec, traceback
from pyarrow.fs import FSSpecHandler, PyFileSystem

def job():
    fs = fsspec.filesystem("tidewater")
    stream = fs.open("/table.csv", "wb") if {CONTROL} else PyFileSystem(FSSpecHandler(fs)).open_output_stream("/table.csv", buffer_size=4096)
    stream.write(b"day,price\\n1,9")
    raise MemoryError

try:
    job()
except MemoryError:
    traceback.print_exc()
"""

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("put", "-", "/table.csv", data=b"good")
    done = subprocess.run([sys.executable, "-c", JOB], env=c.env(), capture_output=True)
    given(b"MemoryError" in done.stderr, f"the job said {done.stderr[-200:]}")
    found = c.run("cat", "/table.csv")
    promise(found == b"good", f"the job raised and closed nothing, and the good file now has {found}")
    print("held")
