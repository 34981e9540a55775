//! What reading through a mount fetches, with and without a cache on the machine's disk.

use rustix::process::Signal;

use super::{Machine, ONE_REGION, is_root};

/// `b` writes, and `a` reads. `fetched()` gives the requests that `a` has sent to storage nodes, and their bytes.
fn with_metrics(machine: &mut Machine, options: &str) -> String {
    machine.mount_with_metrics(options)
        + r#"
        def fetched():
            counted = metrics(address)
            return counted("mount_requests_total", "storage"), counted("mount_fetched_bytes_total")

        def drop_pages(path):
            with open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        "#
}

#[test]
fn a_second_pass_that_is_not_in_memory_comes_from_the_disk_cache_even_after_a_restart() {
    let mut machine = Machine::up(ONE_REGION, &["b"]);
    let files = r#"
        files = {f"f{size}": noise(size, size) for size in [5000, 300_000, 2_000_000, 40_000_000]}
        def read_all():
            for name, contents in files.items():
                assert read(f"a/{name}") == contents
                drop_pages(f"a/{name}")
        "#;
    let start = with_metrics(&mut machine, "--cache-dir cache --cache-size 128MiB");
    machine.python(&format!(
        r#"{start}{files}
        for name, contents in files.items():
            write(f"b/{{name}}", contents)
        read_all()
        first = fetched()
        read_all()
        assert first[1] > 42_000_000 and fetched() == first, (first, fetched())
        assert metrics(address)("mount_disk_cache_hit_bytes_total") > 42_000_000
        "#
    ));
    machine.mounts.pop().unwrap().stop(Signal::KILL);
    let start = with_metrics(&mut machine, "--cache-dir cache");
    machine.python(&format!(
        r#"{start}{files}
        read_all()
        assert fetched() == (0, 0), fetched()
        with open("b/f300000", "ab") as file:
            file.write(noise(1, 9000))
        write("b/f5000", noise(2, 5000))
        files.update(f300000=files["f300000"] + noise(1, 9000), f5000=noise(2, 5000))
        read_all()
        "#
    ));
}

#[test]
fn users_share_the_cache_of_a_mount_and_only_where_they_may_read() {
    if !is_root() {
        return;
    }
    let mut machine = Machine::up(ONE_REGION, &["b"]);
    let start = with_metrics(&mut machine, "--cache-dir cache");
    machine.python(&format!(
        r#"{start}
        for name, mode in ("open", 0o644), ("secret", 0o600):
            write(f"b/{{name}}", noise(mode, 1 << 20)), os.chmod(f"b/{{name}}", mode)
            read(f"a/{{name}}"), drop_pages(f"a/{{name}}")
        before = fetched()
        def stranger():
            os.setgroups([]), os.setgid(4321), os.setuid(4321)
            assert read("a/open") == noise(0o644, 1 << 20)
            for path in "a/secret", "cache/0/contents":
                with raises(errno.EACCES):
                    read(path)
        join(fork(stranger))
        assert fetched() == before
        assert noise(0o600, 1 << 20)[5000:5032] not in read("cache/0/contents")[:64 << 20]
        "#
    ));
}

#[test]
fn a_cache_disk_that_is_full_or_read_only_fails_no_read() {
    if !is_root() {
        return;
    }
    Machine::up(ONE_REGION, &[]).bash(
        r#"
        head -c 20000000 /dev/urandom > big; head -c 1000000 /dev/urandom > small
        $TIDEWATER put big /big; $TIDEWATER put small /small
        mkdir disk; export TIDEWATER_CACHE_DIR=disk TIDEWATER_CACHE_SIZE=64MiB
        unshare --mount bash -euo pipefail -c '
            mount -t tmpfs -o size=5m none disk
            for name in big big small; do $TIDEWATER cat /$name | cmp - $name; done
            $TIDEWATER warm --json /small | grep -E "fetched_bytes.: ?0"
            mount -o remount,ro disk
            for name in big small; do $TIDEWATER cat /$name | cmp - $name; done'
        "#,
    );
}

