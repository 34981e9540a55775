//! When a file is saved, and when it is not. What is written through `a` is checked through `b`.

use super::{Machine, ONE_REGION};

const SHELLS: [&str; 2] = ["bash", "dash"];

#[test]
fn a_close_that_returns_has_saved_the_file() {
    Machine::new().python(
        r#"
        for size in [0, 1, 1024, 1025, 4096, 2_000_000, 70_000_000]:
            name, contents = f"size-{size}", noise(size, size)
            file = open(f"a/{name}", "wb")
            file.write(contents)
            file.flush()
            assert not exists(f"b/{name}")
            file.close()
            assert read(f"b/{name}") == contents == read(f"a/{name}")
        "#,
    );
}

#[test]
fn only_its_writer_and_their_descendants_see_what_is_unsaved() {
    Machine::new().python(
        r#"
        writer = Process()
        for before, names in (None, []), (b"half", ["f"]):
            writer("fd = create('a/f'); os.write(fd, b'more' if exists('b/f') else b'half')")
            written = b"more" if before else b"half"
            assert writer("read('a/f'), subprocess.check_output(['cat', 'a/f'])") == (written, written)
            assert writer("os.listdir('a'), os.stat('a/f').st_size") == (["f"], 4)
            for mount in "ab":
                assert os.listdir(mount) == names
                assert read(f"{mount}/f") == before if before else not exists(f"{mount}/f")
            writer("os.close(fd)")
            assert read("a/f") == read("b/f") == written
        "#,
    );
}

#[test]
fn a_redirection_never_shows_an_empty_file() {
    Machine::new().python(
        r#"
        def check(mount):
            assert read(f"{mount}/f") == b"a\n"

        script = "for n in $(seq 100); do echo a > a/f; env echo a > a/f; done"
        write("a/f", b"a\n")
        for shell in "bash", "dash":
            during(lambda: subprocess.check_call([shell, "-c", script]), lambda: check("a"), lambda: check("b"))
        "#,
    );
}

#[test]
fn a_publish_is_one_save() {
    let mut machine = Machine::up(ONE_REGION, &[]);
    let address = machine.mount_with_metrics("");
    let script = r#"
        write("local", noise(1, 100_000)), os.setxattr("local", "user.tag", b"x"), os.chmod("local", 0o640)
        for n, publish in enumerate([
            "echo a > a/new", "echo b > a/new", "env echo a > a/program", "cp -a local a/copy", "touch a/empty",
        ]):
            subprocess.check_call(["bash", "-c", publish])
            assert metrics(address)("mount_saves_total") == n + 1, publish
        assert os.getxattr("a/copy", "user.tag") == b"x" and os.stat("a/copy").st_mode == 0o100640
        "#;
    machine.python(&format!("{address}{script}"));
}

#[test]
fn redirections_end_with_the_whole_contents() {
    let machine = Machine::new();
    for shell in SHELLS {
        // The second shell replaces the files of the first.
        machine.shell(
            shell,
            r#"
            echo "$0" > a/builtin; holds b/builtin "$0"
            env echo "$0" > a/program; holds b/program "$0"
            : > a/empty; holds b/empty ''
            { echo 1; env echo 2; (echo 3); echo 4 | cat; } > a/group; holds b/group '1\n2\n3\n4'
            sh -c 'echo out; echo err >&2' > a/both 2>&1; holds b/both 'out\nerr'
            echo "$0" > a/out-twice 2> a/out-twice; holds b/out-twice "$0"
            sh -c 'echo out' > a/out-twice 2> a/out-twice; holds b/out-twice out
            sh -c 'echo err >&2' > a/err-twice 2> a/err-twice; holds b/err-twice err
            sh -c 'echo 1; echo 2 >> /dev/stdout' > a/reopened; holds b/reopened '1\n2'
            sh -c 'echo 1 > /dev/stdout' > a/emptied; holds b/emptied 1
            sh -c 'echo failed; exit 3' > a/failed || holds b/failed failed
            seq 100000 > a/long; seq 100000 | cmp - b/long

            exec 3> "a/$0"
            echo 1 >&3; env echo 2 >&3; holds "b/$0" '1\n2'
            exec 4>&3 3>&-; echo 3 >&4
            exec 4>&-; holds "b/$0" '1\n2\n3'

            "$0" -c 'exec 3> a/left-open; echo "$0" >&3'; holds b/left-open "$0"
            "#,
        );
    }
}

