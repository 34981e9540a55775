"""Files that are saved at the end of a block.

fsspec keeps one transaction for a file system, which threads, tasks and forked workers share.
Here a transaction takes only the files of the thread or task that began it, and only while it lasts.
"""

import errno
import os
from contextvars import ContextVar
from typing import TYPE_CHECKING, Any

from fsspec.transaction import Transaction

from ._errors import in_steps, os_error
from ._unwinding import is_own_exit, object_to_silence

if TYPE_CHECKING:
    from ._filesystem import TidewaterFileSystem

_begun: ContextVar[tuple["OwnTransaction", ...]] = ContextVar("transactions", default=())


class OwnTransaction(Transaction):
    """A transaction of `with` blocks, which may lie within one another."""

    _process: int | None = None

    def __init__(self, fs: Any) -> None:
        super().__init__(fs)
        # For each block that has begun and not ended, how many files there were before it.
        self._blocks: list[int] = []

    def __exit__(self, _: object, cause: BaseException | None, *__: object) -> None:
        is_success = cause is None or is_own_exit(cause)
        paths = [file.path for file in self.files]
        self.complete(commit=is_success)
        if paths and not is_success:
            object_to_silence(cause, paths[-1])

    @staticmethod
    def current(fs: "TidewaterFileSystem") -> "OwnTransaction | None":
        return next((it for it in _under_way() if it.fs is fs), None)

    def start(self) -> None:
        """A block within another is a part of the same transaction."""
        if not self._blocks:
            _begun.set((*_under_way(), self))
            self._process = os.getpid()
        self._blocks.append(len(self.files))

    @in_steps
    def complete(self, commit: bool = True) -> None:
        first = self._blocks.pop() if self._blocks else 0
        if commit and self._blocks:
            return
        if not self._blocks:
            self._process = None
            _begun.set(_under_way())
        saved = []
        try:
            if commit and len(self.files) > 1:
                self._prepare()
            while commit and self.files:
                self.files[0].commit()
                saved.append(self.files.popleft().path)
        except BaseException as error:
            if saved:
                error.add_note(f"The transaction had saved {len(saved)} files, up to {saved[-1]}.")
            raise
        finally:
            while len(self.files) > first:
                self.files.pop().cancel()

    def _prepare(self) -> None:
        """Meets every failure that can be foreseen before the first file is saved."""
        modes: dict[str, list[str]] = {}
        for file in self.files:
            if file.prepare():
                earlier = modes.setdefault(file.path, [])
                if file.mode == "xb" and earlier:
                    raise os_error(errno.EEXIST, file.path)
                # Once the transaction has saved the whole file, the one that is there now has no say.
                if set(earlier) <= {"ab"} and file.mode not in earlier:
                    earlier.append(file.mode)
        self.fs._client.check_saves([(path, mode) for path in modes for mode in modes[path]])


class Started:
    """Begins a block of a transaction. The first `with` ends that block, and begins no second one that nobody would end."""

    def __init__(self, transaction: OwnTransaction) -> None:
        transaction.start()
        self._transaction, self._is_entered = transaction, False

    def __enter__(self) -> OwnTransaction:
        if self._is_entered or not self._transaction._blocks:
            self._transaction.start()
        self._is_entered = True
        return self._transaction

    def __exit__(self, kind: object, cause: BaseException | None, *rest: object) -> None:
        self._transaction.__exit__(kind, cause, *rest)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._transaction, name)


def _under_way() -> tuple[OwnTransaction, ...]:
    return tuple(it for it in _begun.get() if it._process == os.getpid())
