//! The file that says whose a data directory is, and in which format.
//!
//! Its one line is written three times over, and read by a majority of each bit. One damaged copy
//! must neither lock a node out of its own directory nor let it into another's.
//!
//! To raise a directory's format is to replace this file, in one rename, before anything of that format is written.
//! From then on an older release refuses the directory. Rows and log entries convert as they are read.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tidewater_kv::KvError;
use tidewater_protocol::format::{Level, OLDEST_METADATA_FORMAT};

use super::{OpenError, at, wards};
use crate::Identity;

pub struct IdentityFile {
    path: PathBuf,
    owner: String,
    synced: Mutex<Level>,
    writing: Mutex<()>,
}

impl IdentityFile {
    /// Checks that the directory is `owner`'s, and of no level after `newest`. It keeps its level. The file is written
    /// if it is missing, damaged or from before the first level.
    pub fn open(directory: &Path, owner: &str, newest: Level) -> Result<IdentityFile, OpenError> {
        let path = directory.join("identity");
        let found = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            found => found.map_err(at(&path))?,
        };
        let agreed = majority(&found);
        let named = agreed.trim_end().strip_prefix("tidewater metadata format ");
        let (directory, expected) = (directory.to_owned(), owner.to_owned());
        let level = match named.and_then(|rest| rest.split_once(": ")) {
            Some((format, found)) => match level_of(format, newest) {
                None => Err(OpenError::UnknownFormat { directory, found: format.into() })?,
                Some(level) if found == owner => level,
                Some(_) => Err(OpenError::NotOurs { directory, found: found.into(), expected })?,
            },
            None => {
                // Nothing says whose the contents are, so they cannot be used.
                for ward in wards(&directory) {
                    ward.set_aside().map_err(at(&directory))?;
                }
                Level::FIRST
            }
        };
        if found != contents(level, owner).as_bytes() {
            replace(&path, &contents(level, owner)).map_err(at(&path))?;
        }
        Ok(IdentityFile { path, owner: owner.into(), synced: level.into(), writing: ().into() })
    }
}

impl Identity for IdentityFile {
    fn level(&self) -> Level {
        *self.synced.lock()
    }

    fn raise(&self, level: Level) -> Result<(), KvError> {
        let _alone = self.writing.lock();
        if level > self.level() {
            let replaced = replace(&self.path, &contents(level, &self.owner));
            replaced.map_err(|error| KvError(at(&self.path)(error).to_string()))?;
            *self.synced.lock() = level;
        }
        Ok(())
    }
}

fn contents(level: Level, owner: &str) -> String {
    format!("tidewater metadata format {}: {owner}\n", level.metadata_format()).repeat(3)
}

fn majority(found: &[u8]) -> String {
    let size = found.len() / 3;
    let most = |i: usize| {
        let [a, b, c] = [found[i], found[size + i], found[2 * size + i]];
        a & b | a & c | b & c
    };
    String::from_utf8_lossy(&(0..size).map(most).collect::<Vec<_>>()).into_owned()
}

fn level_of(format: &str, newest: Level) -> Option<Level> {
    let format = format.parse().ok().filter(|&it: &u32| it >= OLDEST_METADATA_FORMAT)?;
    newest.and_earlier().find(|level| level.metadata_format() >= format)
}

fn replace(path: &Path, text: &str) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    // Otherwise a power cut could leave a log and a store that seem to be nobody's.
    File::open(path.parent().unwrap_or(path))?.sync_all()
}

#[cfg(test)]
tidewater_formats::pin!(Metadata: |samples| {
    let directory = tempfile::tempdir().unwrap();
    IdentityFile::open(directory.path(), "owner", Level::NEWEST).unwrap();
    samples.text("identity", &fs::read_to_string(directory.path().join("identity")).unwrap());
});

#[test]
fn an_earlier_format_is_migrated_and_any_other_is_left_alone() {
    const FORMAT: u32 = Level::FIRST.metadata_format();
    let text = |format, owner| format!("tidewater metadata format {format}: {owner}\n").repeat(3);
    let oldest = OLDEST_METADATA_FORMAT;
    for (format, owner, is_taken) in [
        (oldest, "me", true),
        (oldest, "you", false),
        (oldest - 1, "me", false),
        (FORMAT + 1, "me", false),
    ] {
        // A kill during the migration leaves the old file, and any part of the new one's draft.
        for drafted in [0, 20, text(FORMAT, "me").len()] {
            let directory = tempfile::tempdir().unwrap();
            let (path, log) = (directory.path().join("identity"), directory.path().join("log"));
            fs::create_dir(&log).unwrap();
            fs::write(&path, text(format, owner)).unwrap();
            fs::write(path.with_extension("new"), &text(FORMAT, "me")[..drafted]).unwrap();
            assert_eq!(IdentityFile::open(directory.path(), "me", Level::FIRST).is_ok(), is_taken);
            let expected = text(if is_taken { FORMAT } else { format }, owner);
            assert_eq!(fs::read_to_string(path).unwrap(), expected);
            assert!(log.exists());
        }
    }
}

#[test]
fn a_later_release_leaves_a_directory_to_the_earlier_until_its_level_is_raised() {
    let directory = tempfile::tempdir().unwrap();
    let open = |newest| IdentityFile::open(directory.path(), "me", Level(newest));
    for newest in [2, 0, 2, 0] {
        assert_eq!(open(newest).unwrap().level(), Level::FIRST);
    }
    let identity = open(2).unwrap();
    [1, 0].into_iter().for_each(|level| identity.raise(Level(level)).unwrap());
    let mut damaged = fs::read(&identity.path).unwrap();
    damaged["tidewater metadata format 1".len()] = b'4';
    fs::write(&identity.path, &damaged).unwrap();
    assert!(matches!(open(0), Err(OpenError::UnknownFormat { .. })));
    assert_eq!(fs::read(&identity.path).unwrap(), damaged);
    assert_eq!([2, 1].map(|newest| open(newest).unwrap().level()), [Level(1); 2]);
}
