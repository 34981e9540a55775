"""What one call of `put`, `get` or `copy` knows beyond the file in hand.

fsspec works out the pairs of paths, and hands them over one at a time.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

# The targets that the caller named, and the source of each file that has been written.
_call: ContextVar[tuple[list[str], dict[str, str]] | None] = ContextVar("copy", default=None)


@contextmanager
def copying(targets: str | list[str]) -> Iterator[None]:
    before = _call.set((targets if isinstance(targets, list) else [targets], {}))
    try:
        yield
    finally:
        _call.reset(before)


def take_target(source: str, target: str) -> None:
    """Refuses to copy over what the same call has copied from elsewhere."""
    if (call := _call.get()) and call[1].setdefault(target, source) != source:
        raise ValueError(f"two of the sources would be {target}")


def is_below_target(path: str) -> bool:
    """Whether the call came to `path` by itself."""
    call = _call.get()
    return call is not None and path not in call[0]
