//! Files that are open to append, or are a writer's standard error.

use super::{Machine, ONE_REGION};

#[test]
fn a_log_is_saved_while_it_grows_and_when_its_writer_is_killed() {
    Machine::new().python(
        r#"
        for name, redirect in ("appended", ">> a/appended"), ("errors", "> a/errors 2>&1"):
            job = subprocess.Popen(["bash", "-c", f"exec {redirect}; echo 1; read; echo 2; kill -9 $$"], stdin=subprocess.PIPE)
            eventually(lambda: holds(f"b/{name}", b"1\n"))
            job.communicate(b"\n")
            assert read(f"b/{name}") == b"1\n2\n"
        "#,
    );
}

#[test]
fn the_lines_of_all_who_append_arrive_whole_and_in_order() {
    Machine::new().python(
        r#"
        def append(mount, who):
            for n in range(100):
                with open(f"{mount}/log", "a") as file:
                    file.write(f"{who} {n} {'x' * (n % 3 * 700)}\n")

        for writer in [fork(lambda: append(mount, who)) for who, mount in enumerate("aaabb")]:
            join(writer)
        lines = read("a/log").decode().splitlines()
        assert len(lines) == 500 and read("a/log") == read("b/log")
        for who in range(5):
            assert [it for it in lines if it[0] == str(who)] == [f"{who} {n} {'x' * (n % 3 * 700)}" for n in range(100)]

        # Strangers on one mount share the file, so their lines keep their order.
        one, two = Process(), Process()
        for who, line in (one, "1"), (two, "2"), (one, "3"):
            who(f"os.write(create('a/shared', os.O_APPEND), b'{line}')")
        two.kill(), one.kill()
        assert read("b/shared") == b"123"
        "#,
    );
}

#[test]
fn tail_follows_a_log_from_another_mount() {
    Machine::new().python(
        r#"
        import select
        write("a/log", b"short enough to live in its entry\n")
        log = open("a/log", "ab", buffering=0)
        tails = [subprocess.Popen(["tail", "-n+1", "-s.1", "-f", "b/log"], stdout=subprocess.PIPE) for _ in range(3)]
        assert all(tail.stdout.readline() == read("a/log") for tail in tails)
        for size in 10, 1500, 3, 30_000:
            line = b"x" * size + b"\n"
            log.write(line)
            for tail in tails:
                assert select.select([tail.stdout], [], [], 10)[0], "no line within 10 s"
                assert tail.stdout.readline() == line
        "#,
    );
}

#[test]
fn readers_that_follow_a_file_never_get_bytes_that_are_not_in_it() {
    Machine::new().python(
        r#"
        def follow():
            fd, got = os.open("a/log", os.O_RDONLY), 0
            while got < 300 * 37:
                more = os.read(fd, 4096)
                assert more == b"x" * len(more), more
                got += len(more)

        write("a/log", b"")
        readers = [fork(follow) for _ in range(3)]
        for _ in range(300):
            with open("a/log", "ab") as file:
                file.write(b"x" * 37)
        [join(reader) for reader in readers]
        "#,
    );
}

/// The shell's loop saves once for each command, and the appender once for each line.
#[test]
fn growing_a_file_sends_each_byte_once() {
    let mut machine = Machine::up(ONE_REGION, &["b"]);
    let address = machine.mount_with_metrics("");
    let script = r#"
        subprocess.check_call(["bash", "-c", "for n in $(seq 200); do seq 1000; done > a/loop"])
        for n in range(1000):
            with open("a/lines", "a") as file:
                file.write(f"line {n}\n")
        assert read("b/loop") == subprocess.check_output(["seq", "1000"]) * 200
        assert read("b/lines").decode() == "".join(f"line {n}\n" for n in range(1000))
        count = metrics(address)
        assert count("mount_saves") >= 1200 and count("saved_bytes") == len(read("b/loop") + read("b/lines"))
        "#;
    machine.python(&format!("{address}{script}"));
}

/// Saves follow each other so closely that each cut leaves the outcome of one unknown.
#[test]
fn a_log_goes_on_through_a_cut_and_loses_and_repeats_nothing() {
    Machine::up("--regions 2 --storage-nodes 6 --shards 8 --rtt 60", &["a", "b --region west"])
        .python(
            r#"
        def write_lines():
            lines.append(b"%d\n" % len(lines))
            os.write(log, lines[-1])
            with contextlib.suppress(OSError):
                os.fsync(log)

        def cut_twice():
            for _ in range(2):
                time.sleep(1), tidewater("dev", "cut", "tw", "west")
                time.sleep(4), tidewater("dev", "heal", "tw")
                goal = len(lines)
                eventually(lambda: exists("a/" + name) and read("a/" + name).count(b"\n") > goal)

        for name, flags in ("appended", os.O_APPEND), ("written", os.O_TRUNC):
            lines, log = [], create(f"b/{name}", flags)
            during(cut_twice, lambda: (write_lines(), time.sleep(0.01)))
            os.close(log)
            assert read(f"a/{name}") == b"".join(lines)
        "#,
        );
}

