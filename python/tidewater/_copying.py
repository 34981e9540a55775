"""What one call of `put`, `get`, `copy` or `rm` knows beyond the file in hand.

fsspec works out the pairs of paths, and hands them over one at a time.
"""

import os
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from glob import has_magic
from typing import Any, BinaryIO

from fsspec.implementations.local import LocalFileSystem

Names = tuple[str, ...]

# The targets that the caller named, and the source of each file that has been written.
_call: ContextVar[tuple[set[Names], dict[str, str]] | None] = ContextVar("copy", default=None)


@contextmanager
def copying(targets: str | list[str]) -> Iterator[None]:
    paths = targets if isinstance(targets, list) else [targets]
    before = _call.set((set(map(_names, paths)), {}))
    try:
        yield
    finally:
        _call.reset(before)


def take_target(source: str, target: str) -> None:
    """Refuses to copy over what the same call has copied from elsewhere."""
    if (call := _call.get()) and call[1].setdefault(target, source) != source:
        raise ValueError(f"two of the sources would be {target}")


def depth_below_target(path: str) -> int:
    """How many names at the end of `path` the call came to by itself. None of them may be a link."""
    targets, names = call[0] if (call := _call.get()) else set(), _names(path)
    # A call may name a million targets, so this looks up the path's few ancestors.
    depths = range(len(names) + 1)
    return next((depth for depth in depths if names[: len(names) - depth] in targets), 0)


def trees_apart(
    sources: Any, targets: Any, is_dir: Callable[[Any], bool], copy_tree: Callable[[str, Any], None]
) -> tuple[Any, Any]:
    """If both are lists, copies each directory among the sources onto its target, and returns the other pairs.

    fsspec expands nothing in two lists, and would make each such target an empty directory.
    """
    if not (isinstance(sources, list) and isinstance(targets, list)):
        return sources, targets
    others = []
    for source, target in list(zip(sources, targets, strict=True)):
        if is_dir(source):
            copy_tree(os.path.join(source, ""), target)
        else:
            others.append((source, target))
    return [source for source, _ in others], [target for _, target in others]


def require_listable(sources: Any, recursive: bool, maxdepth: int | None) -> None:
    """For a `put`. fsspec leaves out a local source that is missing, and a directory that it cannot list."""
    local = LocalFileSystem()
    for source in [sources] if isinstance(sources, str | os.PathLike) else sources:
        name = local._strip_protocol(source)
        is_pattern = has_magic(name) and not os.path.lexists(name)
        if is_pattern:
            _require_searchable(local, name, maxdepth)
        levels = maxdepth - 1 if maxdepth and is_pattern else maxdepth
        for top in () if not recursive else local.glob(name, maxdepth) if is_pattern else [name]:
            os.lstat(top)
            for _ in local.walk(top, levels, on_error="raise") if os.path.isdir(top) and levels != 0 else ():
                pass


def _require_searchable(local: LocalFileSystem, pattern: str, maxdepth: int | None) -> None:
    """Lists each directory in which a part of `pattern` is to be matched. `glob` passes over one that is closed."""
    while has_magic(pattern):
        pattern = os.path.dirname(pattern)
        for directory in filter(os.path.isdir, local.glob(pattern, maxdepth)):
            os.scandir(directory).close()


@contextmanager
def whole_or_not(copy: str, source_mode: int) -> Iterator[BinaryIO]:
    """For a download. A cache serves whatever is at `copy`: to other threads meanwhile, and after a kill."""
    draft, mode = os.path.join(os.path.dirname(copy), f"draft-{uuid.uuid4().hex}"), source_mode & 0o777 | 0o200
    try:
        with open(draft, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            yield file
        os.replace(draft, copy)
    except BaseException:
        with suppress(FileNotFoundError):
            os.remove(draft)
        raise


def _names(path: str) -> Names:
    return tuple(filter(None, path.split("/")))
