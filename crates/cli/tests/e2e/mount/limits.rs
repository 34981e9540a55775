//! A file that is too long.

use super::Machine;

#[test]
fn a_file_is_refused_by_the_call_that_makes_it_too_long() {
    Machine::up("--regions 1 --storage-nodes 6 --shards 8", &["a"]).python(
        r#"
        LIMIT = 10**12
        write("a/f", b"saved")
        with raises(errno.EFBIG):
            os.truncate("a/f", LIMIT + 1)
        file = create("a/f")
        for call in os.ftruncate, lambda file, size: os.posix_fallocate(file, 0, size):
            with raises(errno.EFBIG):
                call(file, LIMIT + 1)
        assert os.pwrite(file, b"x", LIMIT - 1) == 1
        with raises(errno.EFBIG):
            os.pwrite(file, b"x", LIMIT)
        with raises(errno.EFBIG):
            os.close(file)
        assert read("a/f") == b"saved"
        "#,
    );
}
