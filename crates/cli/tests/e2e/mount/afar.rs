//! A mount outside the primary: what each call waits for, and creates that its region is behind for.

use super::Machine;

/// So long that a call's own time is a small part of it, and that a script gets ahead of any message.
const ROUND_TRIP_MS: u32 = 600;

fn far_machine(west_options: &str) -> Machine {
    let cluster = format!("--regions 2 --storage-nodes 3 --shards 8 --rtt {ROUND_TRIP_MS}");
    Machine::up(&cluster, &["east", format!("west --region west {west_options}").trim_end()])
}

fn run(machine: &Machine, script: &str) {
    let helpers = format!("{}\nTRIP = {ROUND_TRIP_MS} / 1000\n", include_str!("trips.py"));
    machine.python_with(&helpers, script);
}

/// The table in `docs/using/on-the-mount.md`.
#[test]
fn each_call_takes_its_number_of_round_trips() {
    run(
        &far_machine(""),
        r#"
        check_trips({
            "os.stat(f'{d}/f'), exists(f'{d}/new'), read(f'{d}/f'), os.listdir(d)": 0,
            "write(f'{d}/new', bytes(4096))": 2,
            "saved(f'{d}/new', O_WRONLY | O_CREAT)": 2,
            "saved(f'{d}/new', O_WRONLY | O_CREAT | O_APPEND)": 2,
            "saved(f'{d}/new', O_RDWR | O_CREAT | O_TRUNC)": 2,
            "write(os.path.relpath(f'{d}/new'), b'x')": 2,
            "write(f'{d}/link/new', b'x')": 3,
            "shell(f'echo a >> {d}/new')": 2,
            "shell(f'echo a > {d}/new')": 2,
            "shell(f'touch {d}/new')": 2,
            "saved(f'{d}/new', O_WRONLY | O_CREAT | O_EXCL | O_TRUNC)": 2,
            "saved(f'{d}/new', O_RDWR | O_CREAT)": 2,
            "write(f'{d}/f', bytes(4096))": 2,
            "saved(f'{d}/f', O_WRONLY | O_APPEND)": 2,
            "saved(f'{d}/f', O_RDWR)": 2,
            "os.truncate(f'{d}/f', 0)": 2,
            "write(f'{d}/new', bytes(4096)), os.rename(f'{d}/new', f'{d}/e/new')": 3,
            "os.rename(f'{d}/f', f'{d}/new')": 1,
            "os.unlink(f'{d}/f')": 1,
            "os.mkdir(f'{d}/new')": 1,
            "os.rmdir(f'{d}/e')": 1,
            "os.symlink('f', f'{d}/new')": 1,
            "os.chmod(f'{d}/f', 0o600)": 1,
            "os.utime(f'{d}/f')": 1,
            "os.setxattr(f'{d}/f', 'user.a', b'b')": 1,
            "with raises(errno.ENOENT): os.unlink(f'{d}/new')": 1,
            "os.makedirs(f'{d}/e', exist_ok=True)": 1,
            "os.chdir(d)": 1,
            "os.open(d, O_PATH)": 1,
            "shell(f'mkdir -p {d}/new')": 4,
            "locked(f'{d}/f', fcntl.LOCK_SH)": 1,
            "locked(f'{d}/f', fcntl.LOCK_SH), time.sleep(TRIP / 10), locked(f'{d}/f', fcntl.LOCK_SH)": 2,
            "locked(f'{d}/f', fcntl.LOCK_SH, fcntl.LOCK_UN)": 2,
            "locked(f'{d}/f', fcntl.LOCK_EX, fcntl.LOCK_UN)": 2,
        }, TRIP)
        "#,
    );
}

/// The kernel keeps a directory locked during a create, so none of them may be waiting for the primary by then.
#[test]
fn creates_in_one_directory_wait_side_by_side() {
    run(
        &far_machine(""),
        r#"
        check_trips({
            "together(*[lambda n=n: write(f'{d}/e/{n}', b'x') for n in range(6)])": 2,
            "[write(f'{d}/e/{n}', b'x') for n in range(2)]": 4,
        }, TRIP)
        "#,
    );
}

#[test]
fn a_write_whose_path_cannot_be_seen_takes_one_more_trip() {
    run(
        &far_machine("--no-prefetch"),
        r#"
        check_trips({"read(f'{d}/f')": 0, "write(f'{d}/new', b'x')": 3, "write(f'{d}/f', b'x')": 3}, TRIP)
        "#,
    );
}

/// Each case begins with the directory `d`, which the east changes just before the west creates `d/f`.
#[test]
fn a_create_by_a_stale_path_goes_where_that_leads_or_fails_at_its_open() {
    let script = r#"
        def check(number, change, flags, pause, error, files):
            east, west = (f"{mount}/{number}" for mount in ("east", "west"))
            os.makedirs(f"{east}/d"), os.mkdir(f"{east}/next"), tidewater("--region", "west", "sync")
            shell(f"cd {east}; {change}")
            with raises(error) if error else contextlib.nullcontext():
                fd = os.open(f"{west}/d/f", O_WRONLY | O_CREAT | flags, 0o644)
            if not error:
                os.write(fd, b"new"), time.sleep(pause), os.close(fd)
            found = {f"{top[len(east) + 1:]}/{it}": read(f"{top}/{it}") for top, _, names in os.walk(east) for it in names}
            assert found == files, (change, flags, pause, found)

        SWAP = "mv d old; mv next d"
        cases = [
            (SWAP, O_TRUNC, 0, {"d/f": b"new"}),
            (SWAP, O_APPEND, 0, {"d/f": b"new"}),
            (f"printf before > next/f; {SWAP}", O_TRUNC, 0, {"d/f": b"new"}),
            (f"printf before > next/f; {SWAP}", O_APPEND, 0, {"d/f": b"beforenew"}),
            ("printf before > d/f", 0, 0, {"d/f": b"newore"}),
            ("printf b > d/f", 0, 0, {"d/f": b"new"}),
            ("mv d old; ln -s next d", O_TRUNC, 0, {"next/f": b"new"}),
            ("mv d old", O_TRUNC, errno.ENOENT, {}),
            ("mkdir d/f", O_TRUNC, errno.EISDIR, {}),
        ]
        runs = [(change, flags, pause, *end) for change, flags, *end in cases for pause in (0, 6 * TRIP)]
        for child in [fork(lambda it=(number, *run): check(*it)) for number, run in enumerate(runs)]:
            join(child)
        "#;
    for options in ["", "--no-prefetch"] {
        run(&far_machine(options), script);
    }
}

