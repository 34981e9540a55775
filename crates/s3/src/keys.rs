//! Access keys. Each is a file in `/.s3/keys` that only its user can read.
//!
//! A file's owner cannot prove a user's groups, so the credential that makes a key signs it. A key thus never has
//! more rights than that credential, and ends when the credential expires or is revoked.

use std::time::SystemTime;

use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE, Engine};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_client::{
    Change, Client, ClusterFile, Entry, Error, FileId, FsError, InodeNumber, Kind, Result, User,
};
use tidewater_net::Signed;
use tidewater_protocol::Role;
use tokio::time::Instant;

use crate::home::{self, KEYS};

/// Enough for a user with the most groups that there can be.
const MAX_RECORD_BYTES: u64 = 64 << 10;

/// How many keys a listing reads at a time. A guess.
const PARALLEL_READS: usize = 32;

/// The name of a revoked key of 0.2.0 is given to a second, empty file with this ending.
const REVOKED: &str = ".revoked";

/// An access key, and what it allows.
#[derive(Clone, Serialize, Deserialize)]
pub struct Key {
    /// Its public name.
    pub access_key: String,
    /// What requests are signed with.
    pub secret_key: String,
    /// Whose rights they have.
    pub user: User,
    /// Whether they may change nothing.
    pub read_only: bool,
    /// When it was made, in seconds since 1970.
    pub created: u64,
    /// The inode number of its file. A copy or a restored version has another, and is no key. Release 0.2.0 left it out.
    inode: Option<InodeNumber>,
    /// The redacted id of its file's first version. It ends once that is written to or moved, so no revocation depends on
    /// room for another file. Keys from before 0.3.0 have none.
    #[serde(default)]
    version: Option<FileId>,
}

/// The file of a key, as it was read.
#[derive(PartialEq)]
pub(crate) struct KeyFile {
    bytes: bytes::Bytes,
    inode: InodeNumber,
    /// A file that has been restored is not.
    is_first_version: bool,
    /// Its redacted id, unless it has been moved, appended to or restored.
    untouched_version: Option<FileId>,
}

/// A key's file, as JSON.
#[derive(Serialize, Deserialize)]
struct Record {
    /// The [`Key`] as JSON, which is what was signed.
    key: String,
    certificate: String,
    signature: String,
}

/// The keys of a cluster, as far as one user may see and change them.
pub struct Keys {
    client: Client,
    cluster: ClusterFile,
}

impl Keys {
    /// For the user of `client`, whose credential is in `cluster`.
    pub fn new(client: &Client, cluster: ClusterFile) -> Keys {
        Keys { client: home::without_links(client), cluster }
    }

    /// Makes a key with the rights of `user`.
    pub async fn create(&self, user: User, read_only: bool) -> Result<Key> {
        let role = self.cluster.role()?;
        if !role.speaks_for(&user) {
            return Err(Error::Forbidden);
        }
        home::prepare(&self.client.as_user(role.user().cloned().unwrap_or(User::ROOT))).await?;
        let access_key = format!("TW{:018X}", rand::random::<u128>() >> 56);
        let mut writer = self.client.create(path_of(&access_key)?).await?;
        let key = Key {
            access_key,
            inode: Some(writer.first_version(0).inode.number()),
            version: Some(writer.id().redacted()),
            secret_key: BASE64_URL_SAFE.encode(rand::random::<[u8; 30]>()).replace('-', "x"),
            user,
            read_only,
            created: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
        };
        let text = serde_json::to_string(&key).expect("it is plain data");
        let signed = Signed::new(&self.cluster, text.as_bytes());
        let signed = signed.map_err(|error| Error::Config(error.to_string()))?;
        let record = Record {
            key: text,
            certificate: BASE64_STANDARD.encode(signed.certificate),
            signature: BASE64_STANDARD.encode(signed.signature),
        };
        // A restore sets this, and so can be told from the first save.
        writer.set_continues_overwrite(false);
        writer.set_mode(0o600).set_change(Change { uid: Some(key.user.uid), ..Change::default() });
        writer.write(serde_json::to_vec(&record).expect("it is plain data")).await?;
        writer.close().await.map(|_| key)
    }

    /// The valid keys that the user may read.
    pub async fn list(&self) -> Result<Vec<Key>> {
        let names = match self.client.list(KEYS).await {
            Err(error) if error.is(FsError::NotFound) => return Ok(Vec::new()),
            listing => listing?.entries.into_iter().map(|(name, _)| name.to_string()),
        };
        let keys = stream::iter(names).map(|name| async move { self.get(&name).await });
        let keys: Vec<_> = keys.buffered(PARALLEL_READS).try_collect().await?;
        Ok(keys.into_iter().flatten().collect())
    }

