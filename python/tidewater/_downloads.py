"""Downloads into fsspec's caches, above a file system of ours. One that fails changes nothing."""

import errno
import os
import shutil
import time
import zlib
from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from functools import partial
from typing import Any

from fsspec.implementations.cached import SimpleCacheFileSystem, WholeFileCacheFileSystem

from ._errors import os_error
from ._layers import replace
from ._writing import copy_in, draft_of, whole_or_not

# The cache that this call downloads for, and what it is to record about each path.
_unrecorded: ContextVar[tuple[Any, dict[str, Any]]] = ContextVar("unrecorded")


def guard_downloads() -> None:
    whole = WholeFileCacheFileSystem
    replace(SimpleCacheFileSystem, "_open", _open_simply)
    replace(whole, "_open", partial(then_record, _open))
    replace(whole, "cat", partial(then_record, whole.cat))
    replace(whole, "_make_local_details", _make_local_details)


def _open_simply(fs: Any, path: str, mode: str, **_: Any) -> Any:
    """Opens a file of `simplecache` to read."""
    path = fs._strip_protocol(path)
    if not (copy := fs._check_file(path)):
        _check_is_file(fs, path)
        _download(fs, path, copy := copy_in(fs, path))
    return open(copy, mode)


def _open(fs: Any, path: str, mode: str, **_: Any) -> Any:
    """Opens a file of `filecache` to read. Other threads and processes may replace the copy at any time."""
    path = fs._strip_protocol(path)
    if (found := fs._check_file(path)) and found[0]["blocks"] is True:
        file = open(found[1], mode)
        setattr(file, "original", path)
        # The copy may be of another version than its record. A transaction's own draft has none.
        uid, mtime_ns = found[0].get("uid"), os.fstat(file.fileno()).st_mtime_ns
        if not (fs.check_files and uid) or mtime_ns == _marked(mtime_ns, uid):
            return file
        file.close()
    _check_is_file(fs, path)
    _download(fs, path, draft := draft_of(copy := fs._make_local_details(path)))
    with suppress(OSError):
        # If the file was replaced meanwhile, the copy may be of either version, and stays unmarked.
        if fs.check_files and (uid := fs.fs.ukey(path)) == _unrecorded.get()[1][path]["uid"]:
            os.utime(draft, ns=(now := time.time_ns(), _marked(now, uid)))
    file = open(draft, mode)
    os.replace(draft, copy)
    setattr(getattr(file, "raw", file), "name", copy)
    setattr(file, "original", path)
    return file


def _marked(time_ns: int, uid: str) -> int:
    """A copy names its version by the nanoseconds of its mtime, so that one rename replaces both."""
    return time_ns - time_ns % 10**9 + zlib.crc32(uid.encode()) % 10**9


def _check_is_file(fs: Any, path: str) -> None:
    if not fs.fs.isfile(path):
        raise os_error(errno.EISDIR if fs.fs.isdir(path) else errno.ENOENT, path)


def _make_local_details(fs: Any, path: str) -> str:
    """Left alone, it records the download before it begins, and so an outdated copy as the new one."""
    detail = {"original": path, "fn": fs._mapper(path), "blocks": True}
    _unrecorded.get((fs, {}))[1][path] = detail | {"uid": fs.fs.ukey(path), "time": time.time()}
    return copy_in(fs, path)


def then_record(call: Callable[..., Any], fs: Any, *arguments: Any, **options: Any) -> Any:
    """The outermost call of a cache records all its downloads at once."""
    details: dict[str, Any] = {}
    outer = _unrecorded.get(None)
    before = _unrecorded.set(outer if outer and outer[0] is fs else (fs, details))
    try:
        result = call(fs, *arguments, **options)
    finally:
        _unrecorded.reset(before)
    if details:
        # Another thread may be saving the old dictionary.
        records = fs._metadata.cached_files
        records[-1] = records[-1] | details
        fs.save_cache()
    return result


def _download(fs: Any, path: str, local: str) -> None:
    """Left alone, a cache that decompresses does so straight into its copy."""
    fs._mkcache()
    fs._cache_size = None
    if not fs.compression:
        fs.fs.get_file(path, local)
        return
    with whole_or_not(local, fs.fs.info(path).get("mode", 0o666)) as target:
        with fs.fs.open(path, "rb", compression=fs.compression) as source:
            shutil.copyfileobj(source, target)
