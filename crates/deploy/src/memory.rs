//! How much memory a process may have, and how much of it a metadata node gives to its caches.

use std::fs;
use std::path::Path;

use bytesize::ByteSize;

/// What a machine that does not say is taken to have.
const UNKNOWN: ByteSize = ByteSize::gib(2);

/// What a busy metadata node takes beside its caches.
const OVERHEAD: ByteSize = ByteSize::mib(256);

const MIN_CACHE: ByteSize = ByteSize::mib(16);

/// Eight minutes of the 8 MB/s that a busy node logs, which outlasts the reboot of a server.
const USUAL_LOG: ByteSize = ByteSize::gib(4);

/// The `log_size` of a node with that `cache`. The index of a full log takes 16 bytes of memory for
/// each entry of about 200, so a small node keeps less.
pub fn log_size_for(cache: ByteSize) -> ByteSize {
    ByteSize(cache.as_u64().saturating_mul(4)).clamp(ByteSize::mib(256), USUAL_LOG)
}

/// The `cache` of a node that has `memory` to itself. A page of the kernel's cache holds ninety
/// files, but is there for one of them. So that needs only room for the directories.
pub fn cache_within(memory: ByteSize) -> ByteSize {
    ByteSize(memory.as_u64().saturating_sub(OVERHEAD.as_u64()) / 2).max(MIN_CACHE)
}

/// The memory of this machine, or the lowest limit of a cgroup that this process is in.
pub fn memory() -> ByteSize {
    memory_below(Path::new("/")).map_or(UNKNOWN, ByteSize)
}

fn memory_below(root: &Path) -> Option<u64> {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let machine = read(Path::new("proc/meminfo")).lines().find_map(|line| {
        let kib = line.strip_prefix("MemTotal:")?.trim().strip_suffix(" kB")?;
        kib.parse::<u64>().ok()?.checked_mul(1024)
    });
    let mut limits = Vec::from_iter(machine);
    for line in read(Path::new("proc/self/cgroup")).lines() {
        let (top, files, own): (_, &[_], _) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", own] => ("sys/fs/cgroup", &["memory.max", "memory.high"], own),
            [_, "memory", own] => ("sys/fs/cgroup/memory", &["memory.limit_in_bytes"], own),
            _ => continue,
        };
        // A parent's limit binds too, and a container may see its own group as the top one.
        for group in Path::new(own.trim_start_matches('/')).ancestors() {
            let texts = files.iter().map(|file| read(&Path::new(top).join(group).join(file)));
            limits.extend(texts.filter_map(|text| text.trim().parse::<u64>().ok()));
        }
    }
    limits.into_iter().min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_counts_wherever_it_is() {
        let root = tempfile::tempdir().unwrap();
        let after = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
            memory_below(root.path())
        };
        assert_eq!(after("proc/self/cgroup", "4:memory:/docker/1\n0::/a/b\n"), None);
        assert_eq!(after("proc/meminfo", "MemTotal:     8 kB\nMemFree: 1 kB\n"), Some(8192));
        assert_eq!(after("sys/fs/cgroup/a/b/memory.max", "max\n"), Some(8192));
        assert_eq!(after("sys/fs/cgroup/other/memory.max", "1\n"), Some(8192));
        assert_eq!(after("sys/fs/cgroup/a/memory.max", "7000\n"), Some(7000));
        assert_eq!(after("sys/fs/cgroup/a/b/memory.high", "6000\n"), Some(6000));
        assert_eq!(after("sys/fs/cgroup/memory/memory.limit_in_bytes", "5000\n"), Some(5000));
    }
}
