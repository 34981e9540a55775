//! System calls that write by a path, and the answers to their lookups on which the kernel says no by itself.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use tidewater_client::Kind;

/// What a call does at the end of its path.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// Makes an entry that must be new, other than by an open.
    Make,
    Unlink,
    RemoveDir,
    Rename {
        keeps_target: bool,
    },
    /// Walks all of its first path as a `Change` does, and then its second as a `Make` does.
    Link,
    /// Changes attributes.
    Change,
    Truncate,
    /// Opens with these flags, to write or to create.
    Open(i32),
}

pub struct WritingCall {
    pub action: Action,
    pub paths: Vec<Vec<u8>>,
}

/// What a lookup has found.
#[derive(Clone, Copy)]
pub struct Finding {
    pub kind: Kind,
    pub is_writable: bool,
}

impl Action {
    /// Nothing for an open that changes nothing.
    pub fn of_open(flags: i32) -> Option<Action> {
        let writes = flags & (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) != libc::O_RDONLY;
        (writes && flags & (libc::O_PATH | libc::O_DIRECTORY) == 0).then_some(Action::Open(flags))
    }

    pub fn is_exclusive(self) -> bool {
        const BOTH: i32 = libc::O_CREAT | libc::O_EXCL;
        self == Action::Make || matches!(self, Action::Open(flags) if flags & BOTH == BOTH)
    }

    /// SQLite and HDF5 open with `O_RDWR` to read, and `flock` with `O_CREAT`.
    pub fn may_only_read(self) -> bool {
        let Action::Open(flags) = self else { return false };
        flags & (libc::O_WRONLY | libc::O_TRUNC) == 0 && !self.is_exclusive()
    }
}

impl WritingCall {
    /// Whether the call may end in a no, with no request that the primary would judge, if `name` is `found` so.
    /// `source` is the name that was found before, if that was not on the way, and whether it is a directory.
    ///
    /// A name that is in the paths twice is taken to be in both places. That errs towards yes.
    pub fn may_fail_at(
        &self,
        name: &[u8],
        found: Option<Finding>,
        source: Option<(&[u8], bool)>,
    ) -> bool {
        let is_last = self.paths.iter().any(|path| names(path).next_back() == Some(name));
        let source = source.filter(|source| {
            self.paths.iter().map(|path| names(path).next_back()).eq([source.0, name].map(Some))
        });
        let Some(Finding { kind, is_writable }) = found else {
            let creates = match self.action {
                Action::Make => true,
                Action::Open(flags) => flags & libc::O_CREAT != 0,
                _ => source.is_some(),
            };
            return !creates || !self.is_end(name);
        };
        let (is_dir, is_link) = (kind == Kind::Directory, kind == Kind::Symlink);
        if is_dir || is_link {
            if !is_last {
                return false;
            }
        } else if self.goes_through(name) || self.paths.iter().any(|path| path.ends_with(b"/")) {
            return true;
        }
        match self.action {
            action if action.is_exclusive() => true,
            Action::Make | Action::Change => false,
            Action::Link => true,
            Action::Unlink => is_dir,
            Action::RemoveDir => !is_dir,
            Action::Rename { keeps_target } => {
                source.is_some_and(|(_, moves_dir)| keeps_target || moves_dir != is_dir)
            }
            Action::Truncate | Action::Open(_) => is_dir || is_link || !is_writable,
        }
    }

    /// The two walks of a link.
    pub fn halves(&self) -> Option<[WritingCall; 2]> {
        let (Action::Link, [from, to]) = (self.action, &self.paths[..]) else { return None };
        let half =
            |(action, path): (_, &Vec<u8>)| WritingCall { action, paths: vec![path.clone()] };
        Some([(Action::Change, from), (Action::Make, to)].map(half))
    }

    /// Whether it is a rename whose paths both end in `name`.
    pub fn keeps_name(&self, name: &[u8]) -> bool {
        self.paths.iter().map(|path| names(path).next_back()).eq([Some(name); 2])
    }

