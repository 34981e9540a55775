//! What two mounts agree on: names, inode numbers and listings.

use futures::{StreamExt, TryStreamExt, stream};

use super::Machine;

#[test]
fn of_two_exclusive_creates_one_wins() {
    Machine::new().python(
        r#"
        def claim(path, contents):
            try:
                fd = create(path, os.O_EXCL)
                os.write(fd, contents)
                os.close(fd)
                return [contents]
            except FileExistsError:
                return []

        for round in range(100):
            results = together(*[lambda m=m: claim(f"{m}/{round}", m.encode()) for m in "aab"])
            assert sum(results, []) == [read(f"a/{round}")]

        # A claim lists nothing, until another has waited for it. What is then said to exist does.
        for mount in "ab":
            first, name = Process(), f"both-{mount}"
            first(f"fd = create('a/{name}', os.O_EXCL); os.write(fd, b'first')")
            assert not exists(f"{mount}/{name}")
            with raises(errno.EEXIST):
                create(f"{mount}/{name}", os.O_EXCL)
            assert read(f"b/{name}") == b""
            first("os.close(fd)")
            assert read(f"b/{name}") == b"first"

            first(f"fd = create('a/killed-{mount}', os.O_EXCL)"), first.kill()
            assert claim(f"{mount}/killed-{mount}", b"second")
        "#,
    );
}

#[test]
fn of_two_equal_renames_one_wins() {
    Machine::new().python(
        r#"
        def rename(mount, source, target, flags, delay):
            time.sleep(delay)
            paths = [f"{mount}/{path}".encode() for path in (source, target)]
            return libc.renameat2(AT_FDCWD, paths[0], AT_FDCWD, paths[1], flags) and ctypes.get_errno()

        def race(source, target, flags):
            began = time.monotonic()
            delays = [0, random.random() * took[0] / 2]
            random.shuffle(delays)
            errors = together(*[lambda m=m, d=d: rename(m, source, target, flags, d) for m, d in zip("ab", delays)])
            took[0] = time.monotonic() - began
            assert sorted(errors) == [0, errno.ENOENT], (source, target, flags, errors)

        libc, took, AT_FDCWD, NOREPLACE = ctypes.CDLL(None, use_errno=True), [0], -100, 1
        os.mkdir("a/todo"), os.mkdir("a/taken")
        for round in range(200):
            source = f"todo/{round}"
            target = f"todo/{round}.taken" if round & 1 else f"taken/{round}"
            os.mkdir(f"a/{source}") if round & 2 else write(f"a/{source}", b"")
            # On the way back, the loser's kernel still has the target's name cached.
            race(source, target, round & 4 and NOREPLACE), race(target, source, round & 4 and NOREPLACE)
        "#,
    );
}

/// The kernel looks such a target up twice, and the other mount's move can come in between.
#[test]
fn of_two_equal_renames_one_wins_though_the_cached_target_is_out_of_date() {
    Machine::new().python(
        r#"
        def wins(mount, delay):
            time.sleep(delay)
            with contextlib.suppress(FileNotFoundError):
                os.rename(f"{mount}/todo/job", f"{mount}/taken/job")
                return True
            return False

        os.mkdir("a/todo"), os.mkdir("a/taken")
        write("a/taken/job", b"")
        took, wrong = 0, []
        for round in range(400):
            os.stat("a/taken/job")
            os.rename("b/taken/job", "b/todo/job")
            if round & 1:
                write("b/taken/job", b"to be replaced")
            began, delay = time.monotonic(), random.random() * took / 2
            winners = sum(together(lambda: wins("b", 0), lambda: wins("a", delay)))
            took = time.monotonic() - began
            if winners != 1:
                wrong.append((round, winners))
        assert not wrong, wrong
        "#,
    );
}

/// The kernel gives the same id, 0, for all callers outside the mount's pid namespace.
#[test]
fn of_two_equal_renames_one_wins_though_callers_cannot_be_told_apart() {
    if !super::is_root() {
        return;
    }
    Machine::new().python(
        r#"
        def wins(mount, name, delay):
            time.sleep(delay)
            with contextlib.suppress(FileNotFoundError):
                os.rename(f"{mount}/{name}", f"{mount}/{name}.taken")
                return True
            return False

        def race():
            took = 0
            for round in range(400):
                os.mkdir(f"a/{round}") if round & 1 else write(f"a/{round}", b"")
                began, delay = time.monotonic(), random.random() * took
                winners = sum(together(lambda: wins("a", round, 0), lambda: wins("inner", round, delay)))
                took = time.monotonic() - began
                assert winners == 1, (round, winners)

        os.mkdir("inner")
        command = ["unshare", "--pid", "--kill-child", os.environ["TIDEWATER"], "mount", "inner"]
        subprocess.Popen(command, stdout=subprocess.PIPE).stdout.readline()
        try:
            during(race, *[lambda: os.stat("inner")] * 3)
        finally:
            subprocess.run(["umount", "--lazy", "inner"])
        "#,
    );
}

