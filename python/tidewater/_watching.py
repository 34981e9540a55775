"""The changes of a directory, one at a time."""

import posixpath
from collections.abc import Iterator
from typing import Literal, TypedDict

from . import _native


class Change(TypedDict):
    """What became of one name. A watch from its `cursor` goes on with the next change."""

    name: str
    path: str
    change: Literal["added", "changed", "removed"]
    cursor: str


def changes(watcher: _native.Watcher, directory: str) -> Iterator[Change]:
    while True:
        for name, change, cursor in watcher.next_batch():
            yield Change(name=name, path=posixpath.join(directory, name), change=change, cursor=cursor)