    /// What comes before the `walked` names in its last path, if that ends with them.
    pub fn before(&self, walked: &[&[u8]]) -> Option<&Path> {
        let mut path = Path::new(OsStr::from_bytes(self.paths.last()?));
        for name in walked.iter().rev() {
            path = path.parent().filter(|_| path.file_name() == Some(OsStr::from_bytes(name)))?;
        }
        Some(path.strip_prefix(".").unwrap_or(path))
    }

    /// The name that its walk ends at, unless that is a link.
    pub fn last_name(&self) -> Option<&[u8]> {
        names(self.paths.last()?).next_back()
    }

    /// Whether `name` is at the end of a path, and nowhere before.
    pub fn is_end(&self, name: &[u8]) -> bool {
        self.has_name(name) && !self.goes_through(name)
    }

    /// Whether `name` is in a path, and not at its end.
    fn goes_through(&self, name: &[u8]) -> bool {
        self.paths.iter().any(|path| names(path).rev().skip(1).any(|it| it == name))
    }

    /// Whether the walk may come to `earlier` before `name`. A name that is in no path has come from a link.
    pub fn may_pass(&self, earlier: &[u8], name: &[u8]) -> bool {
        let all: Vec<_> = self.paths.iter().flat_map(|path| names(path)).collect();
        all[..all.iter().rposition(|&it| it == name).unwrap_or(all.len())].contains(&earlier)
    }

    pub fn has_name(&self, name: &[u8]) -> bool {
        self.paths.iter().any(|path| names(path).any(|it| it == name))
    }
}

fn names(path: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b"."))
}

#[test]
fn a_path_is_split_where_the_walk_began() {
    for (path, wanted) in [
        ("/mnt/a//./f", Some("/mnt")),
        ("../mnt/a/f/", Some("../mnt")),
        ("./a/f", Some("")),
        ("a/f", Some("")),
        ("/a/f", Some("/")),
        ("/link/f", None),
        ("a/b/../f", None),
        ("f", None),
    ] {
        let call = WritingCall { action: Action::Make, paths: vec![path.into()] };
        assert_eq!(call.before(&[b"a", b"f"]), wanted.map(Path::new), "{path}");
    }
}

#[test]
fn a_write_that_will_reach_the_primary_is_told_from_one_that_may_not() {
    use Action::*;
    // Gives the answers for nothing, a file and a directory.
    let check = |action, paths: &str, name: &str, source: Option<(&str, bool)>, wanted| {
        let call = WritingCall { action, paths: paths.split(' ').map(Vec::from).collect() };
        let source = source.map(|(name, is_dir)| (name.as_bytes(), is_dir));
        let fails = |kind: Option<Kind>| {
            let found = kind.map(|kind| Finding { kind, is_writable: true });
            call.may_fail_at(name.as_bytes(), found, source)
        };
        assert_eq!([None, Some(Kind::File), Some(Kind::Directory)].map(fails), wanted, "{paths}");
    };
    let (creating, rename) = (libc::O_WRONLY | libc::O_CREAT, Rename { keeps_target: false });
    check(Make, "/a/b/", "a", None, [true, true, false]);
    check(Make, "/a/b/", "b", None, [false, true, true]);
    check(Make, "a/a", "a", None, [true, true, true]);
    check(Unlink, "a/b", "b", None, [true, false, true]);
    check(RemoveDir, "a/b", "b", None, [true, true, false]);
    check(Change, "a/b", "b", None, [true, false, false]);
    check(Open(libc::O_WRONLY), "a/b", "b", None, [true, false, true]);
    check(Open(creating), "a/b", "b", None, [false, false, true]);
    check(Open(creating), "link/b", "target", None, [true, false, false]);
    check(Open(creating | libc::O_EXCL), "a/b", "b", None, [false, true, true]);
    check(rename, "a/f b/f", "f", Some(("b", true)), [true, false, false]);
    check(rename, "a/f b/f", "f", Some(("f", false)), [false, false, true]);
    check(rename, "d e", "e", Some(("d", true)), [false, true, false]);
    check(Rename { keeps_target: true }, "f g", "g", Some(("f", false)), [false, true, true]);
}
