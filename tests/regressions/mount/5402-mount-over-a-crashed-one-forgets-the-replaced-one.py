"""M31, mounting.md: "a job may write a file through one [mount] and rename or link it through the other, even before its close".

A job has a file open in a mount that is then replaced. The replacement is killed, and a third mount goes on top of the dead one, with
--replace. That one does not join the first, which still serves the job. The job's rename of its file then saves nothing: it
publishes the half that an earlier fsync had saved over the good file, and the close fails, so the rest never arrives.
"""

import os
import subprocess

from rig import BINARY, Cluster, given, promise, within


def device(path):
    try:
        return os.stat(path).st_dev
    except OSError:
        return None


with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    mnt, later = c.mount(), []

    def replace():
        before = device(mnt)
        later.append(subprocess.Popen([BINARY, "mount", "--replace", mnt], env=c.env(), stdout=subprocess.DEVNULL))
        given(within(30, lambda: device(mnt) not in (before, None)), "the next mount did not come up")

    try:
        (mnt / "final").write_text("the last good checkpoint")
        file = os.open(mnt / "tmp", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        os.write(file, b"first half, ")
        os.fsync(file)
        replace()
        if not os.environ.get("CONTROL"):
            later[-1].kill()
            later[-1].wait()
            given(within(20, lambda: device(mnt) is None), "the killed mount still answers")
        replace()
        os.write(file, b"second half")
        os.rename(mnt / "tmp", mnt / "final")
        published = c.run("cat", "/final")
        try:
            closed = os.close(file)
        except OSError as error:
            closed = error
        promise(
            published == c.run("cat", "/final") == b"first half, second half" and not closed,
            f"the rename returned 0 and published {published}; close said {closed}; the file now holds {c.run('cat', '/final')}",
        )
    finally:
        for it in reversed(later):
            it.kill()
            it.wait()
            subprocess.run(["umount", "-l", mnt], stderr=subprocess.DEVNULL)
