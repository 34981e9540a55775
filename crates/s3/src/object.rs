//! What is an object: a regular file, or a directory that `directories` says is one.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use hyper::header::ETAG;
use s3s::dto::{ETag, ETagCondition, Timestamp};
use s3s::{S3Result, s3_error};
use tidewater_client::{Client, Excerpt, Found, Kind, Timed, Version};
use tidewater_protocol::{Access, Entry, File};

use crate::address::Address;
use crate::attributes::{Attributes, Copied, Digests};
use crate::checksum::Checksum;
use crate::directories;
use crate::error::InS3;
use crate::put::hash;
use crate::session::Session;

/// The MD5 of no bytes.
pub const EMPTY_ETAG: &str = "d41d8cd98f00b204e9800998ecf8427e";

/// An object whose metadata is [in doubt](Digests::md5_in_doubt) is read for each request, if it is no longer than this.
/// The AWS tools upload in parts from 8 MiB on, and an ETag of parts cannot be confirmed.
const MAX_CONFIRMED_BYTES: u64 = 16 << 20;

#[derive(Clone)]
pub struct Object {
    /// Its entry, unless it is a directory.
    pub found: Option<Timed<Found>>,
    pub size: u64,
    pub access: Access,
    pub modified: Timestamp,
    pub etag: String,
    pub checksum: Option<Checksum>,
    /// The multipart upload that made it.
    pub upload: Option<String>,
}

impl Object {
    /// The object at `address`, if there is one.
    pub async fn find(client: &Client, address: &Address) -> S3Result<Option<Object>> {
        if address.is_directory() {
            return directories::as_object(client, address.path()).await;
        }
        let found = client.lookup(address.path()).await.if_found()?;
        Ok(found.and_then(|found| Object::of_file(client, found)))
    }

    /// The object at `address`, which the user must be allowed to read.
    pub async fn open(session: &Session, address: &Address) -> S3Result<Object> {
        match Object::find(&session.client, address).await? {
            Some(object) if object.access.allows(session.client.user(), Access::READ) => Ok(object),
            Some(_) => Err(s3_error!(AccessDenied)),
            None => Err(session.missing(address).await),
        }
    }

    pub fn of_file(client: &Client, found: Timed<Found>) -> Option<Object> {
        let Entry::File(file) = &found.value.entry else { return None };
        // A hash would let a user test guesses at bytes that they may not read, or at their id.
        let Digests { etag, checksum, upload, .. } =
            match file.access.allows(client.user(), Access::READ) {
                true => Digests::of_file(file.version(), &file.xattrs),
                false => {
                    let id = file.id.masked(file.inode().number());
                    Digests::unknown(Version { id, fork: None, ..file.version() })
                }
            };
        let (size, access, modified) = (file.size(), file.access, timestamp(file.times.mtime_ns));
        (file.contents.kind() == Kind::File).then(|| Object {
            found: Some(found),
            size,
            access,
            modified,
            etag,
            checksum,
            upload,
        })
    }

    pub fn of_directory(access: Access, mtime_ns: i64) -> Object {
        let (modified, etag) = (timestamp(mtime_ns), EMPTY_ETAG.into());
        Object { found: None, size: 0, access, modified, etag, checksum: None, upload: None }
    }

    pub fn file(&self) -> Option<&File> {
        if let Entry::File(file) = &self.found.as_ref()?.value.entry { Some(file) } else { None }
    }

    pub fn version(&self) -> Option<Version> {
        self.file().map(File::version)
    }

    /// A range of its bytes, unless it is a directory.
    pub fn excerpt(&self, range: Range<u64>) -> Option<Excerpt> {
        self.found.clone().map(|found| Excerpt { found, range, shows_id: false })
    }

    pub async fn attributes(&self, session: &Session) -> S3Result<Attributes> {
        let attributes = self.file().map(Attributes::of_file).unwrap_or_default();
        if let Some(crc) = self.file().and_then(Digests::crc_in_doubt)
            && !attributes.is_empty()
            && let Some(own) =
                session.client.crc32c(self.excerpt(0..self.size).as_slice()).await.in_s3()?
            && own != crc
        {
            return Ok(Attributes::default());
        }
        if let Some(md5) = self.file().and_then(Digests::md5_in_doubt)
            && !attributes.is_empty()
            && self.size <= MAX_CONFIRMED_BYTES
            && hash(session, self, 0..self.size, None).await?.0 != md5
        {
            return Ok(Attributes::default());
        }
        Ok(attributes)
    }

    /// Whether an earlier try of the session's own call has saved it.
    pub fn is_saved_by(&self, session: &Session) -> bool {
        let digests = self.file().map(|file| Digests::of_file(file.version(), &file.xattrs));
        session.invocation.is_some()
            && digests.is_some_and(|it| it.invocation == session.invocation)
    }

    /// For a part of an upload, the mode of the file that it was copied from.
    pub fn source_mode(&self) -> Option<u16> {
        self.file().and_then(|file| Digests::of_file(file.version(), &file.xattrs).source_mode)
    }

    /// For a part that only names bytes, which those are.
    pub fn copied(&self) -> Option<Copied> {
        self.file().and_then(|file| Digests::of_file(file.version(), &file.xattrs).copied)
    }

    pub fn e_tag(&self) -> Option<ETag> {
        Some(ETag::Strong(self.etag.clone()))
    }

    pub fn matches(&self, condition: &ETagCondition) -> bool {
        // `s3s` takes a list for one ETag, and strips only its outer quotes. Ours have no commas.
        let is_own = |one: &str| one.trim().trim_start_matches("W/").trim_matches('"') == self.etag;
        condition.as_etag().is_none_or(|list| list.value().split(',').any(is_own))
    }
}

/// S3 has whole seconds, and its clients know of no date before 1970.
pub fn timestamp(ns_since_1970: i64) -> Timestamp {
    let seconds = ns_since_1970.max(0) as u64 / 1_000_000_000;
    (SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)).into()
}

/// The conditions of a read.
pub struct Conditions {
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
    pub if_modified_since: Option<Timestamp>,
    pub if_unmodified_since: Option<Timestamp>,
}

impl Conditions {
    /// As in HTTP, a condition on the ETag overrides its counterpart on the date.
    pub fn check(&self, object: &Object) -> S3Result<()> {
        let is_expected = match &self.if_match {
            Some(condition) => object.matches(condition),
            None => self.if_unmodified_since.as_ref().is_none_or(|it| object.modified <= *it),
        };
        let is_known = match &self.if_none_match {
            Some(condition) => object.matches(condition),
            None => self.if_modified_since.as_ref().is_some_and(|it| object.modified <= *it),
        };
        if !is_expected {
            return Err(s3_error!(PreconditionFailed));
        }
        if is_known {
            let mut error = s3_error!(NotModified, "Not Modified");
            let etag = object.e_tag().and_then(|etag| etag.to_http_header().ok());
            error.set_headers(etag.map(|etag| (ETAG, etag)).into_iter().collect());
            return Err(error);
        }
        Ok(())
    }
}
