"""Paths, listings, moves, and the errors that are a definite no."""

import errno

import fsspec
import pytest

from tidewater._copying import copying, depth_below_target


@pytest.fixture
def tree(fs, home):
    fs.makedirs(f"{home}/dir/deep")
    fs.pipe({f"{home}/{name}": name.encode() for name in ("file", "dir/a", "dir/deep/b")})
    return home


def below(top, paths):
    return [path.removeprefix(f"{top}/") for path in paths]


def test_a_url_has_no_host(fs, tree):
    for prefix in ("tidewater://", "tidewater:///", "/", ""):
        assert fs.cat(f"{prefix}{tree[1:]}/file") == b"file"
    assert tree in fs.ls("tidewater://", detail=False)
    assert fs.glob(f"{tree[:-1]}?") == [tree]


def test_a_name_need_not_be_utf_8(fs, home):
    paths = [f"{home}/é ?", f"{home}/\udcff"]
    for path in paths:
        fs.touch(path)
    assert fs.ls(home, detail=False) == paths


def test_listings_agree(fs, tree):
    assert below(tree, fs.find(tree)) == ["dir/a", "dir/deep/b", "file"]
    assert below(tree, fs.find(tree, maxdepth=2)) == ["dir/a", "file"]
    assert fs.find(f"{tree}/file", detail=True) == {f"{tree}/file": fs.info(f"{tree}/file")}
    assert fs.ls(tree)[1] == fs.ls(f"{tree}/file")[0] == fs.info(f"{tree}/file")
    assert fs.find(f"{tree}/none") == list(fs.walk(f"{tree}/none")) == []
    walked = [(tree, ["dir"], ["file"]), (f"{tree}/dir", ["deep"], ["a"])]
    assert list(fs.walk(tree, maxdepth=2)) == walked
    assert list(fs.walk(tree, topdown=False)) == [(f"{tree}/dir/deep", [], ["b"]), *walked[::-1]]
    assert fs.du(tree) == 19


def test_links_are_shown_as_their_targets_but_not_entered(fs, tree):
    for name, target in {"to-file": "file", "to-top": ".", "to-none": "none"}.items():
        fs.symlink(target, f"{tree}/{name}")
    links = [info["type"] for info in fs.ls(tree) if info.get("islink")]
    assert links == ["file", "link", "directory"]
    assert len(list(fs.walk(tree))) == 3
    assert fs.lexists(f"{tree}/to-none") and not fs.exists(f"{tree}/to-none")
    fs.rm(f"{tree}/to-*", recursive=True)
    assert below(tree, fs.find(tree)) == ["dir/a", "dir/deep/b", "file"]


@pytest.mark.parametrize("how", ["copy", "put", "get", "mv"])
def test_two_sources_never_get_one_target(fs, tree, tmp_path, how):
    fs.pipe(f"{tree}/a", b"a")
    sources, local = [f"{tree}/a", f"{tree}/dir/a"], [tmp_path / "a", tmp_path / "dir/a"]
    fs.get(sources, list(map(str, local)))
    fs.mkdir(f"{tree}/into")
    calls = {
        "copy": lambda: fs.copy(sources, f"{tree}/into/"),
        "put": lambda: fs.put(list(map(str, local)), f"{tree}/into/"),
        "get": lambda: fs.get(sources, f"{tmp_path}/into/"),
        "mv": lambda: fs.mv(sources, [f"{tree}/into/a"] * 2),
    }
    with pytest.raises(ValueError, match="two of"):
        calls[how]()
    assert list(fs.cat(sources).values()) == [b"a", b"dir/a"]


@pytest.mark.parametrize("how", ["copy", "put"])
def test_a_copy_follows_no_link_below_its_target(fs, tree, tmp_path, how):
    fs.pipe(f"{tree}/new/latest/a", b"new")
    fs.get(f"{tree}/new", f"{tmp_path}/new", recursive=True)
    fs.mkdir(f"{tree}/prices")
    fs.symlink("../dir", f"{tree}/prices/latest")
    top, call = (tree, fs.copy) if how == "copy" else (tmp_path, fs.put)
    with pytest.raises(NotADirectoryError):
        call(f"{top}/new/", f"{tree}/prices", recursive=True)
    assert fs.cat(f"{tree}/dir/a") == b"dir/a"
    call(f"{top}/new/latest/", f"{tree}/prices/latest/", recursive=True)
    assert fs.cat(f"{tree}/dir/a") == b"new"


def test_a_copy_makes_directories_in_a_target_behind_a_link(fs, tree):
    fs.pipe({f"{tree}/new/a/b/f": b"deep", f"{tree}/new/g": b"top"})
    fs.mkdir(f"{tree}/real")
    fs.symlink("real", f"{tree}/latest")
    fs.copy(f"{tree}/new/**/[fg]", f"{tree}/latest/")
    assert fs.cat(f"{tree}/real/a/b/f") == b"deep"


