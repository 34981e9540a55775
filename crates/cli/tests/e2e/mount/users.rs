//! Permissions, and the rest of POSIX.

use super::{Machine, is_root};

#[test]
fn each_caller_has_its_own_rights() {
    if !is_root() {
        return;
    }
    Machine::new().bash(
        r#"
        as() { who=$1; shift; setpriv --reuid ${who%:*} --regid ${who%:*} --groups ${who#*:} sh -c "$*"; }
        alice=1001:500 bob=1002:500 eve=1003:501
        mkdir -m 2770 a/team; chgrp 500 a/team
        as $alice 'umask 027; echo plan > a/team/f; cp /bin/true a/team/run; chmod 710 a/team/run'
        [ "$(stat -c '%u %g %a' b/team/f)" = '1001 500 640' ]
        [ "$(as $bob cat b/team/f)" = plan ]; as $bob b/team/run
        for command in 'cat b/team/f' 'ls b/team' 'touch b/team/g' 'ls -d b/team/f'; do
            fails 'Permission denied' as $eve "$command"
        done
        fails 'Permission denied' as $bob 'echo mine > b/team/f'
        fails 'Permission denied' as $bob cat b/team/run
        fails 'not permitted' as $bob chmod 666 b/team/f

        # What one user has read is in the page cache, and the mount still asks who is reading.
        chmod 600 a/team/f; fails 'Permission denied' as $bob cat b/team/f
        echo new > a/team/f; [ "$(stat -c '%u %g %a' b/team/f)" = '1001 500 600' ]

        # The root is sticky, for files that are not saved yet too.
        exec 3> a/draft; chmod 600 a/draft
        fails 'Permission denied' as $eve cat a/draft
        for command in 'rm -f a/draft' 'mv a/draft a/stolen' 'chmod 666 a/draft'; do
            fails 'not permitted' as $eve "$command"
        done
        chown 1003 a/draft; exec 3>&-; [ "$(stat -c %u b/draft)" = 1003 ]

        # Writing to a file takes the right to write to it, and leaves it its owner's.
        chmod 2750 a/team; chmod 660 a/team/f
        as $bob 'echo 1 > a/team/f; echo 2 >> a/team/f'; holds b/team/f '1\n2'
        [ "$(stat -c '%u %g %a' b/team/f)" = '1001 500 660' ]
        "#,
    );
}

#[test]
fn a_file_is_saved_with_its_openers_rights_whatever_root_has_done_to_it() {
    if !is_root() {
        return;
    }
    Machine::new().python(
        r#"
        eve = Process()
        eve("os.setuid(1003)")
        for name, touch in ("mode", lambda it: os.chmod(it, 0o644)), ("times", os.utime):
            path = f"/proc/{eve.pid}/fd/" + str(eve(f"fd = create('a/{name}'); os.write(fd, b'forged'); fd"))
            touch(path), write(f"b/{name}", b"root's")
            with raises(errno.EACCES, errno.EPERM):
                eve("os.close(fd)")
            assert read(f"b/{name}") == b"root's"

        # A file that another made while this one was open is not thereby open to read.
        eve("fd = create('a/drop-box', os.O_APPEND)"), write("b/drop-box", b"secret"), os.chmod("b/drop-box", 0o622)
        with raises(errno.EIO):
            eve("os.write(fd, b'+'); os.fsync(fd); os.pread(fd, 9, 0)")

        os.chown(f"/proc/{eve.pid}/fd/" + str(eve("fd = create('a/given'); os.write(fd, b'x'); fd")), 1004, 7)
        eve("os.close(fd)")
        assert (os.stat("b/given").st_uid, read("b/given")) == (1004, b"x")
        "#,
    );
}

/// The kernel asks the mount for no permission before it sets a watch.
#[test]
fn nobody_watches_a_directory_that_is_closed_to_them() {
    if !is_root() {
        return;
    }
    Machine::new().python(
        r#"
        def watch(path):
            return libc.inotify_add_watch(libc.inotify_init(), path.encode(), 0xFFF) < 0 and ctypes.get_errno()

        def spy():
            os.setuid(1003)
            assert not watch("a/open")
            for name in "closed", "closed-later", "link":
                assert watch(f"a/{name}") == errno.EACCES, name
                os.stat(f"a/{name}")
            # A descriptor would let it set the watch by way of /proc, with no lookup.
            with raises(errno.EACCES):
                os.open("a/closed", os.O_PATH)
            assert read("a/search-only/f") == b"x"

        libc = ctypes.CDLL(None, use_errno=True)
        for name, mode in ("open", 0o755), ("closed", 0o700), ("closed-later", 0o755), ("search-only", 0o711):
            os.mkdir(f"a/{name}", mode), write(f"a/{name}/f", b"x")
        os.symlink("closed", "a/link"), os.chmod("b/closed-later", 0o700)
        # A mount trusts a directory's permissions for a second.
        time.sleep(1.1), join(fork(spy))
        "#,
    );
}

#[test]
fn pjdfstest() {
    if !is_root() {
        return;
    }
    let machine = Machine::new();
    std::fs::write(machine.cluster.local("pjdfstest.toml"), include_str!("pjdfstest.toml"))
        .unwrap();
    machine.bash(
        r#"
        group() { id -gn "$1"; }
        echo "dummy_auth.entries = [['nobody', '$(group nobody)'], ['daemon', '$(group daemon)']]" |
            cat - pjdfstest.toml > config.toml
        mkdir -m 755 local
        pjdfstest -c config.toml -p $PWD/a -s $PWD/local > results 2>&1 && tail -1 results ||
            { grep -A1 'FAILED\|UNEXPECTEDLY\|^Summary\|^Error' results; exit 1; }
        "#,
    );
}

/// Whoever has a file's id can read its blocks, and anyone may see its inode number.
#[test]
fn an_inode_number_gives_away_neither_a_files_id_nor_a_directorys() {
    let machine = Machine::new();
    machine.cluster.put("/f", "hush");
    machine.cluster.ok("mkdir /d");
    for name in ["f", "d"] {
        let id = machine.cluster.json(&format!("stat /{name}"))["id"].as_str().unwrap().to_owned();
        let end = &id[id.len() - 12..];
        machine.bash(&format!("n=$(stat -c %i a/{name}); [[ $(printf %016x $n) != *{end} ]]"));
    }
}
