#!/usr/bin/env python3
"""Owed (P1, M5): an open file that its own mount removes or replaces stays gone, however long the mount was paused during that call.

If the pause outlasted the retention period, the close of a truncating writer brought the name back, or overwrote the file that had replaced its own.
"""
from rig import *

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 1, "--retention", "1s", "--rtt", 400) as c:
    west, wrong = c.mount("west"), []
    for call, gone, due in [('unlink("file")', "/file", None), ('rename("other", "file")', "/other", b"other")]:
        c.attempt("rm", "/file"), c.attempt("rm", "/other")
        c.run("put", "-", "/file", data=b"old"), c.run("put", "-", "/other", data=b"other")
        given(within(30, lambda: (west / "file").exists() and (west / "other").exists()), "the files do not arrive")
        writer = subprocess.Popen([sys.executable, "-c", f"""if True:
            import os
            fd = os.open("file", os.O_WRONLY | os.O_TRUNC)
            os.write(fd, b"unsaved"), print(flush=True)
            os.{call}
            os.close(fd)"""], cwd=west, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        writer.stdout.readline()
        deadline = time.monotonic() + 60
        while not c.attempt("stat", gone).returncode:
            given(time.monotonic() < deadline, f"{call} does not arrive")
        c.mounts[west].send_signal(signal.SIGSTOP)
        time.sleep(8)
        c.mounts[west].send_signal(signal.SIGCONT)
        writer.communicate(timeout=120)
        read = c.attempt("cat", "/file")
        if (None if read.returncode else read.stdout) != due:
            wrong.append(f"after {call} the name holds {read.stdout}")
    promise(not wrong, "; ".join(wrong))
    print("held")
