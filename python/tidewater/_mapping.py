"""The mapping that `get_mapper` gives."""

from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING, Any, TypeVar

from fsspec.mapping import FSMap, maybe_convert

from ._errors import before_write, in_steps, unwrap

if TYPE_CHECKING:
    from ._filesystem import TidewaterFileSystem

T = TypeVar("T")


class Mapper(FSMap):
    """Catches up with the primary before it writes by what it reads, and takes no outage for a missing key."""

    fs: "TidewaterFileSystem"

    def __init__(
        self, root: str, fs: "TidewaterFileSystem", check: bool = False, create: bool = False, missing: Any = None
    ) -> None:
        super().__init__(root, fs, False, False, missing)
        if check or create:
            self._caught_up(super().__init__, root, fs, check, create, missing)

    def __reduce__(self) -> tuple[Any, ...]:
        return Mapper, (self.root, self.fs, False, False, self.missing_exceptions)

    def __delitem__(self, key: str) -> None:
        try:
            self.fs.rm(self._key_to_str(key))
        except (FileNotFoundError, IsADirectoryError, NotADirectoryError) as error:
            raise KeyError(key) from error

    def clear(self) -> None:
        """The directory itself stays, with its permissions and its quota."""
        self._caught_up(self._clear)

    def _clear(self) -> None:
        # A key that has gone since the listing may have been renamed.
        has_missed = True
        while has_missed and self.fs.isdir(self.root):
            has_missed = False
            for path in self.fs.ls(self.root, detail=False):
                try:
                    self.fs.rm(path, recursive=True)
                except FileNotFoundError:
                    has_missed = True

    def getitems(self, keys: Any, on_error: str = "raise") -> Any:
        """Omits only the keys that are missing, and none that cannot be read."""
        if on_error != "omit":
            return super().getitems(keys, on_error)
        items = super().getitems(keys, "return").items()
        return {key: unwrap(value) for key, value in items if not isinstance(value, KeyError)}

    def pop(self, *arguments: Any, **options: Any) -> Any:
        return self._caught_up(super().pop, *arguments, **options)

    def popitem(self) -> Any:
        return self._caught_up(super().popitem)

    def setdefault(self, key: str, default: Any = None) -> Any:
        return self._caught_up(self._setdefault, key, default)

    def _setdefault(self, key: str, default: Any) -> Any:
        with suppress(KeyError):
            return self[key]
        with suppress(FileExistsError):
            self.fs.makedirs(self.fs._parent(path := self._key_to_str(key)), exist_ok=True)
            self.fs.pipe_file(path, maybe_convert(default), mode="create")
            return default
        return self[key]

    def _caught_up(self, method: Callable[..., T], *arguments: Any, **options: Any) -> T:
        with self.fs._up_to_date(self.root), before_write():
            return in_steps(method)(*arguments, **options)
