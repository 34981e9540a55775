//! `flock`, `fcntl` locks and lock files, on one mount and between mounts.

use super::{Machine, ONE_REGION};

#[test]
fn an_exclusive_lock_excludes_however_the_file_was_opened() {
    Machine::new().python(
        r#"
        holder, other = Process(), Process()
        for n, (lock, mode, mount) in enumerate((l, o, m) for l in ("flock", "lockf") for o in ("w", "a") for m in "ab"):
            for round in "new", "saved":
                take = f"fcntl.{lock}(file, fcntl.LOCK_EX | fcntl.LOCK_NB)"
                holder(f"file = open('a/{n}', '{mode}'); {take}")
                with raises(errno.EAGAIN):
                    other(f"file = open('{mount}/{n}', '{mode}'); {take}")
                # The loser's close may save a version, and the lock covers that one too.
                with raises(errno.EAGAIN):
                    other(f"file.close(); file = open('{mount}/{n}', '{mode}'); {take}")
                holder(f"file.write('{round}'); file.flush(); fcntl.{lock}(file, fcntl.LOCK_UN)")
                assert read(f"b/{n}").endswith(round.encode()), (lock, mode, mount, round, read(f"b/{n}"))
                other(f"{take}; fcntl.{lock}(file, fcntl.LOCK_UN); file.close()"), holder("file.close()")
        "#,
    );
}

#[test]
fn a_lock_file_that_was_listed_and_moved_keeps_its_number_to_itself() {
    Machine::new().python(
        r#"
        first = create("a/f")
        fcntl.flock(first, fcntl.LOCK_EX)
        second = create("b/f", 0)
        tidewater("mv", "/f", "/moved")
        os.close(first)
        assert os.stat("b/f").st_ino != os.stat("b/moved").st_ino
        os.close(second)  # It created nothing and wrote nothing, so it has nothing to fail at.
        "#,
    );
}

#[test]
fn a_writer_that_takes_no_lock_is_not_failed_by_anothers_unlock() {
    Machine::new().python(
        r#"
        def lock_and_unlock():
            locker("fcntl.flock(fd, fcntl.LOCK_EX); fcntl.flock(fd, fcntl.LOCK_UN)")

        def append():
            for _ in range(300):
                writer("os.write(fd, bytes(2000)), os.fsync(fd)")

        write("a/f", b"")
        locker, writer = Process(), Process()
        locker("fd = os.open('a/f', os.O_RDONLY)"), writer("fd = create('a/f', os.O_APPEND)")
        during(append, lock_and_unlock)
        assert read("b/f") == bytes(600_000)
        "#,
    );
}

#[test]
fn a_counter_under_a_lock_loses_no_count() {
    Machine::up("--regions 2 --storage-nodes 0 --shards 8 --rtt 20", &["a", "b --region west"]).python(
        r#"
        def through_one_descriptor(mount, lock):
            fd = os.open(f"{mount}/counter", os.O_RDWR)
            for _ in range(10):
                lock(fd, fcntl.LOCK_EX)
                os.pwrite(fd, b"%d" % (int(os.pread(fd, 9, 0)) + 1), 0)
                lock(fd, fcntl.LOCK_UN)

        def with_the_flock_command(mount, _):
            for _ in range(10):
                subprocess.check_call(["flock", f"{mount}/counter", "sh", "-c", 'echo $(($(cat $0) + 1)) > $0', f"{mount}/counter"])

        def with_a_lock_file(mount, _):
            for _ in range(10):
                while True:
                    with contextlib.suppress(FileExistsError):
                        fd = create(f"{mount}/locks/lock", os.O_EXCL)
                        break
                    time.sleep(0.01)
                write(f"{mount}/counter", b"%d" % (int(read(f"{mount}/counter")) + 1))
                os.close(fd), os.unlink(f"{mount}/locks/lock")

        os.mkdir("a/locks")
        for count, lock in [
            (through_one_descriptor, fcntl.flock), (through_one_descriptor, fcntl.lockf),
            (with_the_flock_command, None), (with_a_lock_file, None),
        ]:
            write("a/counter", b"0"), tidewater("--region", "west", "sync")
            [join(it) for it in [fork(lambda: count(mount, lock)) for mount in "aabb"]]
            assert int(read("a/counter")) == 40, (count, lock, read("a/counter"))
        "#,
    );
}

#[test]
fn sqlite_loses_no_row() {
    Machine::new().python(
        r#"
        import sqlite3
        def insert(mount, who):
            db = sqlite3.connect(f"{mount}/db", timeout=600, isolation_level=None)
            db.execute("create table if not exists t (who, n, data)")
            for n in range(15):
                db.execute("insert into t values (?, ?, ?)", (who, n, noise(n, 2000)))

        [join(it) for it in [fork(lambda: insert(mount, who)) for who, mount in enumerate("aaab")]]
        db = sqlite3.connect("b/db")
        assert db.execute("pragma integrity_check").fetchall() == [("ok",)]
        assert sorted(db.execute("select who, n from t")) == [(who, n) for who in range(4) for n in range(15)]
        "#,
    );
}

