//! What programs see when nodes die, regions are cut off and disks are full.

use super::{Machine, ONE_REGION};
use crate::clocks::Clocks;

#[test]
fn a_failover_is_only_a_wait() {
    Machine::new().python(
        r#"
        def publish(writer, reader):
            name = f"{writer}-{len(published)}"
            contents = noise(name, 100_000)
            os.mkdir(f"{writer}/{name}.d"), write(f"{writer}/{name}.d/f", contents)
            os.rename(f"{writer}/{name}.d/f", f"{writer}/{name}")
            assert read(f"{reader}/{name}") == contents and os.listdir(f"{reader}/{name}.d") == []
            published.append(name)

        def kill_each():
            victims = [node for node in nodes() if node["role"] == "meta"] + nodes()[-1:]
            for node in victims:
                os.kill(node["pid"], signal.SIGKILL)
                goal = len(published) + 10
                while len(published) < goal:
                    time.sleep(0.01)
                tidewater("dev", "up", "tw")

        published = []
        during(kill_each, lambda: publish("a", "b"), lambda: publish("b", "a"))
        assert {name for name in os.listdir("a") if "." not in name} == set(published)
        "#,
    );
}

#[test]
fn without_storage_reads_wait_and_closes_fail() {
    Machine::up(ONE_REGION, &["a", "b --timeout 5s"]).python(
        r#"
        contents = noise(1, 3_000_000)
        write("a/f", contents)
        reader, writer = os.open("b/f", os.O_RDONLY), create("b/unsaved")
        os.write(writer, contents)
        for node in nodes():
            if node["role"] == "storage":
                os.kill(node["pid"], signal.SIGKILL)

        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(os.pread, reader, 100, 2_000_000)
            with raises(errno.EROFS):
                os.close(writer)
            assert os.listdir("a") == os.listdir("b") == ["f"]
            time.sleep(2)
            assert not waiting.done()
            tidewater("dev", "up", "tw")
            assert waiting.result() == contents[2_000_000:2_000_100]
        assert os.pread(reader, len(contents), 0) == contents and os.listdir("a") == ["f"]
        "#,
    );
}

/// The periodic save of a log waits behind the close, and storage is back when its turn comes.
#[test]
fn an_append_whose_close_has_failed_arrives_once_and_first() {
    Machine::up(ONE_REGION, &["a", "b --timeout 8s"]).python(
        r#"
        write("a/log", b"first")
        for node in nodes():
            if node["role"] == "storage":
                os.kill(node["pid"], signal.SIGKILL)
        log = os.open("b/log", os.O_WRONLY | os.O_APPEND)
        os.write(log, noise(1, 5000))
        with raises(errno.ETIMEDOUT):
            os.close(log)
        tidewater("dev", "up", "tw")

        log = os.open("b/log", os.O_WRONLY | os.O_APPEND)
        os.write(log, noise(2, 5000)), os.close(log)
        time.sleep(3)
        assert read("a/log") == b"first" + noise(1, 5000) + noise(2, 5000)
        "#,
    );
}

/// Without storage nodes only a few bytes can be saved, which stay with their name.
#[test]
fn a_redirection_outlasts_an_outage_and_its_mount_and_is_not_renamed_meanwhile() {
    // If `a` had the same spool, it might take up the streams before the next `b` does.
    let mut machine = Machine::up(ONE_REGION, &["a --spool .", "b --timeout 3s"]);
    machine.python(
        r#"
        write("a/final", b"good")
        jobs = {name: subprocess.Popen(["sh", "-c", f"exec cat > b/{name}"], stdin=subprocess.PIPE, bufsize=0) for name in ("tmp", "spoilt")}
        for name, job in jobs.items():
            job.stdin.write(b"prefix"), eventually(lambda: holds(f"a/{name}", b"prefix"))
        [os.kill(it["pid"], signal.SIGKILL) for it in nodes() if it["role"] == "storage"]
        together(*[lambda job=job: job.communicate(noise(1, 5000)) for job in jobs.values()])
        with raises(errno.EROFS):
            os.rename("b/tmp", "b/final")
        write("a/spoilt", b"theirs")
        "#,
    );
    machine.mounts[1].stop(rustix::process::Signal::TERM);
    machine.bash("$TIDEWATER dev up tw");
    machine.mount("b");
    machine.python(
        r#"
        os.rename("b/tmp", "b/final")
        assert read("a/final") == b"prefix" + noise(1, 5000)
        with raises(errno.ECANCELED, errno.ESTALE):
            os.rename("b/spoilt", "b/final")
        assert read("a/spoilt") == b"theirs", "a stream that is no log has been appended to another's file"
        "#,
    );
}