#[test]
fn a_rename_on_this_mount_keeps_locks_and_working_directories() {
    Machine::new().python(
        r#"
        top = os.getcwd()
        os.mkdir("a/d"), write("a/d/f", b"x")
        fcntl.flock(os.open("a/d/f", os.O_RDONLY), fcntl.LOCK_EX)
        os.chdir("a/d")
        os.rename("f", "g"), os.rename(f"{top}/a/d", f"{top}/a/e")
        with raises(errno.EAGAIN):
            fcntl.flock(os.open(f"{top}/a/e/g", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert os.getcwd() == f"{top}/a/e"
        "#,
    );
}

#[test]
fn an_open_that_loses_a_race_leaves_no_empty_file_behind() {
    Machine::new().python(
        r#"
        os.mkdir("a/s"), os.mkdir("a/t")
        number = mmap.mmap(-1, 4)
        name = lambda: str(int.from_bytes(number[:], "little"))

        def forever(work):
            while True:
                with contextlib.suppress(OSError):
                    work()

        def make():
            time.sleep(random.random() / 250)
            with os.fdopen(create(f"a/s/{name()}", os.O_EXCL), "wb", 0) as file:
                file.write(b"old")

        move = lambda: os.rename(f"b/s/{name()}", f"b/t/{name()}")
        rivals = [fork(lambda work=work: forever(work)) for work in [move, move, make]]
        try:
            end, phantoms = time.monotonic() + 10, []
            while time.monotonic() < end:
                path = f"a/s/{name()}"
                try:
                    file = create(path)
                except OSError:
                    number[:] = (int(name()) + 1).to_bytes(4, "little")
                    # Only the thread that failed could see it, so another tells what is true.
                    size = lambda: os.stat(path).st_size if exists(path) else None
                    for _ in range(20):
                        with contextlib.suppress(FileNotFoundError):
                            if size() != 0 or together(size) == [0]:
                                break
                    else:
                        phantoms.append(path)
                    continue
                with contextlib.suppress(OSError), os.fdopen(file, "wb", 0) as file:
                    file.write(b"newer")
                time.sleep(random.random() / 170)
        finally:
            for rival in rivals:
                os.kill(rival, signal.SIGKILL)
                os.waitpid(rival, 0)
        assert not phantoms, phantoms
        "#,
    );
}

#[test]
fn an_unlink_that_meets_a_failing_close_does_not_claim_to_have_removed_anything() {
    Machine::new().python(
        r#"
        def succeeds(delay, work, *arguments):
            time.sleep(delay * random.random())
            with contextlib.suppress(FileExistsError, FileNotFoundError):
                work(*arguments)
                return 1
            return 0

        def put(path):
            os.close(create(path, os.O_EXCL))

        wrong = []
        for name in range(600):
            delay = random.choice([0.002, 0.006, 0.015])
            first, second, removed = together(
                lambda: succeeds(delay, put, f"a/{name}"),
                lambda: succeeds(delay, put, f"b/{name}"),
                lambda: succeeds(2 * delay, os.unlink, f"b/{name}"),
            )
            if first + second - removed != exists(f"a/{name}"):
                wrong.append((name, first, second, removed))
        assert not wrong, wrong
        "#,
    );
}

#[test]
fn a_writer_that_has_lost_its_name_does_not_remove_the_winner() {
    Machine::up(super::ONE_REGION, &["a", "b", "c --locks local"]).python(
        r#"
        for mount in "bc":
            loser = create(f"{mount}/unlinked", os.O_EXCL)
            os.close(create("a/next")), os.rename("a/next", "a/unlinked"), write("a/unlinked", b"winner")
            if mount == "c":
                os.unlink("c/unlinked"), os.close(loser)
            else:
                with raises(errno.ESTALE):
                    os.close(loser)
            assert read("a/unlinked") == b"winner"
            os.unlink("a/unlinked")

        loser = create("c/f", os.O_EXCL)
        write("a/f", b"winner")
        with raises(errno.EEXIST):
            os.rename("c/f", "c/g")
        assert os.listdir("a") == ["f"] and read("a/f") == b"winner"
        "#,
    );
}

#[test]
fn a_thread_finds_a_file_again_after_another_mount_moves_it() {
    Machine::new().python(
        r#"
        write("a/0", b"x")
        for now in range(0, 10, 2):
            # This ends with a lookup, like the first half of a rename.
            with raises(errno.EEXIST):
                os.mkdir(f"b/{now}")
            os.rename(f"a/{now}", f"a/{now + 1}")
            assert read(f"b/{now + 1}") == b"x" and os.stat(f"b/{now + 1}").st_size == 1
            os.rename(f"a/{now + 1}", "a/between"), os.rename("b/between", f"b/{now + 2}")
        "#,
    );
}

#[test]
fn a_directory_that_was_moved_away_just_before_it_was_replaced_lives_on() {
    // West lags, so its kernel finds the directory under the name that east has just taken from it.
    let mounts = ["a --region east", "b --region west"];
    Machine::up("--regions 2 --storage-nodes 0 --shards 8 --rtt 300", &mounts).python(
        r#"
        for round in range(3):
            os.makedirs(f"b/{round}/lock/inside"), os.mkdir(f"b/{round}/next")
            held, parent = os.open(f"b/{round}/lock", os.O_RDONLY), os.open(f"b/{round}", os.O_RDONLY)
            os.rename(f"a/{round}/lock", f"a/{round}/done")
            os.rename("next", "lock", src_dir_fd=parent, dst_dir_fd=parent)
            assert os.listdir(f"b/{round}/done") == ["inside"]
            assert os.stat(f"b/{round}/done").st_ino == os.stat(f"a/{round}/done").st_ino
        "#,
    );
}

#[test]
fn a_name_that_is_being_replaced_is_always_there() {
    Machine::new().python(
        r#"
        def publish():
            for round in range(1, 200):
                temporary = "a/here/next" if round % 2 else "a/there/next"
                write(temporary, b"%d" % round)
                os.rename(temporary, "a/here/latest")
                newest[0] = round

        def check(mount):
            at_least = newest[0]
            assert int(read(f"{mount}/here/latest")) >= at_least

        os.mkdir("a/here"), os.mkdir("a/there"), write("a/here/latest", b"0")
        newest = [0]
        during(publish, *[lambda m=m: check(m) for m in "aabb"])
        "#,
    );
}

#[test]
fn no_mount_answers_by_an_old_path() {
    Machine::new().python(
        r#"
        os.makedirs("a/0/deep"), write("a/0/deep/f0", b"x")
        inside = os.open("b/0/deep", os.O_RDONLY)
        inode = os.stat("a/0/deep/f0").st_ino
        for now in range(50):
            next = now + 1
            assert exists(f"b/{now}/deep/f{now}") and not exists(f"b/{next}")
            os.rename(f"a/{now}", f"a/{next}")
            assert not exists(f"b/{now}/deep/f{now}") and exists(f"b/{next}/deep/f{now}")
            os.rename(f"a/{next}/deep/f{now}", f"a/{next}/deep/f{next}")
            assert not exists(f"b/{next}/deep/f{now}")
            assert os.stat(f"f{next}", dir_fd=inside).st_ino == inode
            assert [(it.name, it.inode()) for it in os.scandir(inside)] == [(f"f{next}", inode)]
            os.chmod(f"a/{next}/deep/f{next}", 0o600 + now)
            assert os.stat(f"b/{next}/deep/f{next}").st_mode == 0o100600 + now
        "#,
    );
}

/// The kernel cannot give a directory's inode another parent while any move is under way.
#[test]
fn what_is_below_a_directory_that_another_mount_moved_is_found_during_other_moves() {
    Machine::new().python(
        r#"
        os.mkdir("a/u"), os.mkdir("a/v"), write("a/u/x", b"")
        for n in range(30):
            os.makedirs(f"a/old{n}/seen"), write(f"a/old{n}/seen/f", b"x")
            os.mkdir(f"a/old{n}/made")
            os.mkdir(f"a/{n}"), os.rename(f"a/{n}", f"a/old{n}/moved")
        held = [os.open(f"a/old{n}", os.O_RDONLY) for n in range(30)]

        def look():
            for n, old in enumerate(held):
                os.rename(f"b/old{n}", f"b/new{n}")
                for path in ["seen/f", "made", "moved"] * 2:
                    assert os.stat(f"a/new{n}/{path}").st_ino == os.stat(path, dir_fd=old).st_ino

        during(look, lambda: (os.rename("a/u/x", "a/v/x"), os.rename("a/v/x", "a/u/x")))

        # The inode that a rename takes along is the one that it was reached by, not the last one seen.
        top, inside = os.getcwd(), os.open("a/new0/seen", os.O_RDONLY)
        os.stat("seen", dir_fd=held[0])
        os.rename("a/new0/seen", "a/out"), os.stat("a/out")
        os.chdir(inside)
        assert os.getcwd() == f"{top}/a/out"
        "#,
    );
}

#[test]
fn racing_mkdirs_all_succeed() {
    Machine::new().bash(
        r#"
        for round in $(seq 20); do
            pids=
            for mount in a b a b; do mkdir -p $mount/$round/x/y/z & pids="$pids $!"; done
            for pid in $pids; do wait $pid; done
        done
        [ $(find b -mindepth 1 -type d | wc -l) = 80 ]
        "#,
    );
}

#[test]
fn a_listing_is_a_snapshot_that_can_be_sought_in() {
    Machine::new().python(
        r#"
        saved = {f"{number:04}" for number in range(0, 5000, 2)}
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda name: write(f"b/{name}", b""), saved))
        drafts = {name: create(f"a/{name}") for name in ["!", "1999", "2000", "2001", "~"]}
        expected = sorted(saved | set(drafts))

        entries = os.scandir("a")
        first = next(entries).name
        os.rename("b/4000", "b/0001"), os.rename("b/0002", "b/4999")
        assert [first] + [entry.name for entry in entries] == expected

        libc = ctypes.CDLL(None)
        libc.opendir.restype = libc.readdir.restype = libc.telldir.restype = ctypes.c_void_p
        dir = ctypes.c_void_p(libc.opendir(b"a"))
        name = lambda entry: entry and ctypes.string_at(entry + 19)
        rest = lambda: list(iter(lambda: name(libc.readdir(dir)), None))
        assert [name(libc.readdir(dir)) for _ in range(3)] == [b".", b"..", b"!"]
        position, once = libc.telldir(dir), rest()
        os.unlink("b/0004")
        libc.seekdir(dir, ctypes.c_long(position))
        assert rest() == once
        libc.rewinddir(dir)
        assert set(once) - set(rest()) == {b"0004"}
        "#,
    );
}

