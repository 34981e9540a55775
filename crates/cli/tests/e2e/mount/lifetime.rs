//! Mounting and unmounting.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;

use rustix::process::Signal;

use super::{Machine, ONE_REGION, is_root};

/// Runs a script with mounts of its own, so that it can change `/dev` and `/sbin` for itself alone.
/// It is the first process of a pid namespace too, so nothing that it starts outlives it.
#[track_caller]
fn in_private(machine: &Machine, script: &str) {
    let script = format!("{}{script}", super::SHELL_PRELUDE);
    machine.run(&["unshare", "--mount-proc", "--pid", "--kill-child", "bash", "-c", &script]);
}

#[test]
fn a_mount_says_that_reading_moves_no_atime() {
    Machine::up(super::ONE_REGION, &["a"])
        .python("\n    assert os.statvfs('a').f_flag & os.ST_NOATIME");
}

#[test]
fn a_mount_that_cannot_see_a_writer_refuses_it() {
    if !is_root() {
        return;
    }
    in_private(
        &Machine::new(),
        r#"
        echo old > a/f; mkdir inner
        unshare --pid --fork "$TIDEWATER" mount inner &
        until [ -e inner/f ]; do kill -0 $!; sleep 0.1; done
        for name in f new; do fails 'No such process' tee inner/$name; done
        mv inner/f inner/g; holds inner/g old; [ "$(ls b)" = g ]
        "#,
    );
}

#[test]
fn a_mount_that_is_killed_as_it_starts_does_not_hang() {
    Machine::up(ONE_REGION, &[]).python(
        r#"
        os.mkdir("a")
        for round in range(100):
            mount = subprocess.Popen([os.environ["TIDEWATER"], "mount", "a"], stdout=subprocess.DEVNULL)
            while f" {os.getcwd()}/a ".encode() not in read("/proc/mounts"):
                assert mount.poll() is None
            time.sleep(round / 50_000)
            mount.kill()
            try:
                mount.wait(60)
            except subprocess.TimeoutExpired:
                subprocess.run(["umount", "--force", "--no-canonicalize", f"{os.getcwd()}/a"])
                raise
            subprocess.check_call(["fusermount3", "-uz", "a"])
        "#,
    );
}

#[test]
fn root_widens_the_read_ahead() {
    if is_root() {
        Machine::new().bash("holds /sys/class/bdi/$(mountpoint -d a)/read_ahead_kb 248");
    }
}

#[test]
fn sigterm_unmounts_and_saves_nothing_unfinished() {
    let mut machine = Machine::new();
    machine.bash("echo saved > a/saved");
    let mut unfinished = File::create(machine.cluster.local("a/unfinished")).unwrap();
    unfinished.write_all(b"half").unwrap();
    for mount in &mut machine.mounts {
        assert!(mount.stop(Signal::TERM).unwrap().success());
        assert!(!mount.is_mounted());
    }
    assert!(unfinished.write_all(b"more").is_err());
    assert_eq!(machine.cluster.paths("/"), ["/saved"]);
}

#[test]
fn sigterm_ends_a_mount_cleanly_while_it_is_read() {
    let mut machine = Machine::new();
    machine.bash("head -c 9000000 /dev/urandom > b/f");
    let mut open = File::options();
    let file = open.read(true).write(true).open(machine.cluster.local("a/f")).unwrap();
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| while file.read_at(&mut [0; 4096], 1 << 20).is_ok() {});
        }
        assert!(machine.mounts[0].stop(Signal::TERM).unwrap().success());
    });
    machine.bash("! grep panicked tw/logs/mount-0.log");
}

#[test]
fn a_mount_can_take_the_place_of_one_that_was_killed() {
    if !is_root() {
        return;
    }
    let mut machine = Machine::new();
    machine.bash("echo saved > a/f");
    let inode = "stat -c %i a/f";
    machine.bash(&format!("{inode} > inode"));
    machine.mounts[0].stop(Signal::KILL);
    machine.mount("a");
    machine.bash(&format!("holds a/f saved; holds inode $({inode})"));
}