#[test]
fn sqlite_that_locks_by_a_directory_sees_and_keeps_every_commit() {
    Machine::new().python(
        r#"
        import sqlite3
        for n, (mount, synchronous) in enumerate([("a", "full"), ("b", "full"), ("b", "off")]):
            one, two, reader = Process(), Process(), Process()
            for who, at, mode in (one, "a", "rwc"), (two, mount, "rwc"), (reader, "b", "ro"):
                url = f"file:{at}/{n}.db?vfs=unix-dotfile&mode={mode}"
                who(f"db = __import__('sqlite3').connect('{url}', uri=True, isolation_level=None)")
                who(f"db.execute('pragma synchronous = {synchronous}').fetchall()")
            one("db.execute('create table t (n)').fetchall()")
            for count, writer in enumerate([two, one, one, two], 1):
                writer("db.execute('insert into t values (0)').fetchall()")
                for who in one, two, reader:
                    assert who("db.execute('select count(*) from t').fetchall()") == [(count,)], (n, count)
            assert sqlite3.connect(f"b/{n}.db").execute("select count(*) from t").fetchall() == [(4,)]

        # Any other reader keeps its version.
        write("a/f", b"old")
        fd = os.open("a/f", os.O_RDONLY)
        write("b/f", b"new"), os.mkdir("a/f.lock")
        assert os.read(fd, 9) == b"old"
        "#,
    );
}

#[test]
fn a_lock_directory_leaves_a_file_alone_that_is_no_database() {
    Machine::new().python(
        r#"
        write("a/read", b"old")
        fd = os.open("a/read", os.O_RDONLY | os.O_NOFOLLOW)
        write("b/read", b"new"), os.mkdir("a/read.lock")
        assert os.read(fd, 9) == b"old"

        # Each differs from SQLite in one way: it cannot read, writes no whole page, or writes before it locks.
        for n, (mode, before, under) in enumerate([(os.O_WRONLY, 0, 512), (os.O_RDWR, 0, 5), (os.O_RDWR, 512, 0)]):
            write(f"a/{n}", b"")
            fd = os.open(f"a/{n}", mode | os.O_NOFOLLOW)
            os.write(fd, bytes(before)), os.mkdir(f"a/{n}.lock")
            os.write(fd, bytes(under)), os.rmdir(f"a/{n}.lock")
            assert read(f"b/{n}") == b"", n
        "#,
    );
}

#[test]
fn shared_locks_and_ranges_hold_within_a_mount() {
    Machine::new().python(
        r#"
        import struct
        write("a/f", b"x")
        one, two, far = Process(), Process(), Process()
        for who, mount in (one, "a"), (two, "a"), (far, "b"):
            who(f"fd = os.open('{mount}/f', os.O_RDWR)")
        one("fcntl.flock(fd, fcntl.LOCK_SH)"), two("fcntl.flock(fd, fcntl.LOCK_SH)")
        with raises(errno.EAGAIN):
            two("fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)")

        holder = "struct.unpack('hhqqi', fcntl.fcntl(fd, fcntl.F_GETLK, struct.pack('hhqqi', fcntl.F_WRLCK, 0, 0, 0, 0)))"
        one("fcntl.lockf(fd, fcntl.LOCK_EX, 10, 0)"), two("fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB, 10, 10)")
        assert two(holder) == (fcntl.F_WRLCK, 0, 0, 10, one.pid) and far(holder) == (fcntl.F_WRLCK, 0, 0, 0, 0)
        one("os.close(os.dup(fd))"), two.kill()
        assert one(holder)[0] == far(holder)[0] == fcntl.F_UNLCK

        # What was read under a shared lock must still be true when that becomes exclusive.
        far("fcntl.lockf(fd, fcntl.LOCK_SH)"), write("a/f", b"y")
        with raises(errno.EDEADLK):
            far("fcntl.lockf(fd, fcntl.LOCK_EX)")
        assert far("fcntl.lockf(fd, fcntl.LOCK_UN); fcntl.lockf(fd, fcntl.LOCK_EX); os.pread(fd, 9, 0)") == b"y"
        "#,
    );
}

#[test]
fn a_signal_ends_a_wait_for_a_lock_and_a_death_frees_one() {
    Machine::new().python(
        r#"
        holder = Process()
        inode = holder("fd = create('a/f'); os.fstat(fd).st_ino")
        assert holder("fcntl.flock(fd, fcntl.LOCK_EX); os.write(fd, b'half'); os.fstat(fd).st_ino") == inode
        assert os.listdir("b") == []
        for mount in "ab":
            waiter = ["flock", "--wait", "1.5", "--conflict-exit-code", "7", f"{mount}/f", "true"]
            assert subprocess.run(waiter).returncode == 7
        holder.kill()
        subprocess.check_call(["flock", "b/f", "true"])
        assert read("b/f") == b""
        "#,
    );
}

#[test]
fn a_mount_that_was_paused_for_too_long_cannot_save_under_its_lock() {
    let machine = Machine::new();
    let mount = machine.mounts[0].process.id();
    let script = r#"
        write("a/f", b"old")
        fd, other = os.open("a/f", os.O_RDWR), os.open("b/f", os.O_RDWR)
        fcntl.flock(fd, fcntl.LOCK_EX), os.write(fd, b"late")
        os.kill(mount, signal.SIGSTOP)
        try:
            fcntl.flock(other, fcntl.LOCK_EX)
        finally:
            os.kill(mount, signal.SIGCONT)
        with raises(errno.ESTALE):
            fcntl.flock(fd, fcntl.LOCK_UN)
        assert read("b/f") == b"old"
        "#;
    machine.python(&format!("\n        mount = {mount}{script}"));
}

