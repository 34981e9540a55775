//! `mount --cache`. The time is an hour wherever a test needs an answer to stay.

use super::{Machine, ONE_REGION, is_root};

const HELPERS: &str = r#"
import shutil
os.umask(0o022)

@contextlib.contextmanager
def polled(*paths: str):
    """Another process keeps looking up `paths`."""
    def poll() -> None:
        while True:
            [exists(path) for path in paths], time.sleep(0.001)
    [exists(path) for path in paths * 3]
    pid = fork(poll)
    time.sleep(0.4)
    yield
    os.kill(pid, signal.SIGKILL), join(pid, -signal.SIGKILL)

def user(uid: int) -> Process:
    process = Process()
    process(f"os.setgroups([]); os.setgid({uid}); os.setuid({uid})")
    return process
"#;

/// Runs with a mount `a` that sees its callers' paths, and with one that does not.
fn check(other: &str, script: &str) {
    for own in ["a --cache 1h", "a --cache 1h --no-prefetch"] {
        Machine::up(ONE_REGION, &[own, other]).python_with(HELPERS, script);
    }
}

#[test]
fn warm_reads_ask_no_node_and_a_listing_answers_for_its_files() {
    let machine = Machine::up(ONE_REGION, &["a --cache 1h", "b"]);
    let script = r#"
        os.makedirs("b/d/sub"), os.symlink("0", "b/d/link"), os.mkfifo("b/d/pipe")
        [write(f"b/d/{number}", b"x" * number) for number in range(60)]
        def look(top: str) -> list:
            found = [(it.name, it.inode(), it.is_dir(), os.lstat(it.path)) for it in os.scandir(f"{top}/d")]
            return [(*it[:3], it[3][:2], it[3][3:], it[3].st_ctime_ns) for it in found], read(f"{top}/d/7"), exists(f"{top}/d/no")
        os.makedirs("b/e"), write("b/e/f", b"abc")
        wanted = look("b")
        assert [look("a"), look("a")] == [wanted] * 2
        fd = os.open("a/e", os.O_RDONLY)
        assert os.listdir(fd) == ["f"]
        [os.kill(it["pid"], signal.SIGKILL) for it in nodes()]
        assert look("a") == wanted
        assert os.stat("f", dir_fd=fd).st_size == 3
        os.kill(mount, signal.SIGKILL)
        eventually(lambda: subprocess.run(["stat", "-f", "a"], capture_output=True).returncode)
        # The kernel has been lent nothing by which it could resolve a write's path.
        try:
            raise AssertionError(os.stat("f", dir_fd=fd))
        except OSError as error:
            assert error.errno == errno.ENOTCONN, error
    "#;
    let mount = machine.mounts[0].process.id();
    machine.python_with(HELPERS, &format!("\n        mount = {mount}{script}"));
}

#[test]
fn no_read_is_older_than_the_time() {
    let script = r#"
        def look(top: str) -> tuple:
            names = os.listdir(f"{top}/d")
            return names, [(os.stat(f"{top}/d/{it}")[:2], read(f"{top}/d/{it}")) for it in names], exists(f"{top}/d/g")
        os.mkdir("b/d"), write("b/d/f", b"1")
        for change in "echo 22 > d/f", "echo 3 >> d/f", "chmod 600 d/f", "mv d/f d/g", "mv d old; mkdir d":
            with polled("a/d/f", "a/d/g"):
                look("a")
                subprocess.run(change, shell=True, cwd="b", check=True)
                time.sleep(0.3)
                assert look("a") == look("b"), change
    "#;
    Machine::up(ONE_REGION, &["a --cache 300ms", "b"]).python_with(HELPERS, script);
}

#[test]
fn a_mount_sees_its_own_changes_at_once() {
    let script = r#"
        def look(top: str) -> list:
            paths = [f"{top}/{it}" for it in ("d", "d/f", "d/g", "e", "e/g")]
            stats = [exists(it) and (os.stat(it)[:2], os.stat(it)[3:7], os.stat(it).st_mtime_ns) for it in paths]
            return stats, [os.listdir(it) if os.path.isdir(it) else read(it) for it in paths if exists(it)]
        changes = "mkdir d, echo 1 > d/f, echo 22 > d/f, echo 3 >> d/f, chmod 600 d/f, touch -d 2001-01-01 d/f d, truncate -s 1 d/f"
        for change in f"{changes}, mv d/f d/g, ln -s g d/f, echo 4 > d/t; mv d/t d/g, mv d e, rm e/g, rm -r e".split(", "):
            look("a"), look("a")
            subprocess.run(change, shell=True, cwd="a", check=True)
            assert look("a") == look("b"), (change, look("a"), look("b"))
    "#;
    check("b", script);
}

