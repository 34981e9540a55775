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

@contextlib.contextmanager
def stopped(pid: int):
    """A call that reached the mount meanwhile would hang."""
    os.kill(pid, signal.SIGSTOP)
    eventually(lambda: all(b") T " in read(f"/proc/{pid}/task/{it}/stat") for it in os.listdir(f"/proc/{pid}/task")))
    try:
        signal.alarm(30)
        yield
    finally:
        signal.alarm(0), os.kill(pid, signal.SIGCONT)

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

/// Runs with `mount` as the id of `a`'s process.
fn check_with_id(own: &str, script: &str) {
    let machine = Machine::up(ONE_REGION, &[own, "b"]);
    let mount = machine.mounts[0].process.id();
    machine.python_with(HELPERS, &format!("\n        mount = {mount}{script}"));
}

#[test]
fn the_kernel_answers_a_warm_stat_by_itself_and_a_listing_warms_its_files() {
    let script = r#"
        os.makedirs("b/d/e/sub"), os.symlink("0", "b/d/e/link"), os.chmod("b/d", 0o750)
        [write(f"b/d/e/{number}", b"x" * number) for number in range(1500)]
        show = lambda it: (it[:2], it[3:], it.st_ctime_ns)
        listing = lambda top: [(it.name, it.inode(), it.is_dir()) for it in os.scandir(f"{top}/d/e")]
        stats = lambda top, *names: [show(os.lstat(f"{top}/d/e/{it}")) for it in names]
        wanted = stats("b", "sub", *range(1500))
        [stats("a", "sub") for _ in range(3)]
        assert listing("a") == listing("b") and stats("a", "link") == stats("b", "link")
        with stopped(mount):
            assert stats("a", "sub", *range(1500)) == wanted
    "#;
    check_with_id("a --cache 1h", script);
}

#[test]
fn absences_listings_links_and_opens_are_current() {
    let script = r#"
        os.mkdir("b/d")
        for n in range(20):
            assert not exists(f"a/d/new{n}")
            write(f"b/d/new{n}", b"x")
            assert exists(f"a/d/new{n}") and f"new{n}" in os.listdir("a/d")
            write("b/d/tmp", bytes([n]) * 2000), os.rename("b/d/tmp", "b/d/latest")
            assert read("a/d/latest") == bytes([n]) * 2000 and os.stat("a/d/latest")[:2] == os.stat("b/d/latest")[:2]
            os.symlink(f"new{n}", "b/d/tmp"), os.rename("b/d/tmp", "b/d/link")
            assert os.readlink("a/d/link") == f"new{n}"
            with open("b/d/log", "ab") as log:
                log.write(b"x")
            assert len(read("a/d/log")) == n + 1
            os.chmod(f"b/d/new{n}", 0o600)
            with open(f"a/d/new{n}") as file:
                assert os.fstat(file.fileno()).st_mode & 0o777 == 0o600
        # None of these calls ends in a request that would tell the mount so.
        def fail_to_create() -> None:
            with raises(errno.EEXIST):
                create("a/d/f", os.O_EXCL)
        def fail_to_open() -> None:
            os.stat("a/d/gone"), os.unlink("b/d/gone")
            with raises(errno.ENOENT):
                read("a/d/gone")
        for n, earlier in enumerate([lambda: None, lambda: os.open("a/d/f", os.O_PATH), fail_to_create, fail_to_open]):
            write("b/d/gone", b""), write("a/d/f", b"old"), os.stat("a/d/f"), earlier()
            write("b/d/f", b"new %d" % n)
            assert read("a/d/f") == b"new %d" % n, n
        os.stat("a/d/f"), os.unlink("b/d/f"), write("a/d/f", b"made anew")
        os.stat("a/d/f"), write("b/d/f", b"theirs"), os.truncate("a/d/f", 3)
        assert read("b/d/f") == b"the" and os.stat("a/d/f").st_size == 3
    "#;
    check("b", script);
}

