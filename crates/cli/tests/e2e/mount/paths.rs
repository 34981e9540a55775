//! One request answers all the lookups of a system call. None of its answers may serve another call.

use super::{Machine, ONE_REGION};

#[test]
fn no_pause_brings_back_an_old_path() {
    let machine = Machine::new();
    let mount = machine.mounts[1].process.id();
    let script = r#"
        os.makedirs("a/top/0/x/y"), write("a/top/0/x/y/f", b"x")
        shared = mmap.mmap(-1, 4)
        moved = lambda: int.from_bytes(shared[:], "little")

        def look():
            while (now := moved()) < 300:
                assert not exists(f"b/top/{now - 1}/x/y/f"), f"found by the path before move {now}"
                assert exists(f"b/top/{now}/x/y/f") or moved() > now or not exists(f"a/top/{now}")

        lookers = [fork(look) for _ in range(4)]
        for now in range(300):
            paused = random.choice([[mount], lookers, [mount, *lookers]])
            time.sleep(random.random() / 100)
            try:
                for pid in paused:
                    os.kill(pid, signal.SIGSTOP)
                os.rename(f"a/top/{now}", f"a/top/{now + 1}")
                shared[:] = (now + 1).to_bytes(4, "little")
            finally:
                for pid in paused:
                    os.kill(pid, signal.SIGCONT)
        for pid in lookers:
            join(pid)
        "#;
    machine.python(&format!("\n        mount = {mount}{script}"));
}

#[test]
fn a_walk_that_is_cut_short_leaves_nothing_for_the_next_call() {
    Machine::new().python(
        r#"
        def elsewhere():
            with raises(errno.EXDEV):
                os.rename("b/d/f", "a/d/g")

        def misleading():
            os.close(os.open("d/f", os.O_PATH))

        # The second path reads as if it went on to `f`, but its link ends at the mount's `d`.
        os.mkdir("a/d"), os.mkdir("d"), os.symlink("../b/d", "d/f")
        inside = os.open("b/d", os.O_RDONLY)
        for walk in elsewhere, misleading:
            write("a/d/f", b"x")
            walk()
            os.unlink("a/d/f")
            with raises(errno.ENOENT):
                os.stat("f", dir_fd=inside)
        "#,
    );
}

#[test]
fn a_call_that_ends_at_a_directory_sees_what_has_its_name_now() {
    Machine::new().python(
        r#"
        os.makedirs("a/x/y/d"), write("a/x/y/d/f", b"x")
        inside = os.open("b/x/y/d", os.O_PATH)
        assert read("b/x/y/d/f") == b"x"
        os.rename("a/x/y/d", "a/x/e")
        with raises(errno.ENOENT):
            os.open("b/x/y/d", os.O_PATH)
        os.mkdir("b/x/y/d"), write("b/x/y/d/g", b"y"), os.rename("a/x/y/d", "a/x/h")
        write("a/x/y/d", b"a file"), write("b/x/y/d", b"replaced")
        assert read("a/x/y/d") == b"replaced" and os.stat("f", dir_fd=inside).st_size == 1
        os.symlink("../e", "a/x/y/link")
        assert read("b/x/y/link/f") == read("b/x/h/../e/./f") == b"x"
        with raises(errno.ENOTDIR):
            os.stat("b/x/y/d/f")
        "#,
    );
}

/// A look that was answered before the save must not come after the draft has gone.
#[test]
fn a_draft_does_not_vanish_while_it_is_saved() {
    Machine::new().python(
        r#"
        def publish():
            for number in range(400):
                fd = create(f"{deep}/{number}")
                newest[0] = number
                os.close(fd)

        deep, newest = "a/" + "/".join(f"d{level}" for level in range(30)), [0]
        os.makedirs(deep), write(f"{deep}/0", b"")
        during(publish, *[lambda: os.stat(f"{deep}/{newest[0]}")] * 4)
        "#,
    );
}

/// Those on one mount all have their answers before the kernel lets the first of them rename.
#[test]
fn of_many_equal_renames_by_long_paths_one_wins() {
    Machine::new().python(
        r#"
        def rename(mount, source, target, flags):
            paths = [f"{mount}/x/y/{path}".encode() for path in (source, target)]
            return libc.renameat2(AT_FDCWD, paths[0], AT_FDCWD, paths[1], flags) and ctypes.get_errno()

        libc, AT_FDCWD, NOREPLACE = ctypes.CDLL(None, use_errno=True), -100, 1
        os.makedirs("a/x/y/todo"), os.mkdir("a/x/y/taken"), write("a/x/y/todo/f", b""), os.mkdir("a/x/y/todo/d")
        for round in range(200):
            way = [f"{place}/{'fd'[round & 1]}" for place in ("todo", "taken")]
            for source, target in way, way[::-1]:
                works = [lambda m=m: rename(m, source, target, round & 2 and NOREPLACE) for m in "aabb"]
                errors = sorted(together(*random.sample(works, len(works))))
                assert errors == [0] + [errno.ENOENT] * 3, (round, source, errors)
        "#,
    );
}

/// The way to the target leads through mount `c`, which is paused while the directory moves.
#[test]
fn a_rename_between_paths_that_never_existed_together_fails() {
    for a in ["a", "a --no-prefetch"] {
        let machine = Machine::up(ONE_REGION, &[a, "b", "c"]);
        let gate = machine.mounts[2].process.id();
        let script = r#"
        def rename():
            with raises(errno.ENOENT):
                os.rename("a/A/d/f", "c/to-a/B/d/f")

        os.makedirs("b/A/d"), os.mkdir("b/B"), write("b/A/d/f", b"x")
        os.symlink(os.path.abspath("a"), "b/to-a")
        os.kill(gate, signal.SIGSTOP)
        try:
            renamer = fork(rename)
            time.sleep(1)
            os.rename("b/A/d", "b/B/d")
        finally:
            os.kill(gate, signal.SIGCONT)
        join(renamer)
        "#;
        machine.python(&format!("\n        gate = {gate}{script}"));
    }
}
