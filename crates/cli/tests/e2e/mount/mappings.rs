//! Shared mappings of files that are open to write.

use super::{Machine, ONE_REGION};

const TWO_REGIONS: &str = "--regions 2 --storage-nodes 3 --shards 4 --rtt 10";

const HELPERS: &str = r#"
import lmdb, numpy, sqlite3, tempfile, concurrent.futures.thread, multiprocessing.connection
# It imports more at its first use, and the user may not be able to read those files.
lmdb.open("local").close()
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p

def mapped(path: str) -> mmap.mmap:
    with open(path, "r+b") as file:
        return mmap.mmap(file.fileno(), 0)

def without_descriptor(path: str) -> ctypes.Array:
    """Python's own mappings keep one."""
    with open(path, "r+b") as file:
        size = os.fstat(file.fileno()).st_size
        return (ctypes.c_char * size).from_address(libc.mmap(None, ctypes.c_size_t(size), 3, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0)))

def is_free(path: str) -> bool:
    try:
        return open(path, "r+b").close() is None
    except OSError as error:
        assert error.errno == errno.EBUSY, error
        return False

def in_each_region(work) -> None:
    """Runs `work` as a user, with one directory on the mount under test and on another in the primary."""
    def as_user(mount: str) -> None:
        if os.getuid() == 0:
            os.setgroups([]), os.setgid(1000), os.setuid(1000)
        work(f"{mount}/{mount}", f"b/{mount}")
    for mount in "a", "far":
        os.mkdir(f"{mount}/{mount}"), os.chmod(f"{mount}/{mount}", 0o777)
    for pid in [fork(lambda: as_user(mount)) for mount in ("a", "far")]:
        join(pid)
"#;

fn two_regions() -> Machine {
    Machine::up(TWO_REGIONS, &["a --region east", "b --region east", "far --region west"])
}

/// The `script` defines `work`, for `in_each_region`.
fn check(script: &str) {
    two_regions().python_with(HELPERS, &format!("{script}    in_each_region(work)"));
}

#[test]
fn msync_saves_and_so_does_the_end_of_the_last_mapping() {
    check(
        r#"
        def work(a: str, b: str) -> None:
            write(f"{a}/f", b"000")
            pages = mapped(f"{a}/f")
            pages[:1] = b"1"
            assert (read(f"{a}/f"), read(f"{b}/f")) == (b"100", b"000")
            pages.flush()
            assert read(f"{b}/f") == b"100"
            pages[1:2] = b"2"
            pages.resize(5)
            pages[4:] = b"3"
            pages.close()
            assert read(f"{b}/f") == b"120\0003"

            stranger, pages = Process(), without_descriptor(f"{a}/f")
            pages.raw = b"first"
            libc.munmap(pages, 5)
            eventually(lambda: holds(f"{b}/f", b"first"))
            for turn in range(20):
                join(fork(lambda: setattr(without_descriptor(f"{a}/f"), "raw", b"%05d" % turn)))
                assert stranger(f"read('{a}/f')") == b"%05d" % turn
    "#,
    );
}

#[test]
fn a_rename_and_an_unlock_save_pages_that_were_never_synced() {
    check(
        r#"
        def work(a: str, b: str) -> None:
            write(f"{a}/tmp", b"00")
            pages, lock = mapped(f"{a}/tmp"), create(f"{a}/lock")
            pages[:1] = b"1"
            os.rename(f"{a}/tmp", f"{a}/f")
            assert read(f"{b}/f") == b"10"
            for number, locked in enumerate([lock, os.open(f"{a}/f", os.O_RDWR)]):
                for take in fcntl.flock, fcntl.lockf:
                    take(locked, fcntl.LOCK_EX)
                    pages[:] = wanted = f"{number}{take.__name__[0]}".encode()
                    take(locked, fcntl.LOCK_UN)
                    assert read(f"{b}/f") == wanted
    "#,
    );
}

