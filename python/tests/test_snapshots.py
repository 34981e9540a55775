"""Snapshots, which are read like any directory."""

import errno

import pytest
from tidewater import TidewaterFileSystem


def test_a_snapshot_keeps_what_its_source_held_until_it_is_deleted(fs: TidewaterFileSystem, home: str) -> None:
    name, long = home.strip("/").replace("/", "-"), bytes(range(256)) * 100
    top = f"/.snapshots/{name}"
    fs.makedirs(f"{home}/data/deep")
    fs.pipe({f"{home}/data/short": b"one", f"{home}/data/deep/long": long})
    assert fs.create_snapshot(f"tidewater://{home}/data", name) == top
    fs.rm(f"{home}/data", recursive=True)

    assert fs.cat(fs.find(top)) == {f"{top}/deep/long": long, f"{top}/short": b"one"}
    [listed] = [each for each in fs.snapshots() if each["name"] == name]
    assert (listed["path"], listed["files"], listed["bytes"]) == (f"{home}/data", 2, 3 + len(long))
    fs.copy(f"{top}/short", f"{home}/back")
    assert fs.cat(f"{home}/back") == b"one"
    for write in (lambda: fs.pipe(f"{top}/new", b""), lambda: fs.rm(top, recursive=True)):
        with pytest.raises(PermissionError) as refused:
            write()
        assert refused.value.errno == errno.EPERM

    fs.delete_snapshot(name)
    assert not fs.exists(top)
    with pytest.raises(FileExistsError, match="never used again"):
        fs.create_snapshot(home, name)
