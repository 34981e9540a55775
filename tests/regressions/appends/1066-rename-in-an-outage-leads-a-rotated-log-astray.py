#!/usr/bin/env python3
"""Owed (rule 3 of docs/using/semantics.md): a log's lines follow it if another machine moves it, whatever this mount then does with the old name.

If this mount renamed the name's next file, and an outage began just then, the log's draft went along to a name that its file had never had.
Its next save gave ESTALE.
"""
from rig import *

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 1, "--rtt", 400) as c:
    west = c.mount("west", "--timeout", "5s")
    writer = subprocess.Popen([sys.executable, "-c", """if True:
        import os
        fd = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.write(fd, b"one "), os.fsync(fd), print(flush=True), input()
        os.write(fd, b"two"), os.close(fd)"""], cwd=west, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    writer.stdout.readline()
    c.run("mv", "/log", "/log.1"), c.run("put", "-", "/log", data=b"next")
    given(within(30, lambda: (west / "log.1").exists() and (west / "log").exists()), "the rotation does not arrive")
    pids = [node["pid"] for node in c.nodes()]
    mover = subprocess.Popen([sys.executable, "-c", "import os; os.rename('log', 'elsewhere')"], cwd=west)
    deadline = time.monotonic() + 60
    while c.attempt("stat", "/elsewhere").returncode:
        given(time.monotonic() < deadline, "the rename does not arrive")
    # The answer is on its way. The mount finds it once nobody is left to ask.
    c.mounts[west].send_signal(signal.SIGSTOP)
    time.sleep(1)
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    c.mounts[west].send_signal(signal.SIGCONT)
    mover.wait(120)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    given(mover.returncode == 0, "the rename got no answer")
    given(within(60, lambda: not subprocess.run(["mkdir", "-p", west / "back"], stderr=subprocess.DEVNULL).returncode), "the outage does not end")
    said = writer.communicate(b"\n", timeout=120)[1].splitlines()[-1:]
    promise(within(20, lambda: c.run("cat", "/log.1") == b"one two"), f"the writer said {said}")
    promise(c.run("cat", "/elsewhere") == b"next", "the lines went into another file")
    print("held")