#[test]
fn no_mount_of_a_spool_renames_the_prefix_of_a_stream_that_has_failed_for_good() {
    let mut machine = Machine::up(ONE_REGION, &["a", "b --timeout 3s", "reader --read-only"]);
    machine.python(
        r#"
        write("a/final", b"good")
        job = subprocess.Popen(["sh", "-c", "exec cat > b/tmp"], stdin=subprocess.PIPE, bufsize=0)
        job.stdin.write(b"prefix"), eventually(lambda: holds("a/tmp", b"prefix"))
        [os.kill(it["pid"], signal.SIGKILL) for it in nodes() if it["role"] == "storage"]
        job.communicate(noise(1, 5000))
        with open("a/tmp", "ab") as file:
            file.write(b"!")
        with raises(errno.EROFS, errno.ECANCELED):
            os.rename("a/tmp", "a/final")
        "#,
    );
    machine.mounts[1].stop(rustix::process::Signal::TERM);
    machine.bash("$TIDEWATER dev up tw");
    machine.python("\n eventually(lambda: b'true' in tidewater('history', '--json', '/tmp'), 300)");
    machine.mounts[0].stop(rustix::process::Signal::TERM);
    machine.mount("b");
    machine.python(
        r#"
        with raises(errno.ECANCELED):
            os.rename("b/tmp", "b/final")
        assert read("reader/final") == b"good"
        write("b/tmp", b"anew"), os.rename("b/tmp", "b/final")
        assert read("reader/final") == b"anew"
        "#,
    );
}

#[test]
fn another_region_sees_its_own_writes_and_reads_on_when_cut_off() {
    let mounts = ["a --region east", "b --region west", "c --region west"];
    Machine::up("--regions 2 --storage-nodes 6 --shards 8 --rtt 60", &mounts).python(
        r#"
        east, west = noise(1, 2_000_000), noise(2, 2_000_000)
        os.mkdir("b/d"), write("b/d/f", b"first"), write("b/d/f", west), os.symlink("f", "b/d/link")
        assert read("c/d/link") == read("a/d/f") == west
        write("a/d/g", east)
        tidewater("--region", "west", "sync", "--contents")

        tidewater("dev", "cut", "tw", "west")
        # A write is refused outright only once the primary has been silent for a while.
        with raises(errno.EROFS, errno.ETIMEDOUT):
            os.mkdir("b/maybe")
        with raises(errno.EROFS):
            write("b/d/f", b"refused")
        assert read("b/d/g") == east and read("b/d/f") == west
        assert sorted(os.listdir("c/d")) == ["f", "g", "link"]
        "#,
    );
}

#[test]
fn a_write_caught_by_a_cut_does_not_hold_up_its_directory() {
    let mounts = ["a --region west --timeout 120s"];
    Machine::up("--regions 2 --storage-nodes 0 --shards 8", &mounts).python(
        r#"
        def write_until_it_fails():
            with raises(errno.ETIMEDOUT, errno.EROFS):
                while True:
                    began = time.monotonic()
                    os.rename("a/d/here", "a/d/there"), os.rename("a/d/there", "a/d/here")
            assert time.monotonic() - began < 60, "it waited for the timeout"

        # The kernel locks the directory for as long as a rename lasts.
        os.mkdir("a/d"), write("a/d/here", b""), write("a/d/other", b"x")
        together(write_until_it_fails, lambda: tidewater("dev", "cut", "tw", "west"))
        assert read("a/d/other") == b"x" and len(os.listdir("a/d")) == 2
        with raises(errno.EROFS):
            os.mkdir("a/d/new")
        "#,
    );
}

#[test]
fn a_file_that_does_not_fit_fails_at_a_write_and_at_close() {
    Machine::up(&format!("{ONE_REGION} --disk-size 32MiB"), &["a"]).python(
        r#"
        write("a/f", b"old")
        fd = create("a/f")
        with raises(errno.ENOSPC):
            for _ in range(300):
                os.write(fd, bytes(1 << 20))
        with raises(errno.ENOSPC):
            os.close(fd)
        assert read("a/f") == b"old"
        "#,
    );
}

#[test]
fn in_a_full_cluster_a_first_write_fails_and_the_same_descriptors_work_once_there_is_room() {
    let options =
        "--regions 1 --storage-nodes 3 --disks 1 --shards 4 --disk-size 16MiB --retention 1s";
    Machine::up(options, &["a"]).python(
        r#"
        def fits(size):
            put = [os.environ["TIDEWATER"], "put", "-", f"/fill/{time.monotonic_ns()}"]
            return subprocess.run(put, input=bytes(size), stderr=subprocess.DEVNULL).returncode == 0

        def is_written(fd, contents):
            try:
                return os.write(fd, contents) > 0
            except OSError as error:
                assert error.errno == errno.ENOSPC, error
                return False

        def is_full():
            # A removal makes sure that the probe itself takes no room.
            fd = create("a/probe")
            is_refused = not fits(5000) and not is_written(fd, bytes(5000))
            os.unlink("a/probe"), os.close(fd)
            return is_refused

        os.mkdir("a/fill"), write("a/old", b"old"), write("a/log", b"first")
        for size in 2 << 20, 100_000:
            while fits(size):
                pass
        eventually(is_full)
        private, log, old = create("a/new"), os.open("a/log", os.O_WRONLY | os.O_APPEND), create("a/old")
        assert not any(is_written(fd, noise(1, 5000)) for fd in (private, log, old))
        assert not is_written(old, b"an end that would fit")
        with raises(errno.ENOSPC):
            os.close(old)
        write("a/tiny", b"it stays with its name")

        tidewater("rm", "-r", "/fill")
        os.mkdir("a/fill"), eventually(lambda: fits(1 << 20))
        eventually(lambda: is_written(private, noise(1, 5000)))
        os.close(private), os.write(log, noise(2, 5000)), os.close(log)
        assert read("a/new") == noise(1, 5000) and read("a/log") == b"first" + noise(2, 5000)
        assert read("a/old") == b"old"
        "#,
    );
}