#[test]
fn each_close_saves_for_its_own_process_whoever_else_holds_the_file() {
    Machine::new().python(
        r#"
        for round in range(50):
            with open(f"a/popen-{round}", "wb") as file:
                child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
            assert read(f"b/popen-{round}") == b""
            child.communicate(b"late")
            assert read(f"b/popen-{round}") == b"late"

        fd = create("a/forked")
        os.close(os.dup(fd))
        os.write(fd, b"1")
        join(fork(lambda: None))
        join(fork(lambda: os.close(fd)))
        join(fork(lambda: os.execvp("true", ["true"])))
        assert not exists("b/forked")
        join(fork(lambda: os.write(fd, b"2")))
        assert read("b/forked") == b"12"
        child = Process()
        os.write(fd, b"3"), os.close(fd)
        assert read("b/forked") == b"123"
        child(f"os.write({fd}, b'4')")
        assert read("b/forked") == b"123"
        child(f"os.close({fd})")
        assert read("b/forked") == b"1234"

        # The same file on another mount has the same inode number, and is not another descriptor for this one.
        other = os.open("b/forked", os.O_WRONLY)
        os.close(create("a/forked"))
        assert tidewater("get", "/forked", "-") == b""
        "#,
    );
}

#[test]
fn a_close_saves_though_a_pool_of_workers_has_inherited_the_file() {
    Machine::new().python(
        r#"
        with open("a/results", "w") as file:
            pool = multiprocessing.get_context("fork").Pool(3)
            file.write(str(pool.map(abs, [-1, -2])))
        assert read("b/results") == b"[1, 2]"
        pool.terminate()
        "#,
    );
}

#[test]
fn a_close_saves_though_idle_children_have_inherited_what_is_not_close_on_exec() {
    Machine::new().python(
        r#"
        libc, idle = ctypes.CDLL(None), ["sleep", "1000"]
        libc.fopen.restype = ctypes.c_void_p
        for name, start in [
            ("forked", lambda: fork(lambda: time.sleep(1000))),
            ("started", lambda: subprocess.Popen(idle, close_fds=False)),
        ]:
            file = ctypes.c_void_p(libc.fopen(f"a/{name}".encode(), b"w"))
            start()
            libc.fputs(b"whole", file)
            assert libc.fclose(file) == 0
            assert read(f"b/{name}") == b"whole"

        with open("a/printed", "w") as file:
            fork(lambda: time.sleep(1000))
            subprocess.run(["printf", "whole"], stdout=file)
        assert read("b/printed") == b"whole"
        "#,
    );
}

#[test]
fn a_file_that_was_begun_and_then_handed_on_is_saved_by_both() {
    let machine = Machine::new();
    machine.python(
        r#"
        for name, is_inheritable, hand_on in [
            ("passed", False, lambda fd: dict(args=["bash", "-c", f"read w; printf $w >&{fd}"], pass_fds=[fd])),
            ("output", False, lambda fd: dict(args=["cat"], stdout=fd)),
            ("inheritable", True, lambda fd: dict(args=["cat"], stdout=fd, close_fds=False)),
        ]:
            fd = create(f"a/{name}")
            os.set_inheritable(fd, is_inheritable)
            os.write(fd, b"head ")
            child = subprocess.Popen(stdin=subprocess.PIPE, **hand_on(fd))
            os.close(fd)
            assert read(f"b/{name}") == b"head "
            child.communicate(b"rest")
            assert read(f"b/{name}") == b"head rest"
        "#,
    );
    for shell in SHELLS {
        machine.shell(
            shell,
            r#"
            exec 3> a/numbered; echo 1 >&3
            { sleep 1; echo 2 >&3; } &
            exec 3>&-; wait; holds b/numbered '1\n2'

            # While the inner group runs, its shell has the file only as a close-on-exec copy.
            { echo 1; { { sleep 2; :; } > /dev/null; echo 2; } & sleep 0.2; } > a/nested
            wait; holds b/nested '1\n2'
            "#,
        );
    }
}

