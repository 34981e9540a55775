#!/usr/bin/env python3
"""Owed (M5): an appender's lines arrive, whatever has become of another process's truncation.

Instead a truncation whose save had failed stayed in the log that both share. Another machine's line then made every save a conflict.
"""
from rig import *

# Opens the log, and then makes each call that it is sent. This script holds no file of a mount that it stops, or its forks would hang.
WRITER = """import errno, os, sys
log = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
print(flush=True)
for call in sys.stdin:
    try:
        eval(call), print(flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)"""
OLD, CUT = b"old\n" * 2000, 4000


def tell(writer, call):
    print(call, file=writer.stdin, flush=True)
    return lambda: writer.stdout.readline().strip()


def send(pids, number):
    for pid in pids:
        os.kill(pid, number)


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 1, "--disk-size", "64MiB") as c:
    here, there, wrong = c.mount("east", "--timeout", "8s"), c.mount(), []
    voter, storage = c.nodes(role="meta")[0]["name"], [it["pid"] for it in c.nodes(role="storage")]
    for case in "refused", "unknown":
        (here / case).write_bytes(OLD)
        start = lambda: subprocess.Popen([sys.executable, "-c", WRITER, here / case], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        (neighbour := start()).stdout.readline(), (cutter := start()).stdout.readline()
        send(storage, signal.SIGSTOP)
        answer = tell(cutter, f"os.ftruncate(log, {CUT})")
        if case == "unknown":
            # The call has looked at the file, and waits for its bytes. If it is slower, this is another refusal.
            time.sleep(0.5), c.signal(voter, signal.SIGSTOP), send(storage, signal.SIGCONT)
        starts = {"": [OLD[:CUT]], "EROFS": [OLD], "ETIMEDOUT": [OLD, OLD[:CUT]]}[error := answer()]
        said = tell(neighbour, r"os.write(log, b'neighbour\n')")()
        send([c.mounts[here].pid], signal.SIGSTOP), send(storage, signal.SIGCONT)
        if case == "unknown":
            c.kill(voter), c.start(voter)  # The request is lost.
        with open(there / case, "ab") as file:
            file.write(b"other\n")
        send([c.mounts[here].pid], signal.SIGCONT)
        # A call that has waited through the pause may still time out.
        within(60, lambda: tell(cutter, "os.fsync(log)")() in ("", "ESTALE"))
        said += tell(neighbour, "os.close(log)")()
        neighbour.communicate(), cutter.communicate()
        left = c.run("cat", f"/{case}")
        if said or left not in [it + end for it in starts for end in (b"other\nneighbour\n", b"neighbour\nother\n")]:
            wrong.append(f"after {error} the appender got {said!r}, and the log has {len(left)} bytes and ends with {left[-20:]}")

    # The cluster has no room for the unsaved lines.
    (there / "full").write_bytes(b"old\n")
    log = os.open(c.mount("east", "--spool", c.root) / "full", os.O_WRONLY | os.O_APPEND)
    os.write(log, bytes(200 << 20)), os.ftruncate(log, 0)
    with open(there / "full", "ab") as file:
        file.write(b"other\n")
    with contextlib.suppress(OSError):
        os.write(log, b"own\n"), os.close(log)
    if (left := c.run("cat", "/full")) != b"other\nown\n":
        wrong.append(f"a log that was emptied in a full cluster holds {left[:20]}")
    promise(not wrong, "; ".join(wrong))
    print("held")