const STALE_PATHS: &str = r#"
        shell = lambda line: lambda: subprocess.run(line, shell=True, capture_output=True)
        writes = [
            lambda: os.unlink("a/stage/f"), lambda: os.rename("a/stage/f", "a/taken"), lambda: os.rename("a/x", "a/stage/f"),
            lambda: write("a/stage/f", b"wrong"), lambda: write("a/stage/new", b"wrong"), lambda: os.truncate("a/stage/f", 1),
            lambda: os.close(create("a/stage/new", os.O_EXCL)), lambda: os.mkdir("a/stage/new"), lambda: os.rmdir("a/stage/sub"),
            lambda: os.chmod("a/stage/f", 0), lambda: os.chmod("a/stage", 0), lambda: os.setxattr("a/stage/f", "user.k", b"v"),
            shell("echo wrong >> a/stage/f"), shell("rm -r a/stage"), shell("cd a/stage && rm f"), shell("mv a/x a/stage/"),
            shell("cp a/x a/stage/"), lambda: shutil.rmtree("a/stage"),
        ]
        look = lambda: [(it, os.stat(it).st_ctime_ns, os.stat(it).st_mode) for it in ("b/pub", "b/pub/f", "b/pub/sub")]
        for number, stale_write in enumerate(writes):
            os.makedirs("a/stage/sub"), write("a/stage/f", b"right"), write("a/x", b"wrong")
            with polled("a/stage/f", "a/stage/new", "a/stage/sub"):
                os.rename("b/stage", "b/pub")
                before = look()
                assert exists("a/stage/f"), "the cache has kept nothing"
                with contextlib.suppress(OSError):
                    stale_write()
            assert look() == before and read("b/pub/f") == b"right", number
            shutil.rmtree("b/pub"), os.mkdir("a/lock"), os.rmdir("a/lock")
"#;

#[test]
fn no_write_goes_by_a_stale_path() {
    check("b", STALE_PATHS);
}

#[test]
fn nor_back_up_from_a_stale_directory() {
    let script = r#"
        def after_entering(_: str) -> None:
            Process()("os.chdir('a/d/..'); os.unlink('f')")
        os.symlink("d/..", "a/link")
        for stale_write in [
            os.unlink, lambda path: write(path, b""), lambda path: write(path + "2", b""), lambda path: create(path + "2", 0),
            lambda path: os.chmod(path, 0), lambda _: os.unlink("a/link/f"), after_entering,
        ]:
            os.mkdir("a/d"), write("a/f", b"right")
            with polled("a/d/../f"):
                os.rmdir("b/d")
                with raises(errno.ENOENT):
                    stale_write("a/d/../f")
            assert os.listdir("b") == ["f", "link"] and read("b/f") == b"right"
    "#;
    check("b", script);
}

#[test]
fn a_rename_whose_kept_source_has_gone_does_not_blame_its_target() {
    let script = r#"
        def without_replacing(source: str, target: str) -> None:
            assert ctypes.CDLL(None, use_errno=True).renameat2(-100, source.encode(), -100, target.encode(), 1) < 0
            raise OSError(ctypes.get_errno(), target)
        os.mkdir("b/in"), os.mkdir("b/out")
        for name, new_name, make, rename in [
            ("p", "q", os.mkdir, os.rename), ("r", "r", os.mkdir, os.rename),
            ("s", "t", os.mknod, without_replacing), ("u", "u", os.mknod, without_replacing),
        ]:
            write(f"a/in/{name}", b"")
            with polled(f"a/in/{name}"):
                os.unlink(f"b/in/{name}"), make(f"b/out/{new_name}")
                with raises(errno.ENOENT):
                    rename(f"a/in/{name}", f"a/out/{new_name}")
    "#;
    Machine::up(ONE_REGION, &["a --cache 1h", "b"]).python_with(HELPERS, script);
}

#[test]
fn nor_from_another_region() {
    let mounts = ["a --cache 1h --region west", "b --region east"];
    Machine::up("--regions 2 --storage-nodes 3 --shards 4 --rtt 10", &mounts)
        .python_with(HELPERS, STALE_PATHS);
}

#[test]
fn a_write_goes_where_its_path_leads_now_or_to_its_working_directory() {
    let script = r#"
        os.mkdir("a/d"), os.mkdir("a/v1"), os.mkdir("a/v2"), os.symlink("v1", "a/current"), write("a/d/f", b"old")
        worker = Process()
        worker("os.chdir('a/d'); fd = os.open('f', os.O_RDONLY)")
        with polled("a/d/f", "a/d/log", "a/current/f"):
            os.rename("b/d", "b/moved"), os.mkdir("b/d"), write("b/d/log", b"theirs")
            with open("a/d/log", "ab") as file:
                file.write(b", ours")
            write("a/d/f", b"new")
            os.unlink("b/current"), os.symlink("v2", "b/current")
            write("a/current/f", b"new")
        os.makedirs("a/v2/s/t"), write("a/v2/s/t/f", b"")
        with polled("a/current/s/t/f"):
            os.unlink("b/current"), subprocess.run(["rm", "-rf", "a/current/s"])
        assert exists("b/v2/s/t/f")
        assert [read(f"b/{it}") for it in ("d/log", "d/f", "moved/f", "v2/f")] == [b"theirs, ours", b"new", b"old", b"new"]
        worker("os.fchmod(fd, 0o600); subprocess.run('mkdir s && echo 1 > s/g && echo 2 >> s/g && mv s/g h && rm -r s f', shell=True, check=True)")
        assert os.listdir("b/moved") == ["h"] and not os.listdir("b/v1")
    "#;
    check("b", script);
}