#[test]
fn a_line_of_fstab_mounts_it() {
    if !is_root() {
        return;
    }
    let script = r#"
        mount -t tmpfs none /sbin; ln -s "$TIDEWATER" /sbin/mount.tidewater; mkdir c d e
        echo "$TIDEWATER_CLUSTER $PWD/c tidewater region=east,timeout=1m,_netdev 0 0" >> fstab
        echo "$TIDEWATER_CLUSTER $PWD/d tidewater ro,log=$PWD/log 0 0" >> fstab
        echo "$TIDEWATER_CLUSTER $PWD/e tidewater region=moon 0 0" >> fstab
        mount -T fstab $PWD/c; mount -T fstab $PWD/d
        echo hello > c/f; holds d/f hello
        fails 'Read-only' rm d/f
        fails moon mount -T fstab $PWD/e
        umount c d; absent c/f
    "#;
    in_private(&Machine::up(super::ONE_REGION, &[]), script);
}

#[test]
fn a_user_mounts_it_with_fusermount() {
    if !is_root() {
        return;
    }
    let script = r#"
        # Most machines let anyone open /dev/fuse, but a small one may not.
        mkdir dev; mount -t tmpfs none dev; mknod -m 666 dev/fuse c 10 229; mount --bind dev/fuse /dev/fuse
        mkdir home; cp "$TIDEWATER" home; "$TIDEWATER" issue tw user:65534:65534 home/cluster.toml
        cat > home/script <<'END'
            cd home; mkdir c; mkfifo ready
            ./tidewater --cluster cluster.toml mount c --spool . > ready & mount=$!
            read line < ready
            saved() { ./tidewater --cluster cluster.toml get "$1" -; }
            { echo 1; env echo 2; } > c/f; [ "$(saved /f)" = "$(seq 2)" ]
            sh -c 'exec 1<> c/f; echo half; kill -9 $$' || [ "$(saved /f)" = "$(seq 2)" ]
            sh -c 'exec > c/f; echo half; kill -9 $$' || [ "$(saved /f)" = half ]
            sh -c 'exec > c/f; echo whole'; [ "$(saved /f)" = whole ]
            [ "$(stat -c %u c/f)" = 65534 ]
            kill $mount; wait $mount; [ ! -e c/f ]
END
        chown -R 65534 home
        PATH=/usr/bin:/bin setpriv --reuid 65534 --regid 65534 --clear-groups bash -ex home/script
    "#;
    in_private(&Machine::up(super::ONE_REGION, &[]), script);
}

#[test]
fn a_full_spool_fails_the_write_and_the_close() {
    if !is_root() {
        return;
    }
    let script = r#"
        mkdir c spool; mount -t tmpfs -o size=1m none spool; mkfifo ready
        "$TIDEWATER" mount c --spool spool > ready & read line < ready
        echo old > c/f
        # Bytes that are written in order need no spool.
        python3 - <<'END'
import errno, os
def fails(call) -> bool:
    try:
        call()
    except OSError as error:
        return error.errno == errno.ENOSPC
    return False
fd = os.open("c/f", os.O_WRONLY | os.O_TRUNC)
assert fails(lambda: [os.pwrite(fd, bytes(1 << 16), n << 16) for n in reversed(range(100))])
assert fails(lambda: os.close(fd))
END
        holds c/f old
        echo new > c/f; holds c/f new
    "#;
    in_private(&Machine::up(super::ONE_REGION, &[]), script);
}

#[test]
fn a_mount_outlives_a_hangup() {
    let machine = Machine::new();
    machine.python(&format!(
        r#"
        fd = create("a/f")
        os.kill({}, signal.SIGHUP)
        eventually(lambda: b"SIGHUP" in read("tw/logs/mount-0.log"), 10)
        os.write(fd, b"whole"), os.close(fd)
        assert read("b/f") == b"whole"
        "#,
        machine.mounts[0].process.id()
    ));
}