#[test]
fn a_lost_lock_file_stops_every_write_of_its_holders_and_of_nobody_else() {
    let machine = Machine::new();
    let mount = machine.mounts[0].process.id();
    let script = r#"
        def daemon():
            fcntl.flock(os.open("a/daemon.lock", os.O_RDONLY), fcntl.LOCK_EX)
            orphan.append(Process()), orphan[0]("1")
            ends.send(orphan[0].pipe)

        kinds = ["flock", "lockf", "shell", "daemon", "excl"]
        for kind in kinds:
            os.mkdir(f"a/{kind}"), kind == "excl" or write(f"a/{kind}.lock", b"")
            for name in "data", "ledger", "old":
                write(f"a/{kind}/{name}", b"0")
        orphan, (ends, pipes) = [], multiprocessing.Pipe()
        holders, stranger = {kind: Process() for kind in kinds}, Process()
        fork(lambda: (daemon(), ends.recv()))
        holders["daemon"].pipe = pipes.recv()
        pipes.send(None), os.wait()
        for kind in "flock", "lockf":
            holders[kind](f"lock = os.open('a/{kind}.lock', os.O_RDWR); fcntl.{kind}(lock, fcntl.LOCK_EX)")
        holders["shell"]("lock = os.open('a/shell.lock', os.O_RDONLY); subprocess.check_call(['flock', str(lock)], pass_fds=[lock])")
        holders["excl"]("lock = create('a/excl.lock', os.O_EXCL)")
        stranger("temporary = create('a/temporary', os.O_EXCL)")
        for kind, holder in holders.items():
            holder(f"data = create('a/{kind}/data'); ledger = create('a/{kind}/ledger', os.O_APPEND); os.write(data, b'late')")
            holder(f"os.dup2(create('a/{kind}/errors', os.O_APPEND), 2)")

        os.kill(mount, signal.SIGSTOP)
        try:
            for kind in kinds:
                if kind == "excl":
                    os.close(create("b/excl.lock", os.O_EXCL)), os.unlink("b/excl.lock")
                else:
                    with open(f"b/{kind}.lock", "r+") as lock:
                        (fcntl.lockf if kind == "lockf" else fcntl.flock)(lock, fcntl.LOCK_EX)
                write(f"b/{kind}/data", b"1")
        finally:
            os.kill(mount, signal.SIGCONT)

        for kind, holder in holders.items():
            at = f"'a/{kind}/'"
            for call in [
                "os.close(data)", "os.write(ledger, b'late'); os.fsync(ledger)", f"create({at} + 'data')",
                f"os.rename({at} + 'old', {at} + 'data')", f"os.unlink({at} + 'data')", f"os.truncate({at} + 'data', 0)",
                f"os.mkdir({at} + 'new')", f"os.chmod({at} + 'data', 0)", f"os.close(create({at} + 'new', 0))",
            ]:
                with raises(errno.ESTALE):
                    holder(call)
            assert holder(f"subprocess.call(['rm', {at} + 'data'])") == 1
            holder("os.fsync(2)")
            assert b"Stale" in read(f"b/{kind}/errors")
            assert [read(f"b/{kind}/{name}") for name in ("data", "ledger", "old")] == [b"1", b"0", b"0"]
        stranger("write('a/flock/old', b'2'); os.close(temporary)")
        for kind in "flock", "lockf":
            holders[kind](f"fcntl.{kind}(lock, fcntl.LOCK_UN); write('a/{kind}/data', b'2')")
        "#;
    machine.python(&format!("\n        mount = {mount}{script}"));
}

#[test]
fn a_lost_lock_file_does_not_end_a_log_for_its_other_writers() {
    let machine = Machine::new();
    let mount = machine.mounts[0].process.id();
    let script = r#"
        write("a/lock", b"")
        holder, daemon = Process(), Process()
        daemon("log = create('a/log', os.O_APPEND); os.write(log, b'first '); os.fsync(log)")
        holder("lock = os.open('a/lock', os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX); log = create('a/log', os.O_APPEND)")
        holder("out = create('a/out'); os.write(out, b'begun')")
        holder("os.write(log, b'held ')")  # It is as a rule still unsaved when the mount stops.
        os.kill(mount, signal.SIGSTOP)
        try:
            with open("b/lock") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
        finally:
            os.kill(mount, signal.SIGCONT)
        daemon("os.fsync(log)")

        with raises(errno.ESTALE):
            holder("os.mkdir('a/new')")
        with raises(errno.ESTALE):
            holder("os.write(log, b'late ')")
        for call in "os.write(out, b'late')", "os.close(out)":  # The program in `program > out` hears only of the first.
            with raises(errno.ESTALE):
                holder(call)
        daemon("os.write(log, b'second '); os.fsync(log)")
        holder("fcntl.flock(lock, fcntl.LOCK_UN); os.write(log, b'free'); os.close(log)")
        assert read("b/log") == b"first held second free" and not exists("b/out")
        "#;
    machine.python(&format!("\n        mount = {mount}{script}"));
}

#[test]
fn processes_that_open_a_database_at_once_each_see_its_commits_and_a_copy_keeps_its_version() {
    Machine::new().python(
        r#"
        import sqlite3
        copier, *readers = [Process() for _ in range(7)]
        writer = sqlite3.connect("b/db", isolation_level=None)
        writer.execute("create table t as select 0 as n")
        first = read("b/db")
        connect = "db = sqlite3.connect('file:a/db?mode=ro', uri=True)"
        together(lambda: copier("fd = os.open('a/db', os.O_RDONLY)"), *[lambda it=it: it(connect) for it in readers])
        for n, reader in enumerate(readers, 1):
            writer.execute("update t set n = ?", (n,))
            assert reader("db.execute('select n from t').fetchall()") == [(n,)]
        assert copier("os.read(fd, 1 << 20)") == first

        # A path that always leads to the same inode.
        holder = Process()
        held = holder("os.open('a/db', os.O_RDONLY)")
        assert read(f"/proc/{holder.pid}/fd/{held}") == read("b/db")
        "#,
    );
}