#[test]
fn an_open_file_keeps_its_version_and_shows_appends() {
    let script = r#"
        write("b/f", b"1"), os.stat("a/f")
        fd = os.open("a/f", os.O_RDONLY)
        for top, byte in ("b", b"2"), ("a", b"3"), ("a", b"4"), ("b", b"5"):
            os.read(fd, 10), os.fstat(fd)
            with open(f"{top}/f", "ab") as file:
                file.write(byte)
            if top == "b":
                eventually(lambda: os.fstat(fd).st_size == int(byte))
            assert os.read(fd, 10) == byte, byte
        write("b/g", b"old"), os.stat("a/g")
        fd = os.open("a/g", os.O_RDONLY)
        write("b/g", b"rewritten")
        assert read(f"/proc/self/fd/{fd}") == b"old" and read("a/g") == b"rewritten" and os.read(fd, 10) == b"old"
    "#;
    check("b", script);
}

/// The kernel checks no permissions there.
#[test]
fn a_mount_with_one_users_credential_keeps_names_too() {
    let mut machine = Machine::up(ONE_REGION, &["b"]);
    machine.bash("$TIDEWATER issue tw user:1001:1001 user.toml; chmod 777 b");
    machine.mount("a --cache 1h --cluster user.toml");
    let script = r#"
        os.makedirs("a/d/e"), write("a/d/e/f", b"old"), write("b/d/e/closed", b""), os.chmod("b/d/e/closed", 0o600)
        wanted = [os.stat(f"b/{it}") for it in ("d/e", "d/e/f")]
        look = lambda: [os.stat(f"a/{it}") for it in ("d/e", "d/e/f")]
        look(), os.listdir("a/d/e"), look()
        with stopped(mount):
            assert [it[:2] for it in look()] == [it[:2] for it in wanted]
        with raises(errno.EACCES):
            read("a/d/e/closed")
        write("b/d/e/f", b"newer"), os.chmod("b/d/e/closed", 0o644)
        assert read("a/d/e/f") == b"newer" and read("a/d/e/closed") == b""
        os.truncate("a/d/e/f", 1)
        assert os.stat("a/d/e/f").st_size == 1
    "#;
    let mount = machine.mounts[1].process.id();
    if is_root() {
        machine.python_with(HELPERS, &format!("\n        mount = {mount}{script}"));
    }
}

/// The kernel then asks for attributes in the middle of each walk, and of an `exec`.
#[test]
fn all_works_when_every_lifetime_has_run_out() {
    let script = r#"
        os.makedirs("a/d/e"), shutil.copy("/bin/sh", "a/d/e/sh"), write("a/d/e/job", b'#!a/d/e/sh\nexit 7')
        os.chmod("a/d/e/job", 0o755)
        for _ in range(5):
            assert subprocess.run(["a/d/e/job"], timeout=60).returncode == 7
            subprocess.run("echo 1 > f; echo 2 >> f; mv f ../g; cat ../g > h; rm ../g", shell=True, cwd="a/d/e", check=True)
            assert read("a/d/e/h") == b"1\n2\n"
    "#;
    Machine::up(ONE_REGION, &["a --cache 1ms"]).python_with(HELPERS, script);
}

#[test]
fn a_read_only_mount_can_keep_absences_listings_and_opens() {
    let script = r#"
        os.makedirs("b/d/sub"), write("b/d/f", b"abc")
        look = lambda: (os.listdir("a/d"), read("a/d/f"), exists("a/d/no"), os.stat("a/d/f").st_size)
        assert [look() for _ in range(3)] == [(["f", "sub"], b"abc", False, 3)] * 3
        with stopped(mount):
            assert not exists("a/d/no")
        [os.kill(it["pid"], signal.SIGKILL) for it in nodes()]
        assert look() == (["f", "sub"], b"abc", False, 3)
    "#;
    check_with_id("a --read-only --cache 1h --cache-all", script);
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
            # The time counts from the kernel's receipt, which the poller may have put off, and in ticks of up to 10 ms.
            time.sleep(0.32)
            assert look("a") == look("b"), change
    "#;
    for own in ["a --cache 300ms", "a --cache 300ms --read-only --cache-all"] {
        Machine::up(ONE_REGION, &[own, "b"]).python_with(HELPERS, script);
    }
}

