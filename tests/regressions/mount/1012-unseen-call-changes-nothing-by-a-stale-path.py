#!/usr/bin/env python3
"""P2, E3, P5a: a write in the west ends as it would in the east, though the mount cannot see it, or sees only its number.

A call that is seen to read does not wait for the primary.
In a cut such callers go on reading, and change nothing. Run as root.
"""

import errno
import os
import shutil  # noqa: F401
import socket  # noqa: F401
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from rig import Cluster, given, promise, within

ROUND_TRIP_MS = 400
STAGED, PUBLISHED = "mkdir d; echo bytes > d/f", "mv d published; mkdir d"
# What the west has heard of, what it has not, and its call.
CASES = [
    ("", "touch f", "os.unlink('f')"),
    ("", "mkdir d", "os.mkdir('d/e')"),
    ("mkdir d", "rmdir d", "os.mkdir('d')"),
    ("touch f", "rm f", "os.close(os.open('f', os.O_WRONLY | os.O_CREAT | os.O_EXCL))"),
    ("touch f; mkdir d", "rmdir d", "os.rename('f', 'd')"),
    ("mkdir d new; touch new/f", "mv d old; mv new d", "os.unlink('d/f')"),
    ("touch f", "rm f", "socket.socket(socket.AF_UNIX).bind('f')"),
    ("touch f", "rm f", "os.rename('f', 'f')"),
    (STAGED, PUBLISHED, "os.unlink('d/f')"),
    (STAGED, PUBLISHED, "os.mkdir('d/e')"),
    (STAGED, PUBLISHED, "os.rename('d/f', 'g')"),
    (STAGED, PUBLISHED, "os.chmod('d/f', 0o444)"),
    (STAGED, PUBLISHED, "Path('d/f').write_text('new')"),
    (STAGED, PUBLISHED, "Path('d/g').write_text('new')"),
    (STAGED, PUBLISHED, "shutil.rmtree('d', onerror=fail_removal)"),
    (STAGED, PUBLISHED, "os._exit(os.system('rm -r d') and errno.ESTALE)"),
]


def fail_removal(step: Callable, path: str, failure: tuple) -> None:
    """`rmtree` first only reads its top. A region that has heard of the move, and not yet of the `mkdir`, has no such name."""
    is_between = step in (os.lstat, os.open) and path == "d" and failure[1].errno == errno.ENOENT
    raise OSError(errno.ESTALE, "it was moved") if is_between else failure[1]


def outcome(top: Path, user: int, call: str, before: Callable[[], None] = lambda: None) -> str:
    if not (child := os.fork()):
        try:
            os.chdir(top), before(), os.setuid(user), exec(call)
            os._exit(0)
        except OSError as error:
            # `rmtree` gives no errno when it finds that a directory has been replaced.
            os._exit(error.errno or errno.ESTALE)
        finally:
            os._exit(255)
    code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    return errno.errorcode.get(code, "done" if code == 0 else str(code))


def shell(top: Path, *lines: str) -> None:
    top.mkdir(exist_ok=True)
    given(subprocess.run(["sh", "-ec", "\n".join(lines)], cwd=top).returncode == 0, f"{lines} failed")


def tree(top: Path) -> dict[str, object]:
    return {str(it.relative_to(top)): (it.lstat().st_mode, it.is_file() and it.read_bytes()) for it in top.rglob("*")}


def owed(local: Path, user: int, heard: str, unheard: str, call: str) -> tuple[str, object]:
    """The answer and the tree that must follow, as a local disk shows them."""
    shell(local, heard, unheard)
    return outcome(local, user, call), tree(local)


READS = "assert Path('d/f').read_text() == 'bytes\\n' and os.listdir('d') == ['f'] and not os.path.exists('d/g')"
QUICK_READS = f"began = time.monotonic(); {READS}; assert time.monotonic() - began < ROUND_TRIP_MS / 1000"
given(os.getuid() == 0, "run it as root")
os.umask(0)
with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", ROUND_TRIP_MS) as c:
    east = c.mount("east")
    callers = {"untraced": (c.untraced_mount("west"), 0), "no-prefetch": (c.mount("west", "--no-prefetch"), 0)}
    runs = [(f"{kind}-{n}", *caller, *case) for kind, caller in callers.items() for n, case in enumerate(CASES)]
    for top, _, _, heard, *_ in runs:
        shell(east / top, heard)
    shell(east / "cut", STAGED)
    c.run("sync", region="west")
    is_quick = within(20, lambda: outcome(callers["no-prefetch"][0] / "cut", 0, QUICK_READS) == "done")
    promise(is_quick, "a read that is seen waits for the primary")

    wrong = []
    for top, west, user, heard, unheard, call in runs:
        got = outcome(west / top, user, call, partial(shell, east / top, unheard)), tree(east / top)
        due = owed(c.root / top, user, heard, unheard, call)
        # Its listing is seen to be a read, as on any mount that traces, and so is of the directory that was moved.
        if top.startswith("no-prefetch") and ("rmtree" in call or "rm -r" in call) and got[0] == "ESTALE":
            due = "ESTALE", owed(c.root / f"{top}-unchanged", user, heard, unheard, "pass")[1]
        wrong += [f"{top}: {call} gave {got}, not {due}"] * (got != due)
    promise(not wrong, "\n".join(wrong))

    c.dev("cut", "west")
    before = tree(east / "cut")
    for kind, (west, user) in callers.items():
        promise(outcome(west / "cut", user, READS) == "done", f"{kind}: a read failed as the cut began")
        began = time.monotonic()
        promise(outcome(west / "cut", user, f"for _ in range(20): {READS}") == "done", f"{kind}: a read failed")
        promise(time.monotonic() - began < 10, f"{kind}: 120 lookups in the cut took {time.monotonic() - began:.0f} s")
        for call, due in ("unlink('g')", "ENOENT"), ("mkdir('g/d')", "ENOENT"), ("mkfifo('d/f')", "EEXIST"):
            got = outcome(west / "cut", user, f"os.{call}")
            promise(got == due, f"{kind}: {call} gave {got} in the cut")
    promise(tree(east / "cut") == before, "a write in the cut has changed something")
    print("held")
