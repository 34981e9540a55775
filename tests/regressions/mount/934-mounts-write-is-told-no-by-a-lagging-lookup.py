#!/usr/bin/env python3
"""P2, P5: a write on a mount in the west ends as it would on a local disk, right after a change has returned in the east.
In a cut it is refused, while reads go on. Run as root.

Instead the kernel said no by itself, or the write went to another version, since its lookups came from the west's past.
"""
import ctypes, errno, struct
from os import O_APPEND, O_CREAT, O_EXCL, O_NOFOLLOW, O_RDONLY, O_RDWR, O_WRONLY
from rig import *

libc = ctypes.CDLL(None, use_errno=True)


def checked(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), "")
    return result


opened = lambda path, flags: os.close(os.open(path, flags, 0o644))
openat2 = lambda path, flags: os.close(checked(libc.syscall(437, -100, path.encode(), struct.pack("3Q", flags, 0, 0), ctypes.c_long(24))))
no_replace = lambda source, target: checked(libc.renameat2(-100, source.encode(), -100, target.encode(), 1))
append = lambda path: overwrite(path, O_WRONLY | O_CREAT | O_APPEND)


def overwrite(path, flags):
    file = os.open(path, flags, 0o644)
    os.write(file, b"x"), os.close(file)


# What the west has heard of, what it has not, and its call.
SWAP = "mv d old; mv new d"
CASES = [
    ("", "touch f", "os.unlink('f')"),
    ("", "mkdir d", "os.rmdir('d')"),
    ("", "touch f", "os.chmod('f', 0o600)"),
    ("", "touch f", "os.utime('f')"),
    ("", "echo a > f", "os.truncate('f', 0)"),
    ("", "touch f", "opened('f', O_RDWR)"),
    ("", "touch f", "openat2('f', O_WRONLY)"),
    ("", "touch f", "os.rename('f', 'g')"),
    ("mkdir a b", "touch a/f", "os.rename('a/f', 'b/f')"),
    ("touch f", "mkdir d", "os.rename('f', 'd/f')"),
    ("", "mkdir d", "os.mkdir('d/d')"),
    ("", "mkdir d", "os.symlink('x', 'd/l')"),
    ("touch f", "rm f", "os.mkfifo('f')"),
    ("touch f", "rm f", "opened('f', O_WRONLY | O_CREAT | O_EXCL)"),
    ("ln -s x l", "rm l", "os.symlink('y', 'l')"),
    ("touch f g", "rm g", "no_replace('f', 'g')"),
    ("touch f; mkdir d", "rmdir d", "os.rename('f', 'd')"),
    ("touch f; mkdir d", "mv d old; mv f d", "os.unlink('d')"),
    ("touch f; mkdir d", "mv d old; mv f d", "append('d')"),
    ("touch f; mkdir d", "rm f; mv d f", "os.rmdir('f')"),
    ("touch f; mkdir d", "rm f; mv d f", "append('f/g')"),
    ("touch f; ln -s x l", "mv f l", "opened('l', O_WRONLY | O_NOFOLLOW)"),
    ("mkdir d new; touch new/f", SWAP, "os.unlink('d/f')"),
    ("mkdir d new; touch new/f", SWAP, "opened('d/f', O_WRONLY)"),
    ("mkdir d new; touch new/f", SWAP, "os.chmod('d/f', 0o600)"),
    ("mkdir d new; touch new/f", SWAP, "os.rename('d/f', 'g')"),
    ("mkdir -p d new/e; touch new/e/f", SWAP, "Path('d/e/f').write_text('x')"),
    ("mkdir -p d new/e", SWAP, "os.mkdir('d/e/f')"),
    ("mkdir -p d/e new", SWAP, "os.mkdir('d/e')"),
    ("mkdir d new; touch d/f", SWAP, "opened('d/f', O_WRONLY | O_CREAT | O_EXCL)"),
    ("mkdir d new; touch f d/f", SWAP, "no_replace('f', 'd/f')"),
    ("mkdir -p d new/f g; touch d/f", SWAP, "os.rename('d/f', 'g')"),
    ("mkdir a b; touch b/f; ln -s a l; ln -s b m", "mv -T m l", "os.unlink('l/f')"),
    ("touch f; chmod 444 f", "chmod 666 f", "os.setuid(1000); append('f')"),
    ("mkdir d", "chmod 777 d", "os.setuid(1000); opened('d/f', O_WRONLY | O_CREAT | O_EXCL)"),
    ("mkdir -m 700 d", "chmod 777 d", "os.setuid(1000); os.mkdir('d/e')"),
    # The name has changed, though the kernel has no reason to say no (953).
    ("echo a > f", "mv f g", "append('f')"),
    ("echo a > f", "rm f", "append('f')"),
    ("echo a > f", "echo bbb > f", "overwrite('f', O_RDWR)"),
    ("", "echo aaa > f", "overwrite('f', O_WRONLY | O_CREAT)"),
    ("mkdir d; touch d/f", "ln -s f d/l", "Path('d/l').write_text('x')"),
    ("echo a > f", "echo bbb > f", "os.truncate('f', 2)"),
    ("mkdir d; echo a > d/f", "rm d/f", "os.truncate('d/f', 0)"),
    # A no that is due stays what it is.
    ("mkdir d new", SWAP, "os.unlink('d/f')"),
    ("mkdir d new", SWAP, "opened('d/f', O_WRONLY)"),
    ("mkdir -p d/e new/e", SWAP, "os.mkdir('d/e')"),
    ("mkdir d", "mv d old", "os.mkdir('d/e/f')"),
    ("mkdir d", "", "at = os.open('d', os.O_PATH); shell(same, 'mv d e'); os.unlink('d', dir_fd=at)"),
]


