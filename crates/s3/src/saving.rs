//! Writing an object. Nothing is changed before all its bytes are stored and verified, and then one save puts them
//! under the key, with their attributes, if the shard finds the key as the gateway last saw it.

use s3s::dto::ETagCondition;
use s3s::{S3Result, s3_error};
use tidewater_client::{
    Change, Excerpt, FsError, Onto, Premise, SetTime, Writer, bits_for_copy, implied,
};

use crate::address::Address;
use crate::attributes::{Attributes, Digests};
use crate::checksum::Checksum;
use crate::directories;
use crate::error::{InS3, conflict, translate, unsupported};
use crate::object::Object;
use crate::race::Race;
use crate::session::Session;

/// What a write expects of its key.
#[derive(Clone)]
pub struct Expected {
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
}

/// An object that is being written.
pub struct Saving<'a> {
    session: &'a Session,
    address: &'a Address,
    expected: Expected,
    /// The permission bits that it may have.
    at_most: u16,
    mtime_ns: i64,
    /// The CRC32C of the bytes that it has joined.
    joined_crc: Option<u32>,
    /// What it relies on besides its key.
    premises: Vec<Premise>,
    pub writer: Writer,
}

/// What a key held when the gateway looked.
pub struct Seen {
    is_free: bool,
    pub object: Option<Object>,
    unchanged: Premise,
}

