//! Knowing an SDK's retry of a call whose earlier try has succeeded.
//!
//! Each write leaves a [receipt](tidewater_protocol::receipts) with its directory. A retry looks for that in every directory
//! that has had its key's path, and does so after it has read the key: an earlier try that lands later makes the premise
//! of its write false. A retry that cannot tell changes nothing, and says that the outcome is unknown.
//!
//! A first try looks too, since a proxy may deliver it after its retry. Every write pays for that, so it searches only the last
//! few directories, goes by what its own region shows, and goes ahead if it finds nothing.

use std::cmp::Reverse;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use hyper::header::HeaderValue;
use s3s::crypto::{Checksum as _, Sha256};
use s3s::{S3Error, S3Result, s3_error};
use tidewater_client::{Client, DirId, Error, Listed, Name, Result, Time, User};
use tidewater_protocol::write::Receipt;

use crate::address::Address;
use crate::error::InS3;
use crate::object::Object;
use crate::session::Session;

/// With a shorter retention period, the receipt of an earlier try may have gone. A guess: an SDK waits a minute for each answer.
const SHORTEST_RETENTION: Duration = Duration::from_mins(10);

/// The most directories of one path that are searched. A guess: each is a read or two.
const MAX_SEARCHED: usize = 1024;

/// The same for a first try. A prefix gets a new directory whenever its last key has been deleted. A guess.
const MAX_SEARCHED_AT_FIRST: usize = 16;

/// How many of those are read at once. A guess.
const PARALLEL_READS: usize = 16;

/// The header is like `attempt=2; max=3`.
pub fn is_later_attempt(header: &HeaderValue) -> bool {
    let mut fields = header.to_str().unwrap_or_default().split(';');
    fields.any(|it| it.trim().strip_prefix("attempt=").is_some_and(|number| number != "1"))
}

/// Whether a retry that ends so may be refused only for what has changed since its earlier try succeeded.
pub fn is_refusal(error: &S3Error) -> bool {
    error.status_code().is_some_and(|it| it.is_client_error())
}

/// The receipt for what the `call`, or the upload of that id, does at `address`.
pub fn receipt(call: &str, address: &Address) -> Receipt {
    let named = [call, "\0", address.path()].concat();
    Receipt(*Sha256::checksum(named.as_bytes()).first_chunk().expect("a hash is longer than that"))
}

/// Where and when an earlier try has taken effect.
pub struct EarlierTry {
    dir: DirId,
    name: Name,
    time: Time,
}

impl EarlierTry {
    /// Another try of the same call that has left `receipt`, if there was one.
    pub async fn find(
        session: &Session,
        address: &Address,
        receipt: Option<Receipt>,
    ) -> S3Result<Option<EarlierTry>> {
        if session.is_retry {
            session.catch_up().await?;
        } else if receipt.is_none() || receipt != session.receipt(address) {
            return Ok(None);
        }
        let receipt = receipt.ok_or_else(unknown)?;
        // The user may be unable to list those directories, or to reach them by now.
        let root = session.client.as_user(User::ROOT);
        let has_gaps = root.map().retention < SHORTEST_RETENTION;
        let most = if session.is_retry { MAX_SEARCHED } else { MAX_SEARCHED_AT_FIRST };
        let mut search = Search { root, dirs: vec![DirId::ROOT], most, has_gaps };
        match search.run(address, session.client.user().uid, receipt).await.in_s3()? {
            None if search.has_gaps && session.is_retry => Err(unknown()),
            found => Ok(found),
        }
    }

    /// The object that it has saved, as `viewer` sees it, unless that has been purged.
    async fn object(&self, viewer: &Client) -> S3Result<Option<Object>> {
        let then = viewer.as_user(User::ROOT).at(self.time);
        let found = unless_no(then.lookup((self.dir, &self.name)).await).in_s3()?;
        Ok(found.and_then(|it| Object::of_file(viewer, it)))
    }

