"""What an actor does with the Python package. Paths are whole."""
import contextlib, errno, gc, os, pickle, sys

import fsspec

import pieces

fs = fsspec.filesystem("tidewater", auto_mkdir=False)
kept = []


def meddle(file):
    """A child writes to its parent's file, and closes it."""
    child = os.fork()
    if child == 0:
        for act in lambda: file.write(b"child"), file.close:
            with contextlib.suppress(Exception):
                act()
        os._exit(0)
    os.waitpid(child, 0)


def save(path, piece, mode, how):
    data = pieces.encode(piece)
    if how == "pipe":
        fs.pipe_file(path, data)
    elif how == "close":
        file = fs.open(path, mode)
        file.write(data[:20]), file.write(data[20:]), file.close()
    elif how == "pickled":
        pickled = pickle.dumps(fs)
        assert b"PRIVATE KEY" not in pickled
        pickle.loads(pickled).pipe_file(path, data)
    elif how == "forked":
        with fs.open(path, mode) as file:
            file.write(data[:20])
            meddle(file)
            file.write(data[20:])
    else:
        with fs.transaction if how == "transaction" else contextlib.suppress(SystemExit), fs.open(path, mode) as file:
            file.write(data)
            if how == "exit":
                sys.exit(0)


def abandon(path, piece, how, mode="wb"):
    """Each of these saves nothing."""
    if how == "never closed":
        fs.open(path, mode).write(pieces.encode(piece))
        gc.collect()
        return
    with contextlib.suppress(ZeroDivisionError), fs.transaction if how == "transaction" else contextlib.nullcontext():
        with fs.open(path, mode) as file:
            file.write(pieces.encode(piece))
            if how == "raises":
                raise ZeroDivisionError
        raise ZeroDivisionError


def mkdir(path):
    fs.mkdir(path, create_parents=False)


def makedirs(path):
    fs.makedirs(path, exist_ok=True)


def mapper(path):
    fs.get_mapper(path, create=True)
    return True


def cp_file(path, source):
    fs.cp_file(source, path)


def remove(path):
    fs.rm_file(path)


def rename(path, to):
    fs.rename(path, to)


def read(path):
    with fs.open(path) as file:
        return pieces.decode(file.read(20) + file.read())


def read_at(path, date):
    return pieces.decode(fs.cat_file(path, at=date))


def keep(path):
    kept.append(fs.open(path))


def read_kept():
    with kept.pop() as file:
        return pieces.decode(file.read())


def sync(_):
    fs.sync()


def exists(path):
    if not fs.exists(path):
        raise OSError(errno.ENOENT, path)
    return True


def names(path):
    return [name.rpartition("/")[2] for name in fs.ls(path, detail=False)]


def tree(path):
    found = fs.find(path, withdirs=True, detail=True)
    if not found:
        raise OSError(errno.ENOENT, path)
    kinds = {"directory": "dir", "file": "file"}
    return [[name[len(path) + 1 :], kinds[entry["type"]], entry["size"]] for name, entry in found.items() if name != path]
