//! The directories that S3 does not have.
//!
//! A put makes those that its key implies, and marks them. They go again with their last object, as prefixes do
//! in S3. A directory that was made in any other way, or that has been given permissions, attributes or a quota, stays.
//!
//! A directory is the object `KEY/` if that has been put, or while it is empty and not implied. An implied one is empty
//! for a moment before a put and after a delete. If it stays so, it gives way to an object of its name, or with its bucket.

use futures::future::BoxFuture;
use s3s::S3Result;
use tidewater_client::{
    AsPath, Client, Entry, Error, FsError, Listed, Quotas, XattrChange, Xattrs,
};
use tidewater_protocol::Access;
use tidewater_protocol::permissions::of_new_dir;

use crate::address::Address;
use crate::error::{InS3, conflict, translate};
use crate::object::Object;
use crate::premises::Observing;
use crate::session::Session;

const MARK: &str = "user.s3.directory";
const WAS_PUT: &str = "object";
/// In place of that, for a directory that no put has made.
const WAS_PUT_ONTO: &str = "object and directory";

/// The mark of a directory that a key has implied.
fn implied(Access { mode, uid, gid }: Access) -> String {
    format!("implied {mode:o} {uid}:{gid}")
}

fn has_mark(xattrs: &Xattrs, mark: &str) -> bool {
    xattrs.get(MARK.as_bytes()).is_some_and(|it| it == mark)
}

fn is_only_implied(xattrs: &Xattrs, access: Access) -> bool {
    has_mark(xattrs, &implied(access)) && xattrs.names().count() == 1
}

fn marking(mark: String) -> XattrChange {
    XattrChange { name: MARK.into(), value: Some(mark.into()), expect: None }
}

/// The directory as an object, if it is one. `is_empty` is asked only if that matters.
pub async fn object_if(
    client: &Client,
    dir: impl AsPath,
    is_empty: impl Future<Output = Result<bool, Error>>,
) -> Result<Option<Object>, Error> {
    let xattrs = client.xattrs(&dir).await?.value;
    if !has_mark(&xattrs, WAS_PUT) && !has_mark(&xattrs, WAS_PUT_ONTO) && !is_empty.await? {
        return Ok(None);
    }
    let stat = client.stat(dir).await?;
    let object = Object::of_directory(stat.access, stat.times.mtime_ns);
    Ok((!is_only_implied(&xattrs, stat.access)).then_some(object))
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
            let (above, _) = path.rsplit_once('/').expect("it is in a bucket");
            let mode = 0o777 & !session.umask;
            let access = of_new_dir(client.stat(above).await?.access, client.user(), mode);
            let mark = XattrChange { expect: Some(false), ..marking(implied(access)) };
            client
                .change_xattr(client.make_dir(path, mode).await?.value, None, mark)
                .await
                .map(drop)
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
        Ok(dir) => client.change_xattr(dir.value, None, marking(WAS_PUT.into())).await.map(drop),
        Err(error) if error.is(FsError::Exists) && exclusive => {
            return Err(s3s::s3_error!(PreconditionFailed));
        }
        Err(error) if error.is(FsError::Exists) => mark_as_put(client, path).await,
        Err(error) => Err(error),
    };
    match marked {
        Err(error) if error.is(FsError::NotFound) => Ok(false),
        Err(error) if error.is(FsError::NotDirectory) => Err(conflict("A file has that name.")),
        marked => marked.map(|()| true).in_s3(),
    }
}

async fn mark_as_put(client: &Client, path: &str) -> Result<(), Error> {
    let first = XattrChange { expect: Some(false), ..marking(WAS_PUT_ONTO.into()) };
    match client.change_xattr(path, None, first).await {
        Err(error) if error.is(FsError::Exists) => {}
        marked => return marked.map(drop),
    }
    if !has_mark(&client.xattrs(path).await?.value, WAS_PUT_ONTO) {
        client.change_xattr(path, None, marking(WAS_PUT.into())).await?;
    }
    Ok(())
}

/// Deletes the object `KEY/`. The objects below it stay, and imply it from then on.
pub async fn delete(client: &Client, path: &str) -> Result<(), Error> {
    client.catch_up().await?;
    let mark = client.xattrs(path).await;
    if let Ok(xattrs) = &mark
        && is_only_implied(&xattrs.value, client.stat(path).await?.access)
    {
        return prune(client, path).await.map(drop);
    }
    match client.remove_dir(path).await {
        Err(error) if error.is(FsError::NotEmpty) => {
            let xattrs = mark?.value;
            if has_mark(&xattrs, WAS_PUT_ONTO) {
                let unmarking = XattrChange { name: MARK.into(), value: None, expect: None };
                match client.change_xattr(path, None, unmarking).await {
                    Err(error) if !error.is(FsError::NoXattr) => return Err(error),
                    _ => {}
                }
            } else if has_mark(&xattrs, WAS_PUT) {
                let mark = marking(implied(client.stat(path).await?.access));
                client.change_xattr(path, None, mark).await?;
                // Its last object may have gone meanwhile.
                _ = prune(client, path).await;
            }
            Ok(())
        }
        removed => removed.map(drop),
    }
}

/// Removes a directory if it is implied and empty, and returns whether it did.
async fn prune(client: &Client, path: &str) -> Result<bool, Error> {
    let (found, same_directory) = client.observe(path).await?;
    let Some(Entry::Directory(dir)) = found.map(|it| it.value.entry) else {
        return Err(FsError::NotFound.into());
    };
    let xattrs = client.xattrs(dir).await?;
    // A removal that fails would hold up the directory's writers, which a read does not.
    let is_unused = is_only_implied(&xattrs.value, client.stat(dir).await?.access)
        && client.list_page(dir, None).await?.entries.is_empty()
        && !Quotas::of(client).room(dir).await?.quotas.contains(&dir);
    if !is_unused {
        return Ok(false);
    }
    let premises = vec![same_directory];
    match client.provided(premises).remove_dir(path).await {
        Err(Error::FsError(FsError::Outdated | FsError::NotEmpty, _)) => Ok(false),
        removed => removed.map(|_| true),
    }
}

/// Removes the implied directories above `address` that are empty. One that stays is no object, so an error does no harm.
pub async fn prune_parents(client: &Client, address: &Address) {
    for path in address.parents().rev() {
        if !matches!(
            prune(client, path).await,
            Ok(true) | Err(Error::FsError(FsError::NotFound, _))
        ) {
            return;
        }
    }
}

/// Removes the implied directory at `path` if only such are below it, and returns whether it did.
pub async fn prune_tree(client: &Client, path: &str) -> bool {
    prune_below(client, path).await && prune(client, path).await == Ok(true)
}

/// Empties the directory at `path` if only implied directories are below it. It stops at anything else.
pub fn prune_below<'a>(client: &'a Client, path: &'a str) -> BoxFuture<'a, bool> {
    Box::pin(async move {
        while let Ok(page) = client.list_page(path, None).await {
            for (name, listed) in &page.entries {
                if matches!(listed, Listed::File(_))
                    || !prune_tree(client, &format!("{path}/{name}")).await
                {
                    return false;
                }
            }
            if !page.more {
                return true;
            }
        }
        false
    })
}
