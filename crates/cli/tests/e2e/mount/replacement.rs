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

def waiting(*options: str) -> tuple[subprocess.Popen, str]:
    """A replacement that has said why it waits."""
    process = start("--replace", *options)
    while "waiting to replace" not in (line := process.stderr.readline()):
        assert line, process.wait()
    return process, line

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
        (new, _), before = waiting("--replace-timeout", "10m"), os.stat("m").st_dev
        with open("m/d/lock") as lock, raises(errno.EWOULDBLOCK):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        writer("os.rename('m/d/new', 'm/d/private'); os.write(fd, b'2'); os.close(fd)")
        assert writer("data.read()") == b"data" * 50_000
        for job in jobs:
            job.communicate(b"\n")
            assert job.returncode == 0, job.args
        assert sorted(os.listdir("m/d")) == ["data", "lock", "moved", "output", "private", "relative"]
        assert [read(f"m/d/{it}") for it in ("output", "moved", "relative", "private")] == [b"12"] * 4
        assert os.stat("m").st_dev == before
        writer.kill(), locker.kill()
        assert new.stdout.readline() and old.wait(120) == 0
        assert read("m/d/output") == b"12" and entries() == 1
        new.terminate()
        assert new.wait() == 0 and entries() == 0
    "#;
    run(ONE_REGION, "", script);
    run("--regions 2 --storage-nodes 3 --shards 4 --rtt 100", "--region west --cache 1s", script);
}

#[test]
fn no_swap_falls_between_the_two_walks_of_an_open() {
    let script = r#"
        mounts = [mount()]
        write("m/f", b"x")
        def replace() -> None:
            for _ in range(30):
                mounts.append(mount("--replace", "--replace-timeout", "10m"))
        during(replace, lambda: os.close(os.open("m/f", os.O_WRONLY)))
        mounts[-1].terminate()
        assert [it.wait(120) for it in mounts] == [0] * 31 and entries() == 0
    "#;
    run(ONE_REGION, "", script);
}

#[test]
fn a_swap_waits_for_each_kind_of_holder_and_leaves_nothing_if_it_is_given_up() {
    let script = r#"
        old = mount()
        os.mkdir("m/d"), os.mkdir("bound"), write("m/d/f", b"abc" * 1000), os.mkfifo("m/pipe")
        def is_given_up(why: str) -> None:
            before, process = os.stat("m").st_dev, start("--replace", "--replace-timeout", "1s")
            said = process.communicate()[1]
            assert process.returncode == 2 and why in said.splitlines()[-1], said
            assert os.stat("m").st_dev == before and read("m/d/f")
        for take in [
            "os.chdir('m')",
            "fd = os.open('m/d', os.O_PATH)",
            "fd = os.open('m/pipe', os.O_RDWR)",
            "fd = os.open('m/d/f', 0); ctypes.CDLL(None).mmap(None, 9, 1, 2, fd, 0); os.close(fd)",
        ]:
            holder = Process()
            holder(take), is_given_up(f"in use by {holder('os.getpid()')} (python"), holder.kill()
        subprocess.run(["mount", "--bind", "m/d", "bound"], check=True)
        is_given_up("also mounted at")
        (first, _), (second, _) = waiting(), waiting()
        assert first.wait(120) == 2
        second.terminate()
        assert second.wait(120) == 2
        subprocess.run(["umount", "bound"], check=True)
        new = mount("--replace")
        assert old.wait(120) == 0 and read("m/d/f")
        subprocess.run(["umount", "m"], check=True)
        assert new.wait(120) == 0 and entries() == 0
    "#;
    run(ONE_REGION, "", script);
}

#[test]
fn a_swap_ends_at_once_if_the_old_mount_stops_or_crashes_under_its_job() {
    let script = r#"
        old = mount()
        write("m/f", b"x")
        for end in subprocess.Popen.terminate, subprocess.Popen.kill:
            holder = Process()
            holder("os.chdir('m')")
            new, _ = waiting()
            end(old), old.wait()
            assert new.stdout.readline() and read("m/f") == b"x" and entries() == 1
            old = new
        old.terminate()
        assert old.wait() == 0 and entries() == 0
    "#;
    run(ONE_REGION, "", script);
}

#[test]
fn a_container_goes_on_in_the_old_mount_which_gives_up_its_address() {
    let script = r#"
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        old = mount("--metrics", address)
        job = shell(f"exec unshare --mount sh -c 'cd {top}; echo; read go; exec echo whole > tmp'")
        new = mount("--replace", "--metrics", address)
        def is_the_newest() -> bool:
            write("m/g", b"x")
            with contextlib.suppress(OSError):
                return metrics(address)("mount_saves_total") > 0
        eventually(is_the_newest)
        assert old.poll() is None
        job.communicate(b"\n")
        assert job.returncode == 0 and old.wait(120) == 0
        os.rename("m/tmp", "m/final")
        assert read("m/final") == b"whole\n"
        new.terminate(), new.wait()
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
