//! `--cache`: never older than it says, and never behind the mount's own changes, its locks or a user's rights.
//!
//! A cache of an hour outlasts any test, so whatever such a mount shows is not the luck of a lifetime that ran out.

use super::{Machine, ONE_REGION, is_root};

fn cached(time: &str) -> Machine {
    Machine::up(ONE_REGION, &[&format!("a --cache {time}"), "b"])
}

/// Defines `view`, which is all that can be seen of a directory, and `paused`.
const HELPERS: &str = r#"
        def view(top, names=("f", "g", "new", "link", "sub", "sub/f", "moved", "moved/f")):
            def look(path):
                try:
                    it = os.lstat(path)
                except FileNotFoundError:
                    return None
                kind = it.st_mode >> 12
                inside = os.readlink(path) if kind == 10 else sorted(os.listdir(path)) if kind == 4 else read(path)
                return it.st_ino, it.st_mode, it.st_size, it.st_nlink, it.st_mtime_ns, inside

            rows = sorted((it.name, it.inode()) for it in os.scandir(top))
            return rows, {name: look(f"{top}/{name}") for name in (".", *names)}

        def changes(top):
            yield os.mkdir(f"{top}/sub")
            yield write(f"{top}/f", b"first"), write(f"{top}/sub/f", b"below")
            yield write(f"{top}/f", b"other")
            with open(f"{top}/f", "ab") as log:
                log.write(b"more")
            yield
            yield os.truncate(f"{top}/f", 2)
            yield os.chmod(f"{top}/f", 0o600), os.chmod(f"{top}/sub", 0o750), os.utime(f"{top}/f", (1, 2))
            yield os.symlink("f", f"{top}/link"), os.rename(f"{top}/f", f"{top}/g")
            yield write(f"{top}/new", b"newer"), os.rename(f"{top}/new", f"{top}/g")
            yield os.rename(f"{top}/sub", f"{top}/moved")
            yield os.unlink(f"{top}/g"), os.unlink(f"{top}/link"), os.unlink(f"{top}/moved/f")
            yield os.rmdir(f"{top}/moved")

        @contextlib.contextmanager
        def paused(pids):
            try:
                yield [os.kill(pid, signal.SIGSTOP) for pid in pids]
            finally:
                [os.kill(pid, signal.SIGCONT) for pid in pids]
"#;

#[test]
fn what_is_kept_is_served_without_the_cluster() {
    cached("1h --timeout 2s").python(&format!(
        r#"{HELPERS}
        os.makedirs("b/d/sub"), write("b/d/f", noise(1, 100_000)), os.mkdir("b/many")
        for number in range(40):
            write(f"b/many/{{number}}", b"x" * number)
        before, names = view("a/d"), os.listdir("a/many")
        with paused([node["pid"] for node in nodes()]):
            assert view("a/d") == before and not exists("a/many/never-asked-for")
            assert all(os.stat(f"a/many/{{name}}").st_size == int(name) for name in names)
        "#
    ));
}

#[test]
fn a_mount_shows_its_own_changes_at_once() {
    cached("1h").python(&format!(
        r#"{HELPERS}
        def glance():
            with contextlib.suppress(FileNotFoundError):
                view("a/d")

        def change():
            for round in range(3):
                for step, _ in enumerate(changes("a/d")):
                    assert view("a/d") == view("b/d"), (round, step, view("a/d"), view("b/d"))

        # A close changes its directory, and an append what a reader sees, and the kernel knows of neither.
        os.mkdir("a/e")
        fd = create("a/e/log")
        os.stat("a/e"), os.close(fd)
        assert os.stat("a/e").st_mtime_ns == os.stat("b/e").st_mtime_ns
        reader = os.open("a/e/log", os.O_RDONLY)
        with open("a/e/log", "ab") as log:
            log.write(b"line")
        assert os.fstat(reader).st_size == 4

        # Strangers keep the cache full, and race with each change.
        os.mkdir("a/d")
        strangers = [fork(lambda: any(iter(glance, 0))) for _ in range(2)]
        change()
        assert all(os.waitpid(pid, os.WNOHANG)[0] == 0 for pid in strangers)
        "#
    ));
}

