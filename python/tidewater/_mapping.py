"""The mapping that `get_mapper` gives."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any, TypeVar

from fsspec.mapping import FSMap

from ._errors import before_write, in_steps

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

    @in_steps
    def clear(self) -> None:
        try:
            self.fs.rm(self.root, True)
        except FileNotFoundError:
            return
        self.fs.makedirs(self.root, exist_ok=True)

    def pop(self, *arguments: Any, **options: Any) -> Any:
        return self._caught_up(super().pop, *arguments, **options)

    def popitem(self) -> Any:
        return self._caught_up(super().popitem)

    def setdefault(self, *arguments: Any, **options: Any) -> Any:
        return self._caught_up(super().setdefault, *arguments, **options)

    def _caught_up(self, method: Callable[..., T], *arguments: Any, **options: Any) -> T:
        with self.fs._up_to_date(self.root), before_write():
            return in_steps(method)(*arguments, **options)
