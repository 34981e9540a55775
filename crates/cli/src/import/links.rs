//! Hard links. The first name of a file that the import meets is copied, and its others are linked to that.

use std::collections::HashMap;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_client::{
    Client, DirId, Entry, Error, Excerpt, FsError, InodeNumber, Listed, Name, Result,
};
use tidewater_protocol::File;
use tokio::sync::OwnedMutexGuard;
use xxhash_rust::xxh3::xxh3_64;

/// The most files whose further names are waited for. Each takes about 200 bytes, and those names may never come.
const MAX_AWAITED: usize = 2_000_000;

/// The most linked files of the cluster whose originals are remembered, in about 50 bytes each.
const MAX_CLAIMED: usize = 8_000_000;

/// With 16 hexadecimal digits, the name of a link that is about to be renamed onto a taken name.
const TEMPORARY: &str = ".import-";

/// A local file: its device and its inode.
type Key = (u64, u64);

type Slot = tokio::sync::Mutex<Option<FirstCopy>>;

#[derive(Default)]
pub struct HardLinks {
    /// The local files with names that are not done yet, each with how many.
    awaited: Mutex<HashMap<Key, (u64, Arc<Slot>)>>,
    /// Which local file each linked file of the cluster has been taken for a copy of.
    claimed: Mutex<HashMap<InodeNumber, Key>>,
}

pub struct FirstCopy {
    pub at: (DirId, Vec<u8>),
    pub inode: InodeNumber,
    /// The [`ctime`] of its original, when that was read.
    pub ctime: (i64, i64),
}

pub fn ctime(file: &Metadata) -> (i64, i64) {
    (file.ctime(), file.ctime_nsec())
}

fn key(file: &Metadata) -> Key {
    (file.dev(), file.ino())
}

impl HardLinks {
    /// Waits for the turn of one name of a file. It also says whether the file is remembered for its other names.
    pub async fn turn(&self, file: &Metadata) -> (OwnedMutexGuard<Option<FirstCopy>>, bool) {
        let slot = {
            let mut all = self.awaited.lock();
            let has_room = all.len() < MAX_AWAITED || all.contains_key(&key(file));
            has_room
                .then(|| all.entry(key(file)).or_insert((file.nlink(), Arc::default())).1.clone())
        };
        let is_remembered = slot.is_some();
        (slot.unwrap_or_default().lock_owned().await, is_remembered)
    }

    /// Counts off a name that is done. It may have had several turns.
    pub fn count_off(&self, file: &Metadata) {
        let mut all = self.awaited.lock();
        if let Some((names @ 2.., slot)) = all.remove(&key(file)) {
            all.insert(key(file), (names - 1, slot));
        }
    }

    /// Whether the linked file `copy` may stand for `original`. Names that are separate files here must be so there.
    pub fn claim(&self, copy: InodeNumber, original: &Metadata) -> bool {
        let mut all = self.claimed.lock();
        (all.len() < MAX_CLAIMED || all.contains_key(&copy))
            && *all.entry(copy).or_insert(key(original)) == key(original)
    }
}

/// The temporary names in `dir`, which a killed run leaves.
pub async fn temporary_names(client: &Client, dir: DirId) -> Result<Vec<Name>> {
    let (mut names, mut after) = (Vec::new(), Some(Name::new(TEMPORARY)?));
    while after.as_ref().is_some_and(|it| it.as_bytes().starts_with(TEMPORARY.as_bytes())) {
        let page = client.list_page(dir, after).await?;
        after = page.entries.last().filter(|_| page.more).map(|(name, _)| name.clone());
        names.extend(page.entries.into_iter().filter_map(|(name, listed)| {
            let digits = name.as_bytes().strip_prefix(TEMPORARY.as_bytes())?;
            let is_ours = digits.len() == 16 && digits.iter().all(u8::is_ascii_hexdigit);
            (is_ours && matches!(listed, Listed::File(_))).then_some(name)
        }));
    }
    Ok(names)
}

impl FirstCopy {
    /// Its bytes, for another file to share.
    pub async fn bytes(&self, client: &Client) -> Result<Excerpt> {
        let found = client.lookup((self.at.0, &self.at.1[..])).await;
        let found = found.map_err(Error::before_write)?;
        match &found.value.entry {
            Entry::File(file) if file.inode().number() == self.inode => Ok(Excerpt::whole(found)),
            _ => Err(FsError::NotFound.into()),
        }
    }

    /// Gives it the name `target`. If that `is_taken`, the link is made beside it and renamed.
    pub async fn link(
        &self,
        client: &Client,
        target: (DirId, &[u8]),
        is_taken: bool,
    ) -> Result<()> {
        let from = (self.at.0, &self.at.1[..]);
        let is_own = |it: &File| it.inode().number() == self.inode;
        if !is_taken {
            return client.link_file(from, &is_own, target).await.map(drop);
        }
        let beside = (target.0, format!("{TEMPORARY}{:016x}", xxh3_64(target.1)).into_bytes());
        client.link_file(from, &is_own, &beside).await?;
        client.rename(&beside, target).await.map(drop)
    }
}