#[test]
fn a_million_entries_are_listed_in_bounded_memory() {
    const MAX_RESIDENT_KIB: u64 = 400 << 10;
    let machine = Machine::up("--regions 1 --meta-nodes 1 --storage-nodes 0 --shards 1", &["a"]);
    let client = machine.cluster.client("east");
    let put = |number| {
        let client = client.clone();
        tokio::spawn(async move { client.put(format!("/entry-{number}"), "").await.map(drop) })
    };
    let puts = stream::iter(0..1_000_000).map(put).buffer_unordered(1024).map(Result::unwrap);
    machine.cluster.block_on(puts.try_collect::<()>()).unwrap();
    // Each stat gives the kernel an inode, and these are more than the mount keeps. They come from many
    // processes at once, which compete for the directory with the mount's efforts to drop them.
    machine.python(
        r#"
        import itertools
        names, entries = set(), os.scandir("a")
        with multiprocessing.get_context("fork").Pool(16) as pool:
            while batch := list(itertools.islice(entries, 4096)):
                names.update(entry.name for entry in batch)
                assert not any(pool.map(os.path.getsize, [entry.path for entry in batch]))
        assert names == {f"entry-{number}" for number in range(1_000_000)}
        "#,
    );
    let status = format!("/proc/{}/status", machine.mounts[0].process.id());
    let status = std::fs::read_to_string(status).unwrap();
    let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap();
    println!("the mount's memory peaked at {peak} KiB");
    assert!(peak.parse::<u64>().unwrap() < MAX_RESIDENT_KIB);
}

/// The kernel keeps two renames apart by their directory's inode, and one that another mount has moved has two.
#[test]
fn only_one_of_two_renames_of_a_draft_through_a_moved_directory_succeeds() {
    Machine::new().python(
        r#"
        def rename(dir, pause):
            barrier.wait(), time.sleep(pause)
            try:
                return os.rename("f", "g", src_dir_fd=dir, dst_dir_fd=dir) is None
            except FileNotFoundError:
                return False

        barrier = threading.Barrier(2)
        for n in range(200):
            os.mkdir(f"a/old{n}")
            old, fd = os.open(f"a/old{n}", os.O_RDONLY), create(f"a/old{n}/f")
            os.rename(f"b/old{n}", f"b/new{n}")
            new, results = os.open(f"a/new{n}", os.O_RDONLY), []
            during(
                lambda: results.append(together(lambda: rename(old, 0), lambda: rename(new, n % 20 / 2000))),
                lambda: os.pwrite(fd, b"x", 0),
            )
            assert sorted(results[0]) == [False, True], (n, results)
            [os.close(it) for it in (old, new, fd)]
            assert os.listdir(f"b/new{n}") == ["g"]
        "#,
    );
}
