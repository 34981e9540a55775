//! When a file is saved, and when it is not. What is written through `a` is checked through `b`.

use super::Machine;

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
            os.fsync(file)
            assert not exists(f"b/{name}")
            file.close()
            assert read(f"b/{name}") == contents == read(f"a/{name}")
        "#,
    );
}

#[test]
fn only_its_writer_can_read_a_file_before_it_is_closed() {
    Machine::new().python(
        r#"
        file = create("a/f")
        os.write(file, b"half")
        assert read("a/f") == b"half"
        other = subprocess.run(["cat", "a/f"], capture_output=True)
        assert (other.stdout, other.returncode) == (b"", 1), other
        os.close(file)
        assert subprocess.check_output(["cat", "a/f"]) == b"half"
        "#,
    );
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
            echo 1 >&3; env echo 2 >&3; exec 4>&3 3>&-; echo 3 >&4
            absent "b/$0"
            exec 4>&-; holds "b/$0" '1\n2\n3'

            "$0" -c 'exec 3> a/left-open; echo "$0" >&3'; holds b/left-open "$0"
            "#,
        );
    }
}

#[test]
fn children_may_hold_the_file_before_and_after_their_parent() {
    Machine::new().python(
        r#"
        for round in range(50):
            with open(f"a/popen-{round}", "wb") as file:
                child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
            assert not exists(f"b/popen-{round}")
            child.communicate(b"late")
            assert read(f"b/popen-{round}") == b"late"

        fd = create("a/forked")
        os.write(fd, b"1")
        join(fork(lambda: None))
        join(fork(lambda: os.close(fd)))
        join(fork(lambda: os.execvp("true", ["true"])))
        join(fork(lambda: os.write(fd, b"2")))
        os.close(os.dup(fd))
        assert not exists("b/forked")
        wait, go = os.pipe()
        child = fork(lambda: os.read(wait, 1) and os.write(fd, b"3"))
        os.close(fd)
        assert not exists("b/forked")
        os.write(go, b"!")
        join(child)
        assert read("b/forked") == b"123"
        "#,
    );
}

