//! The file that says whose a data directory is, and in which format.
//!
//! Its one line is written three times over, and read by a majority of each bit. One damaged copy
//! must neither lock a node out of its own directory nor let it into another's.
//!
//! To migrate a directory is to replace this file, in one rename, before anything else is written. From then on
//! the release that wrote the directory refuses it. Rows and log entries convert as they are read.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use tidewater_protocol::format::OLDEST_METADATA_FORMAT;

use super::{OpenError, at, wards};

/// The version of all that a data directory holds.
pub const FORMAT: u32 = tidewater_protocol::format::METADATA_FORMAT;

/// Checks that the directory is `owner`'s, and writes the file if it is missing, damaged or of an
/// earlier format.
pub fn check_identity(directory: &Path, owner: &str) -> Result<(), OpenError> {
    let path = directory.join("identity");
    let line = format!("tidewater metadata format {FORMAT}: {owner}\n");
    let found = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        found => found.map_err(at(&path))?,
    };
    if found == line.repeat(3).as_bytes() {
        return Ok(());
    }
    let size = found.len() / 3;
    let most = |i: usize| {
        let [a, b, c] = [found[i], found[size + i], found[2 * size + i]];
        a & b | a & c | b & c
    };
    let agreed = String::from_utf8_lossy(&(0..size).map(most).collect::<Vec<_>>()).into_owned();
    let named = agreed.trim_end().strip_prefix("tidewater metadata format ");
    let (directory, expected) = (directory.to_owned(), owner.to_owned());
    match named.and_then(|rest| rest.split_once(": ")) {
        Some((format, _)) if !is_known(format) => {
            Err(OpenError::UnknownFormat { directory, found: format.into() })
        }
        Some((_, found)) if found != owner => {
            Err(OpenError::NotOurs { directory, found: found.into(), expected })
        }
        Some(_) => replace(&path, &line.repeat(3)).map_err(at(&path)),
        None => {
            // Nothing says whose the contents are, so they cannot be used.
            for ward in wards(&directory) {
                ward.set_aside().map_err(at(&directory))?;
            }
            replace(&path, &line.repeat(3)).map_err(at(&path))
        }
    }
}

fn is_known(format: &str) -> bool {
    format.parse().is_ok_and(|format| (OLDEST_METADATA_FORMAT..=FORMAT).contains(&format))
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
    check_identity(directory.path(), "owner").unwrap();
    samples.text("identity", &fs::read_to_string(directory.path().join("identity")).unwrap());
});

#[test]
fn an_earlier_format_is_migrated_and_any_other_is_left_alone() {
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
            assert_eq!(check_identity(directory.path(), "me").is_ok(), is_taken);
            let expected = text(if is_taken { FORMAT } else { format }, owner);
            assert_eq!(fs::read_to_string(path).unwrap(), expected);
            assert!(log.exists());
        }
    }
}