/// A log's extents stay on the shard of its first directory, until it is emptied and grows again.
#[test]
fn a_log_that_was_moved_and_then_emptied_by_another_machine_goes_on() {
    Machine::new().python(
        r#"
        def append(path, line):
            with open(path, "ab") as file:
                file.write(line)

        for n in range(8):
            os.mkdir(f"a/{n}"), append("a/log", b"old "), append("a/log", b"lines ")
            os.rename("a/log", f"a/{n}/log")
            fd = create(f"a/{n}/log", os.O_APPEND)
            write(f"b/{n}/log", b"1"), append(f"b/{n}/log", b"2")
            os.write(fd, b"3" * 5000), os.close(fd)
            assert read(f"b/{n}/log") == b"12" + b"3" * 5000
        "#,
    );
}

#[test]
fn the_first_look_after_an_append_finds_it() {
    Machine::new().python(
        r#"
        write("a/log", b"x")
        reader, whole = os.open("b/log", os.O_RDONLY), b"x"
        def by_sendfile():
            with open("copy", "wb") as copy:
                os.sendfile(copy.fileno(), reader, 0, os.fstat(reader).st_size)
            return read("copy")
        by_read = lambda: os.pread(reader, 1 << 20, 0)
        by_mapping = lambda: mmap.mmap(reader, 0, prot=mmap.PROT_READ)[:]
        assert by_read() == whole
        for look in by_read, by_sendfile, by_mapping:
            for size in 7, 4096 - (len(whole) + 7) % 4096, 1, 100_000:
                with open("a/log", "ab") as log:
                    log.write(noise(size, size))
                whole += noise(size, size)
                time.sleep(0.6)
                assert look() == whole
        "#,
    );
}

#[test]
fn a_reader_follows_a_file_that_its_own_mount_has_renamed() {
    Machine::new().python(
        r#"
        def append(path, line):
            with open(path, "ab") as file:
                file.write(line)

        write("a/0", b"first ")
        reader = os.open("a/0", os.O_RDONLY)
        assert os.read(reader, 99) == b"first "
        for n, mount in enumerate("ab"):
            append(f"{mount}/{n}", b"before "), os.rename(f"a/{n}", f"a/{n + 1}"), append(f"{mount}/{n + 1}", b"after ")
            time.sleep(0.6)
            assert os.read(reader, 99) == b"before after "
        "#,
    );
}

#[test]
fn a_write_can_ask_not_to_be_appended() {
    Machine::new().python(
        r#"
        RWF_NOAPPEND = 0x20
        fd = create("a/f", os.O_APPEND)
        os.write(fd, b"0 lines\n")
        try:
            os.pwritev(fd, [b"1"], 0, RWF_NOAPPEND)
        except OSError as error:
            sys.exit(0 if error.errno == errno.EOPNOTSUPP else error)  # Linux before 6.9.
        os.pwrite(fd, b"line\n", 0), os.close(fd)
        assert read("b/f") == b"1 lines\nline\n"
        "#,
    );
}

#[test]
fn a_reader_gets_every_append_whatever_becomes_of_the_name() {
    Machine::new().python(
        r#"
        def append(path, line):
            with open(path, "ab") as file:
                file.write(line)

        os.mkdir("a/old")
        for mount in "ab":
            for end in os.remove, lambda path: write(path, b"rewritten"):
                write("a/log", b"first ")
                reader = os.open("a/log", os.O_RDONLY)
                assert os.read(reader, 9999) == b"first "
                append(f"{mount}/log", b"before "), os.rename(f"{mount}/log", f"{mount}/old/log")
                write(f"{mount}/log", b"another file"), append(f"{mount}/old/log", b"after ")
                time.sleep(0.6)
                assert os.read(reader, 9999) == b"before after "
                append(f"{mount}/old/log", b"x" * 5000), end(f"{mount}/old/log")
                time.sleep(0.6)
                assert os.read(reader, 9999) == b"x" * 5000 and os.read(reader, 9999) == b""
        "#,
    );
}

const TWO_REGIONS: &str = "--regions 2 --storage-nodes 3 --shards 8";

