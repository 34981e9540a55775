"""A quota refuses a write with `EDQUOT`, and nothing of the file is saved."""

import errno

import pytest
from conftest import Cluster
from tidewater import TidewaterFileSystem


def test_a_write_beyond_a_quota_fails_until_a_file_is_removed(
    fs: TidewaterFileSystem, home: str, cluster: Cluster
) -> None:
    def write_in_pieces() -> None:
        with fs.open(f"{home}/new", "wb") as file:
            for _ in range(20):
                file.write(bytes(1 << 20))

    fs.pipe(f"{home}/old", bytes(6000))
    cluster.run("quota", "set", home, "--bytes", "10kB")
    for write in (
        lambda: fs.pipe(f"{home}/new", bytes(5000)),
        write_in_pieces,
    ):
        with pytest.raises(OSError, match="quota exceeded") as refused:
            write()
        assert (refused.value.errno, fs.exists(f"{home}/new")) == (errno.EDQUOT, False)
    fs.rm(f"{home}/old")
    fs.pipe(f"{home}/new", bytes(10_000))
    cluster.run("quota", "remove", home)
