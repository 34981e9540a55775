//! Extended attributes.

use super::Machine;

#[test]
fn user_attributes_are_kept_across_versions_moves_and_copies() {
    Machine::new().python(
        r#"
        import shutil
        write("a/f", b"x"), os.mkdir("a/d")
        unsaved, reopened = create("a/new"), create("a/old")
        os.fsync(reopened)
        for target in "a/f", "a/d", unsaved, reopened:
            os.setxattr(target, "user.one", b"1", os.XATTR_CREATE), os.setxattr(target, "user.two", b"")
            os.setxattr(target, "user.one", b"\0one", os.XATTR_REPLACE)
            assert os.listxattr(target) == ["user.one", "user.two"]
            os.removexattr(target, "user.two")
            for number, call in [
                (errno.EEXIST, lambda: os.setxattr(target, "user.one", b"", os.XATTR_CREATE)),
                (errno.ENODATA, lambda: os.setxattr(target, "user.two", b"", os.XATTR_REPLACE)),
                (errno.ENODATA, lambda: os.getxattr(target, "user.two")),
                (errno.ENODATA, lambda: os.removexattr(target, "user.two")),
                (errno.ENOSPC, lambda: os.setxattr(target, "user.big", bytes(5000))),
                (errno.EOPNOTSUPP, lambda: os.setxattr(target, "trusted.one", b"")),
            ]:
                with raises(number):
                    call()
        os.close(unsaved), os.close(reopened)
        write("b/f", b"rewritten"), open("b/old", "ab").write(b"appended"), os.rename("b/new", "b/d/moved")
        shutil.copy2("a/f", "a/copied"), subprocess.check_call(["rsync", "-aX", "a/d/", "a/synced"])
        for name in "f", "d", "old", "d/moved", "copied", "synced", "synced/moved":
            assert os.listxattr(f"b/{name}") == ["user.one"] and os.getxattr(f"b/{name}", "user.one") == b"\0one"
        "#,
    );
}