#[test]
fn only_a_writer_sees_its_draft_whatever_others_have_looked_at() {
    cached("1h").python(
        r#"
        writer, stranger = Process(), Process()
        write("a/old", b"saved"), read("a/old"), exists("a/new"), os.listdir("a")
        writer("fds = [create('a/old'), create('a/new')]; [os.write(fd, b'unsaved') for fd in fds]")
        for _ in range(2):
            assert stranger("os.listdir('a'), read('a/old'), exists('a/new')") == (["old"], b"saved", False)
            assert writer("sorted(os.listdir('a')), read('a/old'), read('a/new')") == (["new", "old"], b"unsaved", b"unsaved")
        writer("[os.close(fd) for fd in fds]")
        assert stranger("sorted(os.listdir('a')), read('a/old'), read('a/new')") == (["new", "old"], b"unsaved", b"unsaved")
        "#,
    );
}

/// The kernel then has two inodes for the directory, and keeps names under each.
#[test]
fn own_changes_show_by_both_paths_to_a_directory_that_another_mount_has_moved() {
    cached("1h").python(&format!(
        r#"{HELPERS}
        os.makedirs("b/x/old"), os.mkdir("b/y")
        view("a/x/old"), os.rename("b/x/old", "b/y/new")
        for step, _ in enumerate(changes("a/y/new")):
            assert view("a/x/old") == view("a/y/new") == view("b/y/new"), step
        "#
    ));
}

/// The kernel counts a lifetime from when the caller takes the answer in, so the wait counts from then too.
#[test]
fn another_mounts_changes_show_once_the_time_is_up() {
    cached("250ms").python(&format!(
        r#"{HELPERS}
        os.mkdir("b/d"), view("a/d")
        for step, _ in enumerate(changes("b/d")):
            time.sleep(0.25)
            assert view("a/d") == view("b/d"), (step, view("a/d"), view("b/d"))
            time.sleep(0.25), view("a/d")
        "#
    ));
}

/// The mount is paused while its answers wait in its sockets, and the other mount changes what they say.
#[test]
fn a_slow_answer_is_kept_only_for_what_is_left_of_its_time() {
    let machine = Machine::up(ONE_REGION, &["a --cache 2s --no-prefetch", "b"]);
    let mount = machine.mounts[0].process.id();
    machine.python(&format!(
        r#"{HELPERS}
        for name in "pqrs":
            os.mkdir(f"b/{{name}}"), write(f"b/{{name}}/f", b"x")
        p, q, r, s = [os.open(f"a/{{name}}", os.O_RDONLY) for name in "pqrs"]
        has = lambda dir, name: os.access(name, os.F_OK, dir_fd=dir)
        looks = [lambda: has(p, "f"), lambda: has(q, "new"), lambda: os.listdir(r), lambda: os.stat(s).st_mode & 0o777]
        servers = [node["pid"] for node in nodes()]

        def delay():
            time.sleep(0.3)
            with paused([{mount}]):
                [os.kill(pid, signal.SIGCONT) for pid in servers]
                time.sleep(0.5)
                os.unlink("b/p/f"), write("b/q/new", b""), os.unlink("b/r/f"), os.chmod("b/s", 0o700)
                time.sleep(2)

        [os.stat(dir) for dir in (p, q, r)], os.utime(s)
        with paused(servers):
            together(delay, *looks)
        assert [look() for look in looks] == [False, True, [], 0o700]
        "#
    ));
}