#[test]
fn a_database_that_was_empty_at_the_open_is_read_beside_an_idle_connection() {
    Machine::new().python(
        r#"
        import sqlite3
        write("b/db", b"")
        idle, reader = Process(), Process()
        for it in idle, reader:
            it("db = sqlite3.connect('file:a/db?mode=ro', uri=True)")
        writer = sqlite3.connect("b/db", isolation_level=None)
        writer.execute("create table t as select 0 as n")
        for n, it in enumerate([reader, reader, idle]):
            writer.execute("update t set n = ?", (n,))
            assert it("db.execute('select n from t').fetchall()") == [(n,)]
        "#,
    );
}

#[test]
fn readers_that_wait_for_one_writer_all_get_its_version() {
    Machine::new().python(
        r#"
        def do_all_follow(how):
            """One whose call has not reached the mount by the first grant still keeps the others back."""
            def look(reader):
                with contextlib.suppress(OSError):
                    return reader(f"fcntl.flock(fd, fcntl.LOCK_{how}); os.pread(fd, 9, 0) + mmap.mmap(fd, 0, prot=mmap.PROT_READ)[:]")

            def rewrite():
                eventually(lambda: all(b"request" in (at := read(f"/proc/{it.pid}/wchan")) or b"fuse" in at for it in readers))
                writer("os.pwrite(fd, b'new', 0); os.close(fd)")

            write("b/f", b"old")
            writer("fd = os.open('b/f', os.O_RDWR); fcntl.flock(fd, fcntl.LOCK_EX)")
            for reader in readers:
                assert reader("fd = os.open('a/f', os.O_RDONLY); os.pread(fd, 9, 0)") == b"old"
            seen = together(rewrite, *[lambda it=it: (look(it), it("fcntl.flock(fd, fcntl.LOCK_UN)"))[0] for it in readers])[1:]
            assert set(seen) <= {b"newnew", None}, seen
            [reader("os.close(fd)") for reader in readers]
            return all(seen)

        writer, *readers = [Process() for _ in range(4)]
        for how in "SH", "EX":
            eventually(lambda: do_all_follow(how))
        "#,
    );
}

#[test]
fn an_unlock_by_a_child_saves_what_the_holder_has_written() {
    Machine::new().python(
        r#"
        write("a/lock", b"")
        command = "subprocess.check_call(['flock', '%s', str(lock)], pass_fds=[lock])"
        for n, (take, end) in enumerate((t, e) for t in ("fcntl.flock(lock, fcntl.LOCK_EX)", command % "-x") for e in "us"):
            holder = Process()
            holder(f"lock = os.open('a/lock', os.O_RDONLY); {take}; data = create('a/data'); os.write(data, b'{n}')")
            holder(command % f"-{end}")
            assert holds("b/data", b"%d" % n), (take, end)
            holder.kill()
        "#,
    );
}

#[test]
fn the_close_of_a_lock_that_has_outlived_its_taker_saves_first() {
    Machine::new().python(
        r#"
        import struct
        take = lambda fd: fcntl.fcntl(fd, fcntl.F_OFD_SETLKW, struct.pack("hhqqi", fcntl.F_WRLCK, 0, 0, 0, 0))
        write("a/lock", b"")
        lock = os.open("a/lock", os.O_RDWR)
        join(fork(lambda: take(lock)))
        os.write(create("a/data"), b"1"), os.close(lock), take(os.open("b/lock", os.O_RDWR))
        assert holds("b/data", b"1")
        "#,
    );
}

#[test]
fn the_close_of_a_lock_that_its_living_taker_has_handed_on_saves_first() {
    Machine::new().python(
        r#"
        import struct
        take = lambda fd: fcntl.fcntl(fd, fcntl.F_OFD_SETLKW, struct.pack("hhqqi", fcntl.F_WRLCK, 0, 0, 0, 0))
        write("a/lock", b"")
        lock = os.open("a/lock", os.O_RDWR)
        take(lock)
        child = Process()
        os.close(lock), child(f"os.write(create('a/data'), b'1'); os.close({lock})")
        take(os.open("b/lock", os.O_RDWR))
        assert holds("b/data", b"1")
        "#,
    );
}

