//! `mount --wait-for-primary`.

use super::Machine;

const HELPERS: &str = r#"
def refuses() -> bool:
    """A name in the root cannot wait."""
    try:
        os.mkdir("west/probe"), os.rmdir("west/probe")
        return False
    except OSError as error:
        return error.errno == errno.EROFS

def is_waiting(pid: int) -> bool:
    return read(f"/proc/{pid}/wchan") == b"request_wait_answer"

def cut() -> None:
    tidewater("dev", "cut", "tw", "west")

os.makedirs("east/d/e"), os.symlink("d/e", "east/link"), tidewater("--region", "west", "sync")
"#;

fn run(options: &str, script: &str) {
    let cluster = "--regions 2 --storage-nodes 3 --shards 4 --rtt 20";
    Machine::up(cluster, &["east", &format!("west --region west {options}")])
        .python_with(HELPERS, script);
}

#[test]
fn writes_wait_out_a_cut_while_reads_go_on() {
    let script = r#"
        [write(f"west/d/e/{it}", b"old") for it in ("rewritten", "removed", "moved", "changed", "appended", "read")]
        writer = Process()
        writer("early = create('west/d/e/early'); os.write(early, b'1')")
        late = Process()
        late("late = create('west/d/e/late'); os.write(late, b'1')")
        cut()
        # This close is sent before the region knows of the cut.
        writer.pipe.send("os.close(early)")
        eventually(refuses)
        late.pipe.send("os.write(late, b'2'); os.fsync(late); os.close(late)")
        shell = lambda line: lambda: subprocess.run(line, shell=True, check=True)
        works = [
            lambda: (write("west/d/e/tmp", b"new"), os.rename("west/d/e/tmp", "west/d/e/checkpoint")),
            lambda: write("west/d/e/rewritten", b"new"), lambda: os.unlink("west/d/e/removed"),
            lambda: os.rename("west/d/e/moved", "west/d/moved"), lambda: os.chmod("west/d/e/changed", 0o600),
            lambda: os.mkdir("west/d/e/made"), lambda: os.close(create("west/d/e/claimed", os.O_EXCL)),
            lambda: write("west/link/by-link", b"new"), lambda: write("west/d/e/theirs", b"new"), shell("echo new >> west/d/e/appended"),
        ]
        write("east/d/e/theirs", b"made meanwhile")
        children = [fork(work) for work in works]
        eventually(lambda: all(map(is_waiting, [*children[:-1], writer.pid, late.pid])))
        for _ in range(5):
            assert "read" in os.listdir("west/d/e") and read("west/d/e/read") == b"old" and not exists("west/d/e/no")
            time.sleep(0.2)
        assert [os.waitpid(it, os.WNOHANG) for it in children] == [(0, 0)] * len(works)
        tidewater("dev", "heal", "tw")
        [join(it) for it in children]
        assert [writer.pipe.recv(), late.pipe.recv()] == [None, None]
        found = {it.name: it.is_file() and read(it.path) for it in os.scandir("east/d/e")}
        assert found == {
            "early": b"1", "late": b"12", "checkpoint": b"new", "rewritten": b"new", "changed": b"old", "made": False, "claimed": b"",
            "by-link": b"new", "theirs": b"new", "appended": b"oldnew\n", "read": b"old",
        }, found
        assert exists("east/d/moved") and os.stat("east/d/e/changed").st_mode & 0o777 == 0o600
    "#;
    run("--wait-for-primary 10m", script);
    run("--wait-for-primary 10m --cache 1h", script);
}

#[test]
fn a_wait_ends_when_its_caller_is_told_to_stop_and_leaves_no_trace() {
    let script = r#"
        closer, creator = Process(), Process()
        for it in closer, creator:
            it("signal.signal(signal.SIGTERM, lambda *_: 0); signal.signal(signal.SIGALRM, lambda *_: 0); 0")
        closer("fd = create('west/d/e/f'); os.write(fd, b'1')")
        cut(), eventually(refuses)
        with raises(errno.EROFS):
            Process()("os.chdir('west/d/e'); write('bare', b'')")
        closer.pipe.send("os.close(fd)"), creator.pipe.send("write('west/d/e/g', b'')")
        killed = fork(lambda: os.mkdir("west/d/e/h"))
        eventually(lambda: all(map(is_waiting, [closer.pid, creator.pid, killed])))
        os.kill(killed, signal.SIGKILL), join(killed, -signal.SIGKILL)
        for it in closer, creator:
            os.kill(it.pid, signal.SIGALRM)
            assert not it.pipe.poll(1)
            os.kill(it.pid, signal.SIGTERM)
            assert it.pipe.poll(60) and it.pipe.recv().errno == errno.EROFS
        tidewater("dev", "heal", "tw"), os.mkdir("west/d/e/after")
        assert os.listdir("east/d/e") == ["after"]
    "#;
    run("--wait-for-primary 10m", script);
}

#[test]
fn a_write_is_refused_once_the_time_is_over() {
    let script = r#"
        cut(), eventually(refuses)
        for call in lambda: write("west/d/e/f", b""), lambda: os.mkdir("west/d/e/g"), lambda: os.unlink("west/d/e/no"):
            began = time.monotonic()
            with raises(errno.EROFS):
                call()
            assert time.monotonic() - began >= 1
    "#;
    run("--wait-for-primary 1s", script);
}
