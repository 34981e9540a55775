//! The directories that S3 does not have.
//!
//! A put makes those that its key implies, and marks them. They go again with their last object, as prefixes do
//! in S3. A directory that was made in any other way, or that has been given permissions, attributes or a quota, stays.
//!
//! A directory is the object `KEY/` if that has been put, or while it is empty and not implied. An implied one is empty
//! for a moment before a put and after a delete. If it stays so, it gives way to an object of its name, or with its bucket.

use futures::future::BoxFuture;
use s3s::{S3Result, s3_error};
use tidewater_client::implied::{self, MARK, Reprieve, is_only_implied};
use tidewater_client::{
    AsPath, Client, DirId, Entry, Error, FsError, Listed, Premise, Quotas, WriteOptions,
    XattrChange, Xattrs,
};
use tidewater_protocol::Access;
use tidewater_protocol::permissions::check_xattr_change;

use crate::address::{Address, MAX_KEY_BYTES};
use crate::error::{InS3, conflict, translate};
use crate::object::Object;
use crate::race::Race;
use crate::retries;
use crate::session::Session;

const WAS_PUT: &str = "object";
/// In place of that, for a directory that no put has made.
const WAS_PUT_ONTO: &str = "object and directory";

fn has_mark(xattrs: &Xattrs, mark: &str) -> bool {
    xattrs.get(MARK.as_bytes()).is_some_and(|it| it == mark)
}

fn was_put(xattrs: &Xattrs) -> bool {
    has_mark(xattrs, WAS_PUT) || has_mark(xattrs, WAS_PUT_ONTO)
}

/// A directory as the gateway has read it.
struct Seen {
    id: DirId,
    xattrs: Xattrs,
    access: Access,
    /// That its path still leads to it, and that its attributes are still those.
    premises: [Premise; 2],
}

impl Seen {
    async fn at(client: &Client, path: &str) -> Result<Seen, Error> {
        let (found, same) = client.observe(path).await?;
        let Entry::Directory(id) = found.ok_or(FsError::NotFound)?.value.entry else {
            return Err(FsError::NotDirectory.into());
        };
        let xattrs = client.xattrs(id).await?;
        let premises = [same, Premise::untouched(id, xattrs.time)];
        Ok(Seen { id, xattrs: xattrs.value, access: client.stat(id).await?.access, premises })
    }

    fn is_marked(&self) -> bool {
        self.xattrs.get(MARK.as_bytes()).is_some()
    }

    async fn is_empty(&self, client: &Client) -> Result<bool, Error> {
        Ok(client.list_page(self.id, None).await?.entries.is_empty())
    }

    async fn set_mark(
        &self,
        session: &Session,
        address: &Address,
        mark: Option<String>,
    ) -> Result<(), Error> {
        let change = XattrChange {
            name: MARK.into(),
            value: mark.map(Into::into),
            expect: Some(self.is_marked()),
        };
        session
            .writing(address, self.premises.clone())
            .change_xattr(self.id, None, change)
            .await
            .map(drop)
    }
}

/// Whether another write has come between reading a directory and changing it.
fn is_overtaken(error: &Error) -> bool {
    [FsError::Outdated, FsError::Exists, FsError::NoXattr].iter().any(|no| error.is(*no))
}

