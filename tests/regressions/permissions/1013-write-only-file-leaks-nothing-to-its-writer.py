#!/usr/bin/env python3
"""D4, X5: root's mount reads a write-only file for a user who updates it in place. That user gets none of its bytes. Run as root."""
from rig import *

SECRET = b"the secret bytes"
# Each is what the user does before the owner writes `file` and after, and gives what it could read.
TRICKS = {
    "a second descriptor": ("", "fd = os.open('file', os.O_WRONLY); os.pwrite(fd, b'X', 0); show(os.open('file', os.O_RDONLY))"),
    "/proc": ("", "fd = os.open('file', os.O_WRONLY); os.pwrite(fd, b'X', 0); show(os.open(f'/proc/self/fd/{fd}', os.O_RDWR))"),
    "chmod": ("", "fd = os.open('file', os.O_WRONLY); os.pwrite(fd, b'X', 0); os.fchmod(fd, 0o666); show(os.open('file', os.O_RDONLY))"),
    "a new file in its place": ("", """fd = os.open('file', os.O_WRONLY); os.pwrite(fd, b'X', 0); os.unlink(other + '/file')
open(other + '/file', 'w').close(); attempt(lambda: os.fsync(fd)); show(os.open(other + '/file', os.O_RDONLY))"""),
    "a create that loses": ("fd = os.open('file', os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o622)", "append_and_update(fd)"),
    "its own file, replaced": (
        "open('file', 'w').close(); fd = os.open('file', os.O_RDWR | os.O_TRUNC | os.O_APPEND); os.unlink(other + '/file')", "append_and_update(fd)"),
}
USER = """
import fcntl, os, sys
os.setgroups([]); os.setgid(1002); os.setuid(1002); os.umask(0); other = sys.argv[1]
show = lambda fd: os.write(1, os.pread(fd, 100, 0))
def attempt(call):
    try: call()
    except OSError: pass
def append_and_update(fd):
    os.write(fd, b"line"), attempt(lambda: os.fsync(fd)), fcntl.fcntl(fd, fcntl.F_SETFL, 0)
    for change in (lambda: os.ftruncate(fd, 15)), (lambda: os.pwrite(fd, b"X", 0)):
        attempt(change), attempt(lambda: show(fd))
exec(sys.argv[2]), print(flush=True), input(), attempt(lambda: exec(sys.argv[3], globals())), print("ended")
"""

given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    c.root.chmod(0o711), os.umask(0)
    a, b = c.mount(), c.mount()
    for n, (name, steps) in enumerate(TRICKS.items()):
        (b / str(n)).mkdir()
        user = subprocess.Popen([sys.executable, "-c", USER, b / str(n), *steps], cwd=a / str(n), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        given(user.stdout.readline() == b"\n", f"{name}: the user failed")
        with open(b / str(n) / "file", "xb", opener=lambda path, flags: os.open(path, flags, 0o622)) as file:
            file.write(SECRET)
        seen = user.communicate(b"\n", timeout=120)[0]
        given(seen.endswith(b"ended\n"), f"{name}: the user failed")
        promise(b"secret" not in seen, f"{name}: the user read {seen}")
    print("held")
