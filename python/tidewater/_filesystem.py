"""The file system: fsspec's calls, in terms of the client's."""

import errno
import os
import posixpath
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from datetime import UTC, datetime, timedelta
from functools import cache, lru_cache, partial
from glob import has_magic
from itertools import takewhile
from typing import TYPE_CHECKING, Any

from fsspec.callbacks import DEFAULT_CALLBACK, Callback
from fsspec.core import get_compression
from fsspec.implementations.local import LocalFileSystem
from fsspec.spec import AbstractFileSystem

from . import _native
from ._compressing import Compressing, request_being_entered
from ._copying import copying, depth_below_target, require_listable, take_target, trees_apart, whole_or_not
from ._errors import as_retry, before_write, by_path, in_steps, note_change, os_error, raise_unless_absent, unwrap
from ._mapping import Mapper
from ._past import FixingInstant, When, instant, taking_at
from ._reading import FileReader
from ._swallowing import insisting
from ._transaction import OwnTransaction, Started, on_behalf_of_caller
from ._unwinding import (
    cause_of_cached_close,
    is_append_of_cache,
    is_called_by_cache,
    is_called_with_plain_names,
    object_to_silence,
)
from ._watching import Change, Changes
from ._writing import FileWriter

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

Path = str | os.PathLike[str]
Info = dict[str, Any]
Offsets = Sequence[int | None] | int | None

MAX_SHARED_CLIENTS = 16
# As in Linux.
MAX_LINKS = 40

# The client that has caught up with the primary since the outermost call under way began.
_caught_up: ContextVar[_native.Client | None] = ContextVar("caught_up", default=None)


@lru_cache(MAX_SHARED_CLIENTS)
def _shared_client(
    cluster: str, region: str | None, timeout: float, cache: tuple[str | None, str | None], _: int
) -> _native.Client:
    """fsspec makes a file system for each thread, and they should share connections and caches.

    The last argument is the cluster file's time, so that a new credential gets a new client.
    """
    return _native.Client(cluster, region, timedelta(seconds=timeout), *cache)


