"""Files that are saved at the end of a block.

fsspec keeps one transaction for a file system, which threads, tasks and forked workers share.
Here a transaction takes only the files of the thread or task that began it, and only while it lasts.
"""

import asyncio
import errno
import os
import posixpath
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from traceback import walk_stack
from typing import TYPE_CHECKING, Any

from fsspec.implementations.dirfs import DirFileSystem
from fsspec.transaction import Transaction

from ._errors import in_steps, os_error
from ._native import Writer
from ._unwinding import is_own_exit, object_to_silence

if TYPE_CHECKING:
    from ._filesystem import TidewaterFileSystem

_begun: ContextVar[tuple["OwnTransaction", ...]] = ContextVar("transactions", default=())
# The transactions under way in all threads, each with the thread and the task that began it.
_owners: dict["OwnTransaction", tuple[threading.Thread, "asyncio.Task[Any] | None"]] = {}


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
            self._process, task = os.getpid(), None
            with suppress(RuntimeError):
                task = asyncio.current_task()
            _owners[self] = threading.current_thread(), task
        self._blocks.append(len(self.files))

    @in_steps
    def complete(self, commit: bool = True) -> None:
        first = self._blocks.pop() if self._blocks else 0
        if commit and self._blocks:
            return
        if not self._blocks:
            self._process = None
            _owners.pop(self, None)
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
        saves: dict[str, dict[str, Writer]] = {}
        in_order: list[tuple[str, str, Writer]] = []
        for file in self.files:
            if writer := file.prepare():
                earlier = saves.setdefault(file.path, {})
                if file.mode == "xb" and earlier:
                    raise os_error(errno.EEXIST, file.path)
                # Once the transaction has saved the whole file, the one that is there now has no say.
                if set(earlier) <= {"ab"}:
                    earlier.setdefault(file.mode, writer)
                in_order.append((file.path, file.mode, writer))
        self.fs._client.check_saves([(path, *save) for path in saves for save in saves[path].items()])
        self.fs._client.check_room(in_order)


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


@contextmanager
def on_behalf_of_caller(fs: "TidewaterFileSystem", path: str) -> Iterator[None]:
    """pyarrow's `write_dataset` opens its files in threads of its own. They belong to the transaction of the thread that waits for them."""
    is_foreign = _owners and isinstance(threading.current_thread(), threading._DummyThread)
    owners = {_transaction_of(thread, fs) for thread in _writing_dataset(fs, path)} if is_foreign else set()
    if len(owners) > 1:
        raise os_error(errno.EBUSY, path, "several threads write this data set, and not in one transaction")
    before = _begun.set((*_begun.get(), *filter(None, owners)))
    try:
        yield
    finally:
        _begun.reset(before)


def _writing_dataset(fs: "TidewaterFileSystem", path: str) -> Iterator[int]:
    """The threads that wait in `write_dataset` for a directory above `path`."""
    for thread, innermost in sys._current_frames().items():
        for frame, _ in walk_stack(innermost):
            if (frame.f_globals.get("__name__"), frame.f_code.co_name) == ("pyarrow.dataset", "write_dataset"):
                target, top = _unwrapped(frame.f_locals["filesystem"], frame.f_locals["base_dir"])
                if target is fs and path.startswith(posixpath.join(fs._strip_protocol(top), "")):
                    yield thread


def _unwrapped(fs: Any, path: str) -> tuple[Any, str]:
    """The file system and the path behind those wrappers of pyarrow and fsspec that add at most a prefix."""
    if isinstance(fs, DirFileSystem):
        return _unwrapped(fs.fs, fs._join(path))
    if hasattr(type(fs), "base_fs"):
        return _unwrapped(fs.base_fs, fs.base_path + path.lstrip("/"))
    if hasattr(type(fs), "handler"):
        return _unwrapped(getattr(fs.handler, "fs", None), path)
    return fs, path


def _transaction_of(thread: int, fs: "TidewaterFileSystem") -> OwnTransaction | None:
    for transaction, (owner, task) in _owners.copy().items():
        is_running = owner.is_alive() and (task is None or task is asyncio.current_task(task.get_loop()))
        if owner.ident == thread and is_running and transaction.fs is fs and transaction._process == os.getpid():
            return transaction
    return None
