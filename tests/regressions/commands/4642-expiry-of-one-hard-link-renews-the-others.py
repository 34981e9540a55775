"""Owed (J8): a file that has been unchanged for the time is removed, and is late by a sixteenth of that time at most.

Instead, the expiry of one of its hard links begins the time again for all others, so each further name can take the whole time.
"""

from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/soon", "/later")
    c.run("policy", "set", "/later", "--expire-after", "1h")
    c.run("put", "-", "/later/linked", data=b"older")
    c.run("ln", "/later/linked", "/soon/linked")
    c.run("put", "-", "/later/plain", data=b"younger")
    c.run("policy", "set", "/soon", "--expire-after", "5s")
    given(within(60, lambda: c.attempt("stat", "/soon/linked").returncode == 1), "the first name did not expire")

    left_s = {it["path"]: it["expires_in_s"] for it in c.json("policy", "show", "/later")["next"]}
    promise(left_s["/later/linked"] <= left_s["/later/plain"] + 1, f"the older file is to expire last: {left_s}")
