"""No call that changes the tree decides by what a region shows that is cut off, or lags."""

import asyncio
import errno
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import fsspec
from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper
from test_faults import until_served
from workers import TIMEOUT_SECONDS


def prepare_past(fs, top):
    """What the west has heard of."""
    fs.pipe({f"{top}/{name}": b"past" for name in ("same", "changed", "gone")})
    fs.mkdir(f"{top}/gone_dir"), fs.mkdir(f"{top}/opened", mode=0)
    fs.chmod(top, 0o777), fs.chmod(f"{top}/same", 0o644)


def prepare_present(fs, top):
    """What it has not."""
    fs.pipe({f"{top}/changed": b"present", f"{top}/new": b"present"})
    fs.rm_file(f"{top}/gone"), fs.rmdir(f"{top}/gone_dir")
    fs.mkdir(f"{top}/new_dir"), fs.chmod(f"{top}/opened", 0o777)


def save(fs, path, mode):
    with fs.open(path, mode) as file:
        file.write(b"+")


def in_transaction(fs, top):
    with fs.transaction:
        save(fs, f"{top}/gone", "xb"), save(fs, f"{top}/new_dir/file", "wb")


def in_task(fs, name, *arguments):
    return asyncio.run(getattr(AsyncFileSystemWrapper(fs, asynchronous=True), name)(*arguments))


# Each is given file systems and local files, and a directory of its own. Aliases are left out.
CALLS = {
    "open w": lambda at, t: save(at.fs, f"{t}/gone_dir/file", "wb"),
    "open x": lambda at, t: save(at.fs, f"{t}/gone", "xb"),
    "open x as a user": lambda at, t: save(at.user, f"{t}/opened/file", "xb"),
    "open w as a user": lambda at, t: save(at.user, f"{t}/opened/file", "wb"),
    "write_text": lambda at, t: at.fs.write_text(f"{t}/gone/file", "+"),
    "touch": lambda at, t: at.fs.touch(f"{t}/gone", truncate=False),
    "touch taken": lambda at, t: at.fs.touch(f"{t}/new", truncate=False),
    "pipe": lambda at, t: at.fs.pipe({f"{t}/gone/file": b"+"}),
    "pipe_file": lambda at, t: at.fs.pipe_file(f"{t}/gone", b"+", mode="create"),
    "put": lambda at, t: at.fs.put(at.file, f"{t}/new_dir"),
    "put_file": lambda at, t: at.fs.put_file(at.file, f"{t}/gone_dir"),
    "put_file of a directory": lambda at, t: at.fs.put_file(at.directory, f"{t}/gone_dir"),
    "copy": lambda at, t: at.fs.copy(f"{t}/changed", f"{t}/new_dir"),
    "copy of tuples": lambda at, t: at.fs.copy((f"{t}/new",), (f"{t}/copy",)),
    "cp_file new": lambda at, t: at.fs.cp_file(f"{t}/new", f"{t}/copy"),
    "cp_file changed": lambda at, t: at.fs.cp_file(f"{t}/changed", f"{t}/copy"),
    "cp_file gone": lambda at, t: at.fs.cp_file(f"{t}/gone", f"{t}/copy"),
    "cp_file of a directory": lambda at, t: at.fs.cp_file(f"{t}/gone_dir", f"{t}/copy"),
    "mkdir": lambda at, t: at.fs.mkdir(f"{t}/gone_dir/below"),
    "makedirs": lambda at, t: at.fs.makedirs(f"{t}/gone_dir"),
    "makedirs if need be": lambda at, t: at.fs.makedirs(f"{t}/gone_dir", exist_ok=True),
    "makedirs over a file": lambda at, t: at.fs.makedirs(f"{t}/gone/below", exist_ok=True),
    "makedirs as a user": lambda at, t: at.user.makedirs(f"{t}/opened/below", exist_ok=True),
    "rmdir": lambda at, t: at.fs.rmdir(f"{t}/new_dir"),
    "rm_file": lambda at, t: at.fs.rm_file(f"{t}/new"),
    "rm": lambda at, t: at.fs.rm(f"{t}/ne?"),
    "rm recursive": lambda at, t: at.fs.rm(f"{t}/new_dir", recursive=True),
    "rm to a depth": lambda at, t: at.fs.rm(t, recursive=True, maxdepth=1),
    "rename": lambda at, t: at.fs.rename(f"{t}/new", f"{t}/gone", replace=False),
    "rename to itself": lambda at, t: at.fs.rename(f"{t}/gone", f"{t}/gone"),
    "mv": lambda at, t: at.fs.mv(f"{t}/same", f"{t}/new_dir"),
    "symlink": lambda at, t: at.fs.symlink("same", f"{t}/gone"),
    "chmod": lambda at, t: at.fs.chmod(f"{t}/new", 0o600),
    "transaction": lambda at, t: in_transaction(at.fs, t),
    "mapper create": lambda at, t: at.fs.get_mapper(f"{t}/gone_dir", create=True).create,
    "mapper create taken": lambda at, t: at.fs.get_mapper(f"{t}/new_dir", create=True).create,
    "mapper check": lambda at, t: at.fs.get_mapper(f"{t}/new_dir", check=True).check,
    "mapper set": lambda at, t: at.fs.get_mapper(t).update({"gone/key": b"+"}),
    "mapper setitems": lambda at, t: at.fs.get_mapper(t).setitems({"gone/key": b"+"}),
    "mapper setdefault new": lambda at, t: at.fs.get_mapper(t).setdefault("new", b"+"),
    "mapper setdefault gone": lambda at, t: at.fs.get_mapper(t).setdefault("gone", b"+"),
    "mapper pop": lambda at, t: at.fs.get_mapper(t).pop("changed"),
    "mapper pop new": lambda at, t: at.fs.get_mapper(t).pop("new", None),
    "mapper popitem": lambda at, t: at.fs.get_mapper(f"{t}/gone").popitem(),
    "mapper del": lambda at, t: at.fs.get_mapper(t).__delitem__("new"),
    "mapper delitems": lambda at, t: at.fs.get_mapper(t).delitems(["new"]),
    "mapper clear": lambda at, t: at.fs.get_mapper(t).clear(),
    "dirfs cp_file": lambda at, t: at.fs.get_mapper(t).dirfs.cp_file("new", "copy"),
    "async cp_file": lambda at, t: in_task(at.fs, "_cp_file", f"{t}/new", f"{t}/copy"),
    "async rm": lambda at, t: in_task(at.fs, "_rm", f"{t}/ne?"),
    "async makedirs": lambda at, t: in_task(at.fs, "_makedirs", f"{t}/gone_dir", True),
}

