"""The changes of a directory, one at a time."""

import posixpath
import time
from collections import deque
from collections.abc import Iterator
from typing import Literal, NotRequired, TypedDict

from . import _native

# Within a batch, the directory's path is checked again after so many seconds. A guess, that spares a burst a lookup for each name.
PATH_STANDS_S = 0.01


class Change(TypedDict):
    """What became of one name. A watch from its `cursor` goes on with the next change.

    There is no `path` while the path that was given leads elsewhere, as after a move of the directory.
    """

    name: str
    path: NotRequired[str]
    change: Literal["added", "changed", "removed"]
    cursor: str


class Changes(Iterator[Change]):
    """Not a generator, which any exception would end in silence, such as a timeout by `SIGALRM`."""

    def __init__(self, watcher: _native.Watcher, directory: str) -> None:
        self._watcher, self._directory = watcher, directory
        self._batch: deque[Change] = deque()
        self._is_in_place, self._check_at, self._is_closed = False, 0.0, False

    def close(self) -> None:
        """Ends the iteration, as for a generator."""
        self._is_closed = True

    def __next__(self) -> Change:
        if self._is_closed:
            raise StopIteration
        while not self._batch:
            batch = self._watcher.next_batch()
            self._batch.extend(Change(name=name, change=change, cursor=cursor) for name, change, cursor in batch)
            self._check_at = 0.0
        if time.monotonic() >= self._check_at:
            self._is_in_place, self._check_at = self._watcher.is_in_place(), time.monotonic() + PATH_STANDS_S
        change = self._batch.popleft()
        if self._is_in_place:
            change["path"] = posixpath.join(self._directory, change["name"])
        return change
