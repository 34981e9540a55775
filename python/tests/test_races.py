"""Calls that list and then act. Another client's rename, or an error, between the two never goes unnoticed."""

import errno
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import fsspec
import pytest
from tidewater import TidewaterFileSystem


class Overtaken:
    """A client that has `change` made just after its first call of `method`, however that ends."""

    def __init__(self, client: Any, method: str, change: Callable[[], object]) -> None:
        self.client, self.changes = client, {method: change}

    def __getattr__(self, name: str) -> Any:
        def call(*arguments: Any, **options: Any) -> Any:
            try:
                return getattr(self.client, name)(*arguments, **options)
            finally:
                self.changes.pop(name, lambda: None)()

        return call


def overtaken(method: str, change: Callable[[], object]) -> TidewaterFileSystem:
    fs = fsspec.filesystem("tidewater", skip_instance_cache=True)
    fs._client = Overtaken(fs._client, method, change)
    return fs


@pytest.fixture
def tree(fs: TidewaterFileSystem, home: str) -> str:
    fs.pipe({f"{home}/tree/a": b"1", f"{home}/tree/below/b": b"22"})
    return f"{home}/tree"


CALLS = {
    "copy": lambda fs, source, target: fs.copy(source, target, recursive=True),
    "get": lambda fs, source, target: fs.get(source, target, recursive=True),
    "cat": lambda fs, source, _: fs.cat(source, recursive=True),
}


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize("moved", ["a", "below"])
def test_a_rename_after_the_listing_raises(
    fs: TidewaterFileSystem, home: str, tree: str, tmp_path: Path, call: str, moved: str
) -> None:
    racing = overtaken("list_tree", lambda: fs.rename(f"{tree}/{moved}", f"{tree}/renamed"))
    with pytest.raises(FileNotFoundError):
        CALLS[call](racing, tree, f"{home}/copy" if call == "copy" else str(tmp_path))


@pytest.mark.parametrize("call", CALLS)
def test_a_missing_source_among_others_raises(
    fs: TidewaterFileSystem, home: str, tree: str, tmp_path: Path, call: str
) -> None:
    with pytest.raises(FileNotFoundError):
        CALLS[call](fs, [f"{tree}/a", f"{tree}/missing"], f"{home}/" if call == "copy" else str(tmp_path))


def test_a_copy_still_passes_over_a_dead_link_and_what_it_is_told_to_ignore(
    fs: TidewaterFileSystem, home: str, tree: str
) -> None:
    fs.symlink("nowhere", f"{tree}/dead")
    fs.copy(tree, f"{home}/copy", recursive=True)
    assert fs.du(f"{home}/copy") == 3
    overtaken("list_tree", lambda: fs.rm(f"{tree}/a")).copy(tree, f"{home}/part", recursive=True, on_error="ignore")
    assert fs.du(f"{home}/part") == 2


def test_a_directory_that_is_published_meanwhile_is_not_copied_empty(
    fs: TidewaterFileSystem, home: str, tree: str
) -> None:
    with pytest.raises(FileNotFoundError):
        overtaken("list_tree", lambda: fs.rename(tree, f"{home}/new")).copy(f"{home}/new", f"{home}/to", recursive=True)


@pytest.mark.parametrize(("call", "method"), [("find", "list_tree"), ("ls", "list_dir")])
def test_a_directory_that_replaces_a_file_is_listed_whole(
    fs: TidewaterFileSystem, path: str, tree: str, call: str, method: str
) -> None:
    fs.pipe(path, b"")
    racing = overtaken(method, lambda: (fs.rm(path), fs.rename(f"{tree}/below", path)))
    assert getattr(racing, call)(path, detail=False) == [f"{path}/b"]


def test_du_counts_one_instant(fs: TidewaterFileSystem, tree: str) -> None:
    assert overtaken("list_tree", lambda: fs.rename(f"{tree}/below/b", f"{tree}/a")).du(tree) == 3


def test_walk_tells_on_error_of_a_directory_that_has_gone(fs: TidewaterFileSystem, tree: str) -> None:
    racing = overtaken("list_dir", lambda: fs.rename(f"{tree}/below", f"{tree}/renamed"))
    with pytest.raises(FileNotFoundError):
        list(racing.walk(tree, on_error="raise"))


def test_clear_removes_a_key_that_is_renamed_meanwhile(fs: TidewaterFileSystem, tree: str) -> None:
    overtaken("list_dir", lambda: fs.rename(f"{tree}/a", f"{tree}/renamed")).get_mapper(tree).clear()
    assert fs.ls(tree) == []


@pytest.mark.parametrize(("suffix", "maxdepth"), [("", None), ("", 2), ("/*", None)])
def test_put_raises_for_a_local_directory_that_it_cannot_list(
    fs: TidewaterFileSystem, home: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, suffix: str, maxdepth: int
) -> None:
    (closed := tmp_path / "closed").mkdir()
    (closed / "file").touch()
    (tmp_path / "open").touch()
    scandir = os.scandir

    def deny(path: str) -> Any:
        """A mode would not stop root, who may run the tests."""
        if os.fspath(path) == str(closed):
            raise OSError(errno.EACCES, "Permission denied", path)
        return scandir(path)

    monkeypatch.setattr(os, "scandir", deny)
    with pytest.raises(PermissionError):
        fs.put(f"{tmp_path}{suffix}", home, recursive=True, maxdepth=maxdepth)


def test_put_raises_for_a_missing_source_among_others(fs: TidewaterFileSystem, home: str, tmp_path: Path) -> None:
    (tmp_path / "a").touch()
    with pytest.raises(FileNotFoundError):
        fs.put([str(tmp_path / "a"), str(tmp_path / "missing")], home, recursive=True)
