"""M31: "`mount --replace` fails no call of a running job".
V6: "After `link` and `unlink`, open writers go on under the new name."

A job opens `tmp`, the mount is replaced, and the job publishes the file without replacing any, by `link` and `unlink`. What it writes
afterwards is lost, with ESTALE from its close.
"""

import os

from replacing import Replacements
from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    mnt = c.mount()
    file = os.open(mnt / "tmp", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    os.write(file, b"header, ")
    with Replacements(c, mnt) as replacements:
        if not os.environ.get("CONTROL"):
            replacements.begin()
        os.link(mnt / "tmp", mnt / "final")
        os.unlink(mnt / "tmp")
        try:
            os.write(file, b"body")
            failure = os.close(file)
        except OSError as error:
            failure = error
        saved = c.run("cat", "/final")
        promise(saved == b"header, body" and not failure, f"the writer got {failure}, and the file holds {saved}")
        replacements.finish()