#[test]
fn a_new_file_stays_with_its_directory_unless_its_own_path_was_stale() {
    run(
        &far_machine(""),
        r#"
        def moved_by_this_mount():
            fd = create("west/a/f")
            os.rename("west/a", "west/a-moved"), os.mkdir("west/a"), os.close(fd)
            assert os.listdir("east/a-moved") == ["f"] and not os.listdir("east/a")

        def by_a_descriptor():
            held = os.open("west/b", O_PATH)
            os.rename("east/b", "east/b-moved"), os.mkdir("east/b")
            os.close(os.open("f", O_WRONLY | O_CREAT | O_TRUNC, dir_fd=held))
            assert os.listdir("east/b-moved") == ["f"] and not os.listdir("east/b")

        def removed_at_once():
            fd = create("west/c/f")
            os.unlink("west/c/f"), os.write(fd, b"x"), os.close(fd)
            assert not os.listdir("east/c")

        def after_bytes_that_the_region_lacks():
            write("east/c/g", b"first")
            fd = os.open("west/c/g", O_WRONLY | O_CREAT, 0o644)
            os.lseek(fd, 0, os.SEEK_END), os.write(fd, b" second"), os.close(fd)
            assert read("east/c/g") == b"first second"

        def emptying_lines_that_the_region_lacks():
            for name, contents in ("empty", b""), ("full", b"new"):
                shell(f"printf line >> east/c/{name}")
                write(f"west/c/{name}", contents)
                assert read(f"east/c/{name}") == contents

        os.mkdir("east/a"), os.mkdir("east/b"), os.mkdir("east/c"), tidewater("--region", "west", "sync")
        moved_by_this_mount(), by_a_descriptor(), removed_at_once(), after_bytes_that_the_region_lacks()
        emptying_lines_that_the_region_lacks()
        "#,
    );
}

#[test]
fn a_redirection_keeps_later_appends_and_its_command_hears_of_a_missing_directory() {
    run(
        &far_machine(""),
        r#"
        os.mkdir("east/d"), tidewater("--region", "west", "sync")
        shell("echo before >> east/f; { echo during >> east/f; echo new; } > west/f")
        assert read("east/f") == b"new\nduring\n", read("east/f")
        assert subprocess.run("rmdir east/d; echo a > west/d/f", shell=True).returncode != 0
        "#,
    );
}

/// The east makes `f` with the line `old`, and at once the west acts on it.
#[test]
fn an_open_finds_the_file_that_its_region_does_not_show_yet() {
    run(
        &far_machine(""),
        r#"
        def header(path):
            with open(path, "a") as file:
                file.write("row\n" if file.tell() else "header\n")

        def executable(path):
            fd = os.open(path, O_WRONLY | O_CREAT | O_APPEND, 0o644)
            os.write(fd, b"new\n"), os.fchmod(fd, 0o755), os.close(fd)

        def removed(path):
            fd = create(path)
            os.unlink(path), os.close(fd)

        os.umask(0o022)
        for name, (act, left) in enumerate([
            (header, (b"old\nrow\n", 0o644)),
            (executable, (b"old\nnew\n", 0o755)),
            (removed, False),
            (lambda path: shell(f"umask 77; echo new > {path}"), (b"new\n", 0o644)),
            (lambda path: shell(f"umask 77; echo new >> {path}"), (b"old\nnew\n", 0o644)),
        ]):
            east = f"east/{name}"
            shell(f"echo old > {east}"), act(f"west/{name}")
            found = exists(east) and (read(east), os.stat(east).st_mode & 0o777)
            assert found == left, (name, found)
        "#,
    );
}

#[test]
fn a_truncating_redirection_that_a_cut_catches_fails_its_command() {
    run(
        &far_machine(""),
        r#"
        os.mkdir("west/d")
        relay = int(read("tw/run/relay.pid").split()[0])
        os.kill(relay, signal.SIGSTOP)
        shell("echo old >> east/d/f")
        assert subprocess.run("echo new > west/d/f", shell=True).returncode != 0
        os.kill(relay, signal.SIGCONT)
        eventually(lambda: exists("west/d/f"))
        assert read("west/d/f") == read("east/d/f") == b"old\n"
        "#,
    );
}

#[test]
fn a_new_file_keeps_its_directory_as_soon_as_its_open_has_returned() {
    run(
        &far_machine(""),
        r#"
        for number, flags in enumerate([0, O_TRUNC, O_APPEND]):
            os.mkdir(f"west/{number}"), os.mkdir(f"west/other{number}")
            fd = os.open(f"west/{number}/f", O_WRONLY | O_CREAT | flags, 0o644)
            with raises(errno.ENOTEMPTY): os.rmdir(f"east/{number}")
            with raises(errno.ENOTEMPTY): os.rename(f"east/other{number}", f"east/{number}")
            os.write(fd, b"new"), os.close(fd)
            assert read(f"east/{number}/f") == b"new"
        "#,
    );
}