#[test]
fn in_a_known_cut_a_private_files_writes_wait_and_a_streams_go_on() {
    let mounts = ["a --region west --timeout 120s", "b --region west --timeout 3s"];
    Machine::up("--regions 2 --storage-nodes 0 --shards 8", &mounts).python(
        r#"
        def is_refused():
            return subprocess.run([os.environ["TIDEWATER"], "--region", "west", "mkdir", f"/{time.monotonic_ns()}"]).returncode == 69

        write("a/old", b"old")
        patient, hasty, log = create("a/patient"), create("b/old"), os.open("a/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        for fd in patient, hasty, log:
            os.write(fd, b"before ")
        tidewater("dev", "cut", "tw", "west"), eventually(is_refused), time.sleep(2)
        with ThreadPoolExecutor() as pool:
            waiting, began = pool.submit(os.write, patient, b"during"), time.monotonic()
            with raises(errno.EROFS):
                os.write(hasty, b"during")
            assert time.monotonic() - began >= 3
            os.write(log, b"during")
            assert not waiting.done()
            tidewater("dev", "heal", "tw"), waiting.result()
        os.close(patient), os.close(log)
        with raises(errno.EROFS):
            os.close(hasty)
        assert read("a/patient") == read("a/log") == b"before during" and read("a/old") == b"old"
        "#,
    );
}

/// An open to write walks its path twice. A pause that is longer than the mount's timeout comes in between.
#[test]
fn a_paused_mount_only_delays_an_open() {
    let machine = Machine::up(ONE_REGION, &["a", "b", "c --timeout 2s"]);
    let [gate, mount] = [1, 2].map(|n| machine.mounts[n].process.id());
    let script = r#"
        def pause(pid):
            os.kill(pid, signal.SIGSTOP)
            eventually(lambda: all(b"State:\tT" in read(f"/proc/{pid}/task/{it}/status") for it in os.listdir(f"/proc/{pid}/task")))

        write("a/log", b""), os.symlink(os.path.abspath("c"), "a/to-c")
        try:
            # The first walk is held at `c`, and the second at `b`, which is on its way.
            pause(mount)
            opener = fork(lambda: os.open("b/to-c/log", os.O_WRONLY | os.O_APPEND))
            time.sleep(1), pause(gate), os.kill(mount, signal.SIGCONT), time.sleep(4)
        finally:
            os.kill(mount, signal.SIGCONT), os.kill(gate, signal.SIGCONT)
        join(opener)
        "#;
    machine.python(&format!("\n        gate, mount = {gate}, {mount}{script}"));
}

#[test]
fn dates_follow_the_clusters_clocks_when_they_jump_and_when_they_are_put_right() {
    let mut machine = Machine::up(ONE_REGION, &[]);
    Clocks::of(&machine.cluster);
    machine.mount("a");
    machine.python(
        r#"
        def is_dated(path):
            stat = os.stat(path)
            return all(abs(date - time.time() - error_s) < 600 for date in (stat.st_mtime, stat.st_ctime))

        def dates_a_new_directory():
            path = f"/probe-{time.monotonic_ns()}"
            return tidewater("mkdir", path) is not None and is_dated("a" + path)

        held = create("a/held")
        write("a/touched", b"x"), write("a/log", b"x")
        for error_s in 365 * 86400, -365 * 86400, 0:
            os.pwrite(os.open("clock-error", os.O_WRONLY), error_s.to_bytes(8, sys.byteorder, signed=True), 0)
            eventually(dates_a_new_directory)
            # A mount trusts the date for a second.
            time.sleep(1.1)
            eventually(lambda: (os.write(held, b"x"), os.fsync(held)) and is_dated("a/held"))
            os.makedirs("a/made-ahead", exist_ok=True), write(f"a/made-ahead/{error_s}", b"x")
            write(f"a/new{error_s}", b"x"), write("a/rewritten", b"x"), os.utime("a/touched")
            with open("a/log", "ab") as log:
                log.write(b"x")
            for name in f"new{error_s}", "rewritten", "touched", "log", "made-ahead", "":
                assert is_dated(f"a/{name}"), (name, error_s)
        "#,
    );
}