impl<'a> Saving<'a> {
    /// A copy of a file of `source_mode` is never open to more users than that. The save relies on the `premises`.
    pub async fn begin(
        session: &'a Session,
        address: &'a Address,
        expected: Expected,
        source_mode: Option<u16>,
        premises: Vec<Premise>,
    ) -> S3Result<Saving<'a>> {
        if address.is_directory() {
            return Err(conflict("A key that ends in a slash is a directory, and holds no bytes."));
        }
        let at_most = source_mode.map_or(0o7777, bits_for_copy);
        if expected
            .if_none_match
            .as_ref()
            .is_some_and(|it| !it.is_any() || expected.if_match.is_some())
        {
            return Err(unsupported("If-None-Match with an ETag, or with If-Match, on a write"));
        }
        let onto = if expected.if_none_match.is_some() {
            Onto::Nothing
        } else {
            Onto::Supersede { at_most }
        };
        let client = &session.client;
        let mut writer = match client.writer(address.path(), onto).await {
            // The directories are made only once the bytes are there. Until then any name will do.
            Err(error) if error.is(FsError::NotFound) => {
                let stand_in = client.writer(format!("{}_", address.bucket_path()), onto).await;
                stand_in.if_found()?.ok_or_else(|| s3_error!(NoSuchBucket))?
            }
            Err(error) if error.is(FsError::NotDirectory) => {
                session.require_bucket(address).await?;
                return Err(translate(error));
            }
            writer => writer.in_s3()?,
        };
        writer.set_path(address.path()).in_s3()?.set_mode(0o666 & at_most & !session.umask);
        // With `If-Match` too, a put replaces the file whole, so a mount's truncating save may replace it in turn.
        writer.set_continues_overwrite(true).set_receipt(session.receipt(address));
        let saving = Saving {
            session,
            address,
            expected,
            at_most,
            mtime_ns: 0,
            joined_crc: None,
            premises,
            writer,
        };
        if saving.expected.if_match.is_some() {
            // This spares the caller an upload in vain.
            saving.look().await?;
        }
        Ok(saving)
    }

    /// Has it share the bytes of `excerpts`.
    pub async fn join(&mut self, excerpts: &[Excerpt]) -> S3Result<()> {
        self.writer.join(excerpts).await.in_s3()?;
        self.joined_crc = self.session.client.crc32c(excerpts).await.in_s3()?;
        Ok(())
    }

    /// The digests of the version that it will be. This fixes its time of modification.
    pub fn digests(&mut self, size: u64, etag: String, checksum: Option<Checksum>) -> Digests {
        self.mtime_ns = self.session.client.date().0;
        let mut digests = Digests::new(self.writer.first_version(size), etag, checksum);
        digests.stamp = Some((size, self.mtime_ns));
        digests.is_watched = true;
        digests
    }

    /// Reads the key, which must have the ETag of an `If-Match`. The shard knows no ETags.
    pub async fn look(&self) -> S3Result<Seen> {
        let (session, client) = (self.session, &self.session.client);
        let mut has_caught_up = false;
        loop {
            let (found, unchanged) = client.observe(self.address.path()).await.in_s3()?;
            let is_free = found.is_none();
            let object = found.and_then(|found| Object::of_file(client, found));
            let is_wanted = self.expected.if_match.as_ref().is_none_or(|wanted| {
                object.as_ref().is_some_and(|it| it.matches(wanted) || it.is_saved_by(session))
            });
            match object {
                _ if is_wanted => return Ok(Seen { is_free, object, unchanged }),
                _ if !has_caught_up => session.catch_up().await?,
                Some(_) => return Err(s3_error!(PreconditionFailed)),
                None => return Err(session.missing(self.address).await),
            }
            has_caught_up = true;
        }
    }

    /// Waits until all the bytes are stored, so that little time passes between a look and a save.
    pub async fn finish(&mut self, attributes: &Attributes, digests: &Digests) -> S3Result<()> {
        self.writer.finish().await.in_s3()?;
        let mut digests = digests.clone();
        digests.crc = self.writer.crc32c().or(self.joined_crc);
        self.writer.set_xattrs(attributes.with(&digests)?);
        Ok(())
    }

    /// Saves in place of what was `seen`. Returns false if the caller must look again.
    pub async fn save(&mut self, seen: &Seen, race: &Race) -> S3Result<bool> {
        let Saving { session, address, at_most, .. } = *self;
        let mut premises = race.premises(seen.unchanged.clone());
        premises.extend_from_slice(&self.premises);
        self.writer.set_premises(session.while_awaited(premises));
        // Only an owner may choose the time.
        let user = session.client.user();
        let is_own = seen.object.as_ref().is_none_or(|it| it.access.is_owned_by(user));
        let (mut mode, mtime) = (None, is_own.then_some(SetTime::To(self.mtime_ns)));
        let onto = match &self.expected {
            Expected { if_match: Some(wanted), .. } => {
                let old = seen.object.as_ref().filter(|it| it.matches(wanted));
                let old = old.ok_or_else(|| s3_error!(PreconditionFailed))?;
                mode = Some(old.access.mode & at_most).filter(|it| *it != old.access.mode);
                Onto::Follow(old.version().expect("it is a file"))
            }
            Expected { if_none_match: Some(_), .. } => Onto::Nothing,
            _ if seen.is_free => Onto::Nothing,
            _ => Onto::Supersede { at_most },
        };
        self.writer.set_onto(onto).set_change(Change { mode, mtime, ..Change::default() });
        let (mut has_made_parents, mut reprieve) = (false, implied::Reprieve::default());
        let saving = async {
            for _ in 0..implied::MAX_TRIES {
                let Err(error) = self.writer.save().await else { return Ok(true) };
                if error.is(FsError::Exists) && !seen.is_free {
                    return Err(match seen.object {
                        Some(_) => s3_error!(PreconditionFailed),
                        None => conflict("The key is the name of something that is not an object."),
                    });
                } else if error.is(FsError::NotFound) && onto.version().is_none() {
                    has_made_parents = true;
                    directories::make_parents(session, address, &mut reprieve).await?;
                } else if [FsError::Exists, FsError::NotFound, FsError::Outdated]
                    .iter()
                    .any(|no| error.is(*no))
                {
                    break;
                } else {
                    return Err(translate(error));
                }
            }
            Ok(false)
        };
        if !seen.is_free
            && seen.object.is_none()
            && directories::prune_tree(&session.client, address.path()).await
        {
            return Ok(false);
        }
        let saved = saving.await;
        if reprieve.end().await || (saved.is_err() && has_made_parents) {
            directories::prune_parents(&session.client, address).await;
        }
        saved
    }
}