#[test]
fn a_mount_sees_its_own_changes_at_once() {
    let script = r#"
        def look(top: str) -> list:
            paths = [f"{top}/{it}" for it in ("d", "d/f", "d/g", "e", "e/g")]
            stats = [exists(it) and (os.stat(it)[:2], os.stat(it)[3:7], os.stat(it).st_mtime_ns) for it in paths]
            return stats, [os.listdir(it) if os.path.isdir(it) else read(it) for it in paths if exists(it)]
        changes = "mkdir d, echo 1 > d/f, echo 22 > d/f, echo 3 >> d/f, chmod 600 d/f, touch -d 2001-01-01 d/f d, truncate -s 1 d/f"
        for change in f"{changes}, ln d/f d/g, chmod 640 d/g, rm d/g, mv d/f d/g, ln -s g d/f, echo 4 > d/t; mv d/t d/g, mv d e, rm e/g, rm -r e".split(", "):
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
            shell("echo wrong >> a/stage/f"),
        ]
        look = lambda: [(it, os.stat(it).st_ctime_ns, os.stat(it).st_mode) for it in ("b/pub", "b/pub/f", "b/pub/sub")]
        for number, stale_write in enumerate(writes):
            os.mkdir("a/stage"), os.mkdir("a/stage/sub"), write("a/stage/f", b"right"), write("a/x", b"wrong")
            with polled("a/stage/f", "a/stage/new", "a/stage/sub"):
                os.rename("b/stage", "b/pub")
                before = look()
                assert exists("a/stage/f"), "the cache has kept nothing"
                with contextlib.suppress(OSError):
                    stale_write()
            assert look() == before and read("b/pub/f") == b"right", number
            shutil.rmtree("b/pub")
"#;

#[test]
fn no_write_of_a_name_or_of_bytes_goes_by_a_whole_path_that_is_stale() {
    check("b", STALE_PATHS);
}

#[test]
fn a_rename_does_not_take_a_stale_name_along() {
    let script = r#"
        os.mkdir("b/d"), write("b/f", b"old")
        [(os.stat("a/d"), os.stat("a/f")) for _ in range(3)]
        os.rename("b/d", "b/moved"), os.mkdir("b/d"), write("b/d/x", b""), write("b/f", b"longer")
        os.rename("a/d", "a/e"), os.rename("a/f", "a/g")
        assert os.listdir("a/e") == ["x"] and os.stat("a/g").st_size == 6
    "#;
    check("b", script);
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
                count = len(read(f"{top}/counter"))
                assert len(read(f"{top}/sub/copy")) == count and exists(f"{top}/{count}")
                assert not exists(f"{top}/{count + 2}") and str(count) in os.listdir(top)
                write(f"{top}/counter", bytes(count + 1)), os.rename(f"{top}/{count}", f"{top}/{count + 1}")
                write(f"{top}/sub/copy", bytes(count + 1))
        def warm(top: str) -> str:
            time.sleep(0.3)
            [exists(f"{top}/{it}") for it in ("counter", "sub/copy") * 3]
            return top
        for number, lock in enumerate(kinds):
            os.makedirs(f"a/{number}/sub")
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
        os.chmod("b/open/f", 0o600)
        with raises(errno.EACCES):
            bob("read('a/open/f')")
        os.chmod("b/open/private", 0o644)
        assert bob("read('a/open/private')") == b"secret"
        alice("os.rename('a/open/f', 'a/closed/g')"), is_refused("a/closed/g")
        warm("a/open/sub/f"), alice("os.rename('a/open/sub', 'a/closed/moved')"), is_refused("a/closed/moved/f")
        time.sleep(0.3), warm(*paths[4:]), alice("os.chmod('a/later', 0o750)"), is_refused(*paths[4:])
    "#;
    if is_root() {
        check("b", script);
    }
}