#[test]
fn a_reader_beside_a_writer_follows_appends_by_any_call_and_after_a_move() {
    Machine::new().python(
        r#"
        def by_sendfile(fd):
            with open(os.memfd_create("copy"), "rb") as copy:
                return os.pread(copy.fileno(), os.sendfile(copy.fileno(), fd, 0, 1 << 20), 0)

        ways = by_sendfile, lambda fd: os.pread(fd, 1 << 20, 0), lambda fd: os.pread(fd, os.fstat(fd).st_size, 0)
        old, new, readers = noise(1, 5000), noise(2, 5000), []
        for n, (way, writer, moves) in enumerate((a, b, c) for a in ways for b in ("itself", "closed", "open") for c in (0, 1)):
            write(f"b/{n}", old)
            fd = kept = os.open(f"a/{n}", os.O_RDWR | os.O_APPEND * (writer == "itself"))
            if writer != "itself":
                fd = os.open(f"a/{n}", os.O_RDONLY)
            assert way(fd) == old
            writer == "closed" and os.close(kept), moves and os.rename(f"b/{n}", f"b/{n}.1")
            with open(f"b/{n}.1" if moves else f"b/{n}", "ab") as file:
                file.write(new)
            readers.append((way, fd, kept if writer == "open" else None))
        for way, fd, kept in readers:
            eventually(lambda: way(fd) != old)
            assert way(fd) == old + new
            if kept:
                # What the reader has followed is still a conflict to the writer.
                with raises(errno.ESTALE):
                    os.pwrite(kept, b"x", len(old)), os.fsync(kept)
        "#,
    );
}

#[test]
fn a_reader_beside_a_writer_waits_for_the_length_and_learns_of_a_rewrite() {
    Machine::new().python(
        r#"
        def is_stale():
            try:
                os.close(os.open("a/f", os.O_RDONLY)), os.fstat(fd)
            except OSError as error:
                return error.errno == errno.ESTALE

        write("b/f", b"1")
        with open("a/f", "ab"):
            fd = os.open("a/f", os.O_RDONLY)
        with open("b/f", "ab") as file:
            file.write(b"2")
        voters = [it["pid"] for it in nodes() if it["role"] == "meta"]
        [os.kill(it, signal.SIGSTOP) for it in voters]
        reading = ThreadPoolExecutor().submit(os.pread, fd, 1, 1)
        time.sleep(3), [os.kill(it, signal.SIGCONT) for it in voters]
        assert reading.result() == b"2"
        write("b/f", b"3"), eventually(is_stale)
        assert os.pread(fd, 9, 0) == b"12"
        "#,
    );
}

/// All have the log open before the cut, and share one draft. None is told that its line was refused.
#[test]
fn every_line_of_a_cut_arrives_once_whatever_its_writer_was_told() {
    Machine::up(TWO_REGIONS, &["a", "b --region west"]).python(
        r#"
        write("b/log", b"before\n")
        told, synced, killed = writers = Process(), Process(), Process()
        [it("fd = create('b/log', os.O_APPEND)") for it in writers]
        told("other = create('b/log', os.O_APPEND)")
        shell = subprocess.Popen(["bash", "-c", "exec 3>> b/log; echo; read; echo shell >&3; exec 3>&-"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        shell.stdout.readline(), tidewater("dev", "cut", "tw", "west")
        eventually(lambda: subprocess.call([os.environ["TIDEWATER"], "--region", "west", "mkdir", f"/{time.time()}"]) == 69)

        told("os.write(fd, b'told\\n')"), killed("os.write(fd, b'killed\\n')")
        told("os.write(other, b'other\\n')"), synced("os.write(fd, b'synced\\n')")
        with raises(errno.ETIMEDOUT):
            told("os.close(fd)")
        with raises(errno.ETIMEDOUT):
            synced("os.fsync(fd)")
        shell.communicate(b"\n"), [it.kill() for it in writers]
        tidewater("dev", "heal", "tw")
        eventually(lambda: read("a/log") != b"before\n")
        assert read("a/log") == b"before\ntold\nkilled\nother\nsynced\nshell\n", read("a/log")
        "#,
    );
}

/// The second mount ends during the cut too.
#[test]
fn a_log_that_waits_for_the_end_of_a_cut_outlives_its_mount() {
    Machine::up(TWO_REGIONS, &["a"]).python(
        r#"
        def mount():
            command = [os.environ["TIDEWATER"], "--region", "west", "mount", "b", "--spool", "left"]
            process = subprocess.Popen(command, stdout=subprocess.PIPE)
            assert process.stdout.readline()
            return process

        def stop(process):
            process.terminate(), process.wait()

        os.mkdir("b"), os.mkdir("left")
        west, job = mount(), Process()
        try:
            job("fd = create('b/log', os.O_APPEND); os.write(fd, b'1'); os.fsync(fd)")
            tidewater("dev", "cut", "tw", "west")
            with raises(errno.ETIMEDOUT, errno.EROFS):
                job("os.write(fd, b'2'); os.mkdir('b/probe')")
            job("os.write(fd, b'3')"), job.kill()
            stop(west)
            west = mount()
            time.sleep(3), stop(west), tidewater("dev", "heal", "tw")
            west = mount()
            eventually(lambda: holds("a/log", b"123") and not os.listdir("left"))
        finally:
            stop(west)
        "#,
    );
}
