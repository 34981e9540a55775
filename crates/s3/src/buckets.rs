//! Buckets, which are the directories in `/`.

use futures::{StreamExt, TryStreamExt, stream};
use s3s::dto::{Bucket, ListBucketsInput, ListBucketsOutput};
use s3s::{S3Result, s3_error};
use tidewater_client::{FsError, Kind, Listed};
use tidewater_protocol::Access;

use crate::address::{Address, is_bucket_name};
use crate::directories;
use crate::error::InS3;
use crate::object::timestamp;
use crate::race::Race;
use crate::retries;
use crate::session::{Session, owner};

/// How many buckets' attributes are read at a time. A guess.
const PARALLEL_STATS: usize = 32;

pub async fn create(session: &Session, bucket: &str) -> S3Result<()> {
    // A directory of any name can be used, but many clients take only S3's names.
    if !s3s::path::check_bucket_name(bucket) {
        return Err(s3_error!(InvalidBucketName));
    }
    let (client, path) = (&session.client, format!("/{bucket}"));
    let (address, mut race) = (Address::of_bucket(bucket)?, Race::new(session));
    let made = loop {
        session.catch_up().await?;
        let (None, still_free) = client.observe(&path).await.in_s3()? else {
            break Err(FsError::Exists.into());
        };
        if retries::has_applied(session, &address).await? {
            return Ok(());
        }
        match session.writing(&address, [still_free]).make_dir(&path, 0o777 & !session.umask).await
        {
            Err(error) if error.is(FsError::Outdated) => race.lost().await?,
            made => break made,
        }
    };
    match made {
        Err(error) if error.is(FsError::Exists) => {
            let stat = client.lstat(&path).await.in_s3()?;
            // As in S3's first region. Some clients create their bucket before each upload.
            match stat.kind == Kind::Directory && stat.access.allows(client.user(), Access::WRITE) {
                true => Ok(()),
                false => Err(s3_error!(BucketAlreadyExists)),
            }
        }
        made => made.map(drop).in_s3(),
    }
}

pub async fn delete(session: &Session, bucket: &str) -> S3Result<()> {
    let address = Address::of_bucket(bucket)?;
    let mut race = Race::new(session);
    session.catch_up().await?;
    loop {
        let (found, same) = session.client.observe(address.entry_path()).await.in_s3()?;
        if retries::has_applied(session, &address).await? {
            return Ok(());
        }
        found.ok_or_else(|| s3_error!(NoSuchBucket))?;
        session.require_bucket(&address).await?;
        directories::prune_below(&session.client, address.entry_path()).await;
        match session.writing(&address, [same]).remove_dir(address.path()).await {
            Err(error) if error.is(FsError::Outdated) => race.lost().await?,
            Err(error) if error.is(FsError::NotEmpty) => return Err(s3_error!(BucketNotEmpty)),
            removed => return removed.if_found()?.map(drop).ok_or_else(|| s3_error!(NoSuchBucket)),
        }
    }
}

/// Succeeds if the bucket is there, and the user may enter it.
pub async fn head(session: &Session, bucket: &str) -> S3Result<()> {
    let dir = session.require_bucket(&Address::of_bucket(bucket)?).await?;
    let access = session.client.stat(dir).await.in_s3()?.access;
    access
        .allows(session.client.user(), Access::SEARCH)
        .then_some(())
        .ok_or_else(|| s3_error!(AccessDenied))
}

/// The buckets that the user may enter.
pub async fn list(session: &Session, input: ListBucketsInput) -> S3Result<ListBucketsOutput> {
    let client = &session.client;
    let (prefix, after) = (input.prefix.as_deref().unwrap_or_default(), input.continuation_token);
    let entries = client.list("/").await.in_s3()?.entries.into_iter();
    let dirs = entries.filter_map(|(name, listed)| {
        let (name, Listed::Directory(dir)) = (str::from_utf8(name.as_bytes()).ok()?, listed) else {
            return None;
        };
        let is_wanted =
            is_bucket_name(name) && name.starts_with(prefix) && Some(name) > after.as_deref();
        is_wanted.then(|| (name.to_owned(), dir))
    });
    let buckets = stream::iter(dirs.collect::<Vec<_>>()).map(|(name, dir)| async move {
        let stat = client.stat(dir).await.if_found()?;
        S3Result::<_>::Ok(stat.filter(|it| it.access.allows(client.user(), Access::SEARCH)).map(
            |stat| Bucket {
                name: Some(name),
                creation_date: Some(timestamp(stat.times.mtime_ns)),
                bucket_region: None,
            },
        ))
    });
    let buckets: Vec<_> = buckets.buffered(PARALLEL_STATS).try_collect().await?;
    let mut buckets: Vec<_> = buckets.into_iter().flatten().collect();
    let limit = input.max_buckets.map_or(usize::MAX, |it| it.max(1) as usize);
    let continuation_token = buckets.get(limit).and_then(|_| buckets[limit - 1].name.clone());
    buckets.truncate(limit);
    let owner = Some(owner(client.user().uid));
    Ok(ListBucketsOutput {
        buckets: Some(buckets),
        continuation_token,
        owner,
        prefix: input.prefix,
    })
}
