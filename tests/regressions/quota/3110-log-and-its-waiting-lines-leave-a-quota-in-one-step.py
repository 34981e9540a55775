"""Owed (M24, W1, W2): a log that is moved out of a full quota arrives with its waiting lines, or stays as it was.

Instead it moves into a quota that has room only for its saved lines. This also moves logs whose writers have gone, logs with stored
lines.
"""

import contextlib
import errno
import os

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mount, other = c.mount(), c.mount()

    def waiting_log(team, line):
        c.run("mkdir", f"/{team}", f"/{team}-out")
        log = os.open(mount / team / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.write(log, whole := b"first\n"), os.fsync(log)
        # A periodic save may come between the line and the new limit.
        for _ in range(20):
            c.run("quota", "set", f"/{team}", "--bytes", 10_000_000)
            given(within(30, lambda: writes(log, line)), "the mount does not see the room")
            whole += line
            c.run("quota", "set", f"/{team}", "--bytes", 6)
            try:
                os.fsync(log)
            except TimeoutError:
                return log, whole
        return given(False, "no line waits")

    def writes(log, line):
        with contextlib.suppress(OSError):
            return os.write(log, line)

    def bytes_in(path):
        return next(it["bytes"] for it in c.json("quota", "list") if it["path"] == path)

    for team, line, has_left in ("a", b"short\n", False), ("b", b"long\n" * 9000, False), ("c", b"left\n" * 900, True):
        log, whole = waiting_log(team, line)
        source, target, number = mount / team / "log", mount / f"{team}-out/log", os.fstat(log).st_ino
        if has_left:
            with contextlib.suppress(TimeoutError):
                os.close(log)
        c.run("quota", "set", f"/{team}-out", "--bytes", len(whole) - 1)
        try:
            os.rename(source, target)
            promise(False, f"{team}: the log has moved into a quota that has no room for its lines")
        except OSError as error:
            promise(error.errno == errno.EDQUOT, f"{team}: the rename gave {error}")
        c.run("quota", "set", f"/{team}-out", "--bytes", 10_000_000)
        c.run("put", "-", f"/{team}-out/log", data=b"old")
        os.rename(source, target)
        moved = other / f"{team}-out/log"
        promise((moved.read_bytes(), moved.stat().st_ino) == (whole, number), f"{team}: the log is not whole")
        promise(target.read_bytes() == whole and not source.exists(), f"{team}: its own mount shows another file")
        sizes = bytes_in(f"/{team}"), bytes_in(f"/{team}-out")
        promise(sizes == (0, len(whole) + 3), f"{team}: the quotas hold {sizes}")
        if not has_left:
            given(within(30, lambda: writes(log, b"more\n")), "the log does not go on")  # noqa: B023
            os.close(log)
            promise(moved.read_bytes() == whole + b"more\n", f"{team}: a later line is lost")
    c.run("check")
