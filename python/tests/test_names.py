"""A name with wildcards in it means its own file, and no other."""

from pathlib import Path

import pytest
from fsspec.mapping import FSMap
from pyarrow.fs import FSSpecHandler, PyFileSystem
from tidewater import TidewaterFileSystem


def test_a_path_that_exists_is_no_pattern(fs: TidewaterFileSystem, home: str, tmp_path: Path) -> None:
    fs.pipe({f"{home}/{name}": name.encode() for name in ("a[1]", "a1", "d[1]/own", "d1/other")})
    assert fs.cat(f"{home}/a[1]") == b"a[1]"
    fs.get(f"{home}/a[1]", tmp_path / "got")
    assert (tmp_path / "got").read_bytes() == b"a[1]"
    fs.mkdir(f"{home}/into")
    fs.copy(f"{home}/a[1]", f"{home}/copy")
    fs.copy(f"{home}/d[1]", f"{home}/into", recursive=True)
    fs.mv(f"{home}/a[1]", f"{home}/moved")
    fs.rm(f"{home}/d[1]", recursive=True)
    assert fs.find(home) == [f"{home}/{name}" for name in ("a1", "copy", "d1/other", "into/d[1]/own", "moved")]
    assert fs.cat(f"{home}/a[1]") == {f"{home}/a1": b"a1"}


def test_nor_is_a_missing_one_of_a_mapper_or_of_pyarrow(fs: TidewaterFileSystem, home: str) -> None:
    fs.pipe(f"{home}/a1", b"other")
    for mapper in fs.get_mapper(home), FSMap(home, fs):
        assert mapper.get("a[1]") is None
        with pytest.raises(KeyError):
            del mapper["a*"]
    arrow = PyFileSystem(FSSpecHandler(fs))
    for call in arrow.move, arrow.copy_file, lambda path, _: arrow.delete_dir(path):
        with pytest.raises(FileNotFoundError):
            call(f"{home}/a[1]", f"{home}/b")
    assert fs.find(home) == [f"{home}/a1"]
