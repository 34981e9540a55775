//! Checking fjall's manifests, and undoing the one change to them that is not atomic.
//!
//! A keyspace's manifest lists its tables. To change it, fjall writes and syncs the file `vN`, renames
//! a new file `current` into place, and syncs that. Only then does it delete anything that `vN-1` needs.
//!
//! If a sync fails after the rename, `current` names `vN` but fjall still takes `vN-1` for the newest.
//! Its next worker then overwrites `vN` in place, and a second error, a kill or a power cut leaves the two
//! at odds. No `vN` has taken effect in that case, so `vN-1` and the journal hold every write.
//!
//! ```text
//! current = N (8), xxh3 of vN (16), 0
//! ```

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_128;

use crate::{Trouble, write_again};

/// Leaves the keyspace with a durable manifest that has the checksum in its `current`, and says whether
/// it has one at all. fjall never checks that, and it panics on some damaged manifests.
///
/// A manifest that took effect and was damaged later looks like one that was overwritten. If fjall has
/// since deleted what the one before needs, opening finds a table or a numbered write missing.
pub fn recover_manifest(keyspace: &Path, may_go_back: bool) -> Result<bool, Trouble> {
    let current = match fs::read(keyspace.join("current")) {
        // The keyspace's creation was cut short, which fjall deals with.
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        current => current?,
    };
    let damage = || Trouble::damage(format!("the manifest in {} is wrong", keyspace.display()));
    let number = u64::from_le_bytes(*current.first_chunk().ok_or_else(damage)?);
    let is_there = manifest(keyspace, number).try_exists()?;
    let listed = if is_there { fs::read(manifest(keyspace, number))? } else { Vec::new() };
    if is_there && current == pointer_to(number, &listed) {
        // It may have been overwritten with the same bytes, which are not yet synced.
        write_again(&File::options().write(true).open(manifest(keyspace, number))?, &listed)?;
        return Ok(true);
    }
    if let Some(number) = meant_by(keyspace, &current)? {
        tracing::warn!(keyspace = %keyspace.display(), number, "mending the file `current`");
        return Ok(set_current(keyspace, number).map(|()| true)?);
    }
    let before = number.checked_sub(1).filter(|_| may_go_back && is_there).ok_or_else(damage)?;
    if !manifest(keyspace, before).try_exists()? {
        return Err(damage());
    }
    tracing::warn!(keyspace = %keyspace.display(), number, "going back from a torn manifest");
    Ok(set_current(keyspace, before).map(|()| true)?)
}

/// The manifest that a `current` with one damaged field still names by the others. Those include half of the
/// checksum at least, which a damaged manifest would not match.
fn meant_by(keyspace: &Path, current: &[u8]) -> io::Result<Option<u64>> {
    let mut meant = None;
    for entry in fs::read_dir(keyspace)? {
        let name = entry?.file_name();
        let number = name.to_str().and_then(|it| it.strip_prefix('v')?.parse().ok());
        let Some(number) = number else { continue };
        let sound = pointer_to(number, &fs::read(manifest(keyspace, number))?);
        let fields = sound.chunks(8).zip(current.chunks(8)).take(3);
        if fields.filter(|(sound, found)| sound == found).count() >= 2 {
            meant = meant.max(Some(number));
        }
    }
    Ok(meant)
}

fn manifest(keyspace: &Path, number: u64) -> PathBuf {
    keyspace.join(format!("v{number}"))
}

/// What `current` holds when it names the manifest `number`, which has the bytes `listed`.
fn pointer_to(number: u64, listed: &[u8]) -> Vec<u8> {
    [&number.to_le_bytes()[..], &xxh3_128(listed).to_le_bytes(), &[0]].concat()
}

fn set_current(keyspace: &Path, number: u64) -> io::Result<()> {
    let draft = keyspace.join("current.new");
    fs::write(&draft, pointer_to(number, &fs::read(manifest(keyspace, number))?))?;
    File::open(&draft)?.sync_all()?;
    fs::rename(draft, keyspace.join("current"))?;
    File::open(keyspace)?.sync_all()
}