/// The directory as an object, if it is one. `is_empty` is asked only if that matters.
pub async fn object_if(
    client: &Client,
    dir: impl AsPath,
    is_empty: impl Future<Output = Result<bool, Error>>,
) -> Result<Option<Object>, Error> {
    let xattrs = client.xattrs(&dir).await?.value;
    if !was_put(&xattrs) && !is_empty.await? {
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

/// Whether no key begins with the directory's: it is implied, and so is all below it. What the user may not read, or lies beyond
/// that `depth` or a first page, counts as a key.
pub fn is_hollow(client: &Client, dir: DirId, depth: usize) -> BoxFuture<'_, Result<bool, Error>> {
    let searching = async move {
        let xattrs = client.xattrs(dir).await?.value;
        if depth == 0 || xattrs.get(MARK.as_bytes()).is_none() || was_put(&xattrs) {
            return Ok(false);
        }
        let page = client.list_page(dir, None).await?;
        if page.more || page.entries.iter().any(|it| matches!(it.1, Listed::File(_))) {
            return Ok(false);
        }
        for (_, listed) in page.entries {
            if let Listed::Directory(inner) = listed
                && !is_hollow(client, inner, depth - 1).await?
            {
                return Ok(false);
            }
        }
        Ok(is_only_implied(&xattrs, client.stat(dir).await?.access))
    };
    Box::pin(async move {
        match searching.await {
            Err(Error::FsError(FsError::AccessDenied, _)) => Ok(false),
            answer => answer,
        }
    })
}

/// Makes the missing directories above `address`. If another request prunes one meanwhile, some stay missing.
pub async fn make_parents(
    session: &Session,
    address: &Address,
    reprieve: &mut Reprieve,
) -> S3Result<()> {
    let client = &session.client;
    session.catch_up().await?;
    session.require_bucket(address).await?;
    reprieve.missed(client, address.entry_path()).await;
    for path in address.parents() {
        if client.lookup(path).await.if_found()?.is_none() {
            implied::make_dir(client, path, 0o777 & !session.umask).await.in_s3()?;
        }
    }
    Ok(())
}

/// Puts the object `KEY/`. With `exclusive`, there must be no such object yet.
pub async fn put(session: &Session, address: &Address, exclusive: bool) -> S3Result<()> {
    let mut reprieve = Reprieve::default();
    let put = put_with(session, address, exclusive, &mut reprieve).await;
    if reprieve.end().await {
        prune_parents(&session.client, address).await;
    }
    put
}

async fn put_with(
    session: &Session,
    address: &Address,
    exclusive: bool,
    reprieve: &mut Reprieve,
) -> S3Result<()> {
    let mut race = Race::new(session);
    loop {
        let put = match look(&session.client, address.entry_path()).await {
            _ if retries::has_applied(session, address).await? => return Ok(()),
            Ok(Found::Free(still_free)) => make(session, address, still_free).await.map(|()| true),
            Ok(Found::Directory(seen)) => put_onto(session, address, &seen, exclusive).await,
            Err(error) => Err(error),
        };
        match put {
            Ok(true) => return Ok(()),
            Ok(false) => return Err(s3_error!(PreconditionFailed)),
            Err(error) if error.is(FsError::NotFound) => {
                make_parents(session, address, reprieve).await?
            }
            Err(error) if error.is(FsError::NotDirectory) => {
                return Err(conflict("A file has that name."));
            }
            Err(error) if is_overtaken(&error) => {}
            Err(error) => return Err(translate(error)),
        }
        race.lost().await?;
    }
}

/// What a put of `KEY/` finds at its path.
enum Found {
    /// Nothing, with the premise that this stays so.
    Free(Premise),
    Directory(Box<Seen>),
}

async fn look(client: &Client, path: &str) -> Result<Found, Error> {
    if let (None, still_free) = client.observe(path).await? {
        return Ok(Found::Free(still_free));
    }
    client.catch_up().await?;
    Ok(Found::Directory(Seen::at(client, path).await?.into()))
}

async fn make(session: &Session, address: &Address, still_free: Premise) -> Result<(), Error> {
    let mark = XattrChange { name: MARK.into(), value: Some(WAS_PUT.into()), expect: None };
    let (path, mode) = (address.entry_path(), 0o777 & !session.umask);
    session.writing(address, [still_free]).make_dir_with(path, mode, mark).await
}

/// Returns false if it is `exclusive`, and the object is there.
async fn put_onto(
    session: &Session,
    address: &Address,
    seen: &Seen,
    exclusive: bool,
) -> Result<bool, Error> {
    let client = &session.client;
    if exclusive && object_if(client, seen.id, seen.is_empty(client)).await?.is_some() {
        return Ok(false);
    } else if was_put(&seen.xattrs) {
        check_xattr_change(seen.access, client.user(), true)?;
        return Ok(!exclusive);
    }
    let mark = if seen.is_marked() { WAS_PUT } else { WAS_PUT_ONTO };
    seen.set_mark(session, address, Some(mark.into())).await.map(|()| true)
}

/// Deletes the object `KEY/`, and returns whether the directory was there. The objects below it stay, and imply it from then on.
pub async fn delete(session: &Session, address: &Address) -> S3Result<bool> {
    let mut race = Race::new(session);
    session.catch_up().await?;
    loop {
        let deleted = match Seen::at(&session.client, address.entry_path()).await {
            Ok(seen) if is_only_implied(&seen.xattrs, seen.access) => {
                prune(&session.client, address.entry_path()).await.map(drop)
            }
            Ok(_) if retries::has_applied(session, address).await? => Ok(()),
            Ok(seen) => delete_once(session, address, &seen).await,
            Err(error) => Err(error),
        };
        match deleted {
            Err(error) if is_overtaken(&error) => race.lost().await?,
            deleted => return Ok(deleted.if_found()?.is_some()),
        }
    }
}

async fn delete_once(session: &Session, address: &Address, seen: &Seen) -> Result<(), Error> {
    let (client, path) = (&session.client, address.entry_path());
    match session.writing(address, seen.premises.clone()).remove_dir(path).await {
        Err(error) if error.is(FsError::NotEmpty) => {
            if has_mark(&seen.xattrs, WAS_PUT_ONTO) {
                seen.set_mark(session, address, None).await?;
            } else if has_mark(&seen.xattrs, WAS_PUT) {
                seen.set_mark(session, address, Some(implied::mark(seen.access))).await?;
                // Its last object may have gone meanwhile.
                _ = prune(client, path).await;
            }
            Ok(())
        }
        removed => removed.map(drop),
    }
}

/// Removes a directory if it is implied and empty, and returns whether it did. Its shard checks that it still is.
async fn prune(client: &Client, path: &str) -> Result<bool, Error> {
    let seen = Seen::at(client, path).await?;
    // A removal that fails would hold up the directory's writers, which a read does not.
    let is_unused = is_only_implied(&seen.xattrs, seen.access)
        && seen.is_empty(client).await?
        && !Quotas::of(client).room(seen.id).await?.quotas.contains(&seen.id)
        && !Reprieve::covers(client, path).await;
    if !is_unused {
        return Ok(false);
    }
    let premises = seen.premises.into_iter().chain([Premise::no_quota(seen.id)]);
    match client.with(WriteOptions::provided(premises)).remove_dir(path).await {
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
pub async fn prune_below(client: &Client, top: &str) -> bool {
    // Each directory is met twice: to be listed, and when what that found has gone. A tree can be too deep to recurse into.
    let mut left = vec![(top.to_owned(), false)];
    while let Some((path, is_emptied)) = left.pop() {
        if is_emptied {
            if path != top && prune(client, &path).await != Ok(true) {
                return false;
            }
            continue;
        }
        let Ok(page) = client.list_page(path.as_str(), None).await else { return false };
        // No put has implied a directory that is deeper than a key can be.
        let is_too_deep = path.len() - top.len() > MAX_KEY_BYTES;
        if is_too_deep || page.entries.iter().any(|it| matches!(it.1, Listed::File(_))) {
            return false;
        }
        left.push((path.clone(), !page.more));
        left.extend(page.entries.iter().map(|(name, _)| (format!("{path}/{name}"), false)));
    }
    true
}
