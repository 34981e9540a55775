//! What large files cost: the bytes that reads fetch, the bytes that changes store, and the room in the spool.

use super::{Machine, ONE_REGION, is_root};

const HELPERS: &str = r#"
from pathlib import Path
MIB = 1 << 20

def stored() -> int:
    return sum(it.stat().st_blocks * 512 for it in Path("tw/data").glob("*/disk-*/**/*"))
"#;

#[test]
fn reads_fetch_at_most_twice_what_they_need() {
    let script = r#"
        data, rng = noise(1, 64 * MIB), random.Random(2)
        write("b/f", data), tidewater("warm", "--cache-dir", "cache", "/f")
        # A cache that has all of the file counts just what is asked for. On a busy machine the network carries hedges too.
        fetched = lambda: metrics(address)("disk_cache_hit_bytes")

        def check(needed: int, *ranges: list[tuple[int, int]], is_mapped: bool = False) -> None:
            def reader(own: list[tuple[int, int]]) -> None:
                with open("a/f", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapped:
                    for at, size in own:
                        found = mapped[at:at + size] if is_mapped else os.pread(file.fileno(), size, at)
                        assert found == data[at:at + size]
            with open("a/f", "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            before = fetched()
            together(*[lambda own=own: reader(own) for own in ranges])
            assert needed / 2 < fetched() - before <= 2 * needed, (needed, fetched() - before)

        # A fault reads 128 KiB on a local disk too.
        check(100 << 17, [(rng.randrange(63 * MIB), 8) for _ in range(100)], is_mapped=True)
        check(10 * MIB, [(rng.randrange(63 * MIB), MIB // 2) for _ in range(20)])
        check(2 * MIB, [(n * 16 * MIB + 3_500_000, MIB // 2) for n in range(4)], is_mapped=True)
        check(64 * MIB, *[[(n * 16 * MIB, 16 * MIB)] for n in range(4)])
        check(64 * MIB, *[[(n * MIB, MIB) for n in range(64)]] * 4)
    "#;
    let mut machine = Machine::up(ONE_REGION, &["b"]);
    let address = machine.mount_with_metrics("--cache-dir cache");
    machine.python_with(HELPERS, &format!("{address}{script}"));
}

#[test]
fn changes_to_a_saved_file_store_only_their_spans_and_holes_nothing_wherever_it_is_moved() {
    let script = r#"
        os.umask(0o077)
        data, path = bytearray(noise(1, 64 * MIB)), "f"
        write("a/f", data)
        before = stored()
        for number in range(10):
            os.mkdir(f"a/{number}"), os.rename(f"a/{path}", f"a/{(path := f'{number}/f')}")
            with open(f"{'ab'[number % 2]}/{path}", "r+b") as file:
                for at in 8, 5 * MIB + 1000 * number, len(data):
                    data[at:at + 100 * number + 1] = piece = noise(number, 100 * number + 1)
                    file.seek(at), file.write(piece)
            assert read(f"{'ba'[number % 2]}/{path}") == data
            if number == 0:
                # One span of 16 MiB, with its parity. It is cut up, so that later changes cost less.
                assert stored() - before < 28 * MIB, stored() - before
                before = stored()
        with open("a/sparse", "wb") as file:
            file.seek(50 * MIB), file.write(b"end")
        assert tidewater("cat", "/sparse") == bytes(50 * MIB) + b"end"
        assert tidewater("cat", f"/{path}") == read(f"b/{path}") == data
        assert stored() - before < 3 * MIB, stored() - before
        tidewater("check", "--contents")
    "#;
    Machine::new().python_with(HELPERS, script);
}

/// Runs Python beside a mount `c`, whose spool has that `size`. `remount` kills that mount and starts the next.
fn with_spool(size: &str, cluster: &str, script: &str) {
    if !is_root() {
        return;
    }
    let mounting = r#"
def remount(*options: str) -> None:
    for old in mounts:
        old.kill(), old.wait(), subprocess.run(["umount", "-l", "c"])
    words = [os.environ["TIDEWATER"], "mount", "c", "--spool", "spool", *options]
    mounts[:] = [subprocess.Popen(words, stdout=subprocess.PIPE)]
    assert mounts[0].stdout.readline()
def cut() -> None:
    tidewater("dev", "cut", "tw", "east")
    refused = subprocess.run([os.environ["TIDEWATER"], "--region", "west", "--timeout", "1s", "mkdir", "/cut"])
    assert refused.returncode != 0
mounts = []
os.umask(0o022)
"#;
    let (machine, prelude) = (Machine::up(cluster, &[]), include_str!("prelude.py"));
    let script = format!("{prelude}{HELPERS}{mounting}if True:{script}");
    std::fs::write(machine.cluster.local("script.py"), script).unwrap();
    let mount = format!("mkdir c spool; mount -t tmpfs -o size={size} none spool");
    // In a pid namespace of its own, `dev cut` would not find the relay.
    machine.run(&["unshare", "--mount", "bash", "-ec", &format!("{mount}; python3 script.py")]);
}

#[test]
fn files_of_ten_times_the_spool_are_saved_with_their_headers_and_can_be_read_meanwhile() {
    let script = r#"
        remount()
        data = bytearray(noise(1, 80 * MIB))
        fd = create("c/f")
        os.write(fd, data)
        for at in 3, 32 * MIB - 2, 80 * MIB - 6:
            data[at:at + 6] = b"header"
            os.pwrite(fd, b"header", at)
        assert os.pread(fd, 40 * MIB, 1) == data[1:40 * MIB + 1]
        os.close(fd)
        assert tidewater("cat", "/f") == data
        subprocess.run("cat > c/stream", shell=True, input=data, check=True)
        assert tidewater("cat", "/stream") == data
        tidewater("check", "--contents")
    "#;
    with_spool("8m", ONE_REGION, script);
}

#[test]
fn a_killed_writer_of_ten_times_the_spool_keeps_its_bytes_through_a_cut_and_a_restart() {
    let script = r#"
        remount("--region", "west", "--timeout", "5s")
        writer, data = Process(), b"header" + noise(1, 80 * MIB + 5)[6:]
        writer("fd = create('c/f'); os.write(fd, noise(1, 80 * MIB + 5)); os.pwrite(fd, b'header', 0)")
        cut()
        writer.kill()
        eventually(lambda: list(Path("spool").glob("tidewater-note-*")))
        remount("--region", "west")
        tidewater("dev", "heal", "tw")
        eventually(lambda: not os.listdir("spool"), 120)
        assert tidewater("--region", "west", "cat", "--unfinished", "/f") == data and not exists("c/f")
    "#;
    with_spool("8m", "--regions 2 --storage-nodes 6 --shards 4 --rtt 10", script);
}

#[test]
fn so_does_a_stream() {
    let script = r#"
        remount("--region", "west", "--timeout", "5s")
        fd, data = os.open("c/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), noise(1, 80 * MIB + 12_000_000)
        os.write(fd, b"first"), os.fsync(fd)
        cut()
        assert os.write(fd, data) == len(data)
        with raises(errno.ETIMEDOUT):
            os.close(fd)
        remount("--region", "west")
        tidewater("dev", "heal", "tw")
        eventually(lambda: not os.listdir("spool"), 120)
        assert tidewater("--region", "west", "cat", "/log") == b"first" + data
    "#;
    with_spool("8m", "--regions 2 --storage-nodes 6 --shards 4 --rtt 10", script);
}

#[test]
fn a_waiting_stream_gives_up_its_spare_bytes_when_the_spool_fills() {
    let script = r#"
        remount("--region", "west", "--timeout", "5s")
        fd, data = os.open("c/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), noise(1, 170 * MIB)
        os.write(fd, b"first"), os.fsync(fd)
        cut()
        os.write(fd, data[:-MIB])
        with raises(errno.ETIMEDOUT):
            os.fsync(fd)
        with raises(errno.ENOSPC), open("spool/filler", "wb", buffering=0) as filler:
            while True:
                filler.write(bytes(MIB))
        assert os.write(fd, data[-MIB:]) == MIB
        with raises(errno.ETIMEDOUT):
            os.close(fd)
        remount("--region", "west")
        tidewater("dev", "heal", "tw")
        eventually(lambda: not list(Path("spool").glob("tidewater-pending-*")), 120)
        assert tidewater("--region", "west", "cat", "/log") == b"first" + data
    "#;
    with_spool("450m", "--regions 2 --storage-nodes 6 --shards 4 --rtt 10", script);
}

#[test]
fn a_file_that_outgrows_the_spool_may_stay_open_for_longer_than_its_spans_are_kept() {
    let script = r#"
        tidewater("admin", "set", "--abandon-after", "20s")
        remount()
        blocks = lambda: set(Path("tw/data").glob("*/disk-*/blocks/*/*"))
        fd, data = create("c/f"), noise(1, 20 * MIB)
        os.write(fd, data)
        eventually(lambda: len([it for it in blocks() if it.suffix != ".part"]) >= 6)
        first = blocks()
        eventually(lambda: not first & blocks(), 120)
        os.close(fd)
        assert tidewater("cat", "/f") == data
    "#;
    with_spool("2m", ONE_REGION, script);
}

/// Writes, truncations, reads and saves of any length, beside the same on bytes in memory.
const AT_RANDOM: &str = r#"
        remount()
        pool = noise(0, 40 * MIB)
        def play(seed: int) -> None:
            rng, data, fd = random.Random(seed), bytearray(), create(f"c/{seed}")
            for step in range(60):
                size = rng.randrange(1, rng.choice([100, 5000, 300_000, 3 * MIB]))
                at, action = rng.choice([0, len(data), rng.randrange(len(data) + MIB)]), rng.randrange(10)
                if action == 0 and len(data) < 40 * MIB:
                    size = rng.randrange(17 * MIB, 36 * MIB)
                if action < 5:
                    start = rng.randrange(len(pool) - size)
                    data.extend(bytes(max(0, at - len(data))))
                    data[at:at + size] = pool[start:start + size]
                    assert os.pwrite(fd, pool[start:start + size], at) == size
                elif action == 5:
                    size = rng.randrange(len(data) // 2, len(data) + 6 * MIB)
                    data[size:] = bytes(max(0, size - len(data)))
                    os.ftruncate(fd, size)
                elif action < 9:
                    assert os.pread(fd, 8 * size, at) == data[at:at + 8 * size], (seed, step)
                else:
                    os.fsync(fd)
                    assert tidewater("cat", f"/{seed}") == data, (seed, step)
            os.close(fd)
            assert read(f"c/{seed}") == data, (seed, step)
        for seed in range(4):
            play(seed)
        tidewater("check", "--contents")
"#;

#[test]
fn changes_at_random_give_the_same_bytes_as_in_memory() {
    // The first has no room for copies of what is stored, and the second has.
    for size in ["60m", "1g"] {
        with_spool(size, ONE_REGION, AT_RANDOM);
    }
}

#[test]
fn a_cache_on_disk_outlives_its_mount_and_opens_no_closed_file() {
    let mut machine = Machine::up(ONE_REGION, &["a --cache-dir cache"]);
    machine.python(
        r#"
        write("a/f", noise(1, 20 << 20)), os.chmod("a/f", 0o600)
        assert read("a/f") == noise(1, 20 << 20)
    "#,
    );
    machine.mounts.clear();
    machine.mount("b --cache-dir cache");
    (0..6).for_each(|number| machine.cluster.kill(&format!("east-storage-{number}")));
    machine.python(
        r#"
        assert read("b/f") == noise(1, 20 << 20)
        if os.geteuid() == 0:
            os.setgroups([]), os.setgid(1001), os.setuid(1001)
            for path in "b/f", "cache/0/contents":
                with raises(errno.EACCES):
                    read(path)
    "#,
    );
}