@pytest.mark.parametrize("how", ["put", "copy", "rm", "rm by pattern"])
def test_a_link_that_takes_a_directorys_place_during_a_call_is_not_followed(
    fs, tree, tmp_path, monkeypatch, how
):
    fs.pipe({f"{tree}/{top}/latest/a": b"new" for top in ("new", "prices")})
    fs.get(f"{tree}/new", f"{tmp_path}/new", recursive=True)
    step = "rm_file" if how.startswith("rm") else "open"
    take = getattr(fs, step)

    def swap_and_take(path, *arguments, **options):
        if path == f"{tree}/prices/latest/a":
            fs.rename(f"{tree}/prices/latest", f"{tree}/gone")
            fs.symlink("../dir", f"{tree}/prices/latest")
        return take(path, *arguments, **options)

    with monkeypatch.context() as patch, pytest.raises(NotADirectoryError):
        patch.setitem(vars(fs), step, swap_and_take)
        if how == "rm":
            fs.rm(f"{tree}/prices", recursive=True, maxdepth=3)
        elif how == "rm by pattern":
            fs.rm(f"{tree}/prices/*/a")
        else:
            top, call = (tree, fs.copy) if how == "copy" else (tmp_path, fs.put)
            call(f"{top}/new/", f"{tree}/prices", recursive=True)
    assert fs.cat(f"{tree}/dir/a") == b"dir/a"


@pytest.mark.parametrize("how", ["pattern", "list"])
def test_one_rm_of_a_directory_and_its_entries_is_one_removal_to_restore(fs, cluster, tree, how):
    fs.symlink("..", f"{tree}/dir/up")
    listed = fs.find(f"{tree}/dir", withdirs=True, follow_links=False)
    # What is named through a link is not in the tree, and goes too.
    paths = f"{tree}/dir/**" if how == "pattern" else [*listed, f"{tree}/dir/up/file"]
    fs.rm(paths, recursive=True)
    assert below(tree, fs.ls(tree, detail=False)) == (["file"] if how == "pattern" else [])
    cluster.run("restore", f"{tree}/dir")
    assert fs.find(f"{tree}/dir", withdirs=True, follow_links=False) == listed


@pytest.mark.parametrize("top", ["d", "up/d"])
def test_one_rm_is_one_removal_whatever_way_its_paths_take(fs, cluster, home, top):
    files = {f"{home}/d/{it}": b"bytes" for it in ("a/1", "a/2", "a/3", "b")}
    fs.pipe(files)
    fs.symlink("d/a", f"{home}/z"), fs.symlink(".", f"{home}/up")
    fs.rm([f"{home}/{it}" for it in (top, "z/1", "d/a/../b", "up/d/a/2")], recursive=True)
    assert below(home, fs.ls(home, detail=False)) == ["up", "z"]
    cluster.run("restore", f"{home}/d")
    assert fs.cat(list(files)) == files


def test_one_rm_of_a_directory_and_something_deep_in_it_is_one_removal(fs, cluster, home):
    files = {f"{home}/d/a/b/1": b"1", f"{home}/d/a/b/2": b"2"}
    fs.pipe(files | {f"{home}/outside": b""})
    fs.symlink(home, f"{home}/d/a/up")
    fs.rm([f"{home}/{it}" for it in ("d", "d/a/b/1", "d/./a/b/2", "d/a/up/outside")], recursive=True)
    assert fs.ls(home) == []
    cluster.run("restore", f"{home}/d")
    assert fs.cat(list(files)) == files


def test_every_call_gives_a_user_the_same_id(cluster, tree):
    user = fsspec.filesystem("tidewater", cluster=cluster.issue("user:54322:54322"))
    listed = {it["name"]: it for it in user.ls(tree)}, user.find(tree, detail=True)
    assert {it[f"{tree}/file"]["id"] for it in listed} == {user.info(f"{tree}/file")["id"]}


def test_a_call_with_many_paths_does_not_compare_each_with_all_the_others():
    # That would take hours.
    paths = [f"/table/part-{number}" for number in range(200_000)]
    with copying([*paths, "/table/", "/other/deep"]):
        assert not any(map(depth_below_target, paths))
        others = "/table/part-1/a/b", "/table/new", "/table", "/other", "/other/deeper/a"
        assert list(map(depth_below_target, others)) == [2, 1, 0, 0, 0]


def test_get_closes_the_file_that_gets_private_bytes(fs, tree, tmp_path):
    fs.chmod(f"{tree}/file", 0o600)
    (local := tmp_path / "public").touch()
    local.chmod(0o755)
    fs.get(f"{tree}/file", str(local))
    assert (local.read_bytes(), local.stat().st_mode & 0o777) == (b"file", 0o700)


