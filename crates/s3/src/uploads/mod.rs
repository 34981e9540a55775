//! Multipart uploads that are under way. Each is a directory `/.s3/uploads/UID/ID`, with a manifest and a file for
//! each part. Only root can enter them, and a request reaches only those under its own uid.
//!
//! A part that is copied seldom ends where a span does, so it cannot share its bytes by itself. The upload keeps one whole copy
//! of the *original* instead, and the part only names a range of that. The ranges of neighbouring parts are shared as one.
//!
//! The directory counts against the quotas that its object will be under, as `room` says.

mod room;

use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};
use tidewater_client::{
    Change, Client, DirId, Error, Excerpt, FsError, History, Id, Listed, Name, Onto, Premise,
    Quotas, Time, Writer,
};
use tidewater_protocol::quota::PurgeScope;
use tidewater_protocol::{Entry, ShardId};

use crate::address::Address;
use crate::attributes::{Attributes, Copied};
use crate::checksum::Algorithm;
use crate::error::InS3;
use crate::home::UPLOADS;
use crate::object::Object;

const MANIFEST: &str = "manifest";

/// An empty file whose id has the upload's [home](Upload::home).
const HOME: &str = "home";

/// How many parts or manifests are read at a time. A guess.
const PARALLEL_READS: usize = 64;

/// Each gateway looks for abandoned uploads four times in their lifetime, and at least this often.
const LONGEST_PAUSE: Duration = Duration::from_secs(60 * 60);

/// What was said when an upload was begun.
#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    /// The path of the object to be.
    pub path: String,
    pub attributes: Attributes,
    pub algorithm: Option<Algorithm>,
    /// Whether the object's checksum is of its bytes, and not of its parts' checksums.
    pub is_full_object: bool,
    pub begun: SystemTime,
}

#[derive(Clone)]
pub struct Uploads {
    root: Client,
}

#[derive(Clone)]
pub struct Upload {
    pub id: String,
    pub manifest: Manifest,
    root: Client,
    uid: u32,
    path: String,
    /// It cannot have been completed before this.
    since: Time,
}

impl Uploads {
    pub fn new(root: Client) -> Uploads {
        Uploads { root }
    }

    /// Returns the new upload's id. Ids sort by age, as S3's listing of uploads does.
    pub async fn begin(&self, uid: u32, manifest: Manifest) -> S3Result<String> {
        let id = format!("{:016x}{:016x}", self.root.now().0, rand::random::<u64>());
        let path = format!("{UPLOADS}/{uid}/{id}");
        self.root.make_dir_all(&path, 0o700).await.in_s3()?;
        let upload = Upload { id, manifest, root: self.root.clone(), uid, path, since: Time::ZERO };
        let begun = upload.save_manifest().await;
        if begun.is_err() {
            _ = self.root.remove_dir(&upload.path).await;
        }
        begun.map(|()| upload.id)
    }

    /// The user's upload of that id, which must be to `address`.
    pub async fn open(&self, uid: u32, id: &str, address: &Address) -> S3Result<Upload> {
        let upload = self.find(uid, id.into()).await?;
        upload
            .filter(|it| it.manifest.path == address.path())
            .ok_or_else(|| s3_error!(NoSuchUpload))
    }

    async fn find(&self, uid: u32, id: String) -> S3Result<Option<Upload>> {
        if Name::new(&id).is_err() {
            return Ok(None);
        }
        let path = format!("{UPLOADS}/{uid}/{id}");
        let Some(found) = self.root.lookup(format!("{path}/{MANIFEST}")).await.if_found()? else {
            return Ok(None);
        };
        let since = found.value.since;
        let text = async { self.root.open_found(found).await?.read_to_end().await };
        let manifest = text.await.if_found()?.and_then(|it| serde_json::from_slice(&it).ok());
        Ok(manifest.map(|manifest| Upload {
            id,
            manifest,
            root: self.root.clone(),
            uid,
            path,
            since,
        }))
    }

    /// All the user's uploads, from the oldest.
    pub async fn list(&self, uid: u32) -> S3Result<Vec<Upload>> {
        let listing = self.root.list(format!("{UPLOADS}/{uid}")).await.if_found()?;
        let names = listing.map(|it| it.entries).unwrap_or_default();
        let uploads = stream::iter(names).map(|(name, _)| self.find(uid, name.to_string()));
        let uploads: Vec<_> = uploads.buffered(PARALLEL_READS).try_collect().await?;
        Ok(uploads.into_iter().flatten().collect())
    }

    /// Removes, for ever, the uploads that have had no new part for `lifetime`. Every gateway does so, since
    /// a repeat is harmless.
    pub async fn collect_garbage(&self, lifetime: Duration) {
        loop {
            if let Err(error) = self.remove_idle(lifetime).await {
                tracing::warn!(%error, "cannot look for abandoned uploads");
            }
            tokio::time::sleep((lifetime / 4).min(LONGEST_PAUSE)).await;
        }
    }