#[test]
fn a_short_read_fetches_little_more_and_a_small_file_is_fetched_once() {
    let mut machine = Machine::up(ONE_REGION, &["b"]);
    let start = with_metrics(&mut machine, "");
    machine.python(&format!(
        r#"{start}
        def cost(work):
            before = fetched()[1]
            work()
            return fetched()[1] - before

        large = noise(1, 50_000_000)
        write("b/large", large)
        def read_inside(offset):
            with open("a/large", "rb", buffering=0) as file:
                assert os.pread(file.fileno(), 65536, offset) == large[offset:][:65536]
        # A slow node is hedged, which no count can rule out on a busy machine. So most have to be within the bound.
        median = lambda costs: sorted(costs)[len(costs) // 2]
        costs = []
        for offset in random.Random(1).sample(range(1 << 20, 49_000_000, 300_001), 15):
            costs.append(cost(lambda: read_inside(offset)))
        assert 65536 <= median(costs) <= 2 * 65536, costs

        names = [f"small{{number}}" for number in range(18)]
        for name in names:
            write(f"b/{{name}}", noise(name, 2_000_000))
        def read_whole(name):
            assert read(f"a/{{name}}") == noise(name, 2_000_000)
        costs = [cost(lambda: read_whole(name)) for name in names[:9]]
        assert median(costs) < 2_100_000, costs
        costs = [cost(lambda: open(f"a/{{name}}").close()) for name in names[9:]]
        assert median(costs) <= 65536, costs
        "#
    ));
}

#[test]
fn the_page_cache_is_filled_ahead_of_a_stream_with_its_own_version() {
    Machine::new().python(
        r#"
        contents, mib = noise(1, 70_000_001), 1 << 20
        def is_cached(fd, offset):
            with mmap.mmap(fd, 4096, mmap.MAP_PRIVATE, offset=offset) as page:
                found, address = ctypes.c_char(), ctypes.addressof(ctypes.c_char.from_buffer(page))
                assert ctypes.CDLL(None).mincore(ctypes.c_void_p(address), 4096, ctypes.byref(found)) == 0
                return found.value[0] & 1

        write("b/f", contents)
        with open("a/f", "rb", buffering=0) as file:
            write("b/f", contents[::-1])
            assert read("a/f") == contents[::-1]
            assert b"".join(file.read(mib) for _ in range(12)) == contents[:12 * mib]
            # The kernel's own read-ahead ends 8 MiB on.
            eventually(lambda: is_cached(file.fileno(), 30 * mib))
            with mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED, mmap.PROT_READ) as mapped:
                assert mapped[23 * mib:25 * mib] == contents[23 * mib:25 * mib]
            assert file.read() == contents[12 * mib:]
        "#,
    );
}