REFUSALS = (errno.EROFS, errno.EAGAIN)


def test_every_change_does_what_it_would_in_the_primary_or_is_refused(cluster, fs, home, tmp_path):
    (tmp_path / "file").write_bytes(b"+")
    user = cluster.issue("user:1001:100")

    def caller(region, timeout):
        return SimpleNamespace(
            fs=fsspec.filesystem("tidewater", region=region, timeout=timeout),
            user=fsspec.filesystem("tidewater", cluster=user, region=region, timeout=timeout),
            file=str(tmp_path / "file"),
            directory=str(tmp_path),
        )

    def for_all(step, *runs):
        tops = [(name, f"{home}/{run}/{name}") for run in runs for name in CALLS]
        with ThreadPoolExecutor(len(CALLS)) as pool:
            return dict(zip(CALLS, list(pool.map(lambda it: step(*it), tops))))

    def outcome(at, name, top):
        try:
            return CALLS[name](at, top)
        except Exception as error:
            return getattr(error, "errno", None) or type(error)

    def outcome_once_served(at, name, top):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (result := outcome(at, name, top)) in REFUSALS and time.monotonic() < deadline:
            time.sleep(0.05)
        return result

    def contents(_, top):
        found = fs.find(top, withdirs=True, detail=True, follow_links=False).items()
        return {path[len(top) :]: fs.cat(path) if it["type"] == "file" else it["type"] for path, it in found}

    east, hasty, patient = caller("east", 30), caller("west", 2), caller("west", 30)
    runs = "primary", "cut", "lagging"
    for_all(lambda _, top: prepare_past(fs, top), *runs)
    prepare_past(fs, f"{home}/open")
    until_served(lambda: (patient.fs.sync(), patient.user.sync()))
    cluster.dev("cut", "west")
    try:
        for_all(lambda _, top: prepare_present(fs, top), *runs)
        prepare_present(fs, f"{home}/open")
        owed = for_all(lambda *it: outcome(east, *it), "primary")
        in_cut = for_all(lambda *it: outcome(hasty, *it), "cut")
        opened = until_served(lambda: patient.fs.open(f"{home}/open/gone_dir/file", "wb"))
    finally:
        cluster.dev("heal")
    # The west has yet to catch up.
    after_cut = for_all(lambda *it: outcome_once_served(patient, *it), "lagging")
    assert {name: it for name, it in in_cut.items() if it not in (*REFUSALS, errno.ETIMEDOUT)} == {}
    # These catch up before they send a change, so they know that they have made none.
    assert {it for name, it in in_cut.items() if "cp_file" in name or "mapper create" in name} == {errno.EROFS}
    left, owed_left = for_all(contents, "lagging"), for_all(contents, "primary")
    # A call of several steps may be refused half way, by a node that has yet to hear of the healing.
    ended = [name for name in CALLS if after_cut[name] != errno.ETIMEDOUT]
    assert [it for it in ended if (after_cut[it], left[it]) != (owed[it], owed_left[it])] == []
    assert not {AttributeError, TypeError} & set(owed.values())
    try:
        opened.close()
    except OSError as error:
        assert error.errno in (errno.EROFS, errno.ETIMEDOUT)
