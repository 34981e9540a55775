"""A process that makes the system calls that it is sent. Its arguments are the driver's address and its directory."""

import _socket, ctypes, errno, fcntl, marshal, mmap, os, signal, sys

MODES = {
    "r": os.O_RDONLY,
    "r+": os.O_RDWR,
    "w": os.O_RDWR | os.O_CREAT | os.O_TRUNC,
    "o": os.O_WRONLY | os.O_CREAT | os.O_TRUNC,
    "a": os.O_RDWR | os.O_CREAT | os.O_APPEND,
    "x": os.O_RDWR | os.O_CREAT | os.O_EXCL,
    "c": os.O_RDWR | os.O_CREAT,
}
DRIVER, NULL, STDERR = 0, 1, 2
AT_FDCWD, RENAME_NOREPLACE = -100, 1
libc = ctypes.CDLL(None, use_errno=True)


def checked(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), "")
    return result


def connect():
    """Each process has a connection of its own, and so has each program that it runs."""
    line = _socket.socket(_socket.AF_UNIX, _socket.SOCK_SEQPACKET)
    line.connect("\0" + sys.argv[1])
    os.dup2(line.fileno(), DRIVER), line.close()
    return os.getpid()


class Calls:
    def open(name, mode, closes_on_exec):
        return checked(libc.open(name.encode(), MODES[mode] | os.O_CLOEXEC * closes_on_exec, 0o644))

    def close(fd):
        try:
            os.close(fd)
        finally:
            if fd == STDERR:
                os.dup2(NULL, STDERR)

    def dup2(fd, to):
        os.dup2(fd, to)

    def write(fd, offset, data):
        assert os.pwrite(fd, data, offset) == len(data)

    def read(fd):
        return os.pread(fd, 1 << 17, 0)

    def rename(source, target, replaces):
        flags = 0 if replaces else RENAME_NOREPLACE
        checked(libc.renameat2(AT_FDCWD, source.encode(), AT_FDCWD, target.encode(), flags))

    def lock(fd, kind, is_shared, waits):
        getattr(fcntl, kind)(fd, (fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX) | (0 if waits else fcntl.LOCK_NB))

    def unlock(fd, kind):
        getattr(fcntl, kind)(fd, fcntl.LOCK_UN)

    def map(fd):
        Calls.pages = mmap.mmap(fd, 0)

    def store(offset, data):
        Calls.pages[offset : offset + len(data)] = data

    def msync(fd):
        Calls.pages.flush()

    def list():
        return sorted([name for name in os.listdir() if name != "d"] + [f"d/{name}" for name in os.listdir("d")])

    def fork(child):
        return None if os.fork() else connect()

    def exec():
        os.execv(sys.executable, sys.orig_argv)

    def exit():
        os._exit(0)

    truncate, fsync, link, unlink = os.ftruncate, os.fsync, os.link, os.unlink


signal.signal(signal.SIGCHLD, signal.SIG_IGN)
os.chdir(sys.argv[2])
answer = connect()
while os.write(DRIVER, marshal.dumps(answer)) and (request := os.read(DRIVER, 1 << 18)):
    call, *arguments = marshal.loads(request)
    try:
        answer = getattr(Calls, call)(*arguments)
    except OSError as error:
        answer = errno.errorcode[error.errno]