    /// Whether it is known to have saved an object with another ETag. A user who may not read that is not shown the true one.
    pub async fn has_saved_other(&self, session: &Session, etag: &str) -> S3Result<bool> {
        let object = self.object(&session.client.as_user(User::ROOT)).await?;
        Ok(object.is_some_and(|it| it.etag != etag))
    }
}

/// What an earlier try has saved at `address`, though it may have been replaced, removed or moved since.
pub async fn earlier_object(
    session: &Session,
    address: &Address,
    receipt: Option<Receipt>,
) -> S3Result<Option<Object>> {
    match EarlierTry::find(session, address, receipt).await? {
        Some(earlier) => earlier.object(&session.client).await?.ok_or_else(unknown).map(Some),
        None => Ok(None),
    }
}

/// Whether an earlier try of the session's call has changed `address`.
pub async fn has_applied(session: &Session, address: &Address) -> S3Result<bool> {
    Ok(EarlierTry::find(session, address, session.receipt(address)).await?.is_some())
}

struct Search {
    root: Client,
    /// The directories that have, or have had, the path so far.
    dirs: Vec<DirId>,
    most: usize,
    has_gaps: bool,
}

impl Search {
    async fn run(
        &mut self,
        address: &Address,
        uid: u32,
        receipt: Receipt,
    ) -> Result<Option<EarlierTry>> {
        let names = address.entry_path().split('/').skip(1).map(Name::new);
        let mut names = names.collect::<Result<Vec<_>, _>>()?;
        let name = names.pop().expect("a path begins with its bucket");
        for above in &names {
            self.descend(above).await?;
        }
        let mut found = self.ask(Some(&name), uid, receipt).await?;
        // The put or delete of `dir/` may have changed only its mark.
        if found.is_none() && address.is_directory() {
            self.descend(&name).await?;
            found = self.ask(None, uid, receipt).await?;
        }
        Ok(found.map(|(dir, time)| EarlierTry { dir, name, time }))
    }

    async fn descend(&mut self, name: &Name) -> Result<()> {
        let root = &self.root;
        // The present is read first, so what leaves meanwhile is found by one of the two reads.
        let read = |dir: DirId| async move {
            let present = unless_no(root.lookup((dir, name)).await)?;
            let mut all = root.departures((dir, name)).await?;
            all.extend(present.map(|it| (Time::MAX, Listed::from(&it.value))));
            Ok::<_, Error>(all)
        };
        let reads = stream::iter(std::mem::take(&mut self.dirs)).map(read).buffered(PARALLEL_READS);
        let mut all: Vec<_> = reads.try_concat().await?;
        all.sort_by_key(|(until, _)| Reverse(*until));
        for (_, listed) in all {
            match listed {
                Listed::Directory(dir) if self.dirs.contains(&dir) => {}
                Listed::Directory(dir) if self.dirs.len() < self.most => self.dirs.push(dir),
                Listed::Directory(_) => self.has_gaps = true,
                Listed::File(_) => {}
            }
        }
        Ok(())
    }

    async fn ask(
        &self,
        name: Option<&Name>,
        uid: u32,
        receipt: Receipt,
    ) -> Result<Option<(DirId, Time)>> {
        let ask = |dir: DirId| async move {
            let applied = unless_no(self.root.find_receipt(dir, name, uid, receipt).await)?;
            Ok::<_, Error>(applied.flatten().map(|time| (dir, time)))
        };
        let mut answers = stream::iter(self.dirs.clone()).map(ask).buffered(PARALLEL_READS);
        while let Some(answer) = answers.try_next().await? {
            if answer.is_some() {
                return Ok(answer);
            }
        }
        Ok(None)
    }
}

fn unless_no<T>(answer: Result<T>) -> Result<Option<T>> {
    match answer {
        Err(Error::FsError(..)) => Ok(None),
        answer => answer.map(Some),
    }
}

fn unknown() -> S3Error {
    s3_error!(InternalError, "An earlier try may have taken effect, so this one changed nothing.")
}