#[test]
fn a_file_that_was_opened_for_several_children_is_saved_by_each() {
    Machine::new().python(
        r#"
        for name, is_inheritable in [("closing", False), ("inheritable", True)]:
            fd, whole = create(f"a/{name}"), b""
            os.set_inheritable(fd, is_inheritable)
            workers = [(Process(), b"one "), (Process(), b"two")]
            os.close(fd)
            for worker, part in workers:
                assert read(f"b/{name}") == whole
                worker(f"os.write({fd}, {part}); os.close({fd})")
                whole += part
            assert read(f"b/{name}") == b"one two"
        "#,
    );
}

#[test]
fn a_checkpoint_outlives_its_job_though_a_descriptor_was_left_open() {
    Machine::new().python(
        r#"
        import tempfile
        def job():
            for step, syncs in (1, True), (2, False):
                temporary = tempfile.mkstemp(dir="a")[1]
                with open(temporary, "wb") as file:
                    file.write(noise(step, 100_000))
                    syncs and (file.flush(), os.fsync(file))
                os.replace(temporary, f"a/checkpoint-{step}")
            os.remove("a/checkpoint-1")
            for name, save in ("synced", os.fsync), ("moved", lambda _: os.rename("a/open", "a/moved")):
                fd = create("a/synced" if name == "synced" else "a/open")
                os.write(fd, b"saved"), save(fd), os.write(fd, b", and half of more")
            os.kill(os.getpid(), signal.SIGKILL)

        join(fork(job), -signal.SIGKILL)
        assert os.listdir("b") == ["checkpoint-2", "moved", "synced"]
        assert read("b/checkpoint-2") == noise(2, 100_000) and read("b/synced") == read("b/moved") == b"saved"
        "#,
    );
}

#[test]
fn a_descriptor_that_keeps_moving_is_not_missed() {
    Machine::new().python(
        r#"
        def hop(fd):
            for step in range(20):
                moved = os.dup2(fd, 100 + step % 2 * 100)
                os.close(fd)
                fd = moved
                if os.fork():
                    os._exit(0)
            os.write(fd, b"whole")
            os.close(fd)

        for round in range(20):
            # An exit closes descriptors in order, so this pipe ends after every close of the file.
            ended, low = os.pipe()
            running, _ = os.dup2(low, 300), os.close(low)
            fd = create(f"a/{round}")
            children = [fork(lambda: hop(fd)) for _ in range(2)]
            os.close(fd), os.close(running), os.read(ended, 1)
            [join(child) for child in children]
            assert read(f"b/{round}") == b"wholewhole"
        "#,
    );
}

#[test]
fn a_close_saves_while_other_threads_start_programs() {
    Machine::new().python(
        r#"
        def publish():
            for round in range(200):
                write(f"a/{round}", b"x")
                assert read(f"b/{round}") == b"x"

        start = lambda: subprocess.run(["true"], close_fds=False)
        during(publish, start, start)
        "#,
    );
}

#[test]
fn a_writer_that_exits_without_closing_has_saved_the_file() {
    Machine::new().python(
        r#"
        def among_threads():
            for _ in range(8):
                threading.Thread(target=time.sleep, args=[1000]).start()
            os.write(create("a/threads"), b"x")

        def by_exec():
            os.write(create("a/exec"), b"x")
            os.execvp("true", ["true"])

        join(fork(among_threads)), join(fork(by_exec))
        assert read("b/threads") == read("b/exec") == b"x"
        "#,
    );
}

