//! Appending to a saved file and updating it. Each save is a new version of the same file.

use super::Machine;

#[test]
fn a_saved_file_can_be_appended_to_updated_and_truncated() {
    Machine::new().python(
        r#"
        for size in 0, 10, 5000, 9_000_000:
            rng, name = random.Random(size), f"f{size}"
            write(name, noise(0, size)), write(f"a/{name}", noise(0, size))
            os.chmod(f"a/{name}", 0o640)
            inode = os.stat(f"b/{name}").st_ino
            for round in range(25):
                path, flags = f"{rng.choice('ab')}/{name}", os.O_RDWR | rng.choice([0, 0, os.O_APPEND])
                local, fd = os.open(name, flags), os.open(path, flags)
                for step in range(rng.randrange(5)):
                    now = os.fstat(local).st_size
                    offset, data = rng.choice([now, rng.randrange(now + 3000)]), rng.randbytes(rng.choice([9, 2000, 70_000]))
                    act = rng.choice([lambda it: os.pwrite(it, data, offset)] * 3 + [lambda it: os.ftruncate(it, offset), os.fsync])
                    act(local), act(fd)
                    assert os.pread(fd, 100_000, offset // 2) == os.pread(local, 100_000, offset // 2)
                    assert os.fstat(fd).st_size == os.fstat(local).st_size and os.fstat(fd).st_ino == inode
                os.close(local), os.close(fd)
                if round % 6 == 5:
                    os.truncate(name, cut := rng.choice([0, size // 2, size + 7])), os.truncate(path, cut)
                assert read(f"a/{name}") == read(f"b/{name}") == read(name), (size, round)
            assert (os.stat(f"b/{name}").st_ino, os.stat(f"b/{name}").st_mode) == (inode, 0o100640)
        "#,
    );
}

#[test]
fn a_writer_whose_file_was_moved_elsewhere_is_told_whatever_becomes_of_the_old_name() {
    Machine::new().python(
        r#"
        writer, stranger = Process(), Process()
        for changer in stranger, writer:
            for change in "unlink('a/f')", "rename('a/other', 'a/f')", "rename('a/f', 'a/other')":
                write("a/f", b"old"), write("a/other", b"other")
                writer("fd = os.open('a/f', os.O_WRONLY); os.write(fd, b'new')")
                os.rename("b/f", "b/moved"), write("b/f", b"next")
                # A writer that moves its own file saves it first.
                saves = changer is writer and change.startswith("rename('a/f'")
                with raises(errno.ESTALE) if saves else contextlib.nullcontext():
                    changer(f"os.{change}")
                with raises(errno.ESTALE):
                    writer("os.close(fd)")
                assert read("b/moved") == b"old"
        "#,
    );
}

#[test]
fn a_reader_keeps_its_version_when_the_file_is_rewritten_moved_or_removed() {
    Machine::new().python(
        r#"
        old, new = noise(1, 9_000_000), noise(2, 5_000_000)
        writer = Process()
        for mode, result in ("wb", new), ("r+b", new + old[len(new):]):
            write("a/f", old)
            readers = [open(f"{mount}/f", "rb") for mount in "ab"]
            mapped = mmap.mmap(readers[0].fileno(), 0, prot=mmap.PROT_READ)
            writer(f"file = open('a/f', '{mode}'); file.write(new)")
            assert mapped[:9] == old[:9] == read("a/f")[:9] and os.stat("a/f").st_size == len(old)
            writer("file.close()")
            assert read("a/f") == read("b/f") == result
            time.sleep(0.6)
            assert mapped[:] == old and all(reader.read() == old for reader in readers)

        for leave in [lambda: os.rename("a/f", "a/g"), lambda: os.unlink("a/f")]:
            write("a/f", old)
            readers = [open(f"{mount}/f", mode) for mount in "ab" for mode in ("rb", "r+b")]
            leave()
            assert all(os.fstat(reader.fileno()).st_size == len(old) for reader in readers)
            assert all(reader.read() == old for reader in readers)
        "#,
    );
}

#[test]
fn a_save_never_undoes_what_another_machine_did() {
    Machine::new().python(
        r#"
        for interfere, names in [
            (lambda: write("b/f", b"theirs"), {"f": b"theirs"}),
            (lambda: open("b/f", "ab").write(b"+"), {"f": b"saved+"}),
            (lambda: os.rename("b/f", "b/g"), {"g": b"saved"}),
            (lambda: os.unlink("b/f"), {}),
        ]:
            for offset in 0, 5:
                fd = create("a/f")
                os.write(fd, b"saved"), os.fsync(fd), os.pwrite(fd, b"mine", offset)
                interfere()
                with raises(errno.ESTALE):
                    os.close(fd)
                assert {name: read(f"a/{name}") for name in os.listdir("a")} == names
                [os.unlink(f"a/{name}") for name in names]

        # The kernel repeats a rename that says ESTALE, and the second must not move the other machine's bytes.
        fd = create("a/f")
        os.fsync(fd), os.write(fd, b"mine"), write("b/f", b"theirs")
        with raises(errno.ESTALE):
            os.rename("a/f", "a/g")
        with raises(errno.ESTALE):
            os.close(fd)
        assert os.listdir("b") == ["f"]

        # A move on the writer's own mount takes the writer along, and a change of mode is no new version.
        writer = Process()
        writer("fd = create('a/f'); os.write(fd, b'1'); os.fsync(fd); os.write(fd, b'2')")
        os.rename("a/f", "a/g"), os.chmod("b/g", 0o600)
        writer("os.close(fd)")
        assert os.listdir("b") == ["g"] and read("b/g") == b"12" and os.stat("b/g").st_mode == 0o100600
        "#,
    );
}

#[test]
fn a_name_whose_version_is_purged_just_after_its_lookup_is_not_called_missing() {
    Machine::new().python(
        r#"
        used = lambda: json.loads(tidewater("df", "--json"))[0]["used_bytes"]
        write("a/f", noise(1, 100_000_000))
        # Both have looked the name up, and neither has fetched all of the contents.
        found = os.open("b/f", os.O_PATH)
        cat = subprocess.Popen([os.environ["TIDEWATER"], "cat", "/f", "--timeout", "2s"], stdout=subprocess.PIPE)
        cat.stdout.read(1)
        eventually(lambda: used() > 0)
        # An open file outlasts its retention by no more than the grace.
        write("a/f", b"new"), tidewater("admin", "set", "--retention", "1s", "--region-grace", "1s")
        eventually(lambda: used() == 0)
        with raises(errno.EAGAIN):
            os.open(f"/proc/self/fd/{found}", os.O_RDONLY)
        cat.stdout.read()
        assert cat.wait() == 75 and read("b/f") == b"new"
        "#,
    );
}

#[test]
fn threads_and_children_that_each_open_a_file_fill_it_together() {
    Machine::new().python(
        r#"
        def fill(n):
            with open("a/f", "r+b") as file:
                file.seek(n * 100), file.write(bytes([n]) * 100)

        for round in range(5):
            write("a/f", bytes(6400))
            with ThreadPoolExecutor(2 + round) as pool:
                list(pool.map(fill, range(64)))
            assert read("b/f") == b"".join(bytes([n]) * 100 for n in range(64))
            with open("a/f", "wb"), multiprocessing.get_context("fork").Pool(8) as pool:
                pool.map(fill, range(64), 1)
            assert read("b/f") == b"".join(bytes([n]) * 100 for n in range(64))
        "#,
    );
}

/// An open to write walks its path twice, and the name may lead to another file the second time.
#[test]
fn an_open_to_write_succeeds_while_its_name_is_replaced_moved_and_removed() {
    Machine::new().python(
        r#"
        def churn(mount):
            while True:
                for step in lambda: os.rename(f"{mount}/f", f"{mount}/g"), lambda: os.rename(f"{mount}/g", f"{mount}/f"), lambda: os.unlink(f"{mount}/f"):
                    with contextlib.suppress(OSError):
                        step()

        def overwrite():
            for _ in range(400):
                write("a/f", b"x")

        rivals = [fork(lambda: churn(mount)) for mount in "aab"]
        [join(it) for it in [fork(overwrite) for _ in range(4)]]
        "#,
    );
}

#[test]
fn programs_that_update_their_files() {
    Machine::new().python(
        r#"
        import h5py, zipfile
        for n, mount in enumerate("aba"):
            with zipfile.ZipFile(f"{mount}/x.zip", "a") as archive:
                archive.writestr(str(n), noise(n, 50_000))
            with h5py.File(f"{mount}/x.h5", "r+" if n else "w") as file:
                file[str(n)] = list(range(1000 * n + 1))
        assert [zipfile.ZipFile("b/x.zip").read(str(n)) for n in range(3)] == [noise(n, 50_000) for n in range(3)]
        with h5py.File("b/x.h5") as file:
            assert [file[str(n)][-1] for n in range(3)] == [0, 1000, 2000]
        "#,
    );
}

#[test]
fn an_open_succeeds_whatever_another_mount_does_to_the_file_meanwhile() {
    Machine::new().python(
        r#"
        def finish(fd):
            # A save may lose its race.
            with contextlib.suppress(OSError), open(fd, "rb", buffering=0):
                os.write(fd, b"y")

        def rewrite():
            finish(os.open("b/f", os.O_WRONLY | os.O_TRUNC))

        def rename_over():
            write("b/new", b"x"), os.rename("b/new", "b/f")

        def move_away_and_back():
            with contextlib.suppress(FileNotFoundError):
                os.rename("b/f", "b/g"), os.rename("b/g", "b/f")

        def opens():
            for flags in all_flags * 40:
                try:
                    fd = os.open("a/f", flags)
                except FileNotFoundError:
                    assert change == move_away_and_back and not flags & os.O_CREAT, (change, oct(flags))
                except OSError as error:
                    raise AssertionError((change, oct(flags), error))
                else:
                    finish(fd)

        modes = os.O_RDONLY, os.O_RDWR, os.O_WRONLY | os.O_TRUNC, os.O_WRONLY | os.O_APPEND
        all_flags = [mode | create for mode in modes for create in (0, os.O_CREAT)]
        for change in rewrite, rename_over, move_away_and_back:
            write("a/f", b"x")
            during(lambda: together(*[opens] * 4), change)
        "#,
    );
}

#[test]
fn a_bind_mount_of_a_file_never_opens_an_old_version() {
    if !super::is_root() {
        return;
    }
    Machine::new().bash(
        r#"
        echo first > b/f; touch bound; mount --bind a/f bound; trap 'umount -l bound' EXIT
        holds bound first
        echo the second > b/f; holds bound 'the second'
        exec 3< bound; echo last > a/f
        fails 'Stale file handle' cat bound
        holds /dev/fd/3 'the second'
        exec 3<&-
        until cat bound; do sleep 0.1; done
        holds bound last
        "#,
    );
}

#[test]
fn stat_of_a_bound_file_shows_what_its_name_would_and_changes_nothing_for_those_who_have_it_open() {
    if !super::is_root() {
        return;
    }
    Machine::new().python(
        r#"
        def sent(fd):
            out = os.memfd_create("copy")
            return os.pread(out, os.sendfile(out, fd, 0, 99), 0)

        write("b/f", b"the first"), write("bound", b"")
        subprocess.run(["mount", "--bind", "a/f", "bound"], check=True)
        try:
            for contents in b"short", b"the longest of them":
                write("b/f", contents)
                assert os.stat("bound").st_size == len(contents)
            reader = os.open("bound", os.O_RDONLY)
            write("b/f", b"last")
            eventually(lambda: os.stat("bound").st_size == 4)
            assert sent(reader) == contents and os.fstat(reader).st_size == len(contents)
            os.close(reader)

            # The kernel lists the bind mount under a name that is neither the first nor the present one.
            writer = Process()
            writer("fd = os.open('bound', os.O_RDWR); os.rename('a/f', 'a/g')")
            assert read("a/g") == b"last"
            writer("os.rename('a/g', 'a/h'); os.write(fd, b'not saved')")
            assert writer("os.stat('bound').st_size") == 9 and os.stat("bound").st_size == 4
            with raises(errno.ESTALE):
                read("bound")
            assert writer("os.lseek(fd, 0, os.SEEK_END)") == 9
            writer("os.close(fd)"), writer.kill()
            write("bound", b"anew")
            assert read("b/h") == b"anew"
        finally:
            subprocess.run(["umount", "-l", "bound"])
        "#,
    );
}
