//! The directories that S3 does not have.
//!
//! A put makes those that its key implies, and marks them. They go again with their last object, as prefixes do
//! in S3. A directory that was made in any other way, or whose permissions somebody has changed, stays.
//!
//! A directory is the object `KEY/` if that has been put, or while it is empty. So whatever keeps a bucket from
//! being deleted can be listed, and a listing never searches far for its next key.

use s3s::S3Result;
use tidewater_client::{AsPath, Client, Error, FsError, XattrChange};
use tidewater_protocol::Access;

use crate::address::Address;
use crate::error::{InS3, conflict, translate};
use crate::object::Object;
use crate::session::Session;

const MARK: &str = "user.s3.directory";
const WAS_PUT: &str = "object";

/// The mark of a directory that a key has implied.
fn implied(Access { mode, uid, gid }: Access) -> String {
    format!("implied {mode:o} {uid}:{gid}")
}

async fn has_mark(client: &Client, dir: impl AsPath, mark: &str) -> Result<bool, Error> {
    let xattrs = client.xattrs(dir).await?.value;
    Ok(xattrs.get(MARK.as_bytes()).is_some_and(|it| it == mark))
}

async fn set_mark(client: &Client, dir: impl AsPath, mark: Option<String>) -> Result<(), Error> {
    let change = XattrChange { name: MARK.into(), value: mark.map(Into::into), expect: None };
    client.change_xattr(dir, None, change).await.map(drop)
}

/// The directory as an object, if it is one. `is_empty` is asked only if that matters.
pub async fn object_if(
    client: &Client,
    dir: impl AsPath,
    is_empty: impl Future<Output = Result<bool, Error>>,
) -> Result<Option<Object>, Error> {
    if !has_mark(client, &dir, WAS_PUT).await? && !is_empty.await? {
        return Ok(None);
    }
    let stat = client.stat(dir).await?;
    Ok(Some(Object::of_directory(stat.access, stat.times.mtime_ns)))
}

pub async fn as_object(client: &Client, path: &str) -> S3Result<Option<Object>> {
    let is_empty = async { Ok(client.list_page(path, None).await?.entries.is_empty()) };
    Ok(object_if(client, path, is_empty).await.if_found()?.flatten())
}

/// Makes the missing directories above `address`. If another request prunes one meanwhile, some stay missing.
pub async fn make_parents(session: &Session, address: &Address) -> S3Result<()> {
    let client = &session.client;
    session.catch_up().await?;
    session.require_bucket(address).await?;
    for path in address.parents() {
        if client.lookup(path).await.if_found()?.is_some() {
            continue;
        }
        let made = async {
            let dir = client.make_dir(path, 0o777 & !session.umask).await?.value;
            set_mark(client, dir, Some(implied(client.stat(dir).await?.access))).await
        };
        match made.await {
            Ok(()) | Err(Error::FsError(FsError::Exists | FsError::NotFound, _)) => {}
            Err(error) => return Err(translate(error)),
        }
    }
    Ok(())
}

/// Puts the object `KEY/`, and returns false if its parent is missing. With `exclusive`, the directory must be new.
pub async fn put(session: &Session, address: &Address, exclusive: bool) -> S3Result<bool> {
    let (client, path) = (&session.client, address.path());
    let marked = match client.make_dir(path, 0o777 & !session.umask).await {
        Err(error) if error.is(FsError::Exists) && exclusive => {
            return Err(s3s::s3_error!(PreconditionFailed));
        }
        Err(error) if !error.is(FsError::Exists) => Err(error),
        _ => set_mark(client, path, Some(WAS_PUT.into())).await,
    };
    match marked {
        Err(error) if error.is(FsError::NotFound) => Ok(false),
        Err(error) if error.is(FsError::NotDirectory) => Err(conflict("A file has that name.")),
        marked => marked.map(|()| true).in_s3(),
    }
}

/// Deletes the object `KEY/`. The objects below it stay, and imply it from then on.
pub async fn delete(client: &Client, path: &str) -> Result<(), Error> {
    match client.remove_dir(path).await {
        Err(error) if error.is(FsError::NotEmpty) => match has_mark(client, path, WAS_PUT).await? {
            true => set_mark(client, path, Some(implied(client.stat(path).await?.access))).await,
            false => Ok(()),
        },
        removed => removed.map(drop),
    }
}

/// Removes the implied directories above `address` that have become empty. One that cannot be removed is listed
/// as an object from then on, so an error does no harm.
pub async fn prune_parents(client: &Client, address: &Address) {
    for path in address.parents().rev() {
        let prune = async {
            let is_implied =
                has_mark(client, path, &implied(client.stat(path).await?.access)).await?;
            // A removal that fails would hold up the directory's writers, which a read does not.
            let is_unused = is_implied && client.list_page(path, None).await?.entries.is_empty();
            Ok::<_, Error>(is_unused && client.remove_dir(path).await.is_ok())
        };
        if prune.await != Ok(true) {
            return;
        }
    }
}