def test_find_goes_through_links_and_rm_does_not(fs, tree):
    fs.mkdir(f"{tree}/set")
    fs.symlink("../dir", f"{tree}/set/linked")
    fs.symlink("../../set", f"{tree}/dir/deep/back")
    assert below(tree, fs.find(f"{tree}/set")) == ["set/linked/a", "set/linked/deep/b"]
    assert below(tree, fs.find(f"{tree}/set", maxdepth=2)) == ["set/linked/a"]
    for pattern, maxdepth in ("set/**/*", None), ("set", 9):
        fs.rm(f"{tree}/{pattern}", recursive=True, maxdepth=maxdepth)
        assert below(tree, fs.find(tree, follow_links=False))[:2] == ["dir/a", "dir/deep/b"]
        if maxdepth is None:
            fs.symlink("../dir", f"{tree}/set/linked")


@pytest.mark.parametrize("source", ["set/", "set/*", "link/"])
def test_a_recursive_put_goes_through_local_links(fs, home, tmp_path, source):
    for name in "set/a", "real/b", "real/deep/c":
        (tmp_path / name).parent.mkdir(exist_ok=True), (tmp_path / name).write_text(name)
    for link, target in ("set/linked", "real"), ("real/deep/back", "real"), ("link", "set"):
        (tmp_path / link).symlink_to(tmp_path / target)
    fs.put(f"{tmp_path}/{source}", f"{home}/", recursive=True, mode="create")
    assert below(home, fs.find(home)) == ["a", "linked/b", "linked/deep/c"]


def test_a_move_keeps_the_very_file(fs, tree):
    file_id = fs.info(f"{tree}/file")["id"]
    fs.mv(f"{tree}/file", f"{tree}/dir")
    fs.mv(f"{tree}/dir/[af]*", f"{tree}/dir/deep/")
    fs.mv(f"{tree}/dir/deep", f"{tree}/moved")
    assert below(tree, fs.find(tree)) == ["moved/a", "moved/b", "moved/file"]
    assert fs.info(f"{tree}/moved/file")["id"] == file_id


@pytest.mark.parametrize(
    ("call", "number"),
    [
        (lambda fs, top: fs.cat(f"{top}/none"), errno.ENOENT),
        (lambda fs, top: fs.ls(f"{top}/none"), errno.ENOENT),
        (lambda fs, top: fs.rm(f"{top}/none", recursive=True), errno.ENOENT),
        (lambda fs, top: fs.touch(f"{top}/file/below"), errno.ENOTDIR),
        (lambda fs, top: fs.mkdir(f"{top}/a/b", create_parents=False), errno.ENOENT),
        (lambda fs, top: fs.mkdir(f"{top}/dir"), errno.EEXIST),
        (lambda fs, top: fs.makedirs(f"{top}/file", exist_ok=True), errno.EEXIST),
        (lambda fs, top: fs.rename(f"{top}/file", f"{top}/dir/a", replace=False), errno.EEXIST),
        (lambda fs, top: fs.open(f"{top}/dir"), errno.EISDIR),
        (lambda fs, top: fs.rm(f"{top}/dir"), errno.EISDIR),
        (lambda fs, top: fs.info(f"{top}/file/below"), errno.ENOTDIR),
        (lambda fs, top: fs.rmdir(f"{top}/dir"), errno.ENOTEMPTY),
        (lambda fs, top: fs.mv(f"{top}/dir", f"{top}/dir/deep"), errno.EINVAL),
        (lambda fs, top: fs.touch(f"{top}/{'n' * 256}"), errno.ENAMETOOLONG),
        (lambda fs, top: fs.open(f"{top}/file", "r+b"), errno.ENOTSUP),
    ],
)
def test_a_definite_no_is_the_usual_error(fs, tree, call, number):
    before = fs.find(tree, withdirs=True, detail=True)
    with pytest.raises(type(OSError(number, ""))) as raised:
        call(fs, tree)
    assert raised.value.errno == number and raised.value.filename.startswith(tree)
    assert fs.find(tree, withdirs=True, detail=True) == before


def test_an_empty_path_does_not_remove_everything(fs, tree):
    with pytest.raises(OSError):
        fs.rm("", recursive=True)
    assert fs.exists(tree)


def test_options(fs, home):
    with pytest.raises(FileNotFoundError):
        fsspec.filesystem("tidewater", auto_mkdir=False).touch(f"{home}/a/b/c")
    fs.touch(f"{home}/a/b/c")
    fs.chmod(f"{home}/a/b/c", 0o600)
    west = fsspec.filesystem("tidewater", region="west")
    west.sync()
    assert west.info(f"{home}/a/b/c")["mode"] == 0o600
    with pytest.raises(ValueError, match="no region `south`"):
        fsspec.filesystem("tidewater", region="south")


def test_a_credential_acts_as_its_user(cluster, fs, tree):
    fs.chmod(f"{tree}/file", 0o600)
    stranger = fsspec.filesystem("tidewater", cluster=cluster.issue("user:54321:54321"))
    assert stranger.cat(f"{tree}/dir/a") == b"dir/a"
    for call in (stranger.cat, stranger.touch, stranger.rm):
        with pytest.raises(PermissionError):
            call(f"{tree}/file")
