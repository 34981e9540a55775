"""Owed (Y8): an append is saved at its close, whole and once, after whatever others have appended by then.

One job publishes a file that it has made in another directory as /spool/log, and removes it again. Others append to that name in
Python. An append that meets the published file is told to store its bytes at that file's home. If the file has gone when it
looks for that home, it gives up with ESTALE, though the same append would now succeed. Its bytes are in no version.

CONTROL=1 makes the file in /spool itself, so that all have one home.
"""

import collections
import errno
import os
import threading
import time
from datetime import timedelta

from rig import Cluster, promise
from tidewater._native import Client

ELSEWHERE = [f"/work-{it}" for it in range(4)]


def connect():
    return Client(str(c.dir / "cluster.toml"), "east", timedelta(seconds=30), None, None)


def save(writer):
    writer.write(b"line\n")
    writer.save()


def goes_on():
    return (time.monotonic() < deadline or turns < 50) and not ends["ESTALE"]


def append():
    client = connect()
    while goes_on():
        try:
            save(client.append("/spool/log"))
            ends["saved"] += 1
        except OSError as error:
            ends[errno.errorcode[error.errno]] += 1


with Cluster("--regions", 1, "--storage-nodes", 4) as c:
    c.run("mkdir", "/spool", *ELSEWHERE)
    ends, deadline, turns, publisher = collections.Counter(), time.monotonic() + 20, 0, connect()
    jobs = [threading.Thread(target=append, daemon=True) for _ in range(4)]
    for job in jobs:
        job.start()
    while goes_on():
        turns += 1
        draft = ("/spool" if os.environ.get("CONTROL") else ELSEWHERE[turns % 4]) + "/draft"
        save(publisher.create(draft, False, None))
        publisher.rename(draft, "/spool/log", True)
        publisher.remove("/spool/log")
    for job in jobs:
        job.join()
    print(f"{dict(ends)} in {turns} turns")
    promise(not ends["ESTALE"], "an append that expects nothing of its name was given ESTALE")
    promise(set(+ends) == {"saved"}, f"with no fault, the appends ended as {dict(ends)}")
    print("the promise holds")
