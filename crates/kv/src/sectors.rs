//! Finding out what a disk really holds, after it has given an error.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use rustix::fs::{Advice, fadvise};

/// A place is bad once this many reads of it have failed, with these pauses. Both are guesses. A
/// disk that fails even every second read at random gets that far once in a million.
const ATTEMPTS: u32 = 20;
const PAUSE: Duration = Duration::from_millis(50);

const PIECE_BYTES: usize = 1 << 20;

/// Makes `bytes`, which were read from the start of `file`, durable there.
///
/// A sync alone would not. After one has failed, Linux keeps the pages in its cache and calls them
/// clean. So the next process reads them, and its sync succeeds, though the disk never got them.
pub fn write_again(file: &File, bytes: &[u8]) -> io::Result<()> {
    // The cached pages also remember blocks that the file system may never have finished allocating.
    fadvise(file, 0, None, Advice::DontNeed)?;
    file.write_all_at(bytes, 0)?;
    file.sync_all()
}

/// Reads every file under `directory`, and names one that has a bad sector. That is a place which
/// fails again and again, while the rest of the disk works. If the disk fails in any other way,
/// nothing is known of the files, and this is an error.
pub fn find_bad_sector(directory: &Path) -> io::Result<Option<String>> {
    let mut search = Search { probe: &directory.with_extension("probe"), bad: Vec::new() };
    search.visit(directory)?;
    if search.bad.iter().filter(|(_, offset)| *offset == 0).count() > 1 {
        return Err(io::Error::other("several files cannot be read at all; is the disk failing?"));
    }
    Ok(search.bad.pop().map(|(file, offset)| format!("{file} cannot be read at byte {offset}")))
}

struct Search<'a> {
    probe: &'a Path,
    /// Each file's first bad place.
    bad: Vec<(String, u64)>,
}

impl Search<'_> {
    fn visit(&mut self, path: &Path) -> io::Result<()> {
        if fs::metadata(path)?.is_dir() {
            return fs::read_dir(path)?.try_for_each(|entry| self.visit(&entry?.path()));
        }
        let (file, mut piece, mut offset) = (File::open(path)?, vec![0; PIECE_BYTES], 0);
        loop {
            match file.read_at(&mut piece, offset) {
                Ok(0) => return Ok(()),
                Ok(bytes) => offset += bytes as u64,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.raw_os_error() != Some(libc::EIO) => return Err(error),
                Err(error) => {
                    for _ in 1..ATTEMPTS {
                        std::thread::sleep(PAUSE);
                        self.probe_disk()?;
                        if file.read_at(&mut piece, offset).is_ok() {
                            return Err(error);
                        }
                    }
                    self.bad.push((path.display().to_string(), offset));
                    return Ok(());
                }
            }
        }
    }

    fn probe_disk(&self) -> io::Result<()> {
        fs::write(self.probe, "This shows that the disk can be written and read.")?;
        let file = File::open(self.probe)?;
        file.sync_all()?;
        fadvise(&file, 0, None, Advice::DontNeed)?;
        file.read_exact_at(&mut [0], 0)?;
        fs::remove_file(self.probe)
    }
}
