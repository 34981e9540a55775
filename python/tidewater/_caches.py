"""Writing through fsspec's caches, above a file system of ours. Above any other they work as they did."""

import errno
import os
import shutil
from collections.abc import Callable
from copy import copy
from functools import partial
from types import FunctionType, MethodType
from typing import Any

from fsspec.core import open_local
from fsspec.implementations.cached import (
    CachingFileSystem,
    SimpleCacheFileSystem,
    WholeFileCacheFileSystem,
)
from fsspec.transaction import Transaction

from ._downloads import then_record
from ._errors import before_write, in_steps, os_error
from ._layers import ours_below, replace
from ._transaction import CacheTransaction, OwnTransaction, Started
from ._unwinding import callers
from ._writing import CachedWriter, copy_in, draft_of

_cached_open_many = WholeFileCacheFileSystem.open_many


def guard_cached_writes() -> None:
    def transaction(original: type, fs: Any) -> Any:
        return (CacheTransaction if ours_below(fs) else original)(fs)

    replace(CachingFileSystem, "pipe_file", _pipe_file)
    replace(SimpleCacheFileSystem, "pipe_file", _pipe_file)
    replace(SimpleCacheFileSystem, "info", _info)
    replace(WholeFileCacheFileSystem, "open_many", partial(then_record, _open_many))
    replace(WholeFileCacheFileSystem, "commit_many", _commit_many)
    replace(WholeFileCacheFileSystem, "start_transaction", lambda fs: Started(fs.transaction))
    replace(WholeFileCacheFileSystem, "end_transaction", lambda fs: fs.transaction.complete())
    # The last is the transaction of `blockcache`.
    for layer, name in (SimpleCacheFileSystem, "pipe"), (CachingFileSystem, "pipe"), (Transaction, "complete"):
        replace(layer, name, in_steps(getattr(layer, name)))
    for cache in SimpleCacheFileSystem, WholeFileCacheFileSystem:
        replace(cache, "_open", partial(_open, cache._open))
        replace(cache, "_check_file", partial(_check_file, cache._check_file))
        setattr(cache, "transaction_type", staticmethod(partial(transaction, cache.transaction_type)))


def let_caches_stack() -> None:
    """A cache passes on the calls that it has no method for. But to another cache, it passes them
    unbound, or runs fsspec's generic version in the place of ours."""
    original = CachingFileSystem.__getattribute__

    def attribute(fs: Any, name: str) -> Any:
        found, own = original(fs, name), object.__getattribute__(fs, "__dict__")
        is_method = isinstance(found, FunctionType | MethodType) and name not in own
        # It wraps each of its own methods in a lambda.
        is_passed_on = is_method and found.__name__ != "<lambda>"
        if is_passed_on and isinstance(inner := own.get("fs"), CachingFileSystem) and ours_below(inner):
            return getattr(inner, name)
        return found

    setattr(CachingFileSystem, "__getattribute__", attribute)


def _open(original: Callable[..., Any], fs: Any, path: str, mode: str = "rb", **options: Any) -> Any:
    if "r" in mode and "+" not in mode:
        return original(fs, path, mode, **options)
    fs._mkcache()
    path = fs._strip_protocol(path)
    draft = draft_of(copy_in(fs, path))
    if "r" in mode or "a" in mode:
        try:
            _fetch_latest(fs, path, draft)
        except FileNotFoundError:
            if "r" in mode:
                raise
    waits = not options.get("autocommit", not fs._intrans)
    if fs._intrans and not fs.transaction.is_own():
        waits = False
    for name in "autocommit", "block_size", "cache_options":
        options.pop(name, None)
    file = CachedWriter(fs, path, draft, mode, not waits, options)
    # fsspec's `open` adds those of the other modes.
    if waits and fs._intrans and "r" in mode:
        fs.transaction.files.append(file)
    return file


def _fetch_latest(fs: Any, path: str, draft: str) -> None:
    """An update replaces the whole file. One that began from an old copy would undo what has been saved since."""
    if waiting := _waiting(fs, path):
        shutil.copy(waiting.fn, draft)
        return
    with ours_below(fs)._up_to_date(path), before_write():
        if fs.fs.isdir(path):
            raise os_error(errno.EISDIR, path)
        fs.fs.get_file(path, draft)


def _waiting(fs: Any, path: str) -> CachedWriter | None:
    """The last file for `path` that has been closed, and is to be saved at the end of a transaction."""
    below = OwnTransaction.current(ours_below(fs))
    files = [it.uploaded_from for it in below.files] if below else []
    if fs._intrans and fs.transaction.is_own():
        files += [it for it in list(fs.transaction.files) if it.is_waiting()]
    return next((it for it in files[::-1] if it and it.fs is fs and it.path == path and it.closed), None)


def _check_file(original: Callable[..., Any], fs: Any, path: str) -> Any:
    """Finds the local copy of `path`. A transaction reads what it has written."""
    if not (waiting := _waiting(fs, fs._strip_protocol(path))):
        return original(fs, path)
    detail = {"original": path, "fn": waiting.fn, "blocks": True}
    return waiting.fn if isinstance(fs, SimpleCacheFileSystem) else (detail, waiting.fn)


def _info(fs: Any, path: str, **options: Any) -> Any:
    """Left alone, it describes a transaction's first draft of `path`, even one that has been discarded."""
    path = fs._strip_protocol(path)
    is_within = fs._intrans and fs.transaction.is_own()
    for file in list(fs.transaction.files)[::-1] if is_within else ():
        if file.is_waiting() and file.path == path:
            size = os.path.getsize(file.name) if file.closed else file.tell()
            return {"name": path, "size": size, "type": "file"}
        if file.is_waiting() and file.path.startswith(path + "/"):
            return {"name": path, "size": 0, "type": "directory"}
    return fs.fs.info(path, **options)


class _Opened(list[Any]):
    """Files as their caller gets them, perhaps as text or compressed, and the writers beneath them."""

    def __init__(self) -> None:
        self.writers: list[CachedWriter] = []

    def discard_unclosed(self) -> None:
        for writer in self.writers:
            if not writer.closed:
                writer.discard()


def _open_many(fs: Any, wanted: Any, **options: Any) -> Any:
    """Left alone, it goes around `open`, and so ignores modes, encodings, compression and transactions.

    It also asks for a file's version only after the download, which `check_files` cannot go by.
    """
    if any(it.f_code is open_local.__code__ for it in callers()):
        # It wants the names of the copies, which a decompressor does not have.
        for it in wanted:
            it.compression = None
    if wanted.mode == "rb" and not (fs.check_files or any(it.compression for it in wanted)):
        return _cached_open_many(fs, wanted, **options)
    files = _Opened()
    try:
        # The originals would close their files themselves, and stop at the first that fails.
        for it in map(copy, wanted):
            files.append(it.open())
            files.writers += [each for each in it.fobjects if isinstance(each, CachedWriter)]
    except BaseException:
        files.discard_unclosed()
        raise
    return files


@in_steps
def _commit_many(fs: Any, files: _Opened) -> None:
    """Left alone, it uploads each file before its close too: without what is buffered, and whatever its mode."""
    try:
        for file in files:
            file.close()
    finally:
        files.discard_unclosed()


def _pipe_file(fs: Any, path: str, value: Any = None, mode: str = "overwrite", **options: Any) -> None:
    """Left alone, it ignores the mode, or asks this region whether the name is free and then replaces it."""
    with fs.open(path, "xb" if mode == "create" else "wb", **options) as file:
        file.write(value)