class TidewaterFileSystem(AbstractFileSystem, metaclass=FixingInstant):
    """One region of a Tidewater cluster. It may be shared by threads, forked and pickled.

    Parameters
    ----------
    cluster:
        The cluster file, with addresses and a credential. By default `$TIDEWATER_CLUSTER`.
    region:
        The region to talk to. By default `$TIDEWATER_REGION`, or else the file's first.
    timeout:
        For how many seconds each call goes on trying.
    auto_mkdir:
        Whether writing a file makes the directories above it.
    cache_dir:
        A local directory that keeps what is read, for all of this Unix user's processes. By default
        `$TIDEWATER_CACHE_DIR`, or else none.
    cache_size:
        The most that it takes, in bytes or as in `"100GiB"`. By default `$TIDEWATER_CACHE_SIZE`, or
        else as it is, and 10 GiB for a new one. Changing it empties the cache.
    at:
        Shows the tree as it was then, and cannot write: a `datetime`, RFC 3339, or as in `"10m ago"`.
    """

    protocol = "tidewater"
    root_marker = "/"

    def __init__(
        self,
        cluster: Path | None = None,
        region: str | None = None,
        timeout: float = 30,
        auto_mkdir: bool = True,
        cache_dir: Path | None = None,
        cache_size: int | str | None = None,
        *,
        at: When | None = None,
        **options: Any,
    ) -> None:
        super().__init__(**options)
        cluster = cluster or os.environ.get("TIDEWATER_CLUSTER")
        if not cluster:
            raise ValueError("no cluster file: pass `cluster`, or set TIDEWATER_CLUSTER")
        cluster = os.path.abspath(cluster)
        region = region or os.environ.get("TIDEWATER_REGION") or None
        cache_dir = cache_dir or os.environ.get("TIDEWATER_CACHE_DIR")
        cache_size = cache_size or os.environ.get("TIDEWATER_CACHE_SIZE")
        cache = (
            os.path.abspath(cache_dir) if cache_dir else None,
            str(cache_size) if cache_size else None,
        )
        self._client = _shared_client(cluster, region, timeout, cache, os.stat(cluster).st_mtime_ns)
        if at is not None:
            self._client = self._client.at(instant(at))
        self.auto_mkdir = auto_mkdir
        self._arguments = cluster, region, timeout, auto_mkdir, *cache

    def at(self, when: When) -> "TidewaterFileSystem":
        """This file system as it was at a time within the retention period. It cannot write."""
        return type(self)(*self._arguments, at=when)

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        """A URL has no host: `tidewater://a/b`, `tidewater:///a/b` and `a/b` are all `/a/b`."""
        if isinstance(path, list | tuple):
            return [cls._strip_protocol(each) for each in path]
        return "/" + super()._strip_protocol(path).lstrip("/")

    def _writer_of(self, path: str) -> _native.Client:
        """The client that changes `path`. It follows no link below what the caller named."""
        return self._client.without_links_in_last(depth_below_target(path))

    @contextmanager
    def _up_to_date(self, path: Any) -> Iterator[bool]:
        """For a write at `path` that goes by what it reads: this region's past must not decide.

        Gives whether it had to catch up, so that earlier reads may be out of date.
        """
        has_moved_on = False
        if _caught_up.get() is not self._client and (names := self._strip_protocol(path)):
            has_moved_on = self._client.catch_up(names[0] if isinstance(names, list) else names)
        before = _caught_up.set(self._client)
        try:
            yield has_moved_on
        finally:
            _caught_up.reset(before)

    def sync(self) -> None:
        """Waits until this region shows all that the primary had at the call."""
        self._client.sync()

    def watch(self, path: Path, cursor: str | None = None) -> Iterator[Change]:
        """The changes of a directory's entries since `cursor`, without end. Without one, all entries are first added."""
        directory = self._strip_protocol(path)
        return Changes(self._client.watch(directory, cursor), directory)

    def sync_replicated(self, path: Path) -> None:
        """Waits until the file at `path`, or every file below it, is whole in a second region."""
        self._client.sync_replicated(self._strip_protocol(path))

    def create_snapshot(self, path: Path, name: str) -> str:
        """Makes a read-only picture of the directory at `path`, and returns where that is."""
        self._client.create_snapshot(self._strip_protocol(path), name)
        return f"/.snapshots/{name}"

    def delete_snapshot(self, name: str) -> None:
        """Deletes a snapshot. Its name is never used again."""
        self._client.delete_snapshot(name)

    def snapshots(self) -> list[Info]:
        """The name, path, time, uid, directories, files and bytes of each snapshot, and whether it is damaged."""
        return self._client.snapshots()

    @property
    def transaction(self) -> OwnTransaction:
        """A block at whose end the files that this thread or task opens in it are saved."""
        return OwnTransaction.current(self) or OwnTransaction(self)

    def start_transaction(self) -> Started:
        return Started(self.transaction)

    def end_transaction(self) -> None:
        if not (transaction := OwnTransaction.current(self)):
            raise ValueError("this thread has begun no transaction")
        transaction.complete()

    # Looking. fsspec's own versions take any error for "not there", an outage too.

    @taking_at
    @insisting
    def info(self, path: Path, **_: Any) -> Info:
        return self._client.stat(self._strip_protocol(path), follow=True)

    @taking_at
    def exists(self, path: Path, **_: Any) -> bool:
        return self._type(path) is not None

    @taking_at
    def lexists(self, path: Path, **_: Any) -> bool:
        return self._type(path, follow=False) is not None

    @taking_at
    def isdir(self, path: Path) -> bool:
        return self._type(path) == "directory"

    @taking_at
    def isfile(self, path: Path) -> bool:
        return self._type(path) == "file"

    @taking_at
    def modified(self, path: Path) -> datetime:
        return datetime.fromtimestamp(self.info(path)["mtime"], UTC)

    @taking_at
    @insisting
    def ls(self, path: Path, detail: bool = True, **_: Any) -> list[Any]:
        try:
            infos = self._client.list_dir(self._strip_protocol(path))
        except NotADirectoryError:
            infos = [self.info(path)]
            if infos[0]["type"] == "directory":  # It has taken the name since.
                return self.ls(path, detail)
        return [self._through_link(info) if detail else info["name"] for info in infos]

    @taking_at
    def find(
        self,
        path: Path,
        maxdepth: int | None = None,
        withdirs: bool = False,
        detail: bool = False,
        follow_links: bool = True,
        **_: Any,
    ) -> Any:
        """Lists a subtree as it was at one instant, through links that do not lead in a circle."""
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        top: str = self._strip_protocol(path)
        try:
            infos = self._client.list_tree(top, maxdepth, follow_links)
            infos.append({"name": top, "type": "directory", "size": 0})
        except FileNotFoundError:
            infos = []
        except NotADirectoryError:
            infos = list(filter(None, [self._info_if_any(top)]))
            if infos and infos[0]["type"] == "directory":  # It has taken the name since.
                return self.find(top, maxdepth, withdirs, detail, follow_links)
        infos = sorted(infos, key=lambda info: info["name"])
        found = {info["name"]: info for info in infos if withdirs or info["type"] != "directory"}
        return found if detail else list(found)

    @taking_at
    def walk(
        self,
        path: Path,
        maxdepth: int | None = None,
        topdown: bool = True,
        on_error: str | Callable[[OSError], object] = "omit",
        **options: Any,
    ) -> Iterator[Any]:
        """By default this leaves out a directory that has gone, but none that cannot be read."""
        on_error = raise_unless_absent if on_error == "omit" else on_error
        for top, dirs, files in super().walk(path, 1, True, on_error, **options):
            if topdown:
                yield top, dirs, files
            for name in dirs if maxdepth is None or maxdepth > 1 else ():
                below = posixpath.join(top, name)
                # `on_error` hears of one that has gone.
                if self._type(below, follow=False) in ("directory", None):
                    yield from self.walk(below, maxdepth and maxdepth - 1, topdown, on_error, **options)
            if not topdown:
                yield top, dirs, files

    @taking_at
    def du(
        self, path: Path, total: bool = True, maxdepth: int | None = None, withdirs: bool = False, **options: Any
    ) -> Any:
        """The sizes in a subtree at one instant, or their sum."""
        sizes = {name: info["size"] for name, info in self.find(path, maxdepth, withdirs, True, **options).items()}
        return sum(sizes.values()) if total else sizes

    checksum = taking_at(AbstractFileSystem.checksum)
    glob = taking_at(AbstractFileSystem.glob)
    head = taking_at(by_path(AbstractFileSystem.head))
    read_block = taking_at(by_path(AbstractFileSystem.read_block))
    read_text = by_path(AbstractFileSystem.read_text)
    size = taking_at(AbstractFileSystem.size)
    sizes = taking_at(AbstractFileSystem.sizes)
    tail = taking_at(by_path(AbstractFileSystem.tail))

    @taking_at
    def expand_path(
        self, path: Any, recursive: bool = False, maxdepth: int | None = None, *more: Any, **options: Any
    ) -> list[str]:
        """Expands patterns. A path that exists letter for letter is none.

        A named path that is missing stays in the list, so that the call which acts on the list reports it.
        """
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        names = self._strip_protocol([path] if isinstance(path, str | os.PathLike) else list(path))
        are_plain = options.pop("assume_literal", False)
        found, missing = set(), set()
        for name in names:
            if not are_plain and has_magic(name) and not self._only_looks_like_pattern(name):
                try:
                    found.update(super().expand_path([name], recursive, maxdepth, *more, **options))
                except FileNotFoundError:
                    if recursive:
                        raise
            elif not recursive:
                found.add(name)
            elif below := self.find(name, maxdepth, **{"withdirs": True, **options}):
                found.update(below)
            elif options.get("withdirs", True):
                missing.add(name)
        if not found and not (are_plain and missing):
            raise os_error(errno.ENOENT, names[0] if names else "")
        return sorted(found | missing)

    def _only_looks_like_pattern(self, path: Any) -> bool:
        if not (isinstance(path, str | os.PathLike) and has_magic(os.fspath(path))):
            return False
        return is_called_with_plain_names() or self.lexists(path)

    def _as_plain_copy(
        self, source: Any, target: Any, isdir: Callable[[Any], bool], recursive: bool
    ) -> tuple[Any, Any]:
        """Spells out a copy whose source fsspec would take for a pattern, and so put in another place."""
        if isinstance(target, list) or not self._only_looks_like_pattern(source):
            return source, target
        source, target = os.fspath(source), os.fspath(target)
        if target.endswith("/") or isdir(target):
            target = posixpath.join(target, posixpath.basename(source))
        # fsspec goes wrong only for a pattern with one match, which an empty directory is too.
        is_alone = self.info(source)["type"] != "directory" or (recursive and not self.ls(source, detail=False))
        return ([source], [target]) if is_alone else (source, target)

    def _info_if_any(self, path: Path, follow: bool = True) -> Info | None:
        try:
            return self._client.stat(self._strip_protocol(path), follow)
        except OSError as error:
            raise_unless_absent(error)
            return None

    def _type(self, path: Path, follow: bool = True) -> str | None:
        info = self._info_if_any(path, follow)
        return info["type"] if info else None

    def _through_link(self, info: Info) -> Info:
        """Shows a link as what it leads to, or a dataset would leave out a linked file."""
        if info["type"] != "link":
            return info
        try:
            return (self._info_if_any(info["name"]) or info) | {"islink": True}
        except PermissionError:
            return info | {"islink": True}

    # Reading.

    @taking_at
    def cat_file(self, path: Path, start: int | None = None, end: int | None = None, **_: Any) -> bytes:
        return unwrap(self.cat_ranges([path], start, end)[0])

    @taking_at
    def cat_ranges(
        self,
        paths: Sequence[Path],
        starts: Offsets,
        ends: Offsets,
        max_gap: int | None = None,
        on_error: str = "return",
        **_: Any,
    ) -> list[bytes | OSError]:
        """Reads many ranges at once. All those of one path come from one version of the file."""
        names: list[str] = [self._strip_protocol(path) for path in paths]
        wanted = zip(names, _for_each(starts, names), _for_each(ends, names), strict=True)
        distinct = list(dict.fromkeys(names))
        readers = dict(zip(distinct, self._client.open(distinct), strict=True))
        ranges = []
        for name, start, end in wanted:
            if isinstance(reader := readers[name], _native.Reader):
                within = range(reader.size)[start:end]
                ranges.append((reader, within.start, len(within)))
        read = map(as_retry, _native.read_ranges(ranges))
        results = [it if isinstance(it := readers[name], OSError) else next(read) for name in names]
        return results if on_error == "return" else [unwrap(result) for result in results]

    @taking_at
    def cat(
        self,
        path: Path | list[Path],
        recursive: bool = False,
        on_error: str = "raise",
        start: int | None = None,
        end: int | None = None,
        **options: Any,
    ) -> Any:
        """Reads one file, or many at once into a dictionary."""
        paths = self.expand_path(path, recursive=recursive, **options) if path != [] else []
        if not isinstance(path, list) and paths == [self._strip_protocol(path)]:
            return self.cat_file(path, start, end)
        found = {}
        for name, result in zip(paths, self.cat_ranges(paths, start, end), strict=True):
            if isinstance(result, IsADirectoryError) and recursive:
                continue
            # A mapper that omits errors asks for them to be returned, and would omit an outage.
            if isinstance(result, BlockingIOError):
                raise result
            if isinstance(result, OSError) and on_error == "omit":
                raise_unless_absent(result)
            else:
                found[name] = unwrap(result) if on_error == "raise" else result
        return found

    # Opening and writing.

    def open(
        self,
        path: Path,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: dict[str, Any] | None = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        """Opens a file to read (`r`), to create or replace (`w`), only to create (`x`), or to append (`a`)."""
        if (when := options.pop("at", None)) is not None:
            return self.at(when).open(path, mode, block_size, cache_options, compression, **options)
        if "r" in mode or "b" not in mode:
            return super().open(path, mode, block_size, cache_options, compression, **options)
        request = None if compression else request_being_entered()
        codec = request.compression if request is not None else get_compression(self._strip_protocol(path), compression)
        with on_behalf_of_caller(self, self._strip_protocol(path)):
            options.setdefault("autocommit", OwnTransaction.current(self) is None)
            file = super().open(path, mode, block_size, cache_options, **options)
        return Compressing(file, codec, request) if codec else file

    def get_mapper(
        self, root: str = "", check: bool = False, create: bool = False, missing_exceptions: Any = None
    ) -> Mapper:
        return Mapper(root, self, check, create, missing_exceptions)

    @insisting
    def _open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        autocommit: bool = True,
        cache_options: dict[str, Any] | None = None,
        cache_type: str = "readahead",
        source_mode: int | None = None,
        **_: Any,
    ) -> FileReader | FileWriter:
        if mode == "rb":
            return FileReader(self, path, block_size, cache_type, cache_options)
        if mode not in ("wb", "xb", "ab"):
            raise os_error(errno.ENOTSUP, path, f"stored bytes never change, so there is no mode {mode!r}")
        path, start = self._end_of(path) if mode == "ab" else (path, 0)
        # This only spares the caller the work of writing. The save decides, atomically.
        with before_write():
            if mode == "xb" and self._may_be_taken(path):
                with self._up_to_date(path):
                    if self.lexists(path):
                        raise os_error(errno.EEXIST, path)
        has_parents = not self.auto_mkdir or self._make_parents(path, is_checked_later=True)
        try:
            file = FileWriter(self, path, mode, autocommit, source_mode)
        except FileNotFoundError:
            # An S3 delete may just have pruned them.
            if not self.auto_mkdir:
                raise
            self._make_parents(path)
            file = FileWriter(self, path, mode, autocommit, source_mode)
        file.loc, file.may_lack_parents = start, not has_parents
        return file

    def _end_of(self, path: str) -> tuple[str, int]:
        """The file that an append to `path` goes to, and its length, by which a writer decides on a header."""
        with self._up_to_date(path), before_write():
            for _ in range(MAX_LINKS):
                info = self._info_if_any(path, follow=False) or {"type": "file", "size": 0}
                if info["type"] == "directory":
                    raise os_error(errno.EISDIR, path)
                if info["type"] != "link":
                    return path, info["size"]
                path = posixpath.join(posixpath.dirname(path), self._client.link_to_follow(path))
        raise os_error(errno.ELOOP, path)

    def _may_be_taken(self, path: str) -> bool:
        try:
            return self.lexists(path)
        except PermissionError:
            return True

    @taking_at
    @in_steps
    def touch(self, path: Path, truncate: bool = True, **options: Any) -> None:
        with self._up_to_date(path), before_write():
            try:
                self.open(path, "wb" if truncate else "xb", **options).close()
            except FileExistsError:
                raise NotImplementedError("the times of a file cannot be set") from None

    @taking_at
    @in_steps
    def pipe_file(self, path: Path, value: "ReadableBuffer", mode: str = "overwrite", **_: Any) -> None:
        with self._create(path, mode) as file:
            file.write(value)

    @taking_at
    @in_steps
    def put_file(
        self,
        lpath: Path,
        rpath: Path,
        callback: Callback = DEFAULT_CALLBACK,
        mode: str = "overwrite",
        targets: dict[str, str] | None = None,
        **_: Any,
    ) -> None:
        if is_called_by_cache() and (cause := cause_of_cached_close()):
            raise object_to_silence(cause, os.fspath(rpath))
        if is_called_by_cache() and is_append_of_cache(os.fspath(lpath)):
            # The copy may be old, and nothing tells where its new bytes begin.
            raise os_error(errno.EOPNOTSUPP, os.fspath(rpath), "not saved: append without fsspec's cache")
        if targets is not None:
            targets[os.path.abspath(lpath)] = self._strip_protocol(rpath)
        if os.path.isdir(lpath):
            return self._copy_dir(rpath, os.stat(lpath).st_mode)
        take_target(os.path.abspath(lpath), self._strip_protocol(rpath))
        with open(lpath, "rb") as source:
            stat = os.fstat(source.fileno())
            callback.set_size(stat.st_size)
            with self._create(rpath, mode, source_mode=stat.st_mode & 0o777) as target:
                while piece := source.read(self.blocksize):
                    callback.relative_update(target.write(piece))

    @taking_at
    @in_steps
    def cp_file(self, path1: Path, path2: Path, skips_dead_links: bool = False, **_: Any) -> None:
        with self._up_to_date(path2):
            try:
                source = self._client.original(self._strip_protocol(path1))
            except IsADirectoryError:
                return self._copy_dir(path2, self._mode_of_copy(path1))
            except FileNotFoundError:
                if skips_dead_links and self._type(path1, follow=False) == "link":
                    return None
                raise
            take_target(self._strip_protocol(path1), self._strip_protocol(path2))
            with self.open(path2, "wb", source_mode=source.mode) as target:
                target.share(source)

    def _mode_of_copy(self, path: Path) -> int:
        """A copy of the past gets no right that has been taken since."""
        return self._client.mode_of_copy(self._strip_protocol(path))

    def _copy_dir(self, path: Path, source_mode: int) -> None:
        name: str = self._strip_protocol(path)
        self._make_parents(name)
        # Its owner has yet to fill it.
        self._writer_of(name).make_dir_all(name, _masked(source_mode) | 0o700)
        note_change()
        # A link may lead out of the target. This region shows it by now, since the write has met it.
        with before_write():
            if depth_below_target(name) and self._type(name, follow=False) == "link":
                raise os_error(errno.ENOTDIR, name, "a link is in the place of a directory")

    @taking_at
    @by_path
    def get_file(
        self,
        rpath: Path,
        lpath: Any = None,
        callback: Callback = DEFAULT_CALLBACK,
        outfile: Any = None,
        **options: Any,
    ) -> None:
        """The local copy is no more open than the original."""
        is_by_path = outfile is None and isinstance(lpath, str | os.PathLike)
        if is_by_path and is_called_by_cache() and not self.isdir(rpath):
            return self._get_whole(rpath, lpath, callback, options)
        if is_by_path and os.path.isfile(lpath):
            take_target(self._strip_protocol(rpath), os.path.abspath(lpath))
            _close_like(lpath, self._mode_of_copy(rpath))
        elif is_by_path and not os.path.lexists(lpath):
            info, mode = self.info(rpath), self._mode_of_copy(rpath) & 0o777
            os.makedirs(os.path.dirname(os.path.abspath(lpath)), exist_ok=True)
            if info["type"] == "directory":
                os.makedirs(lpath, mode | 0o700, exist_ok=True)
            else:
                take_target(self._strip_protocol(rpath), os.path.abspath(lpath))
                os.close(os.open(lpath, os.O_CREAT | os.O_WRONLY, mode | 0o200))
                try:
                    super().get_file(rpath, lpath, callback, **options)
                    return
                except BaseException:
                    os.remove(lpath)
                    raise
        super().get_file(rpath, lpath, callback, outfile, **options)

    def _get_whole(self, rpath: Path, lpath: Any, callback: Callback, options: Any) -> None:
        take_target(self._strip_protocol(rpath), copy := os.path.abspath(lpath))
        os.makedirs(os.path.dirname(copy), exist_ok=True)
        with whole_or_not(copy, self._mode_of_copy(rpath)) as file:
            super().get_file(rpath, file.name, callback, file, **options)

    @taking_at
    @in_steps
    def pipe(self, path: Any, value: Any = None, **options: Any) -> None:
        """Writes one file, or a dictionary of them."""
        with self._up_to_date(list(path) if isinstance(path, dict) else path):
            super().pipe(path, value, **options)

    @taking_at
    @in_steps
    def put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Callback = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """Copies local files in. No link below `rpath` is followed."""
        if recursive:
            put_tree = partial(self.put, recursive=True, callback=callback, maxdepth=maxdepth, **options)
            lpath, rpath = trees_apart(lpath, rpath, os.path.isdir, put_tree)
        with self._up_to_date(rpath), copying(self._strip_protocol(rpath)):
            if not (isinstance(lpath, list) and isinstance(rpath, list)):
                require_listable(lpath, recursive, maxdepth)
            targets: dict[str, str] = {}
            pairs = self._as_plain_put(lpath, rpath, recursive, maxdepth)
            super().put(*pairs, recursive, callback, maxdepth, targets=targets, **options)
            if recursive and maxdepth is None and not isinstance(lpath, list):
                # fsspec makes an empty directory of a local link to one.
                for link in filter(os.path.islink, list(targets)):
                    self._put_below(link, targets, options)

    def _as_plain_put(self, local: Any, target: Any, recursive: bool, maxdepth: int | None) -> tuple[Any, Any]:
        """Spells out a put of a local path that exists, and that fsspec would take for a pattern."""
        is_one = isinstance(local, str | os.PathLike) and not isinstance(target, list)
        if not (is_one and has_magic(top := os.path.abspath(local)) and os.path.lexists(top)):
            return local, target
        below: str = self._strip_protocol(target)
        if not os.fspath(local).endswith("/") and (os.fspath(target).endswith("/") or self.isdir(target)):
            below = posixpath.join(below, os.path.basename(top))
        if not os.path.isdir(top):
            return [top], [below]
        sources = sorted({top, *LocalFileSystem().find(top, maxdepth, withdirs=True)}) if recursive else []
        return sources, [below + source.removeprefix(top) for source in sources]

    def _put_below(self, local: str, targets: dict[str, str], options: dict[str, Any]) -> None:
        """Copies what `local` holds that has no target yet, unless it is a directory on its own path."""
        if not os.path.isdir(local) or any(os.path.samefile(local, it) for it in _above(local)):
            return
        for name in sorted(os.listdir(local)):
            if (below := os.path.join(local, name)) not in targets:
                target = posixpath.join(targets[local], name)
                self.put_file(below, target, targets=targets, **options)
                self._put_below(below, targets, options)

    @taking_at
    @in_steps
    def copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        on_error: str | None = None,
        **options: Any,
    ) -> None:
        """Copies files within the cluster. No link below `path2` is followed.

        Unlike fsspec's own, a recursive copy raises if a file has gone since the listing: it may have been renamed.
        """
        if recursive:
            copy_tree = partial(self.copy, recursive=True, maxdepth=maxdepth, on_error=on_error, **options)
            path1, path2 = trees_apart(path1, path2, self.isdir, copy_tree)
        with self._up_to_date(path2), copying(self._strip_protocol(path2)):
            pairs = self._as_plain_copy(path1, path2, self.isdir, recursive)
            super().copy(*pairs, recursive, maxdepth, on_error or "raise", skips_dead_links=recursive, **options)

    @taking_at
    def get(self, rpath: Any, lpath: Any, recursive: bool = False, *arguments: Any, **options: Any) -> None:
        """Copies files out."""
        if recursive:
            rpath, lpath = trees_apart(rpath, lpath, self.isdir, lambda *it: self.get(*it, True, *arguments, **options))
        with copying([]):
            super().get(*self._as_plain_copy(rpath, lpath, os.path.isdir, recursive), recursive, *arguments, **options)

    def _create(self, path: Path, mode: str, **options: Any) -> Any:
        if mode not in ("create", "overwrite"):
            raise ValueError(f"mode must be 'create' or 'overwrite', not {mode!r}")
        return self.open(path, "xb" if mode == "create" else "wb", **options)

    # Changing the tree.

    @taking_at
    @in_steps
    def mkdir(self, path: Path, create_parents: bool = True, mode: int | None = None, **_: Any) -> None:
        mode = _masked(0o777) if mode is None else mode
        try:
            self._client.make_dir(self._strip_protocol(path), mode)
        except FileNotFoundError:
            if not create_parents:
                raise
            self._make_parents(path)
            self._client.make_dir(self._strip_protocol(path), mode)

    def makedirs(self, path: Path, exist_ok: bool = False) -> None:
        if not exist_ok:
            return self.mkdir(path)
        self._make_dirs(path, is_checked_later=False)

    def _make_dirs(self, path: Path, is_checked_later: bool) -> bool:
        # Libraries call this before each file. A read is cheaper than a mkdir that says "exists".
        with before_write():
            if (is_made := self._is_made(path, is_checked_later)) is False:
                name = self._strip_protocol(path)
                self._writer_of(name).make_dir_all(name, _masked(0o777))
                note_change()
        return is_made is not None

    def _is_made(self, path: Path, is_checked_later: bool) -> bool | None:
        """Whether a directory is there. A no is for the primary to confirm, by making it.

        None if this region shows it and is cut off, which is an error unless it `is_checked_later`.
        """
        try:
            if not self.isdir(path):
                return False
            with self._up_to_date(path) as has_moved_on:
                return not has_moved_on or self.isdir(path)
        except PermissionError:
            return False
        except OSError as error:
            if error.errno != errno.EROFS or not is_checked_later:
                raise
            return None

    def _make_parents(self, path: Path, is_checked_later: bool = False) -> bool:
        """Returns false if that is left for later, because of a cut."""
        # If a file is in the way, the call that follows says so, with the right errno.
        with suppress(FileExistsError):
            return self._make_dirs(self._parent(path), is_checked_later)
        return True

    def rmdir(self, path: Path) -> None:
        name = self._strip_protocol(path)
        self._writer_of(name).remove_dir(name)

    def rm_file(self, path: Path) -> None:
        name = self._strip_protocol(path)
        self._writer_of(name).remove(name)
        note_change()

    @in_steps
    def rm(self, path: Path | list[Path], recursive: bool = False, maxdepth: int | None = None) -> None:
        """Removes links, and never what they lead to. A pattern does not go through them either."""
        with self._up_to_date(path), before_write():
            paths = self.expand_path(path, False, maxdepth, follow_links=False) if path != [] else []
            if recursive and maxdepth is None:
                paths = self._tops_by_id(self._tops(paths))
        named = self._strip_protocol(path if isinstance(path, list | tuple) else [path])
        plain = set(paths)
        with copying([each if each in plain else _before_pattern(each) for each in named]):
            for each in reversed(paths):
                try:
                    self.rm_file(each)
                except IsADirectoryError:
                    if not recursive:
                        raise
                    self._remove_tree(each, maxdepth)

    def _tops(self, paths: list[str]) -> list[str]:
        """Leaves out what goes with another of these. A restore of that one then brings it back."""
        named = set(paths)
        is_directory = cache(lambda path: self._type(path, follow=False) == "directory")

        def goes_along(path: str) -> bool:
            above = []
            while posixpath.basename(path) not in ("", ".."):
                above.append(path := posixpath.dirname(path))
                if path in named:
                    return all(map(is_directory, above))
            return False

        return [each for each in paths if not goes_along(each)]

    def _tops_by_id(self, paths: list[str]) -> list[str]:
        """Like `_tops`, for paths that meet only by a link or by `..`. This takes a request for each."""
        if len(set(map(posixpath.dirname, paths))) < 2:
            return paths
        removable = [it for it in paths if posixpath.basename(it) not in ("", ".", "..")]
        tops = set(map(self._dir_number, removable)) - {None}

        @cache
        def is_within(directory: str) -> bool:
            try:
                return not tops.isdisjoint(self._client.dir_numbers_to(directory))
            except OSError as error:
                raise_unless_absent(error)
                return False

        inner = {it for it in removable if tops and is_within(posixpath.dirname(it))}
        return [each for each in paths if each not in inner]

    def _dir_number(self, path: str) -> int | None:
        try:
            return self._client.dir_number(path)
        except OSError as error:
            raise_unless_absent(error)
            return None

    def _remove_tree(self, top: str, maxdepth: int | None) -> None:
        if maxdepth is None:
            self._writer_of(top).remove_all(top)
            return note_change()
        with before_write():
            below = self.find(top, maxdepth, withdirs=True, follow_links=False)
        # The top was a directory just now, so it is not followed either if it has become a link.
        with copying(top.rsplit("/", max(1, depth_below_target(top)))[0]):
            for each in reversed(below):
                try:
                    self.rm_file(each)
                except IsADirectoryError:
                    self.rmdir(each)
                    note_change()

    @taking_at
    def rename(self, path1: Path, path2: Path, replace: bool = True, **_: Any) -> None:
        """Gives a file or directory exactly the path `path2`, atomically, as `os.rename` does."""
        self._client.rename(self._strip_protocol(path1), self._strip_protocol(path2), replace)
        note_change()

    @taking_at
    @in_steps
    def mv(
        self,
        path1: Path | list[Path],
        path2: Path | list[Path],
        recursive: bool = False,
        maxdepth: int | None = None,
        **_: Any,
    ) -> None:
        """Moves as `mv` does: into `path2` if that is a directory. Each move is one `rename`."""
        if maxdepth is not None:
            raise ValueError("a directory moves whole, so there is no maxdepth")
        with self._up_to_date(path1), before_write():
            moves = self._moves(path1, path2)
        # A target may be used again once its file has moved on.
        taken = set()
        for source, target in moves:
            taken.discard(self._strip_protocol(source))
            if (name := self._strip_protocol(target)) in taken:
                raise ValueError(f"two of these would get the same name, {name}")
            taken.add(name)
        for source, target in moves:
            self.rename(source, target)

    def _moves(self, path1: Path | list[Path], path2: Path | list[Path]) -> list[tuple[Path, Path]]:
        if isinstance(path2, list):
            return list(zip(path1 if isinstance(path1, list) else [path1], path2, strict=True))
        if not isinstance(path1, list) and (not has_magic(os.fspath(path1)) or self._only_looks_like_pattern(path1)):
            is_same = self._strip_protocol(path1) == self._strip_protocol(path2)
            if is_same or not (os.fspath(path2).endswith("/") or self.isdir(path2)):
                return [(path1, path2)]
        into, sources = self._strip_protocol(path2), self.expand_path(path1, follow_links=False)
        targets = [posixpath.join(into, posixpath.basename(source)) for source in sources]
        if len(set(targets)) < len(targets):
            raise ValueError(f"two of these would get the same name in {into}")
        return list(zip(sources, targets, strict=True))

    def symlink(self, target: Path, path: Path) -> None:
        """Makes a symbolic link at `path`. The target is stored as it is given."""
        self._client.symlink(os.fspath(target), self._strip_protocol(path))

    def chmod(self, path: Path, mode: int) -> None:
        self._client.chmod(self._strip_protocol(path), mode)


def _above(local: str) -> Iterator[str]:
    while (parent := os.path.dirname(local)) != local:
        yield (local := parent)


def _before_pattern(path: str) -> str:
    """The names of `path` up to the first that has a wildcard."""
    return "/".join(takewhile(lambda name: not has_magic(name), path.split("/")))


def _masked(mode: int) -> int:
    return mode & 0o777 & ~_native.umask()


def _close_like(local: Path, source_mode: int) -> None:
    """Closes a file of the caller's to the group, or to others, if those cannot read the source."""
    closed = sum(bits for bits in (0o070, 0o007) if not source_mode & bits & 0o044)
    there = os.stat(local)
    if there.st_mode & closed:
        with suppress(PermissionError):
            os.chmod(local, there.st_mode & 0o7777 & ~closed)


def _for_each(offsets: Offsets, paths: list[str]) -> Sequence[int | None]:
    return offsets if hasattr(offsets, "__len__") else [offsets] * len(paths)  # type: ignore
