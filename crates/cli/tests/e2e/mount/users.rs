//! Permissions, and the rest of POSIX.

use super::{Machine, is_root};

#[test]
fn each_caller_has_its_own_rights() {
    if !is_root() {
        return;
    }
    Machine::new().bash(
        r#"
        as() { who=$1; shift; setpriv --reuid ${who%:*} --regid ${who%:*} --groups ${who#*:} sh -c "$*"; }
        alice=1001:500 bob=1002:500 eve=1003:501
        mkdir -m 2770 a/team; chgrp 500 a/team
        as $alice 'umask 027; echo plan > a/team/f; cp /bin/true a/team/run; chmod 710 a/team/run'
        [ "$(stat -c '%u %g %a' b/team/f)" = '1001 500 640' ]
        [ "$(as $bob cat b/team/f)" = plan ]; as $bob b/team/run
        for command in 'cat b/team/f' 'ls b/team' 'touch b/team/g' 'ls -d b/team/f'; do
            fails 'Permission denied' as $eve "$command"
        done
        fails 'Permission denied' as $bob 'echo mine > b/team/f'
        fails 'Permission denied' as $bob cat b/team/run
        fails 'not permitted' as $bob chmod 666 b/team/f

        # What one user has read is in the page cache, and the mount still asks who is reading.
        chmod 600 a/team/f; fails 'Permission denied' as $bob cat b/team/f
        echo new > a/team/f; [ "$(stat -c '%u %g %a' b/team/f)" = '1001 500 600' ]

        # The root is sticky, for files that are not saved yet too.
        exec 3> a/draft; chmod 600 a/draft
        fails 'Permission denied' as $eve cat a/draft
        for command in 'rm -f a/draft' 'mv a/draft a/stolen' 'chmod 666 a/draft'; do
            fails 'not permitted' as $eve "$command"
        done
        chown 1003 a/draft; exec 3>&-; [ "$(stat -c %u b/draft)" = 1003 ]

        # Writing to a file takes the right to write to it, and leaves it its owner's.
        chmod 2750 a/team; chmod 660 a/team/f
        as $bob 'echo 1 > a/team/f; echo 2 >> a/team/f'; holds b/team/f '1\n2'
        [ "$(stat -c '%u %g %a' b/team/f)" = '1001 500 660' ]
        "#,
    );
}

#[test]
fn a_file_is_saved_with_its_openers_rights_whatever_root_has_done_to_it() {
    if !is_root() {
        return;
    }
    Machine::new().python(
        r#"
        eve = Process()
        eve("os.setuid(1003)")
        for name, touch in ("mode", lambda it: os.chmod(it, 0o644)), ("times", os.utime):
            path = f"/proc/{eve.pid}/fd/" + str(eve(f"fd = create('a/{name}'); os.write(fd, b'forged'); fd"))
            touch(path), write(f"b/{name}", b"root's")
            with raises(errno.EACCES, errno.EPERM):
                eve("os.close(fd)")
            assert read(f"b/{name}") == b"root's"

        # A file that another made while this one was open is not thereby open to read.
        eve("fd = create('a/drop-box', os.O_APPEND)"), write("b/drop-box", b"secret"), os.chmod("b/drop-box", 0o622)
        with raises(errno.EACCES):
            eve("os.write(fd, b'+'); os.fsync(fd); os.pread(fd, 9, 0)")

        os.chown(f"/proc/{eve.pid}/fd/" + str(eve("fd = create('a/given'); os.write(fd, b'x'); fd")), 1004, 7)
        eve("os.close(fd)")
        assert (os.stat("b/given").st_uid, read("b/given")) == (1004, b"x")
        "#,
    );
}

#[test]
fn what_lets_more_users_in_waits_for_the_bytes_that_it_is_meant_for() {
    if !is_root() {
        return;
    }
    Machine::new().python(
        r#"
        def saved(name):
            it = json.loads(tidewater("stat", "--json", f"/{name}"))
            return it["mode"], it["uid"], it["gid"]

        def rewrite(name, mode):
            write(f"a/{name}", b"secret"), os.chmod(f"a/{name}", mode)
            fd = create(f"a/{name}")
            os.write(fd, b"public")
            return fd

        eve = Process()
        eve("os.setuid(1003)")

        fd = rewrite("mixed", 0o640)
        os.fchmod(fd, 0o604)
        assert saved("mixed") == ("0600", 0, 0) and os.stat("a/mixed").st_mode & 0o777 == 0o604
        os.close(fd)
        assert saved("mixed") == ("0604", 0, 0)

        fd = rewrite("given", 0o640)
        os.fchown(fd, 1004, 7)
        assert saved("given") == ("0640", 0, 0)
        os.close(fd)
        assert saved("given") == ("0640", 1004, 7)

        fd = rewrite("taken-back", 0o600)
        os.fchmod(fd, 0o644), os.fchown(fd, 1004, 7), os.fchmod(fd, 0o600), os.fchown(fd, 0, 0)
        os.fchmod(fd, 0o400), os.close(fd)
        assert saved("taken-back") == ("0400", 0, 0)

        fd = rewrite("closed-meanwhile", 0o644)
        os.chmod("b/closed-meanwhile", 0o600), os.fchmod(fd, 0o644)
        assert saved("closed-meanwhile")[0] == "0600"
        os.close(fd)

        # Eve's save could not give the file away, so her bytes are saved first.
        eve("write('a/hers', b'secret'); fd = create('a/hers'); os.write(fd, b'public')")
        os.chown(f"/proc/{eve.pid}/fd/{eve('fd')}", 1004, 7)
        assert saved("hers")[1] == 1004 and read("b/hers") == b"public"
        "#,
    );
}

#[test]
fn bytes_are_saved_into_no_file_that_more_users_may_read() {
    if !is_root() {
        return;
    }
    Machine::new().python(
        r#"
        os.umask(0)
        alice, eve = Process(), Process()
        alice("os.setuid(1001)"), eve("os.setuid(1003)")

        def race(name, other, modes, before_writing="None"):
            while True:
                alice(f"fd = os.open('a/{name}', os.O_RDWR | os.O_CREAT | os.O_APPEND, {modes[0]})")
                with contextlib.suppress(FileExistsError):
                    other(f"os.mknod('b/{name}', {modes[1]})")
                    break
                # A log is saved every two seconds, so hers came first, and there is no race.
                alice(f"os.unlink('a/{name}'); os.close(fd)")
            alice(f"{before_writing}; os.write(fd, b'secret'); os.close(fd)")

        for name, step in ("plain", "None"), ("locked", "fcntl.flock(fd, fcntl.LOCK_EX)"):
            with raises(errno.EACCES):
                race(name, eve, (0o600, 0o666), step)
            assert read(f"b/{name}") == b""

        race("public", eve, (0o644, 0o666))
        assert read("b/public") == b"secret"
        race("own", alice, (0o600, 0o644))
        assert (read("b/own"), os.stat("b/own").st_mode & 0o777) == (b"secret", 0o600)

        # Root makes a log for Eve, who moves Alice's file under its name.
        os.mkdir("a/logs"), alice("write('a/logs/diary', b'secret'); os.chmod('a/logs/diary', 0o600)")
        fd = create("a/logs/log", os.O_APPEND)
        os.fchown(fd, 1003, 1003), eve("os.rename('b/logs/diary', 'b/logs/log')"), os.close(fd)
        with raises(errno.EACCES):
            eve("read('b/logs/log')")

        # The file that was opened is replaced.
        os.mkdir("a/open"), alice("write('a/open/f', b''); os.chmod('a/open/f', 0o600); fd = create('a/open/f')")
        eve("write('b/open/g', b''); os.rename('b/open/g', 'b/open/f')")
        with raises(errno.EACCES, errno.EPERM, errno.ESTALE):
            alice("os.write(fd, b'secret'); os.close(fd)")
        assert read("b/open/f") == b""
        "#,
    );
}

#[test]
fn a_writers_descendants_have_only_their_own_rights_to_the_real_file() {
    if !is_root() {
        return;
    }
    Machine::new().python(
        r#"
        os.umask(0), write("a/log", b"public"), write("a/saved", b"public")
        log, kept = os.open("a/log", os.O_WRONLY | os.O_APPEND), os.open("a/saved", os.O_PATH)
        new = os.open("a/new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o666)
        eve = Process()
        eve("os.setuid(1003)")
        assert eve(f"read('/proc/self/fd/{log}')") == b"public"

        # These make no lookup.
        os.chmod("b/log", 0o600), os.chmod("b/saved", 0o600), time.sleep(0.2)
        for attempt in f"read('/proc/self/fd/{log}')", f"os.truncate('/proc/self/fd/{log}', 0)", f"read('/proc/self/fd/{kept}')":
            with raises(errno.EACCES):
                eve(attempt)

        # Root's draft would be saved into root's private file, with root's rights.
        write("b/new", b"root's"), os.chmod("b/new", 0o600)
        with contextlib.suppress(OSError):
            eve("write('a/new', b'forged')")
        with contextlib.suppress(OSError):
            os.close(new)
        assert read("b/new") != b"forged"
        "#,
    );
}

#[test]
fn pipes_and_sockets_have_permissions() {
    if !is_root() {
        return;
    }
    Machine::new().python(
        r#"
        import socket
        os.umask(0), os.mkdir("a/d")
        server = socket.socket(socket.AF_UNIX)
        server.bind("a/d/socket"), server.listen(), os.chmod("a/d/socket", 0o644)
        for name, mode in ("closed", 0o600), ("out", 0o644), ("in", 0o622), ("both", 0o666):
            os.mkfifo(f"a/d/{name}", mode)
        pipes = {name: os.open(f"a/d/{name}", os.O_RDWR | os.O_NONBLOCK) for name in ("closed", "out", "in", "both")}
        os.write(pipes["closed"], b"secret"), os.write(pipes["both"], b"news")
        eve = Process()
        eve("os.setuid(1003); pipe = lambda path, flags: os.open(path, flags | os.O_NONBLOCK)")

        for name in os.listdir("a/d"):
            assert eve(f"os.stat('a/d/{name}')") == os.stat(f"a/d/{name}")
        for name, flags in ("closed", os.O_RDONLY), ("closed", os.O_WRONLY), ("out", os.O_RDWR), ("in", os.O_RDONLY):
            with raises(errno.EACCES):
                eve(f"pipe('a/d/{name}', {flags})")
        with raises(errno.EACCES):
            eve("socket.socket(socket.AF_UNIX).connect('a/d/socket')")
        # Either could be opened again the other way.
        for name, flags in ("out", os.O_RDONLY), ("in", os.O_WRONLY):
            with raises(errno.EACCES):
                eve(f"pipe('a/d/{name}', {flags})")
        assert eve("os.read(pipe('a/d/both', os.O_RDONLY), 9)") == b"news"
        eve("os.write(pipe('a/d/both', os.O_WRONLY), b'mail')")
        assert os.read(pipes["both"], 9) == b"mail"

        # A descriptor for the path leads to neither.
        eve("again = lambda name: '/proc/self/fd/%d' % os.open(f'a/d/{name}', os.O_PATH)")
        with raises(errno.EACCES, errno.EAGAIN):
            eve("os.read(pipe(again('closed'), os.O_RDWR), 9)")
        with raises(errno.EACCES, errno.ECONNREFUSED):
            eve("socket.socket(socket.AF_UNIX).connect(again('socket'))")

        # Their owner's are undisturbed, also by a move.
        eve("os.rename('a/d/socket', 'a/d/moved'); os.unlink('a/d/in')")
        socket.socket(socket.AF_UNIX).connect("a/d/moved")
        assert os.read(os.open("a/d/closed", os.O_RDONLY | os.O_NONBLOCK), 9) == b"secret"
        "#,
    );
}

/// The kernel asks the mount for no permission before it sets a watch.
#[test]
fn nobody_watches_a_directory_that_is_closed_to_them() {
    if !is_root() {
        return;
    }
    Machine::new().python(
        r#"
        def watch(path):
            return libc.inotify_add_watch(libc.inotify_init(), path.encode(), 0xFFF) < 0 and ctypes.get_errno()

        def spy():
            os.setuid(1003)
            assert not watch("a/open")
            for name in "closed", "closed-later", "link":
                assert watch(f"a/{name}") == errno.EACCES, name
                os.stat(f"a/{name}")
            # A descriptor would let it set the watch by way of /proc, with no lookup.
            with raises(errno.EACCES):
                os.open("a/closed", os.O_PATH)
            assert read("a/search-only/f") == b"x"

        libc = ctypes.CDLL(None, use_errno=True)
        for name, mode in ("open", 0o755), ("closed", 0o700), ("closed-later", 0o755), ("search-only", 0o711):
            os.mkdir(f"a/{name}", mode), write(f"a/{name}/f", b"x")
        os.symlink("closed", "a/link"), os.chmod("b/closed-later", 0o700)
        # A mount trusts a directory's permissions for a second.
        time.sleep(1.1), join(fork(spy))
        "#,
    );
}

#[test]
fn pjdfstest() {
    if !is_root() {
        return;
    }
    let machine = Machine::new();
    std::fs::write(machine.cluster.local("pjdfstest.toml"), include_str!("pjdfstest.toml"))
        .unwrap();
    machine.bash(
        r#"
        group() { id -gn "$1"; }
        echo "dummy_auth.entries = [['nobody', '$(group nobody)'], ['daemon', '$(group daemon)']]" |
            cat - pjdfstest.toml > config.toml
        mkdir -m 755 local
        pjdfstest -c config.toml -p $PWD/a -s $PWD/local > results 2>&1 && tail -1 results ||
            { grep -A1 'FAILED\|UNEXPECTEDLY\|^Summary\|^Error' results; exit 1; }
        "#,
    );
}

/// Whoever has a file's id can read its blocks, and anyone may see its inode number.
#[test]
fn an_inode_number_gives_away_neither_a_files_id_nor_a_directorys() {
    let machine = Machine::new();
    machine.cluster.put("/f", "hush");
    machine.cluster.ok("mkdir /d");
    for name in ["f", "d"] {
        let id = machine.cluster.json(&format!("stat /{name}"))["id"].as_str().unwrap().to_owned();
        let end = &id[id.len() - 12..];
        machine.bash(&format!("n=$(stat -c %i a/{name}); [[ $(printf %016x $n) != *{end} ]]"));
    }
}

#[test]
fn a_writers_descendant_cannot_replace_its_new_file_in_a_sticky_directory() {
    if !is_root() {
        return;
    }
    Machine::new().python(
        r#"
        os.mkdir("a/open"), os.chmod("a/open", 0o777)
        kept, replaced = create("a/job"), create("a/open/job")
        os.write(kept, b"root's")
        eve = Process()
        eve("os.setuid(1003); write('a/mine', b'forged')")
        with raises(errno.EPERM):
            eve("os.rename('a/mine', 'a/job')")
        eve("os.rename('a/mine', 'a/open/job')")
        os.close(kept), os.close(replaced)
        assert (read("b/job"), read("b/open/job")) == (b"root's", b"forged")
        "#,
    );
}

#[test]
fn a_call_that_is_denied_publishes_no_half_of_anothers_file() {
    if !is_root() {
        return;
    }
    Machine::new().python(
        r#"
        os.mkdir("a/d", 0o755), write("a/d/old", b"old")
        old, new = (os.open(f"a/d/{it}", os.O_WRONLY | os.O_CREAT | os.O_TRUNC) for it in ("old", "new"))
        os.write(old, b"half"), os.write(new, b"half")
        eve = Process()
        eve("os.setuid(1003)")
        for name in "old", "new":
            for attempt in f"os.chown('a/d/{name}', 1003, -1)", f"os.rename('a/d/{name}', 'a/stolen')":
                with raises(errno.EPERM, errno.EACCES):
                    eve(attempt)
                assert (os.listdir("b/d"), read("b/d/old")) == (["old"], b"old"), attempt
        "#,
    );
}

#[test]
fn another_users_write_to_a_file_that_root_has_open_clears_its_set_id_bits() {
    if !is_root() {
        return;
    }
    Machine::new().python(
        r#"
        def mode_after(path, flags, change):
            fd = os.open(path, os.O_WRONLY | flags, 0o6777)
            os.write(fd, b"root's")
            if (child := os.fork()) == 0:
                try:
                    os.setuid(1003), change(fd, path), os._exit(0)
                finally:
                    os._exit(1)
            assert os.waitpid(child, 0)[1] == 0
            os.close(fd)
            return os.stat("b" + path[1:]).st_mode & 0o7777

        os.umask(0)
        changes = [
            (0o777, lambda fd, _: os.write(fd, b"eve's")),
            (0o777, lambda fd, _: os.ftruncate(fd, 1)),
            (0o777, lambda fd, _: os.posix_fallocate(fd, 0, 99)),
            (0o777, lambda _, path: os.truncate(path, 1)),
            (0o777, lambda _, path: os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))),
            (0o777, lambda _, path: os.write(os.open(path, os.O_WRONLY), b"eve's")),
            (0o6777, lambda _, path: read(path)),
        ]
        for n, (mode, change) in enumerate(changes):
            for flags in 0, os.O_TRUNC, os.O_APPEND, os.O_CREAT, os.O_CREAT | os.O_EXCL:
                path = f"a/{n}-{flags}"
                if not flags & os.O_CREAT:
                    write(path, b"old"), os.chmod(path, 0o6777)
                assert mode_after(path, flags, change) == mode, path
        "#,
    );
}

#[test]
fn another_users_write_clears_set_id_bits_that_roots_draft_has_not_seen() {
    if !is_root() {
        return;
    }
    Machine::new().python(
        r#"
        def eve(change):
            if (child := os.fork()) == 0:
                try:
                    os.setuid(1003), change(), os._exit(0)
                finally:
                    os._exit(1)
            assert os.waitpid(child, 0)[1] == 0

        steps = {
            "write": lambda: eve(lambda: os.write(fd, b"eve's")),
            "truncate": lambda: eve(lambda: os.ftruncate(fd, 1)),
            "allocate": lambda: eve(lambda: os.posix_fallocate(fd, 0, 99)),
            "root": lambda: os.write(fd, b"root's"),
            "sync": lambda: os.fsync(fd),
            "chown-there": lambda: os.chown(f"b/{name}", 0, 0),
            "set-there": lambda: os.chmod(f"b/{name}", 0o6755),
            "set-here": lambda: os.fchmod(fd, 0o6755),
            "plain-here": lambda: os.fchmod(fd, 0o755),
        }
        cases = {
            "set-there write": 0o755,
            "set-there truncate": 0o755,
            "set-there allocate": 0o755,
            "chown-there set-there root write root": 0o755,
            "root plain-here set-there write": 0o755,
            "root set-here write": 0o755,
            "write set-here write": 0o755,
            "write sync set-there write": 0o755,
            "set-there root": 0o6755,
            "write set-here": 0o6755,
            "write set-here root": 0o6755,
            "write sync set-there root": 0o6755,
        }
        for case, mode in cases.items():
            for flags in 0, os.O_TRUNC, os.O_APPEND:
                name = f"{case} {flags}"
                write(f"a/{name}", b"old")
                fd = os.open(f"a/{name}", os.O_WRONLY | flags)
                for step in case.split():
                    steps[step]()
                os.close(fd)
                assert os.stat(f"b/{name}").st_mode & 0o7777 == mode, name
        "#,
    );
}

#[test]
fn a_users_calls_start_no_thread_each() {
    if !is_root() {
        return;
    }
    let machine = Machine::new();
    let mount = machine.mounts[0].process.id();
    let script = r#"
        os.makedirs("a/1/2/3/4/5"), write("a/1/2/3/4/5/f", b"x")
        eve = Process()
        eve("os.setuid(1003)")
        threads = lambda: set(os.listdir(f"/proc/{mount}/task"))
        before, seen = threads(), set()
        work = lambda: eve("[os.stat('a/1/2/3/4/5/f') for _ in range(300)]")
        during(work, lambda: seen.update(threads()))
        assert len(seen - before) < 10, f"{len(seen - before)} new threads were seen"
        "#;
    machine.python(&format!("\n        mount = {mount}{script}"));
}