#[test]
fn a_killed_writer_leaves_the_last_version_of_its_private_file() {
    let machine = Machine::new();
    machine.python(
        r#"
        write("a/old", b"old")
        for number in [signal.SIGKILL, signal.SIGTERM, signal.SIGABRT, signal.SIGSEGV]:
            for name, size in [("new", 0), ("new", 10), ("old", 0), ("old", 30_000_000)]:
                def die():
                    ctypes.CDLL(None).prctl(4, 0) if os.getuid() == 0 else None  # No core file.
                    threading.Thread(target=time.sleep, args=[1000]).start()
                    os.write(os.dup(create(f"a/{name}")), bytes(size))
                    os.kill(os.getpid(), number)
                    time.sleep(1000)
                join(fork(die), -number)
                assert os.listdir("a") == os.listdir("b") == ["old"]
                assert read("a/old") == read("b/old") == b"old"

        def die_updating():
            os.pwrite(os.open("a/old", os.O_RDWR), b"half", 1), os.kill(os.getpid(), signal.SIGKILL)
        join(fork(die_updating), -signal.SIGKILL)

        # Its parent has opened the file too, and is told.
        fd = create("a/old")
        join(fork(die_updating), -signal.SIGKILL)
        with raises(errno.ECANCELED):
            os.close(fd)
        assert read("b/old") == b"old"
        "#,
    );
}

#[test]
fn a_killed_program_leaves_what_it_has_printed() {
    let machine = Machine::new();
    for shell in SHELLS {
        machine.shell(
            shell,
            r#"
            echo old > a/old
            for name in "new-$0" old; do
                sh -c 'echo half; kill -9 $$' > a/$name || holds b/$name half
                sh -c 'kill -9 $$' > a/$name || holds b/$name ''
                { sh -c 'echo 1; kill $$' || true; sh -c 'echo 2; kill $$' || true; } > a/$name; holds b/$name '1\n2'
                setsid -w "$0" -c "{ echo 3; sleep 1000 & kill -9 0; } > a/$name" || true; holds b/$name 3
                timeout 2 sh -c 'echo 4; exec sleep 1000' > a/$name || holds b/$name 4
            done
            { echo 1; sh -c 'echo 2; kill $$' || true; echo 3; } > a/other; holds b/other '1\n2\n3'
            "#,
        );
    }
}

/// The kernel lets go of the half-written file only after the shell has gone on to its next command.
#[test]
fn the_shell_of_a_killed_writer_finds_the_last_version_at_once() {
    Machine::new().shell(
        "dash",
        r#"
        echo old > a/f
        for round in $(seq 300); do
            sh -c 'exec 1<> a/f; echo half; kill $$' || true
            sh -c 'exec 1<> a/f; echo half; kill $$' || read line < a/f
            [ $line = old ]
        done
        "#,
    );
}

#[test]
fn a_redirection_is_saved_while_it_grows_and_a_private_file_is_not() {
    Machine::new().python(
        r#"
        write("a/patched", b"old"), write("a/private", b"old"), write("a/readable", b"old"), write("a/locked", b"old")
        job = Process()
        job("os.write(os.open('a/private', os.O_WRONLY | os.O_TRUNC), b'new')")
        for name, flags in ("patched", "O_WRONLY"), ("readable", "O_RDWR | os.O_TRUNC"), ("locked", "O_WRONLY | os.O_TRUNC"):
            job(f"fd = os.open('a/{name}', os.{flags}); os.close(os.dup(fd))")
            name == "locked" and job("fcntl.flock(fd, fcntl.LOCK_EX)")
            job("os.write(fd, b'n')")
        # Its mode, which lets nobody write, stops no later save.
        shell = subprocess.Popen(["sh", "-c", "umask 222; exec cat > a/out"], stdin=subprocess.PIPE, bufsize=0)
        for count in 1, 2, 3:
            shell.stdin.write(b"x"), eventually(lambda: holds("b/out", b"x" * count))
        assert {read(f"b/{name}") for name in ("patched", "private", "readable", "locked")} == {b"old"}
        job.kill(), shell.communicate()
        assert [read(f"b/{name}") for name in ("patched", "private", "readable", "locked")] == [b"nld", b"old", b"old", b"old"]
        "#,
    );
}

#[test]
fn a_stream_that_has_failed_takes_no_writes_and_is_not_renamed() {
    Machine::new().python(
        r#"
        def append(path):
            with open(path, "ab") as file:
                file.write(b"theirs")

        def update(path):
            with open(path, "r+b") as file:
                file.write(b"P")

        for spoil in append, update, lambda path: write(path, b"theirs"):
            write("a/final", b"good")
            job = Process()
            job("fd = os.open('a/tmp', os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.close(os.dup(fd)); os.write(fd, b'prefix')")
            eventually(lambda: holds("b/tmp", b"prefix")), spoil("b/tmp")
            theirs = read("b/tmp")
            with raises(errno.ESTALE):
                eventually(lambda: not job("os.write(fd, b'more')"))
            for end in job.kill, lambda: append("a/tmp"), lambda: None:
                with raises(errno.ECANCELED):
                    os.rename("a/tmp", "a/final")
                end()
            assert read("b/final") == b"good" and read("b/tmp") == theirs + b"theirs"
            write("b/tmp", b"whole"), os.rename("a/tmp", "a/final")
            assert read("b/final") == b"whole"
        "#,
    );
}

