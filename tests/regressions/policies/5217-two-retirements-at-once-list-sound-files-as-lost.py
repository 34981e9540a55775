"""Owed (O6, J6): `retire-region` lists only the files that no other region has.

Instead, if the north begins to retire just before the west's last step, the west's command says that only the west's disks have a
file, which is whole in the north. The east's storage is down so that the north's retirement takes its time. CONTROL=1 lets the north stay.
"""

import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise
from stepwise import lines_in_lockstep

with Cluster("--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2, "--rtt", 10) as c:
    c.run("mkdir", "/abroad")
    c.run("policy", "set", "/abroad", "--regions", "north")
    c.run("put", "-", "/abroad/file", data=os.urandom(5000), region="west")
    c.run("sync", "--contents", "/abroad")

    retire, pipes = [BINARY, "admin", "retire-region"], {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    runs = [subprocess.Popen([*retire, "west"], env={**c.env(), "TIDEWATER_LOG": "tidewater_net::peer=trace"}, **pipes)]
    try:
        has_checked, is_ending, line = False, False, ""
        for line in lines_in_lockstep(runs[0]):
            has_checked |= "calling method=Inspect" in line
            is_ending |= has_checked and "calling method=SetMap" in line
            if is_ending and len(runs) == 1 and not os.environ.get("CONTROL"):
                c.kill(*[f"east-storage-{n}" for n in (1, 2, 3)])
                runs.append(subprocess.Popen([*retire, "north", "--timeout", "120s"], env=c.env(), **pipes))
                time.sleep(5)
        given(is_ending, f"the retirement did not reach its last step: {line}")
        promise(b"/abroad/file" not in runs[0].stdout.read(), f"the north has the file, and the command says: {line}")
    finally:
        for run in runs:
            run.kill()
