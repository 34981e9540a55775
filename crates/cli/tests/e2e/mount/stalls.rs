//! What Python sees of a file whose contents go out of reach. It takes `EAGAIN` for the end.

use super::{Machine, ONE_REGION};

/// Mount `b`, whose process is `mount`, has never read `f`, and `outage` kills all storage.
fn with_a_file(script: &str) {
    let machine = Machine::up(ONE_REGION, &["a", "b --timeout 2s"]);
    let mount = machine.mounts[1].process.id();
    let start = r#"
        def outage():
            for node in nodes():
                if node["role"] == "storage":
                    os.kill(node["pid"], signal.SIGKILL)

        contents = noise(1, 40_000_000)
        write("a/f", contents)"#;
    machine.python(&format!("{start}\n        mount = {mount}{script}"));
}

#[test]
fn python_reads_a_whole_file_across_an_outage() {
    with_a_file(
        r#"
        write("a/g", contents), write("a/h", contents)
        sought = open("b/h", "rb")
        begun, untouched = open("b/f", "rb"), open("b/g", "rb")
        first = begun.read(100)
        outage()
        with ThreadPoolExecutor() as pool:
            # The second gets its first bytes from the page cache, unknown to the mount.
            works = [lambda: first + begun.read(), lambda: read("b/f"), untouched.read]
            works.append(lambda: sought.seek(1 << 20) and contents[:1 << 20] + b"".join(sought))
            reads = [pool.submit(work) for work in works]
            time.sleep(15)
            tidewater("dev", "up", "tw")
            results = [it.result() for it in reads]
        assert all(it == contents for it in results), [it and len(it) for it in results]
        "#,
    );
}

#[test]
fn a_file_that_is_out_of_reach_fails_to_open() {
    with_a_file(
        r#"
        outage()
        with raises(errno.EAGAIN):
            read("b/f")
        "#,
    );
}

#[test]
fn a_stalled_read_ends_with_its_reader_or_its_mount() {
    with_a_file(
        r#"
        def read_on(fd):
            with raises(errno.EIO, errno.ENOTCONN, errno.ECONNABORTED):
                os.preadv(fd, [mmap.mmap(-1, 4096)], 30 << 20)

        # The kernel waits for the answer to a direct read even when its reader is killed.
        cached, direct = os.open("b/f", os.O_RDONLY), os.open("b/f", os.O_RDONLY | os.O_DIRECT)
        os.read(cached, 1)
        outage()
        victim, survivor = fork(lambda: read_on(direct)), fork(lambda: read_on(cached))
        time.sleep(8)
        began = time.monotonic()
        os.kill(victim, signal.SIGKILL)
        join(victim, -signal.SIGKILL)
        if os.getuid() == 0:
            # This fails, since files are open, but it ends the connection.
            subprocess.run(["umount", "--force", "b"])
        else:
            os.kill(mount, signal.SIGTERM)
        join(survivor)
        while b"State:\tZ" not in read(f"/proc/{mount}/status"):
            time.sleep(0.1)
        assert time.monotonic() - began < 120
        "#,
    );
}

#[test]
fn a_read_of_a_file_that_is_gone_for_good_does_not_wait() {
    Machine::up(&format!("{ONE_REGION} --retention 1s"), &["a", "b --timeout 2s"]).python(
        r#"
        def is_gone():
            try:
                assert os.preadv(fd, [mmap.mmap(-1, 4096)], random.randrange(4000) * 4096) == 4096
            except OSError as error:
                assert error.errno == errno.EIO, error
                return True

        write("a/f", noise(1, 20_000_000))
        fd = os.open("b/f", os.O_RDONLY | os.O_DIRECT)
        os.unlink("a/f"), tidewater("admin", "set", "--region-grace", "1s")  # An open file is kept no longer.
        signal.alarm(240), eventually(is_gone, 240)
        "#,
    );
}

#[test]
fn an_update_whose_bytes_are_out_of_reach_gives_up() {
    with_a_file(
        r#"
        write("a/open", contents), os.chmod("a/open", 0o644), os.chmod("a/f", 0o600)
        private, public = os.open("b/f", os.O_RDWR), os.open("b/open", os.O_RDWR)
        outage(), signal.alarm(120)
        for it in private, public:
            with raises(errno.EROFS):
                os.write(it, b"x")
        os.rename("a/f", "a/g")
        "#,
    );
}

#[test]
fn a_seek_to_an_end_that_is_out_of_reach_gives_up_and_lets_a_rename_go_on() {
    with_a_file(
        r#"
        fd, _ = os.open("b/f", os.O_RDONLY), signal.alarm(120)
        storage = [it["pid"] for it in nodes() if it["role"] == "storage"]
        os.read(fd, 1)
        # The mount must not learn of the append before the outage.
        os.kill(mount, signal.SIGSTOP)
        with open("a/f", "ab") as file:
            file.write(contents)
        [os.kill(it, signal.SIGKILL) for it in storage]
        time.sleep(1), os.kill(mount, signal.SIGCONT)
        with raises(errno.EAGAIN):
            os.lseek(fd, 0, os.SEEK_END)
        os.rename("b/f", "b/g")
        "#,
    );
}

#[test]
fn an_open_file_that_another_mount_has_moved_outlasts_the_retention() {
    Machine::up(&format!("{ONE_REGION} --retention 8s"), &["a", "b"]).python(
        r#"
        write("a/opened", noise(1, 5000))
        fds = [os.open("a/opened", os.O_RDWR), create("a/saved")]
        os.write(fds[1], noise(1, 5000)), os.fsync(fds[1])
        os.rename("b/opened", "b/1"), os.rename("b/saved", "b/2")
        for _ in range(25):
            write("b/other", b"x"), time.sleep(1)
        assert all(os.pread(fd, 9000, 0) == noise(1, 5000) for fd in fds)
        "#,
    );
}
