//! Writing an object. Nothing is changed before all its bytes are stored and verified, and then one save puts them
//! under the key, with their attributes, if the shard finds the caller's condition true.

use s3s::dto::ETagCondition;
use s3s::{S3Result, s3_error};
use tidewater_client::{Change, FsError, Kind, Onto, Version, Writer, Xattrs, bits_for_copy};

use crate::address::Address;
use crate::directories;
use crate::error::{InS3, conflict, translate, unsupported};
use crate::object::Object;
use crate::session::Session;

/// How often the directories above a key are made, while deletes of its neighbours keep pruning them. A guess.
pub const MAX_TRIES: usize = 8;

/// What a write expects of its key.
#[derive(Default)]
pub struct Expected {
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
}

/// An object that is being written.
pub struct Saving<'a> {
    session: &'a Session,
    address: &'a Address,
    pub writer: Writer,
}

impl<'a> Saving<'a> {
    /// A copy of a file of `source_mode` is never open to more users than that.
    pub async fn begin(
        session: &'a Session,
        address: &'a Address,
        expected: Expected,
        source_mode: Option<u16>,
    ) -> S3Result<Saving<'a>> {
        if address.is_directory() {
            return Err(conflict("A key that ends in a slash is a directory, and holds no bytes."));
        }
        let at_most = source_mode.map_or(0o7777, bits_for_copy);
        let mut narrowed = None;
        let onto = match (expected.if_match, expected.if_none_match) {
            (None, None) => Onto::Supersede { at_most },
            (None, Some(ETagCondition::Any)) => Onto::Nothing,
            (Some(wanted), None) => {
                let (version, mode) = matching_version(session, address, &wanted).await?;
                narrowed = Some(mode & at_most).filter(|it| *it != mode);
                Onto::Follow(version)
            }
            _ => {
                return Err(unsupported(
                    "If-None-Match with an ETag, or with If-Match, on a write",
                ));
            }
        };
        let mut writer = match session.client.writer(address.path(), onto).await {
            // The directories are made only once the bytes are there. Until then any name will do.
            Err(error) if error.is(FsError::NotFound) => {
                let stand_in =
                    session.client.writer(format!("{}_", address.bucket_path()), onto).await;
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
        writer.set_continues_overwrite(true);
        writer.set_change(Change { mode: narrowed, ..Change::default() });
        Ok(Saving { session, address, writer })
    }

    /// The version that it will be, as far as digests need to know.
    pub fn version(&self, size: u64) -> Version {
        Version::first(self.writer.id(), size)
    }

    pub async fn save(mut self, xattrs: Xattrs) -> S3Result<()> {
        let Saving { session, address, .. } = self;
        self.writer.set_xattrs(xattrs).finish().await.in_s3()?;
        let follows = matches!(self.writer.onto(), Onto::Follow(_));
        for _ in 0..MAX_TRIES {
            let Err(error) = self.writer.save().await else { return Ok(()) };
            if error.is(FsError::Exists) && is_taken_by_non_file(session, address).await? {
                return Err(conflict("The key is the name of something that is not an object."));
            } else if error.is(FsError::Exists) || error.is(FsError::Outdated) {
                return Err(s3_error!(PreconditionFailed));
            } else if !error.is(FsError::NotFound) {
                return Err(translate(error));
            } else if follows {
                return Err(session.missing(address).await);
            }
            directories::make_parents(session, address).await?;
        }
        Err(s3_error!(SlowDown))
    }
}

/// The shard knows no ETags. It is told the version that has the wanted one, and saves only on top of that.
/// Its mode comes with it.
async fn matching_version(
    session: &Session,
    address: &Address,
    wanted: &ETagCondition,
) -> S3Result<(Version, u16)> {
    session.catch_up().await?;
    let Some(object) = Object::find(&session.client, address).await? else {
        return Err(session.missing(address).await);
    };
    let version = object.version().filter(|_| object.matches(wanted));
    Ok((version.ok_or_else(|| s3_error!(PreconditionFailed))?, object.access.mode))
}

/// Whether the key is taken by something other than a regular file. What a save met there may have gone since.
async fn is_taken_by_non_file(session: &Session, address: &Address) -> S3Result<bool> {
    let there = session.client.lstat(address.path()).await.if_found()?;
    Ok(there.is_some_and(|it| it.kind != Kind::File))
}
