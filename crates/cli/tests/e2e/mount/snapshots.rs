//! `/.snapshots` on a mount, where the kernel keeps all that it is told.

use super::{Machine, can_mount, is_root};

const SMALL: &str = "--regions 1 --meta-nodes 1 --storage-nodes 3 --disks 1 --shards 4";

#[test]
fn it_reads_like_its_source_did_and_asks_nobody_the_second_time() {
    if !can_mount() {
        return;
    }
    let mut machine = Machine::up(SMALL, &[]);
    let address = machine.mount_with_metrics("");
    machine.mount("b");
    machine.python(&format!(
        r#"{address}
        os.makedirs('local/lib/many'); os.mkdir('local/empty')
        for n in range(1500):
            write(f'local/lib/many/{{n}}', noise(n, n % 300))
        write('local/lib/long', noise(0, 3_000_000)); write('local/lib/module.py', b'answer = 42\n' * 200)
        subprocess.check_call(['cp', '/bin/true', 'local/run']); os.symlink('lib/long', 'local/link')
        tidewater('put', '-r', 'local', '/env'); os.chmod('b/env/run', 0o755)
        os.setxattr('b/env/lib/long', 'user.k', b'v')
        live = os.stat('b/env/lib/long')
        tidewater('snapshot', 'create', '/env', 'v1')
        tidewater('rm', '-r', '/env/lib/many'); write('b/env/lib/module.py', b'')
        top = 'a/.snapshots/v1'

        def use():
            subprocess.check_call(['diff', '-r', 'local', top]); subprocess.check_call([f'{{top}}/run'])
            subprocess.check_call([sys.executable, '-c', 'import module; assert module.answer == 42'], env={{'PYTHONPATH': f'{{top}}/lib'}})
            assert not exists(f'{{top}}/lib/missing') and os.readlink(f'{{top}}/link') == 'lib/long'
            assert os.getxattr(f'{{top}}/lib/long', 'user.k') == b'v'
            assert all(it.inode() == it.stat(follow_symlinks=False).st_ino for it in os.scandir(top))
            return [metrics(address)('mount_requests', to) for to in ('metadata', 'storage')]

        cold = use()
        assert cold[0] < 30 and use() == cold, cold
        assert os.listdir('a') == ['env'] and os.listdir('a/.snapshots') == ['v1']
        kept = os.stat(f'{{top}}/lib/long')
        assert kept.st_ino == os.stat('b/.snapshots/v1/lib/long').st_ino != live.st_ino
        assert (kept.st_mtime_ns, kept.st_mode) == (live.st_mtime_ns, live.st_mode)
        subprocess.check_call(['cp', '-a', f'{{top}}/lib/module.py', f'{{top}}/lib/long', 'a/env/lib'])
        assert read('b/env/lib/module.py') == read('local/lib/module.py')

        # The kernel answers for all of that by itself, even if the mount does not.
        mount = int(subprocess.check_output(['pgrep', '-f', f'mount a --metrics {{address}}']).split()[0])
        directory = os.open(top, os.O_PATH)
        look = lambda: (os.stat('link', dir_fd=directory), os.access('x', os.F_OK, dir_fd=directory))
        look()
        os.kill(mount, signal.SIGSTOP)
        try:
            signal.alarm(60); look(); signal.alarm(0)
        finally:
            os.kill(mount, signal.SIGCONT)

        file = f'{{top}}/lib/long'
        for change in [
            lambda: write(file, b''), lambda: write(f'{{top}}/new', b''), lambda: os.remove(file),
            lambda: os.mkdir('a/.snapshots/new'), lambda: os.rmdir(f'{{top}}/empty'), lambda: os.rmdir('a/.snapshots'),
            lambda: os.rename(file, 'a/out'), lambda: os.rename('a/env', f'{{top}}/in'), lambda: os.rename('a/.snapshots', 'a/x'),
            lambda: os.chmod(file, 0), lambda: os.truncate(file, 0), lambda: os.setxattr(file, 'user.k', b''),
            lambda: fcntl.flock(open(file), fcntl.LOCK_EX),
        ]:
            with raises(errno.EPERM):
                change()
        fcntl.flock(open(file), fcntl.LOCK_SH); fcntl.lockf(open(file), fcntl.LOCK_SH)

        # Only names that are missing inside a snapshot stay so.
        assert not exists('a/.snapshots/v2')
        tidewater('snapshot', 'create', '/env', 'v2')
        assert sorted(os.listdir('a/.snapshots')) == ['v1', 'v2'] and exists('a/.snapshots/v2/run')

        # What a mount has not fetched of a deleted snapshot is an error, and then it drops the name.
        tidewater('snapshot', 'delete', 'v1')
        def is_gone():
            with contextlib.suppress(OSError):
                assert len(os.listdir('b/.snapshots/v1/lib/many')) == 1500
            return not exists('b/.snapshots/v1')
        eventually(is_gone)
        assert os.listdir('a/.snapshots') == ['v2']
        eventually(lambda: not exists(top))
        "#
    ));
}

#[test]
fn what_one_user_has_had_the_kernel_keep_stays_closed_to_others() {
    if !is_root() {
        return;
    }
    Machine::up(SMALL, &["a"]).bash(
        r#"
        as() { who=$1; shift; setpriv --reuid $who --regid $who --clear-groups sh -c "$*"; }
        as 1001 'mkdir -p a/home/open a/home/closed/inner; cd a/home; echo 1 > open/f; echo 2 > open/private
            echo 3 > closed/inner/f; chmod 600 open/private; chmod 700 closed'
        $TIDEWATER snapshot create /home all; $TIDEWATER snapshot create /home/closed/inner inner
        cd a/.snapshots
        as 1001 'cat all/open/* all/closed/inner/f inner/f; ls -lR .; ! stat all/closed/missing 2>&1' > /dev/null
        [ "$(as 1002 'cat all/open/f; ls')" = "$(printf '1\nall')" ]
        for command in 'cat all/open/private' 'ls all/closed' 'stat all/closed/inner/f' \
            'stat all/closed/missing' 'cat inner/f' 'stat inner'; do
            fails 'Permission denied' as 1002 "$command"
        done
        "#,
    );
}
