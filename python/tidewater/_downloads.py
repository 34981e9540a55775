"""Downloads into fsspec's caches, above a file system of ours. One that fails changes nothing."""

import shutil
import time
from collections.abc import Callable
from contextvars import ContextVar
from functools import partial
from typing import Any

from fsspec.implementations.cached import SimpleCacheFileSystem, WholeFileCacheFileSystem

from ._layers import replace
from ._writing import copy_in, whole_or_not

# What a cache is to record about the files that this call is downloading.
_unrecorded: ContextVar[list[dict[str, Any]]] = ContextVar("unrecorded")


def guard_downloads() -> None:
    whole, download = WholeFileCacheFileSystem, "_get_cached_file_before_open"
    if not hasattr(whole, download):
        return  # An older fsspec downloads within `_open`.
    for cache in SimpleCacheFileSystem, whole:
        replace(cache, download, partial(_then_record, partial(_download, getattr(cache, download))))
    replace(whole, "cat", partial(_then_record, whole.cat))
    replace(whole, "_make_local_details", _make_local_details)


def _make_local_details(fs: Any, path: str) -> str:
    """Left alone, it records the download before it begins, and so an outdated copy as the new one."""
    detail = {"original": path, "fn": fs._mapper(path), "blocks": True}
    _unrecorded.get([]).append(detail | {"time": time.time(), "uid": fs.fs.ukey(path)})
    return copy_in(fs, path)


def _then_record(call: Callable[..., Any], fs: Any, *arguments: Any, **options: Any) -> Any:
    details: list[dict[str, Any]] = []
    before = _unrecorded.set(details)
    try:
        result = call(fs, *arguments, **options)
    finally:
        _unrecorded.reset(before)
    for detail in details:
        fs._metadata.update_file(detail["original"], detail)
    if details:
        fs.save_cache()
    return result


def _download(original: Callable[..., None], fs: Any, path: str, **options: Any) -> None:
    """Left alone, a cache that decompresses does so straight into its copy."""
    if not fs.compression:
        return original(fs, path, **options)
    fs._mkcache()
    fs._cache_size = None
    with whole_or_not(fs._make_local_details(path), fs.fs.info(path).get("mode", 0o666)) as target:
        with fs.fs.open(path, "rb", compression=fs.compression) as source:
            shutil.copyfileobj(source, target)