    /// Ends a key for good. An empty file keeps its name, so that its user cannot undo root's revocation
    /// by a restore.
    pub async fn revoke(&self, access_key: &str) -> Result<()> {
        let path = path_of(access_key)?;
        if let Err(error) = self.client.lookup(&path).await {
            // The name may be mistyped. But its user may also have moved the file away, and must not move it back.
            if error.is(FsError::NotFound) && self.client.user().is_root() {
                self.take_name(&path).await?;
            }
            return Err(error);
        }
        if self.record(access_key).await?.is_some_and(|it| names_no_inode(&it.bytes)) {
            match self.client.replace(format!("{path}{REVOKED}"), "").await {
                // A stranger who has taken that name must not hold up the revocation.
                Ok(_) | Err(Error::FsError(..)) => {}
                Err(error) => return Err(error),
            }
        }
        self.take_name(&path).await
    }

    /// Saves an empty file at `path`. A directory that is in its way is moved aside.
    async fn take_name(&self, path: &str) -> Result<()> {
        let began = Instant::now();
        loop {
            match self.client.replace(path, "").await {
                Err(error)
                    if error.is(FsError::IsDirectory)
                        && began.elapsed() < self.client.timeout() => {}
                saved => return saved.map(drop),
            }
            match self.client.rename(path, format!("{path}.{:x}", rand::random::<u64>())).await {
                Err(error) if error.is(FsError::NotFound) => {}
                moved => _ = moved?,
            }
        }
    }

    async fn get(&self, access_key: &str) -> Result<Option<Key>> {
        Ok(self.record(access_key).await?.and_then(|record| self.verify(access_key, &record)))
    }

    /// What the file of a key holds, unless there is none that the user may read.
    pub(crate) async fn record(&self, access_key: &str) -> Result<Option<KeyFile>> {
        let read = async {
            let found = self.client.find_readable(path_of(access_key)?).await?;
            let Entry::File(file) = &found.value.entry else { return Ok(None) };
            if file.contents.kind() != Kind::File || file.size() > MAX_RECORD_BYTES {
                return Ok(None);
            }
            let (inode, is_first_version) = (file.inode().number(), file.inherited.is_none());
            let is_untouched = file.moved_size == 0 && file.tail.is_none() && !file.is_overwrite;
            let (untouched_version, owner) =
                (is_untouched.then(|| file.id.redacted()), file.access.uid);
            let bytes = self.client.open_found(found).await?.read_to_end().await?;
            let is_revoked =
                names_no_inode(&bytes) && self.has_tombstone(access_key, owner).await?;
            Ok((!is_revoked).then_some(KeyFile {
                bytes,
                inode,
                is_first_version,
                untouched_version,
            }))
        };
        match read.await {
            Err(Error::FsError(..)) => Ok(None),
            other => other,
        }
    }

    async fn has_tombstone(&self, access_key: &str, owner: u32) -> Result<bool> {
        match self.client.lstat(path_of(access_key)? + REVOKED).await {
            Err(error) if error.is(FsError::NotFound) => Ok(false),
            found => Ok([0, owner].contains(&found?.access.uid)),
        }
    }

    /// The key in `file`, if a credential that may do so has signed it under that name.
    pub(crate) fn verify(&self, access_key: &str, file: &KeyFile) -> Option<Key> {
        let record: Record = serde_json::from_slice(&file.bytes).ok()?;
        let signed = Signed {
            certificate: BASE64_STANDARD.decode(record.certificate).ok()?,
            signature: BASE64_STANDARD.decode(record.signature).ok()?,
        };
        let (role, serial) = signed.signer(&self.cluster, record.key.as_bytes()).ok()?;
        let key: Key = serde_json::from_str(&record.key).ok()?;
        let is_allowed = role.speaks_for(&key.user)
            && (key.read_only || !matches!(role, Role::ReadOnly(_)))
            && !self.client.map().revoked.contains(&serial);
        let is_original = key.inode.map_or(file.is_first_version, |it| it == file.inode)
            && key.version.is_none_or(|it| Some(it) == file.untouched_version);
        (is_allowed && is_original && key.access_key == access_key).then_some(key)
    }
}

/// Whether it is the record of a key of 0.2.0, which would be valid in any new file of its name.
fn names_no_inode(record: &[u8]) -> bool {
    let key = serde_json::from_slice(record).and_then(|it: Record| serde_json::from_str(&it.key));
    key.is_ok_and(|it: Key| it.inode.is_none())
}

fn path_of(access_key: &str) -> Result<String> {
    match access_key.len() == 20 && access_key.bytes().all(|it| it.is_ascii_alphanumeric()) {
        true => Ok(format!("{KEYS}/{access_key}")),
        false => Err(FsError::NotFound.into()),
    }
}
