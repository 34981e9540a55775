"""primary-region.md: a move or a promotion "can be killed and run again, and two that race agree on the outcome".

Every metadata node restarts by itself in a change of the primary. A command that starts in that moment does not wait for its
--timeout. It exits with 1 at once, a definite no, saying that no metadata node of the new primary answers.
"""

import os
import subprocess
import time

from rig import BINARY, Cluster, promise

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 16) as c:
    for n in range(20):
        move = [BINARY, "admin", "move-primary", ("west", "east")[n % 2]]
        start = lambda: subprocess.Popen(
            move, env=c.env(), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        )
        runs = [start()]
        # One more is started whenever the last has had a moment, and the one before is killed.
        timeout = 100 if os.environ.get("CONTROL") else 0.05
        while True:
            try:
                said = runs[-1].communicate(timeout=timeout)[1]
                break
            except subprocess.TimeoutExpired:
                runs[-1].kill()
                runs[-1].communicate()
                runs.append(start())
                timeout += 0.03
        promise(runs[-1].returncode == 0, f"run again in move {n}, it exits with {runs[-1].returncode}: {said.strip()}")
        time.sleep(0.5)
