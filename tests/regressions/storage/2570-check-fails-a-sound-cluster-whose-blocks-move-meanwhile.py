"""`check` exits with 1 on a sound cluster if a drain moves 100,000 blocks while it runs.

Owed: T3, `check` "exits with 0 on a sound cluster". It reads each volume's list of disks once for a whole pass, so every block that
moves afterwards seems missing. The second round clears those, but not "too many", after which the remaining blocks were never visited.
A check of a large cluster takes hours, and one disk has more blocks than that. Here the check is paused for the length of the drain.

With CONTROL=1 the drain ends before the check begins.
"""

import os
import signal
import subprocess
import tempfile

from rig import BINARY, Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
tempfile.tempdir = "/dev/shm"  # On a disk, so many blocks take minutes.

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 2) as c:
    old, disks = c.nodes(role="storage"), [disk["id"] for disk in c.json("admin", "disks")]
    (c.root / "t").mkdir()
    for n in range(4500):
        (c.root / "t" / str(n)).write_bytes(os.urandom(1100))
    for n in range(10):
        c.run("put", "-r", c.root / "t", f"/t{n}")

    def drain():
        for node in old:
            c.run("admin", "accept-disks", node["name"])
        given(
            within(15, lambda: [disk["state"] for disk in c.json("admin", "disks")] == ["up"] * 6),
            "the new disks are not in service",
        )
        c.run("admin", "drain", *disks)
        given(
            within(
                20, lambda: all(disk["used_bytes"] < 1e6 for disk in c.json("admin", "disks") if disk["id"] in disks)
            ),
            "the old disks are not empty",
        )

    for node in old:
        c.run("admin", "add-disk", node["name"], f"../data/{node['name']}/disk-2:1GiB")
        c.kill(node["name"])
        c.dev("start", node["name"], "--unattended")
    c.attempt("admin", "wait-healthy", "--timeout", "15s")
    if CONTROL:
        drain()
    check = subprocess.Popen([BINARY, "check"], env=c.env(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    try:
        if not CONTROL:
            # It has the lists of disks once it has dialled a storage node.
            host, port = old[0]["address"].split(":")
            remote = "%s:%04X" % (bytes(map(int, host.split(".")))[::-1].hex().upper(), int(port))

            def has_dialled():
                links = {os.path.realpath(fd.path).rsplit("/", 1)[1] for fd in os.scandir(f"/proc/{check.pid}/fd")}
                return any(f"socket:[{line.split()[9]}]" in links for line in open("/proc/net/tcp") if remote in line)

            given(within(30, has_dialled), "the check visits no blocks")
            check.send_signal(signal.SIGSTOP)
            drain()
            check.send_signal(signal.SIGCONT)
        said = check.communicate()[0].decode()
    finally:
        check.kill()
    if check.returncode:
        c.run("check")
    promise(check.returncode == 0, f"check exits with {check.returncode}, and the next finds nothing: {said[-400:]}")