#[test]
fn locks_exclude_and_their_holders_open_the_newest_files() {
    Machine::up(ONE_REGION, &["a --cache 1h", "b --cache 1h"]).python(
        r#"
        def count(mount):
            for round in range(15):
                with open(f"{mount}/locked", "r+b", buffering=0) as locked:
                    fcntl.flock(locked, fcntl.LOCK_EX)
                    number = int(locked.read())
                    assert int(read(f"{mount}/beside")) == int(read(f"{mount}/replaced")) == number
                    text = b"%d" % (number + 1)
                    os.pwrite(locked.fileno(), text, 0), write(f"{mount}/beside", text)
                    write(f"{mount}/.{mount}", text), os.rename(f"{mount}/.{mount}", f"{mount}/replaced")

        for name in "locked", "beside", "replaced":
            write(f"a/{name}", b"0")
        [join(pid) for pid in [fork(lambda: count(mount)) for mount in "aabb"]]
        assert tidewater("cat", "/locked") == b"60"

        # A descriptor that only reads follows an append at the grant, and is told of a rewrite.
        write("a/log", b"one")
        reader = os.open("b/log", os.O_RDONLY)
        assert os.pread(reader, 9, 0) == b"one"
        with open("a/log", "ab") as log:
            log.write(b"two")
        fcntl.flock(reader, fcntl.LOCK_EX)
        assert (os.fstat(reader).st_size, os.pread(reader, 9, 0)) == (6, b"onetwo")
        fcntl.flock(reader, fcntl.LOCK_UN), write("a/log", b"new"), fcntl.flock(reader, fcntl.LOCK_EX)
        with raises(errno.ESTALE):
            os.pread(reader, 9, 0)
        assert (os.stat("b/log").st_size, read("b/log")) == (3, b"new")
        "#,
    );
}

#[test]
fn a_kept_absence_lets_nobody_create_a_file_twice() {
    cached("1h").python(
        r#"
        names = "exclusive", "touched", "directory"
        assert os.listdir("a") == [] and not any(exists(f"a/{name}") for name in names)
        write("b/touched", b"theirs")
        fd = os.open("a/touched", os.O_WRONLY | os.O_CREAT)
        os.write(fd, b"T"), os.close(fd)
        assert read("b/touched") == b"Theirs"

        assert os.listdir("a") == ["touched"]
        os.mkdir("b/directory"), os.makedirs("a/directory", exist_ok=True)
        os.listdir("a"), write("b/exclusive", b"theirs")
        with raises(errno.EEXIST):
            create("a/exclusive", os.O_EXCL)
        assert read("a/exclusive") == b"theirs"
        "#,
    );
}

#[test]
fn a_snapshot_looks_the_same_with_a_cache() {
    cached("1h").python(&format!(
        r#"{HELPERS}
        os.makedirs("b/d/sub"), write("b/d/f", b"x"), os.symlink("f", "b/d/link")
        tidewater("snapshot", "create", "/d", "s")
        for _ in range(2):
            assert view("a/.snapshots/s") == view("b/.snapshots/s") and os.listdir("a/.snapshots") == ["s"]
        "#
    ));
}

#[test]
fn what_one_user_has_looked_at_is_no_more_open_to_another() {
    if !is_root() {
        return;
    }
    cached("1h").bash(
        r#"
        as() { who=$1; shift; setpriv --reuid ${who%:*} --regid ${who%:*} --groups ${who#*:} sh -c "$*"; }
        alice=1001:500 bob=1002:500 eve=1003:501
        mkdir -m 2770 b/team; chgrp 500 b/team; mkdir -m 755 b/team/open; echo plan > b/team/open/f
        echo secret > b/own; chown 1001 b/own; chmod 600 b/own
        [ "$(as $bob 'ls -lR a/team > /dev/null; test ! -e a/team/absent; cat a/team/open/f')" = plan ]
        for command in 'cat a/team/open/f' 'stat a/team/open/f' 'stat a/team/absent' 'ls a/team' 'cat a/own'; do
            fails 'Permission denied' as $eve "$command"
        done
        as $eve 'ls -l a; stat a/own'; [ "$(as $alice cat a/own)" = secret ]
        fails 'Permission denied' as $eve cat a/own
        chmod 700 a/team; fails 'Permission denied' as $bob cat a/team/open/f
        "#,
    );
}