#[test]
fn numpy_lmdb_and_forked_workers() {
    check(
        r#"
        def work(a: str, b: str) -> None:
            array = numpy.lib.format.open_memmap(f"{a}/x.npy", mode="w+", dtype="i4", shape=(4, 400_000))
            def fill(row: int) -> None:
                own = array if row % 2 else numpy.load(f"{a}/x.npy", mmap_mode="r+")
                own[row] = row + 1
                if row > 1:
                    os.kill(os.getpid(), signal.SIGTERM)
            for row, pid in [(row, fork(lambda: fill(row))) for row in range(4)]:
                join(pid, -signal.SIGTERM if row > 1 else 0)
            del array
            assert (numpy.load(f"{b}/x.npy") == [[1], [2], [3], [4]]).all()

            array = numpy.memmap(f"{a}/sparse", mode="w+", shape=8_000_000)
            join(fork(lambda: numpy.memmap(f"{a}/sparse").put(5, 9)))
            assert array[5] == 9

            numpy.arange(100, dtype="i4").tofile(f"{a}/raw")
            before = os.stat(f"{b}/raw").st_ctime_ns
            assert numpy.memmap(f"{a}/raw", dtype="i4").sum() == 4950
            eventually(lambda: is_free(f"{b}/raw"))
            assert os.stat(f"{b}/raw").st_ctime_ns == before

            with tempfile.TemporaryFile(dir=a) as file:
                file.truncate(2)
                pages = mmap.mmap(file.fileno(), 0)
            join(fork(lambda: pages.write(b"hi")))
            assert pages[:] == b"hi"

            for writemap in False, True:
                with lmdb.open(f"{a}/db", writemap=writemap) as db, db.begin(write=True) as change:
                    change.put(b"%d" % writemap, b"v")
            eventually(lambda: is_free(f"{b}/db/lock.mdb"))
            for lock in False, True:
                with lmdb.open(f"{b}/db", readonly=True, lock=lock) as db, db.begin() as view:
                    assert list(view.cursor()) == [(b"0", b"v"), (b"1", b"v")]
    "#,
    );
}

#[test]
fn a_strangers_mapping_is_refused_while_the_file_is_claimed() {
    check(
        r#"
        def work(a: str, b: str) -> None:
            for name, other in ("f", a), ("g", b):
                holder, early, late = Process(), Process(), Process()
                holder(f"write('{a}/{name}', b'00')")
                early(f"pages = mapped('{other}/{name}')"), late(f"fd = os.open('{other}/{name}', os.O_RDWR)")
                holder(f"pages = mapped('{a}/{name}'); pages.write(b'1')")
                for opens in "mapped({!r})", "create({!r})", "fcntl.lockf(fd, fcntl.LOCK_SH)":
                    with raises(errno.EBUSY):
                        late(opens.format(f"{other}/{name}"))
                early.pipe.send("pages.write(b'2')"), join(early.pid, -signal.SIGBUS)
                for how in "prot=mmap.PROT_READ", "flags=mmap.MAP_PRIVATE":
                    assert late(f"mmap.mmap(fd, 0, {how})[:]") == b"00"
                holder("pages.close()")
                eventually(lambda: is_free(f"{other}/{name}"))
                late("pages = mmap.mmap(fd, 0); pages[1:] = b'3'; pages.close()")
                assert read(f"{b}/{name}") == b"13"
    "#,
    );
}

#[test]
fn a_killed_mapper_leaves_what_it_had_synced_and_writeback_makes_no_stream() {
    let script = r#"
        for name in "mapped", "without_descriptor":
            writer = Process()
            writer(f"write('a/{name}', b'000'); pages = {name}('a/{name}'); pages[:1] = b'1'; os.fsync(os.open('a/{name}', os.O_RDONLY))")
            # A child's exit has the kernel write the pages back.
            writer("pages[1:2] = b'2'; join(fork(int)); time.sleep(3); pages[2:] = b'3'")
            writer.kill()
            unfinished = lambda: subprocess.run([os.environ["TIDEWATER"], "cat", "--unfinished", f"/{name}"], capture_output=True).stdout
            eventually(lambda: unfinished() == b"123")
            assert read(f"b/{name}") == b"100"
    "#;
    Machine::new().python_with(HELPERS, script);
}

