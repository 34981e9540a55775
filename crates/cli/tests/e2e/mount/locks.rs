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
                fcntl.flock(locker, fcntl.LOCK_EX)
                for size in 1, 200_000:
                    with raises(errno.ESTALE):
                        os.pread(locker, size, 0)
                assert os.pread(bystander, 200_000, 0) == old
                with raises(errno.ESTALE):
                    os.pread(locker, 200_000, 0)
                assert os.fstat(locker).st_ino == os.stat("a/f").st_ino and read("a/f") == b"2"
                os.close(locker), os.close(bystander)

        locker = os.open("a/f", os.O_RDONLY)
        with open("b/f", "ab") as file:
            file.write(b"3")
        fcntl.flock(locker, fcntl.LOCK_EX)
        assert os.read(locker, 9) == b"23"
        "#,
    );
}
