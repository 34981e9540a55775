"""Owed (Y4: mappers raise when they cannot know; Y9): `getitems(keys, on_error="omit")` leaves out only keys that are not there. Zarr reads its chunks so, and fills the others with zeros.

Instead it also leaves out a key whose read fails with anything but EAGAIN. At an `at` that has expired those are the keys that have changed since, so a part of the
data set passes for the whole, while `mapper[key]` raises ESTALE. In the control the retention is long.
"""

import os
from datetime import datetime

import fsspec
from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16, "--retention", "1h" if CONTROL else "4s") as c:
    fs, both = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml")), {"0": b"old", "1": b"old"}
    fs.get_mapper("/array").setitems(both)
    given(within(10, lambda: len(fs.find("/array", at=datetime.now())) == 2), "the past does not show the chunks")
    past = fs.at(datetime.now()).get_mapper("/array")
    given(dict(past) == both, "the past does not show the chunks")
    fs.pipe_file("/array/0", b"new")

    def has_expired():
        try:
            return past["0"] is None
        except OSError:
            return True

    given(CONTROL or within(60, has_expired), "the time did not expire")
    try:
        got = past.getitems(["0", "1"], on_error="omit")
    except OSError:
        got = both
    promise(got == both, f"the chunks were {both}, and with no error the mapper gave {got}")
