"""P6, and a limit of O4: with one of three voters dead, another's reboot makes the set say "retry" until `admin vouch`.

The rebooted voter may be an image that lacks a write which only it and the dead one had.
"""

from rig import Cluster, promise, within

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("put", "-", "/f", data=b"saved")
    c.kill("east-meta-1")
    c.power_off("east-meta-2")
    c.start("east-meta-2")
    advice = b"tidewater admin vouch east-meta-2"
    promise(within(60, lambda: advice in c.attempt("status").stdout), "`status` does not name the way out")
    read = lambda: c.attempt("cat", "--timeout", "5s", "/f")
    promise((done := read()).returncode == 75, f"a voter that may be old has served: {done}")
    c.run("admin", "vouch", "east-meta-2", "east-meta-3")
    promise(within(60, lambda: read().stdout == b"saved"), "two voters that are vouched for serve no read")
