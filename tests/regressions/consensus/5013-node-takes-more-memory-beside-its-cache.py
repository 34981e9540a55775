#!/usr/bin/env python3
"""Owed (deployment.md): beside a small `cache`, a busy metadata node takes up to 190 MB.

Instead, under a steady load of creates it takes two or three times that. CONTROL=1 makes a tenth as many.
"""

# Needs 4 cores, since the node must keep up with 12,000 creates a second.
import os
import re
from pathlib import Path

from rig import Cluster, promise

CACHE_MB, BESIDE_MB, RATE = 16, 190, 1200 if os.environ.get("CONTROL") else 12_000

with Cluster("--regions", 1, "--meta-nodes", 1, "--replicas", 1, "--storage-nodes", 3) as c:
    c.kill("east-meta-1")
    for config in c.dir.rglob("*.toml"):
        if re.search(r"(?m)^cache = ", text := config.read_text()):
            config.write_text(re.sub(r"(?m)^cache = .*", f'cache = "{CACHE_MB}MB"', text))
    c.start("east-meta-1")
    c.attempt("bench", "op", "create", "--rate", RATE, "--duration", "45s", "--warm-up", "0s")
    status = Path(f"/proc/{c.nodes(role='meta')[0]['pid']}/status").read_text()
    taken_mb = int(re.findall(r"RssAnon:\s+(\d+)", status)[0]) // 1000
    promise(taken_mb <= CACHE_MB + BESIDE_MB, f"with a cache of {CACHE_MB} MB the node takes {taken_mb} MB")