#[test]
fn a_stream_follows_its_file_when_another_machine_moves_it() {
    Machine::new().python(
        r#"
        # Another client cannot move a stream that has created or emptied its file.
        os.mknod("a/out")
        job = subprocess.Popen(["dd", "of=a/out", "conv=notrunc", "bs=64k", "status=none"], stdin=subprocess.PIPE, bufsize=0)
        job.stdin.write(b"1"), eventually(lambda: holds("b/out", b"1"))
        os.mkdir("b/old"), os.rename("b/out", "b/old/out"), job.communicate(b"2" * 5000)
        assert job.returncode == 0 and read("b/old/out") == b"1" + b"2" * 5000 and not exists("b/out")
        "#,
    );
}

#[test]
fn what_was_not_saved_is_logged_counted_and_kept() {
    let mut machine = Machine::up(ONE_REGION, &["b"]);
    // Only such a mount lets another remove the directory of its new file.
    let address = machine.mount_with_metrics("--locks local");
    let script = r#"
        import re
        os.mkdir("a/d"), os.mkdir("a/gone")
        join(fork(lambda: (os.write(create("a/d/killed"), b"half\n"), os.kill(os.getpid(), 9))), -9)
        subprocess.check_call(["bash", "-c", "{ rmdir b/gone; echo unheard; } > a/gone/f"])
        logged = lambda pattern: re.findall(pattern, read("tw/logs/mount-1.log"))
        unfinished = lambda: subprocess.run([os.environ["TIDEWATER"], "cat", "--unfinished", "/d/killed"], capture_output=True)
        eventually(lambda: unfinished().stdout == b"half\n")
        eventually(lambda: sorted(logged(rb'a file was not saved.*path="(.*?)"')) == [b"/d/killed", b"/gone/f"])
        # The cluster cannot take one whose directory is gone.
        waiting = lambda: logged(rb'waits in the spool.*path="/gone/f".* kept=(\S+)')
        eventually(waiting)
        assert (read(waiting()[0]), os.stat(waiting()[0]).st_mode) == (b"unheard\n", 0o100600)
        count = metrics(address)
        assert (count("unsaved_files"), count("failed_saves", "ENOENT"), count("mount_saves")) == (2, 1, 0)
        "#;
    machine.python(&format!("{address}{script}"));
}

#[test]
fn the_death_of_a_bystander_loses_nothing() {
    let machine = Machine::new();
    machine.python(
        r#"
        for name, contents in [("empty", b""), ("full", b"full")]:
            fd = create(f"a/{name}")
            worker = fork(lambda: time.sleep(1000))
            os.write(fd, contents)
            os.close(fd)
            os.kill(worker, signal.SIGKILL)
            join(worker, -signal.SIGKILL)
            assert read(f"b/{name}") == contents

        def close_and_die():
            write("a/closed", b"closed")
            os.kill(os.getpid(), signal.SIGKILL)
        join(fork(close_and_die), -signal.SIGKILL)
        assert read("b/closed") == b"closed"
        "#,
    );
    machine
        .bash("{ yes | head -1; timeout 0.1 sleep 9 || echo 2; } > a/log 2>&1; holds b/log 'y\n2'");
}

