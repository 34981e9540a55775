//! `mount --replace`, and a mount that follows one which has crashed.

use super::{Machine, ONE_REGION, is_root};

const HELPERS: &str = r#"
import socket
top = os.path.abspath("m")
os.mkdir(top)

def start(*options: str) -> subprocess.Popen:
    command = [os.environ["TIDEWATER"], "mount", top, "--spool", os.path.dirname(top), *options, *OWN]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, cwd="/", text=True)

def mount(*options: str) -> subprocess.Popen:
    process = start(*options)
    assert process.stdout.readline(), process.stderr.read()
    return process

def entries() -> int:
    return read("/proc/self/mountinfo").count(f" {top} ".encode())

def shell(script: str) -> subprocess.Popen:
    """It has come as far as its first `echo`."""
    process = subprocess.Popen(["bash", "-ec", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    process.stdout.readline()
    return process
"#;

/// The script runs in a namespace of its own, so that other tests' containers hold no copy of its mounts.
fn run(cluster: &str, own: &str, script: &str) {
    if is_root() {
        let prelude = include_str!("prelude.py");
        let script = format!("{prelude}OWN = '{own}'.split(){HELPERS}if True:{script}");
        Machine::up(cluster, &[]).run(&["unshare", "--mount", "python3", "-c", &script]);
    }
}

#[test]
fn jobs_go_on_and_publish_across_a_replacement() {
    let script = r#"
        old = mount()
        os.mkdir("m/d"), write("m/d/data", b"data" * 50_000), write("m/d/lock", b"")
        jobs = [
            shell(f"(echo -n 1; echo >&3; read; echo -n 2) 3>&1 > {top}/d/tmp; mv {top}/d/tmp {top}/d/output"),
            shell(f"exec 3>&1 > {top}/d/open; echo -n 1; echo >&3; read; mv {top}/d/open {top}/d/moved; echo -n 2"),
            shell(f"cd {top}/d; echo; read; echo -n 12 > {top}/d/back; mv back relative; test $PWD = $(pwd -P)"),
        ]
        writer, locker = Process(), Process()
        writer("data = open('m/d/data', 'rb'); fd = create('m/d/new'); os.write(fd, b'1')")
        locker("lock = open('m/d/lock'); fcntl.flock(lock, fcntl.LOCK_EX)")
        middle, stop = mount("--replace"), threading.Event()
        def load() -> None:
            while not stop.is_set():
                write("m/d/t", b"x"), os.stat("m/d/data"), os.listdir("m/d"), read("m/d/data")
        with ThreadPoolExecutor() as pool:
            loading = pool.submit(load)
            new = mount("--replace")
            stop.set(), loading.result()
        with open("m/d/lock") as lock, raises(errno.EWOULDBLOCK):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        writer("os.rename('m/d/new', 'm/d/private'); os.write(fd, b'2'); os.close(fd)")
        assert writer("data.read()") == b"data" * 50_000
        for job in jobs:
            job.communicate(b"\n")
            assert job.returncode == 0, job.args
        assert sorted(os.listdir("m/d")) == ["data", "lock", "moved", "output", "private", "relative", "t"]
        assert [read(f"m/d/{it}") for it in ("output", "moved", "relative", "private")] == [b"12"] * 4
        assert middle.wait(120) == 0 and old.poll() is None
        writer.kill(), locker.kill()
        assert old.wait(120) == 0 and read("m/d/output") == b"12"
        new.terminate()
        assert new.wait() == 0 and entries() == 0
    "#;
    run(ONE_REGION, "", script);
    run("--regions 2 --storage-nodes 3 --shards 4 --rtt 100", "--region west --cache 1s", script);
}

#[test]
fn the_old_mount_stays_for_each_kind_of_holder() {
    let script = r#"
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        mounts = [mount("--metrics", address)]
        os.mkdir("m/d"), os.mkdir("bound"), write("m/d/f", b"abc" * 1000), tidewater("snapshot", "create", "/d", "s")
        mapping = "libc = ctypes.CDLL(None); fd = os.open('m/.snapshots/s/f', 0); libc.mmap(None, 9, 1, 2, fd, 0); os.close(fd)"
        holds = [
            ("os.chdir('m')", "read('d/f')"),
            ("fd = os.open('m/d', os.O_PATH)", "os.stat('f', dir_fd=fd).st_size"),
            (mapping, "0"),
            ("ctypes.CDLL(None).unshare(0x20000)", "read('m/d/f')"),
        ]
        holders = [Process() for _ in holds]
        for holder, (take, _) in zip(holders, holds):
            holder(take), mounts.append(mount("--replace", "--metrics", address))
        subprocess.run(["mount", "--bind", "m/d", "bound"], check=True)
        mounts += [mount("--replace", "--metrics", address) for _ in range(2)]
        # The others have had more time to find themselves deserted than this one, which is.
        assert mounts[-2].wait(120) == 0
        assert [it.poll() for it in mounts[:-2]] == [None] * 5
        [holder(use) for holder, (_, use) in zip(holders, holds)], read("bound/f")
        [it.kill() for it in holders], subprocess.run(["umount", "bound"], check=True)
        assert [it.wait(120) for it in mounts[:-1]] == [0] * 6
        def is_the_newest() -> bool:
            write("m/d/g", b"x")
            with contextlib.suppress(OSError):
                return metrics(address)("mount_saves_total") > 0
        eventually(is_the_newest)
        mounts[-1].terminate(), mounts[-1].wait()
    "#;
    run(ONE_REGION, "", script);
}

#[test]
fn it_is_refused_where_a_lock_would_get_two_holders() {
    let script = r#"
        def is_refused(why: str, *options: str) -> None:
            before, process = entries(), start("--replace", *options)
            said = process.communicate()[1]
            assert process.returncode == 2 and why in said and entries() == before, said
        is_refused("no live mount")
        old = mount("--locks", "local")
        is_refused("its locks are local")
        old.terminate(), old.wait()
        old = mount()
        is_refused("local locks", "--locks", "local")
        os.mkdir("m/d")
        fcntl.flock(fd := os.open("m/d", os.O_RDONLY), fcntl.LOCK_SH)
        is_refused("is locked")
        os.close(fd), subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "m/d"], check=True)
        is_refused("mounted below")
        old.terminate(), old.wait()
    "#;
    run(ONE_REGION, "", script);
}

#[test]
fn no_path_is_missing_between_a_crash_and_the_next_mount() {
    let script = r#"
        mounts = [mount()]
        write("m/f", b"x")
        def crash() -> None:
            for options in [], ["--cache", "1s"], ["--read-only"]:
                mounts[-1].kill(), mounts[-1].wait(), mounts.append(mount(*options))
                assert read("m/f") == b"x"
        def look() -> None:
            try:
                os.stat("m/f")
            except OSError as error:
                assert error.errno != errno.ENOENT
        during(crash, look)
        with raises(errno.EROFS):
            write("m/g", b"")
        mounts[-1].terminate()
        assert mounts[-1].wait() == 0 and entries() == 0
    "#;
    run(ONE_REGION, "", script);
}