#[test]
fn a_mount_that_is_killed_while_it_fills_the_page_cache_leaves_no_reader_waiting() {
    let mut machine = Machine::up(ONE_REGION, &["b"]);
    machine.python(r#" write("b/f", noise(1, 100_000_000))"#);
    for _ in 0..5 {
        machine.mount("a");
        let mount = machine.mounts[1].process.id();
        machine.python(&format!(
            r#"
            import glob
            contents, tasks = noise(1, 100_000_000), glob.glob("/proc/{mount}/task/*")
            pagers = [task for task in tasks if read(f"{{task}}/comm") == b"pager\n"]
            def stream():
                with raises(errno.EIO, errno.ENOTCONN, errno.ECONNABORTED):
                    while True:
                        with open("a/f", "rb", buffering=0) as file:
                            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                            while piece := file.read(1 << 20):
                                assert contents.startswith(piece, file.tell() - len(piece))
            readers, end = [fork(stream) for _ in range(2)], time.monotonic() + 60
            while not any(b"request_wait" in read(f"{{task}}/wchan") for task in pagers):
                assert time.monotonic() < end, "no pager has called the mount"
            os.kill({mount}, signal.SIGKILL)
            for reader in readers:
                join(reader)
            "#
        ));
        assert!(machine.mounts.pop().unwrap().stop(Signal::KILL).is_some());
    }
}

#[test]
fn a_draft_reads_back_the_same_wherever_its_bytes_are_kept() {
    Machine::new().python(
        r#"
        draw, pool, expected, fd = random.Random(1), noise(1, 4 << 20), bytearray(), create("a/f")
        for step in range(400):
            piece = pool[draw.randrange(1 << 20):][:draw.choice([1, 5000, 300_001, 1 << 20])]
            offset = draw.randrange(len(expected) + 9000) if step < 200 and step % 50 == 49 else len(expected)
            os.pwrite(fd, piece, offset)
            expected[len(expected):] = bytes(max(0, offset - len(expected)))
            expected[offset:offset + len(piece)] = piece
            if step == 120:
                del expected[len(expected) // 3:]
                os.ftruncate(fd, len(expected))
            offset = max(0, len(expected) - draw.randrange(10 << 20))
            assert os.pread(fd, 1 << 20, offset) == expected[offset:offset + (1 << 20)], step
        os.close(fd)
        assert read("b/f") == expected
        "#,
    );
}

#[test]
fn readers_get_the_right_bytes_while_their_cache_and_its_other_users_are_wrecked() {
    let mut machine = Machine::up(ONE_REGION, &["b"]);
    let start = with_metrics(&mut machine, "--cache-dir cache --cache-size 32MiB");
    machine.python(&format!(
        r#"{start}
        import shutil
        files = {{f"f{{size}}": noise(size, size) for size in [3000, 100_000, 2_000_000, 2_000_001, 20_000_000]}}
        for name, contents in files.items():
            write(f"b/{{name}}", contents)
        draw, ring = random.Random(1), f"cache/{{os.geteuid()}}/contents"
        pick = lambda: draw.choice(list(files.items()))

        def read_a_part():
            name, contents = pick()
            offset = draw.randrange(len(contents))
            with open(os.open(f"a/{{name}}", os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as file:
                assert os.pread(file.fileno(), 300_000, offset) == contents[offset:offset + 300_000]

        def read_all():
            name, contents = pick()
            assert read(f"a/{{name}}") == contents
            drop_pages(f"a/{{name}}")

        def cat_and_perhaps_die():
            name, contents = pick()
            line = [os.environ["TIDEWATER"], "cat", "--cache-dir", "cache", "--cache-size", draw.choice(["32MiB"] * 5 + ["8MiB"]), "/" + name]
            with subprocess.Popen(line, stdout=subprocess.PIPE) as cat:
                if draw.random() < 0.3:
                    threading.Timer(draw.random() / 10, cat.kill).start()
                printed = cat.stdout.read()
            assert (cat.returncode, printed) == (0, contents) or cat.returncode == -9 and contents.startswith(printed)

        def wreck():
            for step in range(200):
                time.sleep(0.02)
                with contextlib.suppress(FileNotFoundError), open(ring, "r+b", buffering=0) as file:
                    # Sound chunks in the wrong places, and noise.
                    for junk in os.pread(file.fileno(), 1 << 18, draw.randrange(4096) * 4096), draw.randbytes(64):
                        os.pwrite(file.fileno(), junk, draw.randrange(4096) * 4096)
                if step % 70 == 69:
                    shutil.rmtree("cache", ignore_errors=True)
                if step == 100:
                    os.kill(next(node["pid"] for node in nodes() if node["role"] == "storage"), signal.SIGKILL)
        during(wreck, read_a_part, read_a_part, read_all, cat_and_perhaps_die, cat_and_perhaps_die)
        assert metrics(address)("mount_disk_cache_hit_bytes_total") > 0

        # As if a process had been stopped while it held the lock.
        read_all()
        os.makedirs(os.path.dirname(ring), 0o700, exist_ok=True)
        with open(ring, "ab") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            write("b/new", noise(2, 1 << 20))
            assert read("a/new") == noise(2, 1 << 20)
        "#
    ));
}
