"""fsspec's caches and its mapper, above a file system of ours.

Several of their methods take any error for "not there", an outage too, and nothing that is raised
gets past them. Others write by what they have read in a region that may lag.
So those methods are replaced. Above any other file system they work as they did.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import partial, wraps
from typing import Any

from fsspec.implementations.cached import CachingFileSystem, WholeFileCacheFileSystem
from fsspec.mapping import FSMap
from fsspec.spec import AbstractFileSystem

from ._errors import before_write, in_steps, raise_unless_absent
from ._filesystem import TidewaterFileSystem

_cached_cat = WholeFileCacheFileSystem.cat
_new_mapper = FSMap.__init__


def ours_below(fs: Any) -> Any:
    """The file system of ours that `fs` is or rests on, if any."""
    while fs is not None and not isinstance(fs, TidewaterFileSystem):
        fs = getattr(fs, "fs", None) or getattr(fs, "sync_fs", None)
    return fs


def replace(layer: type, name: str, method: Callable[..., Any]) -> None:
    original = getattr(layer, name)

    @wraps(original)
    def either(self: Any, *arguments: Any, **options: Any) -> Any:
        return (method if ours_below(self.fs) else original)(self, *arguments, **options)

    setattr(layer, name, either)


def let_outages_through() -> None:
    replace(CachingFileSystem, "exists", lambda fs, path, **_: _type(fs, path) is not None)
    replace(CachingFileSystem, "isdir", lambda fs, path: _type(fs, path) == "directory")
    replace(CachingFileSystem, "isfile", lambda fs, path: _type(fs, path) == "file")
    replace(WholeFileCacheFileSystem, "cat", _cat)
    replace(FSMap, "__delitem__", _delete)
    replace(FSMap, "clear", _clear)


def catch_up_mappers() -> None:
    """These change the mapping by what they have read of it. The others only call the file system."""
    setattr(FSMap, "__init__", wraps(_new_mapper)(_init_mapper))
    for name in "pop", "popitem", "setdefault":
        replace(FSMap, name, partial(_caught_up, getattr(FSMap, name)))


def _init_mapper(
    mapper: FSMap,
    root: str,
    fs: Any,
    check: bool = False,
    create: bool = False,
    *arguments: Any,
    **options: Any,
) -> None:
    init = partial(_new_mapper, mapper, root, fs, check, create, *arguments, **options)
    if (check or create) and (ours := ours_below(fs)):
        with ours._up_to_date(root), before_write():
            in_steps(init)()
    else:
        init()


def _caught_up(method: Callable[..., Any], mapper: FSMap, *arguments: Any, **options: Any) -> Any:
    with ours_below(mapper.fs)._up_to_date(mapper.root), before_write():
        return in_steps(method)(mapper, *arguments, **options)


def _type(fs: CachingFileSystem, path: str) -> Any:
    try:
        return fs.info(path)["type"]
    except OSError as error:
        raise_unless_absent(error)
        return None


def _cat(fs: Any, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
    # The cache's own reads a copy long after it has checked it. The generic one goes through `open`.
    cat = AbstractFileSystem.cat if fs.check_files else _cached_cat
    if on_error == "raise":
        return cat(fs, path, recursive, on_error, **options)
    found = cat(fs, path, recursive, "return", **options)
    for name, result in list(found.items()) if isinstance(found, dict) else ():
        if isinstance(result, BlockingIOError):
            raise result
        if isinstance(result, Exception) and on_error == "omit":
            del found[name]
    return found


def _delete(mapper: FSMap, key: str) -> None:
    try:
        mapper.fs.rm(mapper._key_to_str(key))
    except (FileNotFoundError, IsADirectoryError, NotADirectoryError) as error:
        raise KeyError(key) from error


@in_steps
def _clear(mapper: FSMap) -> None:
    with suppress(FileNotFoundError):
        mapper.fs.rm(mapper.root, True)
        mapper.fs.makedirs(mapper.root, exist_ok=True)
