#!/usr/bin/env python3
"""P2, P5a: a write in the west ends as it would in the east, also if the mount cannot see its call, or only its number.
In a cut such callers go on reading, and do not wait. Run as root.

Instead the kernel said no by itself, since only the lookups of a call that was seen to write waited for the primary.
"""
import errno, socket
from rig import *

# The mount may not trace another user's process.
UNTRACED = ["setpriv", "--bounding-set", "-sys_ptrace", "--inh-caps", "-sys_ptrace"]
if sys.argv[1:] != ["untraced"]:
    given(os.getuid() == 0, "run it as root")
    os.execvp(UNTRACED[0], [*UNTRACED, sys.executable, "-B", __file__, "untraced"])

# What the west has heard of, what it has not, its call, and how that must end.
CASES = [
    ("", "touch f", "os.unlink('f')", "done"),
    ("", "mkdir d", "os.mkdir('d/e')", "done"),
    ("mkdir d", "rmdir d", "os.mkdir('d')", "done"),
    ("touch f", "rm f", "os.close(os.open('f', os.O_WRONLY | os.O_CREAT | os.O_EXCL))", "done"),
    ("touch f; mkdir d", "rmdir d", "os.rename('f', 'd')", "done"),
    ("mkdir d new; touch new/f", "mv d old; mv new d", "os.unlink('d/f')", "done"),
    ("touch f", "rm f", "socket.socket(socket.AF_UNIX).bind('f')", "done"),
    ("touch f", "rm f", "os.rename('f', 'f')", "ENOENT"),
]


def outcome(top, user, call, before=lambda: None):
    if not (child := os.fork()):
        try:
            os.chdir(top), before(), os.setuid(user), exec(call)
            os._exit(0)
        except OSError as error:
            os._exit(error.errno)
        finally:
            os._exit(255)
    return errno.errorcode.get(code := os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), "done" if code == 0 else code)


def shell(top, line):
    given(subprocess.run(["sh", "-ec", line], cwd=top).returncode == 0, f"`{line}` failed")


os.umask(0)
with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 400) as c:
    east = c.mount("east")
    callers = {"untraced": (c.mount("west"), 1000), "no-prefetch": (c.mount("west", "--no-prefetch"), 0)}
    runs = [(f"{kind}-{n}", *caller, *case) for kind, caller in callers.items() for n, case in enumerate(CASES)]
    for top, _, _, heard, *_ in runs:
        (east / top).mkdir(), shell(east / top, heard)
    shell(east, "mkdir -p cut/d; echo bytes > cut/d/f")
    c.run("sync", region="west")
    wrong = []
    for top, west, user, _, unheard, call, due in runs:
        got = outcome(west / top, user, call, lambda: shell(east / top, unheard))
        wrong += [f"{top}: {call} gave {got}, not {due}"] * (got != due)
    promise(not wrong, "\n".join(wrong))

    c.dev("cut", "west")
    READS = "assert Path('d/f').read_text() == 'bytes\\n' and os.listdir('d') == ['f'] and not os.path.exists('d/g')"
    for kind, (west, user) in callers.items():
        promise(outcome(west / "cut", user, READS) == "done", f"{kind}: a read failed as the cut began")
        began = time.monotonic()
        promise(outcome(west / "cut", user, f"for _ in range(20): {READS}") == "done", f"{kind}: a read failed in the cut")
        promise(time.monotonic() - began < 10, f"{kind}: 120 lookups in the cut took {time.monotonic() - began:.0f} s")
    for call in "os.unlink('unheard')", "os.mkdir('unheard/d')", "os.mkfifo('d/f')":
        got = outcome(callers["no-prefetch"][0] / "cut", 0, call)
        promise(got == "EROFS", f"{call} gave {got} in the cut")
    print("held")