#[test]
fn before_close_the_writer_may_do_anything() {
    let machine = Machine::new();
    machine.bash("mkdir a/new a/replacing a/elsewhere; echo old > a/replacing/f");
    machine.python(
        r#"
        for dir in ["new", "replacing"]:
            rng, local, fd = random.Random(dir), create(dir), create(f"a/{dir}/f")
            inode = os.fstat(fd).st_ino
            for file in [local, fd]:
                os.write(file, noise(0, 40_000_000))
            for step in range(100):
                offset, size = rng.randrange(50_000_000), rng.randrange(200_000)
                for file in [local, fd]:
                    os.pwrite(file, noise(step, size), offset) if step % 9 else os.ftruncate(file, offset)
                assert os.pread(fd, 300_000, offset // 2) == os.pread(local, 300_000, offset // 2)
                assert os.fstat(fd).st_size == os.fstat(local).st_size
            mappings = [mmap.mmap(file, 0) for file in [local, fd]]
            for pages in mappings:
                pages[-9:] = b"by a page"
            assert os.pread(fd, 9, len(pages) - 9) == b"by a page"
            os.chmod(f"a/{dir}/f", 0o600)
            assert os.fstat(fd).st_mode == 0o100600
            os.fchmod(fd, 0o640)
            os.utime(fd, ns=(1, 2))
            os.rename(f"a/{dir}/f", f"a/elsewhere/{dir}")
            assert dir in os.listdir("a/elsewhere") and read(f"b/elsewhere/{dir}") == read(dir)
            assert read(f"a/elsewhere/{dir}") == read(dir)
            os.close(fd)
            saved = os.stat(f"b/elsewhere/{dir}")
            assert (saved.st_mode, saved.st_mtime_ns, saved.st_ino) == (0o100640, 2, inode)
            assert read(f"b/elsewhere/{dir}") == read(dir) and os.listdir(f"b/{dir}") == []

        fd = create("a/new/scratch")
        with raises(errno.ENOTEMPTY):
            os.rmdir("a/new")
        os.unlink("a/new/scratch")
        os.write(fd, b"kept")
        assert os.pread(fd, 9, 0) == b"kept" and os.fstat(fd).st_nlink == 0
        os.close(fd)
        assert os.listdir("b/new") == []

        import tempfile
        fd, path = tempfile.mkstemp(dir="a/new")
        write(path, b"by name")
        assert os.read(fd, 9) == b"by name"
        os.close(fd)
        assert read(f"b/new/{os.path.basename(path)}") == b"by name"
        "#,
    );
}

#[test]
fn racing_replacements_never_mix() {
    Machine::new().python(
        r#"
        def replace(mount, byte):
            for round in range(40):
                with open(f"{mount}/f", "wb", buffering=0) as file:
                    for _ in range(3):
                        file.write(byte * 3000)

        def check(mount):
            contents = read(f"{mount}/f")
            assert contents == contents[:1] * 9000 != b""

        write("a/f", b"0" * 9000)
        writers = [fork(lambda: replace(m, b)) for m, b in [("a", b"1"), ("a", b"2"), ("b", b"3")]]
        during(lambda: [join(it) for it in writers], lambda: check("a"), lambda: check("b"))
        "#,
    );
}

#[test]
fn strangers_write_apart_and_the_last_close_wins() {
    Machine::new().python(
        r#"
        first, second = Process(), Process()
        for mount in "ab":
            for name in f"new-{mount}", f"new-{mount}":
                first(f"fd = create('a/{name}'); os.write(fd, b'the first')")
                second(f"write('{mount}/{name}', b'other')")
                assert read(f"b/{name}") == b"other"
                inode = os.stat(f"b/{name}").st_ino
                first("os.close(fd)")
                assert read(f"b/{name}") == b"the first" and os.stat(f"b/{name}").st_ino == inode

            # One that made the name with O_EXCL is told.
            first(f"fd = create('a/only-{mount}', os.O_EXCL); os.write(fd, b'the first')")
            second(f"write('{mount}/only-{mount}', b'other')")
            with raises(errno.ESTALE):
                first("os.close(fd)")
            assert read(f"b/only-{mount}") == b"other"
        "#,
    );
}

#[test]
fn a_process_and_its_descendants_write_to_one_file() {
    Machine::new().python(
        r#"
        # A child that is given a temporary file's name writes to its parent's file.
        file = create("a/temporary", os.O_EXCL)
        subprocess.run(["sh", "-c", "printf child > a/temporary"], check=True)
        assert os.read(file, 9) == b"child"
        os.replace("a/temporary", "a/final")
        os.close(file)
        assert read("b/final") == b"child" and not exists("b/temporary")

        # This is how Slurm opens a job's output and its errors.
        for run in "first", "second":
            out = os.open("a/slurm.out", os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND)
            err = os.open("a/slurm.out", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
            subprocess.run(["sh", "-c", f"echo {run}; echo oh >&2; echo 42"], stdout=out, stderr=err, check=True)
            os.close(out), os.close(err)
            assert read("b/slurm.out").split() == [run.encode(), b"oh", b"42"]
        "#,
    );
}

#[test]
fn a_process_finds_its_own_unsaved_bytes_though_its_parent_has_opened_the_name_since() {
    Machine::new().python(
        r#"
        child = Process()
        child("fd = create('a/f'); os.write(fd, b'first ')")
        log = create("a/f", os.O_APPEND)
        child("again = create('a/f', os.O_APPEND); os.write(again, b'second'); os.close(again)")
        child("os.close(fd)")
        os.close(log)
        assert read("b/f") == b"first second", read("b/f")
        "#,
    );
}

#[test]
fn an_unlink_removes_every_new_file_that_its_caller_would_find() {
    Machine::new().python(
        r#"
        child = Process()
        child("fd = create('a/f'); os.write(fd, b'child')")
        fd = create("a/f")
        assert not child("os.unlink('a/f'); exists('a/f')")
        child("os.close(fd)"), os.close(fd)
        assert not exists("b/f")
        "#,
    );
}

#[test]
fn a_rename_moves_its_callers_bytes_though_the_parent_has_opened_the_name_since() {
    Machine::new().python(
        r#"
        child = Process()
        for number in range(16):
            child("fd = create('a/f'); os.write(fd, b'child')")
            fd = create("a/f")
            child(f"os.rename('a/f', 'a/{number}'); os.close(fd)")
            os.close(fd)
            assert read(f"b/{number}") == b"child", read(f"b/{number}")
        "#,
    );
}

#[test]
fn a_draft_whose_claim_has_been_listed_goes_along_with_its_writers_rename() {
    Machine::new().python(
        r#"
        fd = create("a/f")
        fcntl.flock(fd, fcntl.LOCK_EX), os.write(fd, b"-")
        write("b/f", b"other")
        # The rename saves nothing, since a killed writer has emptied the draft.
        child = Process()
        child("create('a/f')"), child.kill()
        os.rename("a/f", "a/moved")
        os.pwrite(fd, b"mine", 0), os.close(fd)
        assert not exists("b/f") and read("b/moved") == b"mine"
        "#,
    );
}

#[test]
fn a_truncation_is_saved_by_its_own_close_whatever_else_the_process_has_open() {
    Machine::new().python(
        r#"
        for mode in os.O_RDONLY, os.O_WRONLY, os.O_RDWR:
            for other_mode in os.O_WRONLY, os.O_RDWR:
                for is_earlier in True, False:
                    write("a/f", b"old")
                    other = is_earlier and os.open("a/f", other_mode)
                    fd = os.open("a/f", mode | os.O_TRUNC)
                    other = other or os.open("a/f", other_mode)
                    os.close(fd)
                    assert read("b/f") == b""
                    os.close(other)

        for truncate in lambda: os.truncate("a/f", 0), lambda: os.ftruncate(fd, 0), lambda: os.close(create("a/f")):
            write("a/f", b"old")
            fd = create("a/f")
            join(fork(truncate))
            assert read("b/f") == b""
            os.close(fd)
        "#,
    );
}

#[test]
fn a_killed_program_leaves_its_private_file_unsaved_though_its_shell_holds_that_for_a_lock() {
    let machine = Machine::new();
    for shell in SHELLS {
        machine.shell(
            shell,
            r#"
            echo old > a/f
            "$0" -c 'exec 9<> a/f; flock 9; sh -c "exec 1<> a/f; echo half; kill -9 \$\$"; exit 1' || true
            holds b/f old
            "#,
        );
    }
}

#[test]
fn a_job_leaves_the_output_of_the_workers_that_it_has_ended() {
    let machine = Machine::new();
    for shell in SHELLS {
        machine.shell(
            shell,
            r#"
            worker='sh -c "echo result; kill \$\$"'
            for code in 1 0; do
                echo old > a/f
                sh -c "$worker; exit $code" > a/f || true; holds b/f result
            done
            sh -c 'timeout 0.1 sleep 9; exit 0' > a/f; holds b/f ''
            "#,
        );
    }
}

#[test]
fn tee_leaves_its_file_when_its_reader_has_had_enough() {
    Machine::new().bash(
        r#"
        for first in 1 2; do
            seq $first 10000000 | tee a/f | head -1
            [ "$(head -1 b/f)" = $first ]
        done
        "#,
    );
}

/// What `b` holds once a program has started, whose parent had called `before` with a descriptor that truncates `a/f`.
const AFTER_EXEC: &str = r#"
def after_exec(mode, before):
    started, say_started = os.pipe()
    def run():
        before(os.open("a/f", mode | os.O_TRUNC)), os.dup2(say_started, 9)
        os.execvp("sh", ["sh", "-c", "(echo >&9); exec sleep 1000"])
    write("a/f", b"old")
    child = fork(run)
    os.read(started, 1)
    left = read("b/f")
    os.kill(child, signal.SIGKILL), join(child, -signal.SIGKILL)
    return left
"#;

#[test]
fn exec_saves_a_truncation_only_if_it_closes_the_last_descriptor_of_the_file() {
    Machine::new().python_with(
        AFTER_EXEC,
        r#"
        for mode in os.O_WRONLY, os.O_RDWR:
            assert after_exec(mode, lambda fd: None) == b""
            assert after_exec(mode, lambda fd: os.dup2(fd, 1)) == b"old"
            assert read("b/f") == (b"old" if mode == os.O_RDWR else b""), "only a stream is saved by the kill"
            for other in "a/g", "local":
                assert after_exec(mode, lambda fd: os.dup2(os.open(other, mode | os.O_CREAT), 1)) == b"", (other, mode)
        "#,
    );
}

/// Such a mount is shown no exit status of a process that has a capability which it lacks, and none of its descriptors.
#[test]
fn a_mount_that_may_not_trace_a_writer_tells_its_exit_from_its_death_or_refuses_it() {
    if !super::is_root() {
        return;
    }
    Machine::up(ONE_REGION, &["b"]).python(
        r#"
        os.mkdir("a"), tidewater("issue", "tw", "user:0:0", "root.toml")
        mount = subprocess.Popen("exec setpriv --bounding-set -sys_ptrace $TIDEWATER mount --cluster root.toml a", shell=True, stdout=subprocess.PIPE)
        try:
            mount.stdout.readline()
            def job(end, contents):
                os.write(os.open("a/f", os.O_WRONLY | os.O_TRUNC), contents), end()

            def among_threads():
                threading.Thread(target=time.sleep, args=[1000]).start()
                with raises(errno.ESRCH):
                    job(lambda: None, b"unseen")

            write("b/f", b"old"), os.chmod("b/f", 0o666)
            join(fork(lambda: job(lambda: None, b"whole")))
            join(fork(lambda: job(os.abort, b"half")), -signal.SIGABRT)
            join(fork(among_threads))
            assert read("b/f") == b"whole"
        finally:
            mount.terminate(), mount.wait()
        "#,
    );
}

#[test]
fn a_close_keeps_the_times_that_fstat_has_shown_of_a_new_file() {
    Machine::up(super::ONE_REGION, &["a", "b --cache 1h"]).python(
        r#"
        times = lambda it: (it.st_mtime_ns, it.st_ctime_ns)
        for name, size in ("a/f", 10), ("a/g", 100_000), ("a/h", 0), ("b/i", 10):
            # On a busy machine the close may come over a second after the write.
            for path in (f"{name}{it}" for it in range(100)):
                began, fd = time.monotonic(), create(path, os.O_EXCL)
                os.write(fd, bytes(size))
                shown = times(os.fstat(fd))
                time.sleep(0.05), os.close(fd)
                if time.monotonic() - began < 0.9:
                    break
            assert times(os.stat(path)) == shown, path
            os.listdir(os.path.dirname(path))
            assert times(os.stat(path)) == shown, path
            os.chmod(path, 0o600)
            assert os.stat(path).st_ctime_ns != shown[1], path
        "#,
    );
}
