//! Hard links, and copies that share bytes. `corpus/links.sh` has the programs that use them.

use super::{Machine, ONE_REGION};

/// `a` is in another region than the primary, or keeps names for an hour.
fn on_each_kind_of_mount(script: &str) {
    Machine::new().python(script);
    Machine::up(
        "--regions 2 --storage-nodes 3 --shards 8 --rtt 20",
        &["a --region west", "b --region east"],
    )
    .python(script);
    Machine::up(ONE_REGION, &["a --cache 1h", "b"]).python(script);
}

#[test]
fn linked_names_are_one_file_that_cannot_be_changed_until_it_has_one_name() {
    on_each_kind_of_mount(
        r#"
        same = lambda it: (it.st_ino, it.st_nlink, it.st_mode, it.st_mtime_ns, it.st_size)
        for number, size in enumerate([0, 10, 5000, 5 << 20]):
            data, one, two = noise(size, size), f"f{number}", f"d{number}/g"
            os.mkdir(f"a/d{number}"), write(f"a/{one}", data)
            before, fd = os.stat(f"a/{one}"), os.open(f"a/{one}", os.O_RDWR)
            os.link(f"a/{one}", f"a/{two}")
            with raises(errno.EEXIST): os.link(f"b/{one}", f"b/{two}")
            assert same(os.stat(f"a/{two}")) == (before.st_ino, 2, *same(before)[2:])
            os.chmod(f"a/{one}", 0o600), os.setxattr(f"a/{two}", "user.key", b"value")
            for path in [f"{mount}/{name}" for mount in "ab" for name in [one, two]]:
                os.listdir(os.path.dirname(path))
                assert same(os.stat(path)) == (before.st_ino, 2, 0o100600, *same(before)[3:]), path
                assert os.getxattr(path, "user.key") == b"value"
                for mode in ["w", "a", "r+"]:
                    with raises(errno.EPERM): open(path, mode)
                with raises(errno.EPERM): os.truncate(path, 1)
                assert read(path) == data
            with open(f"a/{one}") as first, open(f"b/{two}") as second:
                fcntl.flock(first, fcntl.LOCK_EX)
                with raises(errno.EAGAIN): fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
                fcntl.flock(first, fcntl.LOCK_UN)
            os.rename(f"a/{one}", f"a/{two}")
            assert read(f"a/{one}") == data
            with raises(errno.EPERM): os.write(fd, b"y")
            with raises(errno.EPERM): os.ftruncate(fd, 1)
            os.unlink(f"b/{two}")
            os.write(fd, b"x"), os.close(fd)
            assert read(f"b/{one}") == b"x" + data[1:]
            assert same(os.stat(f"a/{one}"))[:2] == (before.st_ino, 1)

        # An open file goes on under the name that it is linked to.
        fd = create("a/draft", os.O_EXCL)
        os.write(fd, b"first"), os.link("a/draft", "a/d0/final")
        assert read("b/d0/final") == b"first" and os.fstat(fd).st_nlink == 2
        with raises(errno.EPERM): os.write(fd, b"lost")
        os.unlink("a/draft")
        assert os.fstat(fd).st_nlink == 1
        os.write(fd, b", second"), os.close(fd)
        assert read("b/d0/final") == b"first, second" and not exists("b/draft")

        # A write that a link has overtaken is not saved, and says so.
        fd = os.open("a/d0/final", os.O_WRONLY)
        os.write(fd, b"late"), os.link("b/d0/final", "b/other")
        with raises(errno.EPERM): os.close(fd)
        assert read("b/d0/final") == read("b/other") == b"first, second"

        # A log goes on without such lines. Its periodic save may come first.
        fd = os.open("a/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.write(fd, b"1"), os.fsync(fd), os.link("b/log", "b/backup")
        with contextlib.suppress(PermissionError): os.write(fd, b"2"), os.fsync(fd)
        with raises(errno.EPERM): os.write(fd, b"3")
        os.unlink("b/backup"), os.write(fd, b"4"), os.close(fd)
        assert read("b/log") == b"14"

        def commit(mount, version):
            write(f"{mount}/by-{mount}", mount.encode() * 2000)
            with contextlib.suppress(FileExistsError), contextlib.ExitStack() as stack:
                stack.callback(os.unlink, f"{mount}/by-{mount}")
                return os.link(f"{mount}/by-{mount}", f"{mount}/d1/{version}") or mount
        for version in range(20):
            [winner] = filter(None, together(lambda: commit("a", version), lambda: commit("b", version)))
            assert read(f"b/d1/{version}") == winner.encode() * 2000
        tidewater("check")
        "#,
    );
}

#[test]
fn copies_store_no_bytes_and_can_be_changed_apart() {
    Machine::new().python(r#"
        def stored():
            disks = [node["data_dir"] for node in nodes() if node["role"] == "storage"]
            sizes = subprocess.run(["du", "-sb", *disks], capture_output=True).stdout.splitlines()
            return sum(int(line.split()[0]) for line in sizes)

        data = noise(1, 40 << 20)
        os.makedirs("a/tree/below"), write("a/tree/below/large", data), write("a/tree/small", b"small")
        os.symlink("below", "a/tree/link"), os.chmod("a/tree/small", 0o600)
        tidewater("snapshot", "create", "/tree", "s")
        before = stored()
        subprocess.check_call("""set -e
            cp a/tree/below/large a/first; cp b/first b/second; echo old > a/third; cp a/second a/third
            cp a/.snapshots/s/below/large a/fourth; cat a/fourth > a/fifth; cp -a a/tree a/by-coreutils""", shell=True)
        tidewater("cp", "/fifth", "/sixth"), tidewater("cp", "-r", "/.snapshots/s", "/by-us"), tidewater("ln", "/sixth", "/seventh")
        assert stored() - before < len(data) / 2
        for name in "first second third fourth fifth sixth seventh by-us/link/large by-coreutils/below/large".split():
            assert read(f"b/{name}") == data, name
        assert read("b/by-us/small") == b"small" and os.stat("b/by-us/small").st_mode == 0o100600
        assert os.stat("b/first").st_ino != os.stat("b/second").st_ino

        source = os.open("a/first", os.O_RDONLY)
        for number, (start, length) in enumerate([(0, len(data)), (0, 35 << 20), (0, 3000), (5, 3000)]):
            fd, expected = create(f"a/part-{number}"), bytearray(data[start:][:length])
            assert os.copy_file_range(source, fd, 1000, start) + os.copy_file_range(source, fd, length - 1000, start + 1000) == length
            os.write(fd, b"end"), os.pwrite(fd, b"new", 7)
            expected[7:10] = b"new"
            assert os.pread(fd, 20, 0) == expected[:20]
            os.close(fd)
            assert read(f"b/part-{number}") == expected + b"end"
        assert read("b/first") == data
        os.mkdir("a/limited"), tidewater("quota", "set", "/limited", "--bytes", "1MB")
        def is_refused():
            fd = create("a/limited/copy")
            try: os.copy_file_range(source, fd, len(data), 0)
            except OSError as error: return error.errno == errno.EDQUOT
            finally:
                with contextlib.suppress(OSError): os.close(fd)
        eventually(is_refused)
        tidewater("check", "--contents")
        "#);
}

#[test]
fn each_writer_hears_of_the_lines_that_a_link_has_cost_it() {
    Machine::new().python(
        r#"
        write("a/log", b"0")
        first, second = Process(), Process()
        for writer in first, second:
            writer("fd = os.open('a/log', os.O_WRONLY | os.O_APPEND)")
        # A periodic save may come before the link.
        while True:
            saved = read("b/log")
            first("os.write(fd, b'1')"), second("os.write(fd, b'2')"), os.link("b/log", "b/backup")
            if read("b/log") == saved:
                break
            os.unlink("b/backup"), first("os.fsync(fd)")
        os.link("a/log", "a/third"), os.unlink("a/third")
        with raises(errno.EPERM): first("os.fsync(fd)")
        os.unlink("b/backup")
        with raises(errno.EPERM): second("os.close(fd)")
        first("os.write(fd, b'3'), os.close(fd)")
        assert read("b/log") == saved + b"3"
        kept = [os.environ["TIDEWATER"], "cat", "--unfinished", "/log"]
        eventually(lambda: subprocess.run(kept, capture_output=True).stdout == saved + b"12")
        "#,
    );
}

#[test]
fn the_opener_hears_of_its_childs_lost_lines_and_a_bystander_does_not() {
    Machine::new().python(
        r#"
        write("a/log", b"0")
        bystander, fd = Process(), os.open("a/log", os.O_WRONLY | os.O_APPEND)
        child = Process()
        bystander("fd = os.open('a/log', os.O_WRONLY | os.O_APPEND)")
        # A periodic save may come before the link.
        while True:
            saved = read("b/log")
            child("os.write(fd, b'1')"), os.link("b/log", "b/backup")
            if read("b/log") == saved:
                break
            os.unlink("b/backup"), os.fsync(fd)
        bystander("os.close(fd)"), child.kill(), os.unlink("b/backup")
        with raises(errno.EPERM): os.close(fd)
        assert read("b/log") == saved
        "#,
    );
}

#[test]
fn a_link_by_a_descriptor_never_takes_the_file_that_has_replaced_its_own() {
    Machine::new().python(
        r#"
        for name in "f", None:
            write("b/f", b"old")
            fd, directory = os.open("a/f", os.O_RDONLY), os.open("a", os.O_RDONLY)
            # Even the path to its descriptor may end in the file's name.
            path = name or f"/proc/self/fd/{fd}"
            name and os.symlink(f"/proc/self/fd/{fd}", name)
            write("b/new", b"new"), os.rename("b/new", "b/f")
            with raises(errno.ESTALE, errno.ENOENT):
                os.link(path, "g", dst_dir_fd=directory, follow_symlinks=True)
            assert not exists("b/g")
        "#,
    );
}
