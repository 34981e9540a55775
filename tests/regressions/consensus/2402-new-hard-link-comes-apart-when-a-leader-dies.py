"""V2 and P6: `st_nlink` counts a file's names, a change of attributes reaches them all, a file can be written again as soon as one
name is left, and killing a node changes no answer into a wrong one.

Programs link a file into another directory, and then chmod, rename or remove the new name, while one metadata node of six hangs
for 30 ms and dies. Every call succeeds. But some of the files have come apart for good: the two names have different modes and
counts, or a file with one name shows two links and cannot be written. `tidewater check` reports the damage too.

A pause alone does the same, less often.

CONTROL=1 kills no node.
"""

import collections
import itertools
import os
import random
import signal
import threading
import time

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 6, "--storage-nodes", 4, "--shards", 16) as c:
    mount, numbers, wrong, links = c.mount(), itertools.count(), [], 0
    c.run("mkdir", *(f"/d{n}" for n in range(96)))
    shards = {mount / f"d{n}": int(c.json("stat", f"/d{n}")["id"], 16) % 16 for n in range(96)}

    def work(source, target):
        while not stop.is_set():
            n = next(numbers)
            old, new, then = source / f"old{n}", target / f"new{n}", ("chmod", "rename", "unlink")[n % 3]
            old.write_bytes(b"x")
            os.link(old, new)
            if then == "chmod":
                os.chmod(new, 0o600)
            elif then == "rename":
                new = new.rename(f"{new}.moved")
            else:
                os.unlink(new)
            done.append((then, [old] if then == "unlink" else [old, new]))

    deadline = time.monotonic() + (30 if os.environ.get("CONTROL") else 130)
    for pauses in itertools.count(1):
        # The even shards are in the coordinator's replica set, which is left alone.
        leaders = [it["leader"] for it in c.json("status")["shards"]]
        stalled = collections.Counter(leaders[1::2]).most_common(1)[0][0]
        sources, targets = (
            [it for it in shards if leaders[shards[it]] == stalled],
            [it for it in shards if shards[it] % 2 == 0],
        )
        pid = stalled and not os.environ.get("CONTROL") and c.nodes(name=stalled)[0]["pid"]
        stop, done = threading.Event(), []
        workers = [threading.Thread(target=work, args=pair) for pair in zip(sources[:12], targets)]
        for worker in workers:
            worker.start()
        time.sleep(random.uniform(0.1, 0.15))
        if pid:
            os.kill(pid, signal.SIGSTOP)
            stop.set()
            time.sleep(0.03)
            os.kill(pid, signal.SIGKILL)
        stop.set()
        for worker in workers:
            worker.join()
        if pid:
            given(within(20, lambda: not c.nodes(name=stalled)[0]["pid"]), "the node did not die")
            c.start(stalled)
        time.sleep(0.2)
        links += len(done)
        for then, names in done:
            seen = [(oct(it.st_mode & 0o777), it.st_nlink) for it in map(os.stat, names)]
            if set(seen) != {(seen[-1][0], len(names))}:
                wrong.append(
                    f"after link and {then}, (mode, st_nlink) of {[str(it.relative_to(mount)) for it in names]} are {seen}"
                )
        if wrong or time.monotonic() > deadline:
            break
    given(links, "no link was made")
    check = c.attempt("check")
    promise(not wrong, f"{'; '.join(wrong)} ({pauses} pauses, {links} links; check exits with {check.returncode})")
    print(f"held: {links} links")