#[test]
fn sqlite_in_wal_mode_loses_no_commit_to_a_rival_or_to_a_kill() {
    check(
        r#"
        def work(a: str, b: str) -> None:
            def connect(top: str) -> sqlite3.Connection:
                return sqlite3.connect(f"{top}/db", isolation_level=None)
            def patiently(call):
                while True:
                    try:
                        return call()
                    except sqlite3.OperationalError as error:
                        assert str(error) in ("database is locked", "locking protocol"), error
            def writer(top: str, number: int) -> None:
                for turn in range(3):
                    db = connect(top)
                    patiently(lambda: db.execute(f"pragma synchronous = {number % 3}"))
                    db.execute("pragma wal_autocheckpoint = 5")
                    for row in range(4):
                        key = number * 100 + turn * 10 + row
                        patiently(lambda: db.execute("insert into rows values (?, randomblob(3000))", [key]))
                        os.write(tell, b"%d " % key)
                    if turn == number % 4:
                        db.executescript("pragma cache_size = 1; begin; update rows set key = -key, pad = randomblob(9000)")
                        os.kill(os.getpid(), signal.SIGKILL)
                    db.close()
            def with_child() -> None:
                child = fork(lambda: writer(a, 1))
                writer(a, 7), join(child, -signal.SIGKILL)
            join(fork(lambda: connect(a).executescript("pragma journal_mode = wal; create table rows (key primary key, pad)").connection.close()))
            told, tell = os.pipe()
            writers = [(fork(lambda: writer(top, number)), number) for top, number in [(a, 0), (a, 2), (b, 3), (b, 4), (b, 5)]]
            for pid, number in [(fork(with_child), 7), *writers]:
                join(pid, 0 if number % 4 == 3 else -signal.SIGKILL)
            db, committed = connect(b), sorted(map(int, os.read(told, 9999).split()))
            assert patiently(lambda: db.execute("pragma integrity_check").fetchall()) == [("ok",)]
            assert [it for it, in db.execute("select key from rows order by key")] == committed and len(committed) == 60
            assert db.execute("pragma journal_mode").fetchall() == [("wal",)]
    "#,
    );
}

#[test]
fn nobody_is_let_believe_that_it_shares_pages_with_a_holder_that_has_gone() {
    let script = r#"
        write("a/db-shm", b"stale"), write("a/lock", b"stale")
        holder, second = Process(), Process()
        with raises(errno.EAGAIN):
            fcntl.lockf(os.open("a/db-shm", os.O_RDWR | os.O_NOFOLLOW), fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 128)
        holder("fd = os.open('b/lock', os.O_RDWR); fcntl.lockf(fd, fcntl.LOCK_SH)")
        with raises(errno.EAGAIN):
            second("fd = os.open('a/lock', os.O_RDWR); fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)")
        holder.kill(), second("fcntl.lockf(fd, fcntl.LOCK_SH)")
        second.pipe.send("os._exit(mmap.mmap(fd, 0)[0])"), join(second.pid, -signal.SIGBUS)
    "#;
    Machine::new().python(script);
}

#[test]
fn a_mapping_reads_in_a_cut_and_is_saved_after_it() {
    let script = r#"
        write("far/f", b"00"), write("far/g", b"1" * 2_000_000)
        pages = mapped("far/f")
        pages[:1] = b"1"
        tidewater("dev", "cut", "tw", "west")
        with raises(errno.EROFS, errno.ETIMEDOUT):
            pages.flush()
        pages[1:] = b"2"
        unclaimed = mapped("far/g")
        assert unclaimed[:1] == b"1"
        write("b/g", b"2" * 2_000_000)
        tidewater("dev", "heal", "tw")
        def is_saved() -> bool:
            with contextlib.suppress(OSError):
                return pages.flush() is None
        eventually(is_saved, 300)
        assert read("b/f") == b"12"
        assert unclaimed[:] == b"1" * 2_000_000
        unclaimed[:1] = b"3"
        with raises(errno.ESTALE):
            unclaimed.flush()
        assert read("b/g") == b"2" * 2_000_000
    "#;
    Machine::up(TWO_REGIONS, &["b --region east", "far --region west --timeout 10s"])
        .python_with(HELPERS, script);
}

#[test]
fn a_mapping_of_a_large_file_fetches_only_what_it_touches() {
    let script = r#"
        data, rng = noise(1, 64 << 20), random.Random(2)
        write("b/f", data), tidewater("warm", "--cache-dir", "cache", "/f")
        with mapped("a/f") as pages:
            assert all(pages[at] == data[at] for at in rng.sample(range(len(data)), 20))
        assert 0 < metrics(address)("disk_cache_hit_bytes") <= 20 << 18
    "#;
    let mut machine = Machine::up(ONE_REGION, &["b"]);
    let address = machine.mount_with_metrics("--cache-dir cache");
    machine.python_with(HELPERS, &format!("{address}{script}"));
}

#[test]
fn fsx() {
    two_regions().bash(
        r#"
        exercise() {
          printf 'flen = %s\nnomsyncafterwrite = %s\n[weights]\nclose_open = 1\ninvalidate = 1\nfsync = 1\nsendfile = 2\n' $2 $3 > $4.toml
          fsx -q -f $4.toml -N 300 -S $4 $1/$4
          cmp $1/$4 b/$4
        }
        exercise a 262144 false 1 & first=$!
        exercise a 9000000 true 2 & second=$!
        exercise far 262144 true 3
        wait $first; wait $second
        "#,
    );
}
