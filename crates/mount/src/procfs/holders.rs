//! The table of mounts, and who is in a mount that is to be replaced. Unlike the rest of `procfs`, this looks at all processes.

use std::ffi::OsString;
use std::fs::{read, read_dir};
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use crate::mount::device_of;

/// A line of `mountinfo`.
pub struct MountEntry {
    pub id: String,
    pub parent: String,
    /// As `major:minor`.
    pub device: String,
    pub point: PathBuf,
    /// The type of its file system.
    pub kind: String,
}

/// How many processes are named.
const MAX_HOLDERS: usize = 16;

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
            kind: text(fields.iter().position(|it| *it == b"-")? + 1)?,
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

/// The ids and names of the processes that have a descriptor, a mapping or a directory in the mount of the device `old`, and
/// that would see it replaced by that of `new`. It is only for a message: Linux decides whether the mount is busy.
pub fn holders_of(old: &str, new: &str) -> Vec<String> {
    let within = |directory: PathBuf| {
        read_dir(directory).into_iter().flatten().flatten().map(|it| it.path())
    };
    let text =
        |path: PathBuf| String::from_utf8_lossy(&read(path).unwrap_or_default()).into_owned();
    let is_holder = |process: &Path| {
        let mut links = ["cwd", "root"]
            .map(|it| process.join(it))
            .into_iter()
            .chain(within(process.join("fd")));
        (links.any(|link| device_of(&link).is_ok_and(|it| it == old))
            || text(process.join("maps")).contains(&format!(" {} ", in_hex(old))))
            && mounts_of(process).is_ok_and(|all| all.iter().any(|it| it.device == new))
    };
    let name = |process: PathBuf| {
        let id: u32 = process.file_name()?.to_str()?.parse().ok()?;
        (id != std::process::id() && is_holder(&process))
            .then(|| format!("{id} ({})", text(process.join("comm")).trim_end().escape_debug()))
    };
    within("/proc".into()).filter_map(name).take(MAX_HOLDERS).collect()
}

#[test]
fn a_mount_point_is_unescaped_and_a_device_is_spelled_in_hex() {
    assert_eq!(unescape(br"/mnt/a\040b\134"), Path::new(r"/mnt/a b\"));
    assert_eq!(in_hex("0:300"), "00:12c");
}
