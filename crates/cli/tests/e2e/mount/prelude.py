"""What every Python script in the tests of the mount begins with."""

import contextlib, ctypes, errno, fcntl, json, mmap, multiprocessing, os, random, signal, subprocess, sys, threading, time
from concurrent.futures import ThreadPoolExecutor
from os.path import exists


def read(path):
    with open(path, "rb") as file:
        return file.read()


def write(path, contents):
    with open(path, "wb") as file:
        file.write(contents)


def create(path, flags=os.O_TRUNC):
    return os.open(path, os.O_RDWR | os.O_CREAT | flags, 0o644)


def noise(seed, size):
    return random.Random(seed).randbytes(size)


@contextlib.contextmanager
def raises(*numbers):
    try:
        yield
    except OSError as error:
        assert error.errno in numbers, error
    else:
        raise AssertionError(f"no error, though {numbers} was expected")


def fork(work):
    """Runs `work` in a child, which exits without closing anything."""
    pid = os.fork()
    if pid == 0:
        try:
            work()
            os._exit(0)
        except BaseException:
            sys.excepthook(*sys.exc_info())
            os._exit(1)
    return pid


def join(pid, expected=0):
    assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == expected


class Process:
    """A child that runs the code that it is called with. Two of them are strangers to each other."""

    def __init__(self):
        def serve():
            names = dict(globals())
            while True:
                *steps, last = far.recv().split("; ")
                try:
                    exec("; ".join(steps), names)
                    far.send((exec if " = " in last else eval)(last, names))
                except Exception as error:
                    far.send(error)

        self.pipe, far = multiprocessing.Pipe()
        self.pid = fork(serve)

    def __call__(self, code):
        self.pipe.send(code)
        answer = self.pipe.recv()
        if isinstance(answer, Exception):
            raise answer
        return answer

    def kill(self):
        os.kill(self.pid, signal.SIGKILL)
        join(self.pid, -signal.SIGKILL)


def eventually(condition, seconds=60):
    end = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < end, f"still false after {seconds} s"
        time.sleep(0.05)


def holds(path, contents):
    return exists(path) and read(path) == contents


def together(*works):
    """Runs each in a thread, and returns their results."""
    with ThreadPoolExecutor(len(works)) as pool:
        return [future.result() for future in [pool.submit(work) for work in works]]


def during(work, *checks):
    """Repeats each check in a thread of its own for as long as `work` runs."""
    done = threading.Event()

    def finish():
        try:
            work()
        finally:
            done.set()

    def repeat(check):
        check()
        while not done.is_set():
            check()

    together(finish, *[lambda check=check: repeat(check) for check in checks])


def tidewater(*words):
    return subprocess.check_output([os.environ["TIDEWATER"], *words])


def nodes():
    return json.loads(tidewater("dev", "nodes", "tw", "--json"))


def metrics(address):
    import urllib.request

    page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics").read()
    samples = [line.rsplit(" ", 1) for line in page.decode().splitlines() if line[0] != "#"]
    return lambda *words: sum(int(value) for name, value in samples if all(word in name for word in words))