#[test]
fn every_kind_of_lock_shows_what_its_last_holder_left() {
    let script = r#"
        def by_name(make, remove):
            @contextlib.contextmanager
            def lock(path: str):
                while True:
                    with contextlib.suppress(FileExistsError):
                        make(path)
                        break
                yield
                remove(path)
            return lock
        def by_call(take):
            @contextlib.contextmanager
            def lock(path: str):
                with open(f"{path}-file", "r+") as file:
                    take(file, fcntl.LOCK_EX)
                    yield
            return lock
        kinds = [
            by_name(os.mkdir, os.rmdir), by_name(lambda path: os.close(create(path, os.O_EXCL)), os.unlink),
            by_name(lambda path: os.symlink("me", path), os.unlink), by_call(fcntl.flock), by_call(fcntl.lockf),
        ]
        def add(top: str, lock) -> None:
            with lock(f"{top}/lock"):
                count = os.stat(f"{top}/counter").st_size
                assert len(read(f"{top}/counter")) == len(read(f"{top}/sub/copy")) == count and exists(f"{top}/{count}")
                assert not exists(f"{top}/{count + 2}") and str(count) in os.listdir(top)
                write(f"{top}/counter", bytes(count + 1)), os.rename(f"{top}/{count}", f"{top}/{count + 1}")
                os.rename(f"{top}/sub", f"{top}/t"), os.rename(f"{top}/spare", f"{top}/sub"), os.rename(f"{top}/t", f"{top}/spare")
                write(f"{top}/sub/copy", bytes(count + 1))
        def warm(top: str) -> str:
            time.sleep(0.3)
            [exists(f"{top}/{it}") for it in ("counter", "sub/copy") * 3]
            return top
        for number, lock in enumerate(kinds):
            os.makedirs(f"a/{number}/sub"), os.mkdir(f"a/{number}/spare")
            [write(f"a/{number}/{it}", b"") for it in ("counter", "sub/copy", "0", "lock-file")]
            [add(warm(f"{mount}/{number}"), lock) for mount in "ab" * 2]
            with polled(*[f"{it}/{number}/{name}" for it in "ab" for name in ("counter", "20")]):
                for pid in [fork(lambda: [add(f"{mount}/{number}", lock) for _ in range(8)]) for mount in "ab"]:
                    join(pid)
            assert len(tidewater("cat", f"/{number}/counter")) == 20
    "#;
    check("b --cache 1h", script);
}

#[test]
fn nobody_gets_past_a_closed_directory_by_what_another_has_cached() {
    let script = r#"
        os.chmod("a", 0o1777)
        alice, bob = user(1001), user(1002)
        alice("os.makedirs('a/closed/sub'); os.makedirs('a/open/sub'); os.makedirs('a/later/sub'); os.chmod('a/closed', 0o700)")
        paths = [f"a/{top}/{name}" for top in ("closed", "open", "later") for name in ("f", "sub/f")]
        alice(f"[write(it, b'secret') for it in {paths} + ['a/open/private']]; os.chmod('a/open/private', 0o600)")
        def is_refused(*paths: str) -> None:
            for path in paths:
                for call in "os.stat({!r})", "read({!r})", "os.listdir(os.path.dirname({!r}))", "os.stat({!r} + '-absent')":
                    for _ in range(2):
                        with raises(errno.EACCES):
                            bob(call.format(path))
                        warm(path)
        warm = lambda *paths: alice(f"[(os.listdir(os.path.dirname(it)), read(it), exists(it + '-absent')) for it in {paths} * 3]")
        time.sleep(0.3), warm(*paths), is_refused("a/closed/f", "a/closed/sub/f")
        for _ in range(2):
            bob("os.listdir('a/open'); os.stat('a/open/private'); os.listxattr('a/open/private')")
            with raises(errno.EACCES):
                bob("read('a/open/private')")
            assert alice("read('a/open/private')") == bob("read('a/open/f')") == b"secret"
        alice("os.rename('a/open/f', 'a/closed/g')"), is_refused("a/closed/g")
        warm("a/open/sub/f"), alice("os.rename('a/open/sub', 'a/closed/moved')"), is_refused("a/closed/moved/f")
        time.sleep(0.3), warm(*paths[4:]), alice("os.chmod('a/later', 0o750)"), is_refused(*paths[4:])
    "#;
    if is_root() {
        check("b", script);
    }
}