#[test]
fn what_an_unlock_failed_to_save_does_not_overwrite_the_next_holders_work() {
    Machine::up("--regions 2 --storage-nodes 0 --shards 8", &["a", "b --region west"]).python(
        r#"
        write("a/lock", b""), write("a/data", b"0"), tidewater("--region", "west", "sync")
        holder = Process()
        holder("lock = os.open('b/lock', os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX); data = create('b/data'); os.write(data, b'late')")
        tidewater("dev", "cut", "tw", "west")
        eventually(lambda: subprocess.run([os.environ["TIDEWATER"], "--region", "west", "mkdir", "/probe"]).returncode == 69)
        with raises(errno.EROFS, errno.ETIMEDOUT):
            holder("fcntl.flock(lock, fcntl.LOCK_UN)")
        tidewater("dev", "heal", "tw")
        with open("a/lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX), write("a/data", b"2")
        eventually(lambda: subprocess.run([os.environ["TIDEWATER"], "--region", "west", "put", "--replace", "/dev/null", "/healed"]).returncode == 0)
        with raises(errno.ESTALE, errno.EROFS):
            holder("os.close(data)")
        assert read("a/data") == b"2"
        "#,
    );
}

#[test]
fn local_locks_exclude_only_on_their_own_mount() {
    Machine::up(ONE_REGION, &["a --locks local", "b --locks local"]).python(
        r#"
        one, two, far = Process(), Process(), Process()
        for take in "fcntl.flock(create('%s/f'), fcntl.LOCK_EX | fcntl.LOCK_NB)", "fd = create('%s/g', os.O_EXCL)":
            one(take % "a"), far(take % "b")
            with raises(errno.EAGAIN, errno.EEXIST):
                two(take % "a")
        one("os.close(fd)")
        with raises(errno.EEXIST):
            far("os.close(fd)")
        "#,
    );
}

#[test]
fn a_holder_never_reads_a_version_that_an_earlier_holder_has_replaced() {
    Machine::new().python(
        r#"
        for old in b"", b"1", b"1" * 100_000:
            for mount in "ab":
                write("a/f", old)
                locker, bystander = os.open("a/f", os.O_RDONLY), os.open("a/f", os.O_RDONLY)
                assert os.pread(locker, 200_000, 0) == old
                write(f"{mount}/f", b"2")
                for kind in fcntl.LOCK_EX, fcntl.LOCK_SH:
                    with raises(errno.EBADF):
                        fcntl.flock(locker, kind)
                assert os.pread(bystander, 200_000, 0) == old == os.pread(locker, 200_000, 0)
                assert os.fstat(locker).st_ino == os.stat("a/f").st_ino and read("a/f") == b"2"
                subprocess.check_call(["flock", "--wait", "60", "b/f", "true"])
                os.close(bystander), fcntl.flock(locker, fcntl.LOCK_EX)
                assert os.pread(locker, 200_000, 0) == b"2"
                os.close(locker)

        # A lock through a descriptor that writes speaks for its process's others too.
        for lock, error in (fcntl.flock, errno.EBADF), (fcntl.lockf, errno.ESTALE):
            write("a/f", b"1")
            bystander = Process()
            bystander("fd = os.open('a/f', os.O_RDONLY)")
            reader = os.open("a/f", os.O_RDONLY)
            write("b/f", b"2")
            locker = os.open("a/f", os.O_RDWR)
            with raises(error):
                lock(locker, fcntl.LOCK_EX)
            os.close(reader), lock(locker, fcntl.LOCK_EX)
            assert os.pread(locker, 9, 0) == b"2" and bystander("os.pread(fd, 9, 0)") == b"1"
            os.close(locker)

        # An empty lock file that is emptied again has no old bytes.
        write("a/lock", b"")
        locker, bystander = os.open("a/lock", os.O_RDONLY), os.open("a/lock", os.O_RDONLY)
        write("b/lock", b"1"), write("b/lock", b""), fcntl.flock(locker, fcntl.LOCK_EX)

        # flock(1) opens the file again when it is refused.
        write("a/g", b"1")
        bystander, holder = os.open("a/g", os.O_RDONLY), os.open("b/g", os.O_RDWR)
        fcntl.flock(holder, fcntl.LOCK_EX)
        waiter = subprocess.Popen(["flock", "a/g", "cat", "a/g"], stdout=subprocess.PIPE)
        while not os.path.exists(f"/proc/{waiter.pid}/fdinfo/3"):
            time.sleep(0.01)
        time.sleep(0.5), os.pwrite(holder, b"2", 0), os.close(holder)
        assert waiter.communicate()[0] == b"2" and waiter.returncode == 0

        locker = os.open("a/f", os.O_RDONLY)
        with open("b/f", "ab") as file:
            file.write(b"3")
        fcntl.flock(locker, fcntl.LOCK_EX)
        assert os.read(locker, 9) == b"23"
        "#,
    );
}

/// Deferred and immediate transactions move money between accounts and count themselves, while others read. Each
/// mount has a parent, its forked workers, their threads, and connections that only read.
///
/// Those can lose a race within SQLite, on any disk. `hot_journals.py` tells that from a fault of the mount.
#[test]
fn sqlite_stays_whole_under_processes_and_threads_on_three_mounts() {
    Machine::up("--regions 2 --storage-nodes 3 --shards 8 --rtt 10", &["a", "b", "c --region west"]).python_with(
        include_str!("hot_journals.py"),
        r#"
        import sqlite3
        JOURNALS = {"delete": "full", "truncate": "normal", "persist": "off"}
        commits = multiprocessing.Array("i", len(JOURNALS))

        def connect(mount, journal, mode="rw"):
            return contextlib.closing(sqlite3.connect(f"file:{mount}/{journal}?mode={mode}", uri=True, isolation_level=None, timeout=2))

        def look(db, at_least):
            (count,), = db.execute("select n from counter")
            assert count >= at_least, f"{at_least} commits had returned, and {count} are there"
            assert db.execute("select sum(money), (select count(*) from log) from accounts").fetchall() == [(0, count)]
            return count

        def transact(db, which, journal, begin):
            at_least, times = commits[which], {}
            mark = lambda step: times.setdefault(step, time.monotonic())
            try:
                if begin != "read":
                    db.execute(f"pragma journal_mode = {journal}"), db.execute(f"pragma synchronous = {JOURNALS[journal]}")
                db.execute("begin immediate" if begin == "immediate" else "begin")
                if begin == "immediate":
                    mark("locked")
                count = look(db, at_least)
                if begin != "read":
                    mark("writing"), db.execute("update counter set n = ?", (count + 1,)), mark("locked"), mark("written")
                    db.execute("insert into log values (?)", (count,))
                    for change in 5, -5:
                        db.execute("update accounts set money = money + ? where id = ?", (change, random.randrange(20)))
                db.execute("commit")
            except sqlite3.OperationalError as error:
                assert "locked" in str(error) or note_hot_journal(journal, error), error
                return db.rollback(), note_writer(journal, times, is_committed=False)
            note_writer(journal, times, is_committed=True)
            with commits.get_lock():
                commits[which] += begin != "read"

        def work(mount, mode):
            while time.monotonic() < end or min(commits) < 10:
                which, journal = random.choice(list(enumerate(JOURNALS)))
                with connect(mount, journal, mode) as db:
                    for _ in range(random.randrange(1, 5)):
                        transact(db, which, journal, "read" if mode == "ro" else random.choice(["read", "deferred", "immediate"]))
                        time.sleep(random.random() / 20)

        def family(mount):
            held = [os.open(f"{mount}/{journal}", os.O_RDWR) for journal in JOURNALS]  # So that the workers share its drafts.
            workers = [fork(lambda: together(*[lambda: work(mount, "rw")] * threads)) for threads in (1, 2)]
            work(mount, "rw"), [join(it) for it in workers]

        for journal in JOURNALS:
            with connect("a", journal, "rwc") as db:
                db.executescript("create table counter as select 0 as n; create table log (n primary key); create table accounts (id primary key, money, filler)")
                db.execute("begin"), db.executemany("insert into accounts values (?, 0, zeroblob(900))", [(n,) for n in range(20)]), db.execute("commit")
        tidewater("--region", "west", "sync")
        end = time.monotonic() + 30
        programs = [fork(lambda: family(mount)) for mount in "abc"] + [fork(lambda: (watch_sqlite(), work(mount, "ro"))) for mount in "abc"]
        [join(it) for it in programs]
        require_only_sqlites_races()
        for mount in "abc":
            for which, journal in enumerate(JOURNALS):
                with connect(mount, journal) as db:
                    assert db.execute("pragma integrity_check").fetchall() == [("ok",)]
                    assert look(db, 0) == commits[which]
        print(list(commits), "commits")
        "#,
    );
}

#[test]
fn shared_locks_exclude_between_mounts_by_their_bytes_and_kind() {
    Machine::new().python(
        r#"
        import struct
        write("a/f", b"x")
        near, far = Process(), Process()
        near("fd = os.open('a/f', os.O_RDWR)"), far("fd = os.open('b/f', os.O_RDWR)")
        take = lambda who, how, first, length=1: who(f"fcntl.lockf(fd, fcntl.LOCK_{how} | fcntl.LOCK_NB, {length}, {first})")
        free = lambda who, first, length=1: who(f"fcntl.lockf(fd, fcntl.LOCK_UN, {length}, {first})")
        holder = lambda at: far(f"struct.unpack('hhqqi', fcntl.fcntl(fd, fcntl.F_GETLK, struct.pack('hhqqi', fcntl.F_WRLCK, 0, {at}, 1, 0)))[0]")

        take(near, "SH", 0, 10), take(far, "SH", 0, 10), free(near, 5)
        assert (holder(4), holder(5)) == (fcntl.F_RDLCK, fcntl.F_UNLCK)
        with raises(errno.EAGAIN):
            take(far, "EX", 4)
        take(far, "EX", 5), take(near, "SH", 20), near("fcntl.flock(fd, fcntl.LOCK_SH | fcntl.LOCK_NB)")
        with raises(errno.EAGAIN):
            take(near, "SH", 5)
        # A downgrade saves, and the bytes that `near` had locked all along are no reason to refuse it others.
        far("os.pwrite(fd, b'y', 0)"), take(far, "SH", 5), take(near, "EX", 30)
        assert near("os.pread(fd, 9, 0)") == b"y"
        "#,
    );
}

#[test]
fn any_close_or_death_ends_a_record_lock_though_a_child_has_the_descriptor() {
    Machine::new().python(
        r#"
        write("a/f", b"x")
        for mount in "ab":
            fd = os.open("a/f", os.O_RDONLY)  # The parent keeps the open file alive, as a child would.
            other = Process()
            other(f"mine = os.open('{mount}/f', os.O_RDWR)")
            take = "fcntl.lockf(mine, fcntl.LOCK_EX | fcntl.LOCK_NB); fcntl.lockf(mine, fcntl.LOCK_UN)"
            holder = Process()
            for end in lambda: holder("read('a/f')"), holder.kill:
                holder(f"fcntl.lockf({fd}, fcntl.LOCK_SH)")
                with raises(errno.EAGAIN):
                    other(take)
                end(), other(take)
        "#,
    );
}

#[test]
fn a_close_spares_a_lock_that_another_thread_has_just_taken() {
    Machine::new().python(
        r#"
        write("a/f", b"x")
        other, closing, locking = Process(), os.open("a/f", os.O_RDWR), os.open("a/f", os.O_RDWR)
        for stall in [0] * 10 + [1.5]:
            together(lambda: fcntl.lockf(locking, fcntl.LOCK_SH)), time.sleep(stall), os.close(os.dup(closing))
            with raises(errno.EAGAIN):
                other("fcntl.lockf(os.open('b/f', os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)")
        os.close(locking)
        other("fcntl.lockf(os.open('b/f', os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)")
        "#,
    );
}

#[test]
fn however_a_lock_ends_its_holders_other_files_are_saved_first() {
    Machine::new().python(
        r#"
        import struct
        write("a/lock", b"")
        takes = [f"fcntl.{it}(lock, fcntl.LOCK_EX)" for it in ("flock", "lockf")]
        takes.append("fcntl.fcntl(lock, fcntl.F_OFD_SETLKW, struct.pack('hhqqi', fcntl.F_WRLCK, 0, 0, 0, 0))")
        ends = [(take, take.replace(held, how)) for take, held, hows in zip(takes, ["LOCK_EX", "LOCK_EX", "F_WRLCK"], [["LOCK_UN", "LOCK_SH"]] * 2 + [["F_UNLCK"]]) for how in hows]
        for n, (take, end) in enumerate(ends + [(take, "os.close(lock)") for take in takes]):
            holder = Process()
            holder(f"lock = os.open('a/lock', os.O_RDWR); {take}; data = create('a/data'); os.write(data, b'{n}'); {end}")
            assert holds("b/data", b"%d" % n), (take, end)
            holder.kill()

        holder = Process()
        holder("fcntl.lockf(os.open('a/lock', os.O_RDWR), fcntl.LOCK_EX); os.write(create('a/half'), b'x')"), holder.kill()
        assert not exists("b/half")
        "#,
    );
}

#[test]
fn a_grant_finds_a_file_that_was_moved_or_removed_and_refreshes_all_of_a_processs_descriptors() {
    Machine::new().python(
        r#"
        os.mkdir("a/d")
        for n, (lock, how) in enumerate((l, h) for l in (fcntl.flock, fcntl.lockf) for h in (fcntl.LOCK_SH, fcntl.LOCK_EX)):
            for fate in "stays", "moves", "goes":
                for new in b"s", noise(n, 20_000):
                    name = f"{n}-{fate}-{len(new)}"
                    write(f"b/{name}", b"old" * 2000)
                    fds = [os.open(f"a/{name}", flags) for flags in (os.O_RDONLY, os.O_RDWR, os.O_RDONLY)]
                    assert all(os.pread(fd, 3, 0) == b"old" for fd in fds)
                    path = f"b/{name}" if fate == "stays" else f"b/d/{name}"
                    os.rename(f"b/{name}", path), write(path, new), fate == "goes" and os.unlink(path)
                    lock(fds[1], how)
                    for fd in fds:
                        with open(os.memfd_create("copy"), "rb") as copy:
                            os.sendfile(copy.fileno(), fd, 0, 1 << 20)
                            assert os.pread(copy.fileno(), 1 << 20, 0) == os.pread(fd, 1 << 20, 0) == new, (name, fd)
                    [os.close(fd) for fd in fds]
        "#,
    );
}

#[test]
fn a_querys_shared_lock_is_granted_in_a_cut_and_excludes_again_afterwards() {
    Machine::up("--regions 2 --storage-nodes 0 --shards 8", &["a", "b --region west"]).python(
        r#"
        def is_refused():
            with contextlib.suppress(BlockingIOError):
                fcntl.lockf(near, fcntl.LOCK_EX | fcntl.LOCK_NB), fcntl.lockf(near, fcntl.LOCK_UN)
                return False
            return True

        write("a/f", b"1"), tidewater("--region", "west", "sync")
        near, far = os.open("a/f", os.O_RDWR), os.open("b/f", os.O_RDWR)
        tidewater("dev", "cut", "tw", "west")
        # SQLite takes that byte for a query.
        fcntl.lockf(far, fcntl.LOCK_SH, 1, 1 << 30)
        fcntl.lockf(near, fcntl.LOCK_EX), os.pwrite(near, b"2", 0), fcntl.lockf(near, fcntl.LOCK_UN)
        tidewater("dev", "heal", "tw")
        eventually(is_refused)
        # What it has read is out of date, though the lock that it wants is on other bytes.
        with raises(errno.EDEADLK):
            fcntl.lockf(far, fcntl.LOCK_EX, 1, 9)
        assert os.pread(far, 9, 0) == b"1"
        assert (fcntl.lockf(far, fcntl.LOCK_UN), fcntl.lockf(far, fcntl.LOCK_EX), os.pread(far, 9, 0))[2] == b"2"
        "#,
    );
}

#[test]
fn hdf5_and_duckdb_read_on_in_a_cut_without_their_locks() {
    Machine::up("--regions 2 --storage-nodes 3 --shards 4", &["a", "b --region west"]).python(
        r#"
        import duckdb, h5py
        def has_no_locks():
            try:
                with open("b/h5") as file:
                    fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except OSError as error:
                return error.errno == errno.ENOSYS

        with h5py.File("h5", "w") as file, duckdb.connect("duck") as database:
            file["x"] = 7
            database.execute("create table t as select 7")
        tidewater("put", "h5", "/h5"), tidewater("put", "duck", "/duck")
        tidewater("--region", "west", "sync", "--contents"), tidewater("dev", "cut", "tw", "west")
        eventually(has_no_locks)
        with h5py.File("b/h5") as file, duckdb.connect("b/duck", read_only=True) as database:
            assert (file["x"][()], database.sql("from t").fetchall()) == (7, [(7,)])
        "#,
    );
}

#[test]
fn a_shared_lock_through_a_descriptor_that_can_write_excludes_in_a_cut_too() {
    Machine::up("--regions 2 --storage-nodes 0 --shards 8", &["a", "b --region west"]).python(
        r#"
        import struct
        write("a/f", b"1"), tidewater("--region", "west", "sync")
        near, far, waiting = (os.open(f"{mount}/f", os.O_RDWR) for mount in "abb")
        tidewater("dev", "cut", "tw", "west")
        fcntl.flock(near, fcntl.LOCK_EX), fcntl.lockf(near, fcntl.LOCK_EX)
        for lock in fcntl.flock, fcntl.lockf:
            with raises(errno.EAGAIN):
                lock(far, fcntl.LOCK_SH | fcntl.LOCK_NB)
        for call in fcntl.F_OFD_SETLK, fcntl.F_GETLK:
            with raises(errno.EAGAIN):
                fcntl.fcntl(far, call, struct.pack("hhqqi", fcntl.F_RDLCK, 0, 0, 0, 0))
        granted = ThreadPoolExecutor().submit(fcntl.flock, waiting, fcntl.LOCK_SH)
        os.pwrite(near, b"2", 0), tidewater("dev", "heal", "tw"), os.close(near)
        assert (granted.result(), os.pread(waiting, 9, 0))[1] == b"2"
        "#,
    );
}

#[test]
fn one_try_for_a_lock_fails_if_what_its_thread_has_just_read_is_out_of_date() {
    Machine::new().python(
        r#"
        write("a/f", b"1")
        other, fd = Process(), os.open("b/f", os.O_RDONLY)
        take = lambda: fcntl.lockf(fd, fcntl.LOCK_SH | fcntl.LOCK_NB)
        for stall in 0, 6:
            read("b/f"), other("write('a/f', b'2')"), time.sleep(stall)
            with raises(errno.EAGAIN):
                take()
            take(), fcntl.lockf(fd, fcntl.LOCK_UN)
        "#,
    );
}

#[test]
fn duckdb_loses_no_commit_of_processes_that_take_turns() {
    Machine::new().python(
        r#"
        def insert(path, turns):
            import duckdb
            while turns:
                try:
                    db = duckdb.connect(path, config={"threads": 1})
                except duckdb.IOException as error:
                    assert "lock" in str(error), error
                    time.sleep(random.random() / 100)
                    continue
                db.execute("create table if not exists t (n int)"), db.execute("insert into t values (1)")
                write(f"rows-{os.getpid()}", b"%d" % db.execute("select count(*) from t").fetchone()), db.close()
                turns -= 1
                time.sleep(random.random() / 20)

        for mounts in "aa", "ab":
            join(fork(lambda: insert(f"a/{mounts}.db", 1)))
            [join(it) for it in [fork(lambda: insert(f"{mount}/{mounts}.db", 20)) for mount in mounts]]
            join(last := fork(lambda: insert(f"a/{mounts}.db", 1)))
            assert read(f"rows-{last}") == b"42", (mounts, read(f"rows-{last}"))
        "#,
    );
}

#[test]
fn those_who_share_a_log_never_copy_zeros_in_place_of_anothers_lines() {
    Machine::new().python(
        r#"
        def follow(look):
            copy, done, _ = os.memfd_create("copy"), 0, signal.alarm(300)
            while done < len(whole):
                (lock if exists("written") else look)(), os.lseek(copy, 0, os.SEEK_SET)
                start = max(done - 1, 0)
                more = os.sendfile(copy, log, start, len(whole))
                assert os.pread(copy, more, 0) == whole[start : start + more], (start, more)
                done = max(done, start + more)

        def lock():
            fcntl.flock(log, fcntl.LOCK_SH), fcntl.flock(log, fcntl.LOCK_UN)

        whole = b"x" * 100_000
        write("b/log", b"x")
        log = os.open("a/log", os.O_RDWR | os.O_APPEND)
        looks = lock, lambda: (os.pread(log, 1, len(whole)), os.fstat(log)), lambda: None
        followers = [fork(lambda: follow(look)) for look in looks]
        for start in range(1, len(whole), 2048):
            with open("b/log", "ab") as file:
                file.write(whole[start : start + 2048])
            time.sleep(0.02)
        write("written", b"")
        [join(it) for it in followers]
        "#,
    );
}

#[test]
fn a_holder_copies_all_of_a_log_that_it_has_appended_to() {
    Machine::new().python(
        r#"
        write("a/f", b"1")
        fd, copy = create("a/f", os.O_APPEND), os.memfd_create("copy")
        with open("b/f", "ab") as other:
            other.write(b"2")
        os.write(fd, b"3"), os.fsync(fd), fcntl.flock(fd, fcntl.LOCK_EX)
        os.sendfile(copy, fd, 0, 9)
        assert os.pread(copy, 9, 0) == b"123"
        "#,
    );
}

#[test]
fn a_lock_does_not_fail_because_a_relative_opens_and_closes_the_file() {
    Machine::new().python(
        r#"
        write("a/f", b"0")
        child = Process()
        child("fd = os.open('a/f', os.O_RDWR)")
        turns = "len([(fcntl.lockf(fd, fcntl.LOCK_EX), os.pwrite(fd, b'1', 0), fcntl.lockf(fd, fcntl.LOCK_UN)) for _ in range(200)])"
        during(lambda: child(turns), lambda: (os.close(os.open("a/f", os.O_RDWR)), time.sleep(0.002)))
        "#,
    );
}
