"""M31: "`mount --replace` fails no call of a running job".

A job has a file open in a mount that is then replaced. The replacement is killed, and a third mount goes on top of the dead one, with
--replace. That one does not join the first, which still serves the job. The job's rename of its file then saves nothing: it
publishes the half that an earlier fsync had saved over the good file, and the close fails, so the rest never arrives.
"""

import os

from replacing import Replacements
from rig import Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    mnt = c.mount()
    with Replacements(c, mnt) as replacements:
        (mnt / "final").write_text("the last good checkpoint")
        file = os.open(mnt / "tmp", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        os.write(file, b"first half, ")
        os.fsync(file)
        replacements.begin()
        if not os.environ.get("CONTROL"):
            replacements.processes[-1].kill()
            replacements.processes[-1].wait()
            given(within(20, lambda: not replacements.has_swapped()), "the killed mount still answers")
        replacements.begin()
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
        replacements.finish()