def outcome(top, call, before=lambda: None, same=None):
    """Runs a call in a process of its own, with `top` as its working directory. The east knows that as `same`."""
    if not (child := os.fork()):
        try:
            os.chdir(top), before(), exec(call)
            os._exit(0)
        except OSError as error:
            os._exit(error.errno)
        finally:
            os._exit(255)
    return lambda: errno.errorcode.get(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), "done")


def shell(top, line):
    given(subprocess.run(["sh", "-ec", line], cwd=top).returncode == 0, f"`{line}` failed")


def tree(top):
    return sorted((str(it.relative_to(top)), it.lstat().st_mode, it.is_file() and it.read_text()) for it in top.rglob("*"))


given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 400) as c:
    east, west, local = c.mount("east"), c.mount("west"), c.root / "local"
    # Each runs twice, the second time with its names in the kernel's cache.
    runs = [(f"{n}-{is_cached}", is_cached, *case) for n, case in enumerate(CASES) for is_cached in (False, True)]
    for top, _, heard, _, _ in runs:
        for root in east, local:
            (root / top).mkdir(parents=True), shell(root / top, heard)
    c.run("sync", region="west")

    def begin(top, is_cached, _, unheard, call):
        before = lambda root: lambda: (is_cached and tree(Path()), shell(root / top, unheard))
        return top, call, outcome(west / top, call, before(east), east / top), outcome(local / top, call, before(local), local / top)

    wrong = []
    for first in range(0, len(runs), 16):
        for top, call, *ends in [begin(*run) for run in runs[first : first + 16]]:
            got, due = [(end(), tree(root / top)) for end, root in zip(ends, (east, local))]
            wrong += [f"{top}: {call} gave {got}, not {due}"] * (got != due)
    promise(not wrong, "\n".join(wrong))

    shell(west, "mkdir -p cut/d; touch cut/f")
    c.dev("cut", "west")
    given(within(30, lambda: c.attempt("--timeout", "2s", "rmdir", "/cut", region="west").returncode == 69), "the cut did not begin")
    in_a_cut = {
        "os.unlink('unheard')": "EROFS",
        "opened('f', O_WRONLY | O_CREAT | O_EXCL)": "EROFS",
        "os.stat('unheard')": "ENOENT",
        "opened('unheard', O_RDONLY)": "ENOENT",
        "opened('unheard', O_RDWR)": "ENOENT",
        "opened('f', O_RDWR | O_CREAT)": "done",
        "opened('f', O_RDONLY | O_CREAT)": "done",
        "os.chdir('d'); os.makedirs('../d', exist_ok=True); os.getcwd()": "done",
    }
    got = {call: outcome(west / "cut", call)() for call in in_a_cut}
    promise(got == in_a_cut, f"in a cut: {got.items() - in_a_cut.items()}")
    print("held")