#[test]
fn a_close_saves_though_a_pool_of_workers_has_inherited_the_file() {
    Machine::new().python(
        r#"
        import multiprocessing
        with open("a/results", "w") as file:
            pool = multiprocessing.get_context("fork").Pool(3)
            file.write(str(pool.map(abs, [-1, -2])))
        assert read("b/results") == b"[1, 2]"
        pool.terminate()

        def write_late():
            os.read(wait, 1)
            with raises(errno.EPERM):
                os.write(fd, b"late")

        (wait, go), fd = os.pipe(), create("a/cut-off")
        child = fork(write_late)
        os.write(fd, b"all"), os.close(fd), os.write(go, b"!"), join(child)
        assert read("b/cut-off") == b"all"

        # A parent that wrote nothing has opened the file for its child.
        fd = create("a/handed-on")
        child = fork(lambda: os.read(wait, 1) and os.write(fd, b"late"))
        os.close(fd), os.write(go, b"!"), join(child)
        assert read("b/handed-on") == b"late"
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
fn a_file_that_was_begun_and_then_handed_on_waits_for_its_child() {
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
            assert not exists(f"b/{name}")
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
fn a_file_that_was_opened_for_several_children_waits_for_the_last() {
    Machine::new().python(
        r#"
        for name, is_inheritable in [("closing", False), ("inheritable", True)]:
            fd = create(f"a/{name}")
            os.set_inheritable(fd, is_inheritable)
            def start(part):
                wait, go = os.pipe()
                return go, fork(lambda: (os.read(wait, 1), os.write(fd, part), os.close(fd)))
            workers = [start(b"one "), start(b"two")]
            os.close(fd)
            for go, worker in workers:
                assert not exists(f"b/{name}")
                os.write(go, b"!"), join(worker)
            assert read(f"b/{name}") == b"one two"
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
fn a_killed_writer_leaves_nothing() {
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

        fd = create("a/old")
        subprocess.run(["sh", "-c", "echo half; kill -9 $$"], stdout=fd)
        with raises(errno.ECANCELED):
            os.close(fd)
        assert read("b/old") == b"old"
        "#,
    );
    for shell in SHELLS {
        machine.shell(
            shell,
            r#"
            for name in new old; do
                sh -c 'echo half; kill -9 $$' > a/$name 2>&1 || true
                sh -c 'kill -9 $$' > a/$name || true
                { echo 1; sh -c 'echo 2; kill $$' || true; } > a/$name
                setsid -w "$0" -c "{ echo 1; sleep 1000 & kill -9 0; } > a/$name" || true
            done
            absent b/new; holds b/old old
            "#,
        );
    }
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
            with raises(errno.ENODEV):
                mmap.mmap(fd, 0)
            os.fsync(fd)
            os.chmod(f"a/{dir}/f", 0o600)
            assert os.fstat(fd).st_mode == 0o100600
            os.fchmod(fd, 0o640)
            os.utime(fd, ns=(1, 2))
            os.rename(f"a/{dir}/f", f"a/elsewhere/{dir}")
            assert dir in os.listdir("a/elsewhere") and not exists(f"b/elsewhere/{dir}")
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
fn after_close_a_file_can_only_be_replaced() {
    Machine::new().python(
        r#"
        old, new = noise(1, 9_000_000), noise(2, 5_000_000)
        write("a/f", old)
        os.chmod("a/f", 0o640)
        for mount in "ab":
            for flags in [os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_APPEND | os.O_CREAT]:
                with raises(errno.EPERM):
                    os.open(f"{mount}/f", flags)
            with raises(errno.EPERM):
                os.truncate(f"{mount}/f", 1)

        readers = [open(f"{mount}/f", "rb") for mount in "ab"]
        mapped = mmap.mmap(readers[0].fileno(), 0, prot=mmap.PROT_READ)
        with open("a/f", "wb") as file:
            file.write(new)
            assert mapped[:9] == old[:9] and os.stat("a/f").st_size == len(old)
            assert subprocess.check_output(["head", "-c9", "a/f"]) == old[:9]
        assert read("a/f") == read("b/f") == new and os.stat("b/f").st_mode == 0o100640
        assert mapped[:] == old and all(reader.read() == old for reader in readers)

        for leave in [lambda: os.rename("a/f", "a/g"), lambda: os.unlink("a/f")]:
            write("a/f", old)
            readers = [open(f"{mount}/f", "rb") for mount in "ab"]
            leave()
            assert all(os.fstat(reader.fileno()).st_size == len(old) for reader in readers)
            assert all(reader.read() == old for reader in readers)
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
        writers = [lambda m=m, b=b: replace(m, b) for m, b in [("a", b"1"), ("a", b"2"), ("b", b"3")]]
        during(lambda: together(*writers), lambda: check("a"), lambda: check("b"))
        "#,
    );
}

#[test]
fn a_stranger_that_truncates_a_new_name_gets_a_draft_of_its_own() {
    Machine::new().python(
        r#"
        for name, mode in [("exclusive", "x"), ("appending", "a")]:
            code = f"f = open('a/{name}', '{mode}'); f.write('first'); f.flush(); print(flush=True); input(); f.close()"
            pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
            holder = subprocess.Popen(["python3", "-c", code], **pipes)
            holder.stdout.readline()
            with open(f"a/{name}", "wb") as file:
                file.write(b"other")
            assert read(f"b/{name}") == b"other"
            assert b"FileExistsError" in holder.communicate(b"\n")[1]
            assert read(f"b/{name}") == b"other"

        # A child that is given a temporary file's name writes to its parent's draft.
        file = os.open("a/temporary", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        subprocess.run(["sh", "-c", "printf child > a/temporary"], check=True)
        os.replace("a/temporary", "a/final")
        os.close(file)
        assert read("b/final") == b"child" and not exists("b/temporary")

        # As with mkstemp, a writer that opens its own draft by name means that one.
        file = os.open("a/own", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        with open("a/own", "wb") as again:
            again.write(b"own")
        os.close(file)
        assert read("b/own") == b"own"
        "#,
    );
}
