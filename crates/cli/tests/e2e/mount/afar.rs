//! A mount outside the primary: what each call waits for, and the creates that return before the primary has answered.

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

/// The table in `docs/on-the-mount.md`.
#[test]
fn each_call_takes_its_number_of_round_trips() {
    run(
        &far_machine(""),
        r#"
        check_trips({
            "os.stat(f'{d}/f'), exists(f'{d}/new'), read(f'{d}/f'), os.listdir(d)": 0,
            "write(f'{d}/new', bytes(4096))": 1,
            "saved(f'{d}/new', O_WRONLY | O_CREAT)": 1,
            "saved(f'{d}/new', O_WRONLY | O_CREAT | O_APPEND)": 1,
            "saved(f'{d}/new', O_RDWR | O_CREAT | O_TRUNC)": 1,
            "shell(f'echo a > {d}/new')": 1,
            "shell(f'touch {d}/new')": 1,
            "saved(f'{d}/new', O_WRONLY | O_CREAT | O_EXCL | O_TRUNC)": 2,
            "saved(f'{d}/new', O_RDWR | O_CREAT)": 2,
            "write(f'{d}/f', bytes(4096))": 2,
            "saved(f'{d}/f', O_WRONLY | O_APPEND)": 2,
            "saved(f'{d}/f', O_RDWR)": 2,
            "os.truncate(f'{d}/f', 0)": 2,
            "write(f'{d}/new', bytes(4096)), os.rename(f'{d}/new', f'{d}/e/new')": 2,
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
            "shell(f'mkdir -p {d}/new')": 5,
            "locked(f'{d}/f', fcntl.LOCK_SH)": 1,
            "locked(f'{d}/f', fcntl.LOCK_SH, fcntl.LOCK_UN)": 2,
            "locked(f'{d}/f', fcntl.LOCK_EX, fcntl.LOCK_UN)": 2,
        }, TRIP)
        "#,
    );
}
