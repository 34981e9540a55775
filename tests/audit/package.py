"""What an actor does with the Python package. Paths are whole."""
import contextlib, errno, gc, sys

import fsspec

import pieces

fs = fsspec.filesystem("tidewater", auto_mkdir=False)


def save(path, piece, mode, how):
    data = pieces.encode(piece)
    if how == "pipe":
        fs.pipe_file(path, data)
    elif how == "close":
        file = fs.open(path, mode)
        file.write(data[:20]), file.write(data[20:]), file.close()
    else:
        with fs.transaction if how == "transaction" else contextlib.suppress(SystemExit), fs.open(path, mode) as file:
            file.write(data)
            if how == "exit":
                sys.exit(0)


def abandon(path, piece, how):
    """Each of these saves nothing."""
    if how == "never closed":
        fs.open(path, "wb").write(pieces.encode(piece))
        gc.collect()
        return
    with contextlib.suppress(ZeroDivisionError), fs.transaction if how == "transaction" else contextlib.nullcontext():
        with fs.open(path, "wb") as file:
            file.write(pieces.encode(piece))
            if how == "raises":
                raise ZeroDivisionError
        raise ZeroDivisionError


def mkdir(path):
    fs.mkdir(path, create_parents=False)


def remove(path):
    fs.rm_file(path)


def rename(path, to):
    fs.rename(path, to)


def read(path):
    with fs.open(path) as file:
        return pieces.decode(file.read(20) + file.read())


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