    async fn remove_idle(&self, lifetime: Duration) -> Result<(), Error> {
        self.root.sync().await?;
        for (_, user) in self.root.list(UPLOADS).await?.entries {
            let Listed::Directory(user) = user else { continue };
            for (name, upload) in self.root.list(user).await?.entries {
                let Listed::Directory(upload) = upload else { continue };
                match self.remove_if_idle(user, name, upload, lifetime).await {
                    // Its owner or another gateway is at work on it.
                    Ok(()) | Err(Error::FsError(..)) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }

    /// Both times are the cluster's own, so no wall clock can make an upload seem old.
    async fn remove_if_idle(
        &self,
        user: DirId,
        name: Name,
        upload: DirId,
        lifetime: Duration,
    ) -> Result<(), Error> {
        let found = self.root.lookup(upload).await?;
        if matches!(found.value.entry, Entry::Directory(_))
            && found.time.since(found.value.since) >= lifetime
        {
            self.root.remove_all((user, name)).await?;
        }
        Ok(())
    }
}

impl Upload {
    /// The quotas admit it like a part, since it counts like one.
    async fn save_manifest(&self) -> S3Result<()> {
        let text = serde_json::to_vec(&self.manifest).map_err(s3s::S3Error::internal_error)?;
        let mut writer = self.write(format!("{}/{MANIFEST}", self.path), Onto::Nothing).await?;
        let bytes = text.len() as u64;
        writer.write(text).await.in_s3()?;
        self.save(&mut writer, bytes, Vec::new()).await?.in_s3()
    }

    /// The request for another part may have been quicker.
    async fn save_unless_there(&self, mut writer: Writer, bytes: u64) -> S3Result<()> {
        match self.save(&mut writer, bytes, Vec::new()).await? {
            Err(error) if error.is(FsError::Exists) => Ok(()),
            saved => saved.if_found()?.ok_or_else(|| s3_error!(NoSuchUpload)),
        }
    }

    async fn own_directory(&self) -> S3Result<DirId> {
        self.directory(&self.path).await?.ok_or_else(|| s3_error!(NoSuchUpload))
    }

    async fn directory(&self, path: &str) -> S3Result<Option<DirId>> {
        Ok(match self.root.lstat(path).await.if_found()?.map(|stat| stat.id) {
            Some(Id::Directory(dir)) => Some(dir),
            _ => None,
        })
    }

    /// Begins a part, which replaces an earlier one of its number when it is saved.
    pub async fn write_part(&self, number: i32) -> S3Result<Writer> {
        let mut writer = self.write(self.part_path(number), Onto::Replace).await?;
        if let Some(home) = self.home().await? {
            writer.set_home(home).in_s3()?;
        }
        Ok(writer)
    }

    /// An object shares only bytes of one home. That is the home of the first original, if there is one.
    async fn home(&self) -> S3Result<Option<ShardId>> {
        let first = self.root.lookup(format!("{}/{HOME}", self.path)).await.if_found()?;
        Ok(first.and_then(|found| Some(Object::of_file(&self.root, found)?.version()?.home)))
    }

    /// Keeps the bytes of `source` for parts to name, and returns its name. Nothing if the object could not share them.
    pub async fn keep_original(&self, source: &Object) -> S3Result<Option<String>> {
        let Some((version, whole)) = source.version().zip(source.excerpt(0..source.size)) else {
            return Ok(None);
        };
        let fork = version.fork.map_or(String::new(), |it| format!("-{:x}", it.0));
        let name = format!("original-{}-{}{fork}", version.id, version.size);
        let path = format!("{}/{name}", self.path);
        if self.root.lookup(&path).await.if_found()?.is_some() {
            return Ok(Some(name));
        }
        if self.home().await?.is_none() && self.part_numbers().await?.is_empty() {
            let mut marker = self.write(format!("{}/{HOME}", self.path), Onto::Nothing).await?;
            marker.set_home(version.home).in_s3()?;
            self.save_unless_there(marker, 0).await?;
        }
        if self.home().await? != Some(version.home) {
            return Ok(None);
        }
        let mut writer = self.write(path.clone(), Onto::Nothing).await?;
        writer.join(&[whole]).await.in_s3()?;
        match self.save_unless_there(writer, source.size).await {
            // There is no room for a second copy, and no need.
            Err(error) if self.root.lookup(&path).await.is_err() => Err(error),
            _ => Ok(Some(name)),
        }
    }

    /// The bytes of `parts`.
    pub async fn excerpts(&self, parts: &[Object]) -> S3Result<Vec<Excerpt>> {
        let (mut all, mut last) = (Vec::<Excerpt>::new(), None);
        for part in parts {
            let Some(Copied { original, range }) = part.copied() else {
                // Nobody locks a part.
                all.extend(part.excerpt(0..part.size).map(|it| Excerpt { shows_id: true, ..it }));
                last = None;
                continue;
            };
            let found = match all.last_mut().filter(|_| last.as_ref() == Some(&original)) {
                Some(before) if before.range.end == range.start => {
                    before.range.end = range.end;
                    continue;
                }
                Some(before) => Some(before.found.clone()),
                None => self.root.lookup(format!("{}/{original}", self.path)).await.if_found()?,
            };
            all.push(Excerpt {
                found: found.ok_or_else(|| s3_error!(NoSuchUpload))?,
                range,
                shows_id: false,
            });
            last = Some(original);
        }
        Ok(all)
    }

    async fn write(&self, path: String, onto: Onto) -> S3Result<Writer> {
        self.count().await?;
        let writer = self
            .root
            .writer_with(path, onto, self.root.new_secret(), Time::ZERO)
            .await
            .if_found()?;
        let mut writer = writer.ok_or_else(|| s3_error!(NoSuchUpload))?;
        // Its space is the user's.
        writer.set_mode(0o600).set_change(Change { uid: Some(self.uid), ..Change::default() });
        Ok(writer)
    }

    /// The numbers of its parts, in order.
    pub async fn part_numbers(&self) -> S3Result<Vec<i32>> {
        let listing =
            self.root.list(&self.path).await.if_found()?.ok_or_else(|| s3_error!(NoSuchUpload))?;
        Ok(listing.entries.iter().filter_map(|(name, _)| name.to_string().parse().ok()).collect())
    }

    /// The parts of those numbers, each of which may be missing.
    pub async fn parts(&self, numbers: Vec<i32>) -> S3Result<Vec<Option<Object>>> {
        let parts = stream::iter(numbers).map(|number| async move {
            let found = self.root.lookup(self.part_path(number)).await.if_found()?;
            let part = found.and_then(|found| Object::of_file(&self.root, found));
            Ok(part.map(|it| Object {
                size: it.copied().map_or(it.size, |it| it.range.end - it.range.start),
                ..it
            }))
        });
        parts.buffered(PARALLEL_READS).try_collect().await
    }

    /// What a write relies on if it must not come after the upload's end.
    pub async fn still_open(&self) -> S3Result<Premise> {
        // It goes by id, since the user who saves the object may not pass along the path.
        let dir = self.own_directory().await?;
        let (manifest, unchanged) = self.root.observe((dir, MANIFEST)).await.in_s3()?;
        manifest.map(|_| unchanged).ok_or_else(|| s3_error!(NoSuchUpload))
    }

    /// Whether a part has that number, and what the save of one relies on so that it cannot undo a later one.
    pub async fn observe_part(&self, number: i32) -> S3Result<(bool, Premise)> {
        let (part, unchanged) = self.root.observe(self.part_path(number)).await.in_s3()?;
        Ok((part.is_some(), unchanged))
    }

    /// The object that a completion has saved, even if that has been replaced or deleted since.
    pub async fn object(&self) -> S3Result<Option<Object>> {
        self.object_since(Time::ZERO).await
    }

    /// The same, for a caller who has searched the versions that had ended by `searched`.
    pub async fn object_since(&self, searched: Time) -> S3Result<Option<Object>> {
        let Some(history) = History::of(&self.root, &self.manifest.path).await.if_found()? else {
            return Ok(None);
        };
        let versions = history.files_since(self.since.max(searched)).await.in_s3()?;
        let mut objects = versions.into_iter().filter_map(|it| Object::of_file(&self.root, it));
        Ok(objects.find(|it| it.upload.as_ref() == Some(&self.id)))
    }

    /// The upload ends with its manifest. If the rest cannot be removed now, it goes as an abandoned one does.
    pub async fn end(&self) -> S3Result<()> {
        let removed = self.root.remove(format!("{}/{MANIFEST}", self.path)).await.if_found()?;
        removed.ok_or_else(|| s3_error!(NoSuchUpload))?;
        let rest = self.clone();
        if Quotas::of(&rest.root).are_in_use() {
            _ = rest.purge().await;
        } else {
            tokio::spawn(async move { rest.root.remove_all(&rest.path).await });
        }
        Ok(())
    }

    /// Gives the parts' room back at once. As history they would keep an object's bytes beyond its own purge, uncounted.
    async fn purge(&self) -> S3Result<()> {
        let Some(dir) = self.directory(&self.path).await? else { return Ok(()) };
        // A gateway with a `host` credential may not purge, and the parts must not take the room meanwhile.
        self.stop_counting().await?;
        self.root.remove_all(&self.path).await.in_s3()?;
        self.purge_history(dir).await
    }

    /// Gives back the room of parts that were sent again, since none gives way to another part. What stays goes with the upload.
    pub async fn purge_replaced(&self) -> S3Result<()> {
        match Quotas::of(&self.root).are_in_use() {
            true => self.purge_history(self.own_directory().await?).await,
            false => Ok(()),
        }
    }

    async fn purge_history(&self, dir: DirId) -> S3Result<()> {
        let purged =
            Quotas::of(&self.root).purge(PurgeScope::Directory(dir), Some(self.uid), Time::MAX);
        purged.await.map(drop).in_s3()
    }

    fn part_path(&self, number: i32) -> String {
        format!("{}/{number:05}", self.path)
    }
}
