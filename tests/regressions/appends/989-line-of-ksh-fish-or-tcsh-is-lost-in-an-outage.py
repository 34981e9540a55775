#!/usr/bin/env python3
"""Owed (semantics.md, "Errors"): the line of a shell that took back a redirection is saved after the outage.

Instead it was lost under the shells that do so by `close`, and drop its error. Those that are not installed are left out.
"""
from rig import *

LINE = "1" * 3000

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount, storage = c.mount("east", "--spool", c.root, "--timeout", "6s"), [it["name"] for it in c.nodes(role="storage")]
    shells = [it for it in ("bash", "ksh", "fish", "tcsh") if shutil.which(it)]
    for shell in shells:
        (mount / shell).write_text("0")
        (script := c.root / f"by-{shell}").write_text(f"#!{shutil.which(shell)}\necho {LINE} >> {mount / shell}\nexit 0\n"), script.chmod(0o755)
    c.kill(*storage)
    jobs = [subprocess.Popen(c.root / f"by-{shell}", env={**os.environ, "HOME": str(c.root)}) for shell in shells]
    given(not any([job.wait() for job in jobs]), "a script failed")
    c.start(*storage)
    given(within(90, lambda: not any(c.root.glob("tidewater-pending-*"))), "a log is still pending")
    lost = [shell for shell in shells if c.run("cat", f"/{shell}").decode() != f"0{LINE}\n"]
    promise(not lost, f"these shells exited with 0, and their lines were never saved: {lost}")
