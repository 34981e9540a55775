"""M31: `mount --replace` fails no call of a running job, and the old mount exits only once nothing is in it.

A job runs in an overlay whose lower layer is a directory on the mount, as a container with its software there does. The old mount
does not see that hold, and exits some seconds after the replacement. From then on the job gets ENOTCONN for every lower file.
"""

import os
import subprocess

from rig import BINARY, Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    mnt = c.mount()
    old = c.mounts[mnt]
    (mnt / "software").mkdir()
    for name in ("early", "late"):
        (mnt / "software" / name).write_text(name)
    upper, work, merged = (c.root / it for it in ("upper", "work", "merged"))
    for it in (upper, work, merged):
        it.mkdir()
    options = f"lowerdir={mnt}/software,upperdir={upper},workdir={work}"
    given(
        subprocess.run(["mount", "-t", "overlay", "overlay", "-o", options, merged]).returncode == 0,
        "there is no overlayfs",
    )
    new = None
    job = subprocess.Popen(
        ["sh", "-c", "cat early && echo && read go && cat late"],
        cwd=merged,
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    try:
        given(job.stdout.readline() == "early\n", "the overlay does not work")
        if not os.environ.get("CONTROL"):
            before = os.stat(mnt).st_dev
            new = subprocess.Popen([BINARY, "mount", "--replace", mnt], env=c.env(), stdout=subprocess.DEVNULL)
            if (
                not within(30, lambda: new.poll() is not None or os.stat(mnt).st_dev != before)
                or new.poll() is not None
            ):
                promise(new.poll() not in (None, 0), "the replacement neither came up nor was refused")
        within(15, lambda: old.poll() is not None)
        said = job.communicate("\n", timeout=60)[0]
        promise(
            said == "late",
            f"the old mount has exited with {old.poll()} under an overlay, whose job was told: {said.strip()}",
        )
    finally:
        job.kill()
        subprocess.run(["umount", "-l", merged])
        if new:
            new.terminate()
            new.wait()
