//! Quotas, through the command line and a mount. The simulator tries the ways round them.

use super::Machine;

#[test]
fn a_quota_fails_the_write_and_removing_files_gives_room_back() {
    Machine::up(super::ONE_REGION, &["a"]).python(
        r#"
        def quota():
            return json.loads(tidewater("quota", "list", "--json"))[0]

        def fails(code, complaint, *words):
            ended = subprocess.run([os.environ["TIDEWATER"], *words], capture_output=True, text=True)
            assert (ended.returncode, complaint in ended.stderr) == (code, True), ended

        def refuses_to_open():
            try:
                fd = create("a/q/probe")
            except OSError as error:
                return error.errno == errno.EDQUOT
            os.unlink("a/q/probe"), os.close(fd)

        os.makedirs("a/q/d"), write("a/q/d/old", bytes(600_000)), write("local", bytes(3 << 20))
        tidewater("quota", "set", "/q", "--bytes", "1MB", "--files", "2")
        assert quota() == {
            "path": "/q", "bytes": 600_000, "max_bytes": 1_000_000, "files": 2, "max_files": 2,
            "history_bytes": 0, "snapshot_bytes": 0, "counting": False,
        }
        eventually(refuses_to_open)
        with raises(errno.EDQUOT):
            os.mkdir("a/q/e")
        tidewater("quota", "set", "/q", "--files", "none")
        fails(1, "quota exceeded", "put", "local", "/q/long")
        fails(1, "quota exceeded", "cp", "/q/d/old", "/q/copy")
        with raises(errno.EDQUOT):
            os.link("a/q/d/old", "a/q/link")
        fails(1, "not a directory", "quota", "set", "/q/d/old", "--files", "1")
        fails(1, "no quota of its own", "quota", "purge", "/q/d")
        fails(2, "invalid value", "quota", "set", "/q", "--bytes", "much")

        fd = create("a/q/new")
        os.write(fd, bytes(400_000))
        with raises(errno.EDQUOT):
            # A mount that gets no answer in time lets a write pass.
            eventually(lambda: os.write(fd, b"x") and False)
        os.unlink("a/q/new")
        try:
            os.close(fd)
        except OSError:
            pass
        os.unlink("a/q/d/old"), write("a/q/new", bytes(500_000)), write("a/q/new", bytes(300_000))
        assert (quota()["bytes"], quota()["history_bytes"]) == (1_400_000, 1_100_000)
        tidewater("quota", "purge", "/q")
        [user] = json.loads(tidewater("quota", "users", "--json"))
        assert (quota()["bytes"], user["bytes"], user["files"]) == (300_000, 300_000, 1)
        "#,
    );
}
