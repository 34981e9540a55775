"""Real SQLite, held up at one of its system calls."""
import _sqlite3, ctypes, os, signal, sqlite3
from contextlib import closing
from rig import given

# Where `xSetSystemCall` is in `sqlite3_vfs`, counted in pointers after its three leading ints.
SET_SYSTEM_CALL = 16
Call = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_char_p, ctypes.c_void_p, use_errno=True)
hooks = []


class Vfs(ctypes.Structure):
    _fields_ = [("ints", ctypes.c_int * 3), ("pointers", ctypes.c_void_p * (SET_SYSTEM_CALL + 1))]


def before(name, action):
    """Has this process's SQLite call `action(path)` before each `stat` or `unlink`."""
    library, real = ctypes.CDLL(getattr(_sqlite3, "__file__", None)), Call((name, ctypes.CDLL(None)))
    library.sqlite3_vfs_find.restype = ctypes.POINTER(Vfs)
    vfs = library.sqlite3_vfs_find(None)
    hooks.append(Call(lambda path, more: (action(path.decode()), real(path, more))[1]))
    set_call = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.POINTER(Vfs), ctypes.c_char_p, Call)(vfs.contents.pointers[SET_SYSTEM_CALL])
    given(set_call(vfs, name.encode(), hooks[-1]) == 0, f"SQLite has no hook for {name}")


def make(path, journal="delete"):
    """A database of 100 rows, each on a page of its own, whose `n` is 0."""
    with closing(sqlite3.connect(path, isolation_level=None)) as db:
        db.executescript(f"""pragma journal_mode = {journal}; create table t as
            with recursive c(i) as (select 1 union all select i + 1 from c limit 100) select 0 as n, zeroblob(3000) from c""")


def total(db):
    """The sum of `n`, or the error's words."""
    try:
        return db.execute("select sum(n) from t").fetchone()[0]
    except sqlite3.Error as error:
        return str(error)


def query(path, mode):
    with closing(sqlite3.connect(f"file:{path}?mode={mode}", uri=True, timeout=0)) as db:
        return total(db)


def writer(stack, path, script):
    """A process that runs `script`, and stops before it would remove a journal, or else at the end. On SIGCONT it exits there."""
    def stop(*_):
        os.kill(os.getpid(), signal.SIGSTOP)
        os._exit(0)

    if (pid := os.fork()) == 0:
        try:
            before("unlink", stop)
            db = sqlite3.connect(path, isolation_level=None)
            db.executescript(script)
            stop()
        finally:
            os._exit(1)
    given(os.WIFSTOPPED(os.waitpid(pid, os.WUNTRACED)[1]), f"the writer of {path.name} failed")
    stack.callback(end, pid, signal.SIGKILL)
    return pid


def end(pid, number):
    """Leaves a zombie, so that the id stays ours."""
    os.kill(pid, number)
    os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
