//! Who is still in a mount that has been replaced. Unlike the rest of `procfs`, this looks at all processes, and may wait for them.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs::{read, read_dir, read_link};
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use crate::mount::device_of;

/// A line of `mountinfo`.
pub struct MountEntry {
    id: String,
    parent: String,
    /// As `major:minor`.
    pub device: String,
    pub point: PathBuf,
}

pub struct Holders {
    device: String,
    /// The process that was found last, and most likely is still there.
    last: Mutex<Option<PathBuf>>,
}

/// The mounts that a process sees.
pub fn mounts_of(process: impl AsRef<Path>) -> io::Result<Vec<MountEntry>> {
    let table = read(Path::new("/proc").join(process).join("mountinfo"))?;
    let entry = |line: &[u8]| {
        let fields: Vec<_> = line.split(|&byte| byte == b' ').collect();
        let text =
            |position: usize| Some(String::from_utf8_lossy(fields.get(position)?).into_owned());
        Some(MountEntry {
            id: text(0)?,
            parent: text(1)?,
            device: text(2)?,
            point: unescape(fields.get(4)?),
        })
    };
    Ok(table.split(|&byte| byte == b'\n').filter_map(entry).collect())
}

/// A backslash is followed by a byte's three octal digits.
fn unescape(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut path = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|it| it.split_at_checked(3)) {
        path.push(digits.iter().fold(0, |byte: u8, digit| byte << 3 | digit & 7));
        path.extend(rest);
    }
    OsString::from_vec(path).into()
}

/// A device as `maps` and `locks` show it.
fn in_hex(device: &str) -> String {
    let numbers =
        device.split(':').map(|it| format!("{:02x}", it.parse::<u32>().unwrap_or_default()));
    numbers.collect::<Vec<_>>().join(":")
}

/// Whether Linux holds a lock of its own in a mount. It does for a directory, and leaves those of files to the mount.
pub fn has_kernel_locks(device: &str) -> io::Result<bool> {
    Ok(std::fs::read_to_string("/proc/locks")?.contains(&format!(" {}:", in_hex(device))))
}

impl Holders {
    pub fn new(device: &str) -> Holders {
        Holders { device: device.to_owned(), last: Mutex::default() }
    }

    /// Whether another mount lies on this one, as this process sees it.
    pub fn is_covered(&self) -> bool {
        mounts_of("self").is_ok_and(|mounts| self.own(&mounts).any(|it| is_covered(it, &mounts)))
    }

    /// Whether any process has a descriptor, a mapping or a directory in the mount, or a path that leads there.
    pub fn are_any(&self) -> bool {
        let Ok(all) = read_dir("/proc") else { return true };
        let is_process =
            |it: &std::fs::DirEntry| it.file_name().as_encoded_bytes()[0].is_ascii_digit();
        let all = all.flatten().filter(is_process).map(|it| it.path());
        let (mut last, mut views) = (self.last.lock(), HashSet::new());
        *last = last.take().into_iter().chain(all).find(|it| self.is_held_by(it, &mut views));
        last.is_some()
    }

    /// `views` has the namespaces, each with a root, whose mounts have been looked at.
    fn is_held_by(&self, process: &Path, views: &mut HashSet<[Option<PathBuf>; 2]>) -> bool {
        let within = |directory: PathBuf| {
            read_dir(directory).into_iter().flatten().flatten().map(|it| it.path())
        };
        let leads_here = |link: PathBuf| device_of(&link).is_ok_and(|it| it == self.device);
        // Each thread may have a directory and a namespace of its own. A first thread that has ended shows nothing.
        let threads: Vec<_> = within(process.join("task")).collect();
        let sees_it = |thread: &PathBuf| {
            views.insert(["ns/mnt", "root"].map(|it| read_link(thread.join(it)).ok()))
                && mounts_of(thread).is_ok_and(|all| self.own(&all).any(|it| !is_covered(it, &all)))
        };
        let has_open = |thread: &PathBuf| {
            let maps = || {
                String::from_utf8_lossy(&read(thread.join("maps")).unwrap_or_default()).into_owned()
            };
            within(thread.join("fd")).any(leads_here)
                || maps().contains(&format!(" {} ", in_hex(&self.device)))
        };
        threads.iter().flat_map(|it| [it.join("cwd"), it.join("root")]).any(leads_here)
            || threads.iter().any(sees_it)
            || threads.iter().find(|it| read_link(it.join("root")).is_ok()).is_some_and(has_open)
    }

    fn own<'a>(&'a self, mounts: &'a [MountEntry]) -> impl Iterator<Item = &'a MountEntry> {
        mounts.iter().filter(|it| it.device == self.device)
    }
}

fn is_covered(mount: &MountEntry, all: &[MountEntry]) -> bool {
    all.iter().any(|it| it.parent == mount.id && it.point == mount.point)
}

#[test]
fn a_mount_point_is_unescaped_and_a_device_is_spelled_in_hex() {
    assert_eq!(unescape(br"/mnt/a\040b\134"), Path::new(r"/mnt/a b\"));
    assert_eq!(in_hex("0:300"), "00:12c");
}
