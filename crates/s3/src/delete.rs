//! `DeleteObject` and `DeleteObjects`. As in S3, deleting what is not there succeeds.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use s3s::dto::{
    self, Delete, DeleteObjectInput, DeleteObjectOutput, DeleteObjectsOutput, DeletedObject,
    ObjectIdentifier,
};
use s3s::{S3Result, s3_error};
use tidewater_client::FsError;

use crate::address::Address;
use crate::directories;
use crate::error::{InS3, unsupported};
use crate::list::echo;
use crate::object::Object;
use crate::race::Race;
use crate::retries;
use crate::session::Session;

/// S3's limit.
const MAX_KEYS: usize = 1000;

/// How many keys of a batch are deleted at a time. A guess.
const PARALLEL_DELETES: usize = 64;

pub async fn one(session: &Session, input: DeleteObjectInput) -> S3Result<DeleteObjectOutput> {
    if input.if_match.is_some_and(|it| !it.is_any()) {
        return Err(unsupported("conditional deletes"));
    }
    let address = Address::new(&input.bucket, &input.key)?;
    let removing = async {
        match remove(session, &address).await? {
            true => directories::prune_parents(&session.client, &address).await,
            false => _ = session.require_bucket(&address).await?,
        }
        Ok(())
    };
    or_earlier_try(session, &address, removing.await).await?;
    Ok(DeleteObjectOutput::default())
}

pub async fn many(
    session: &Session,
    bucket: &str,
    wanted: Delete,
) -> S3Result<DeleteObjectsOutput> {
    if wanted.objects.len() > MAX_KEYS {
        return Err(s3_error!(MalformedXML, "A request can delete at most {MAX_KEYS} keys."));
    }
    session.catch_up().await?;
    if let Err(error) = session.require_bucket(&Address::of_bucket(bucket)?).await
        && !(retries::is_refusal(&error) && has_any_applied(session, bucket, &wanted).await?)
    {
        return Err(error);
    }
    let outcomes = stream::iter(wanted.objects).map(|object| async move {
        (remove_named(session, bucket, &object).await, echo(object.key), object.version_id)
    });
    let outcomes: Vec<_> = outcomes.buffered(PARALLEL_DELETES).collect().await;
    let (mut deleted, mut errors, mut by_parent) = (Vec::new(), Vec::new(), BTreeMap::new());
    for (outcome, key, version_id) in outcomes {
        match outcome {
            Ok(address) => {
                let parent = address.parents().next_back().map(str::to_owned);
                by_parent.insert(parent, address);
                deleted.push(DeletedObject { key, version_id, ..Default::default() });
            }
            Err(error) => {
                let (code, message) =
                    (Some(error.code().as_str().into()), error.message().map(Into::into));
                errors.push(dto::Error { code, message, key, version_id });
            }
        }
    }
    // Whichever of two siblings is pruned last finds their parent empty.
    let prune =
        |address| async move { directories::prune_parents(&session.client, &address).await };
    stream::iter(by_parent.into_values()).for_each_concurrent(PARALLEL_DELETES, prune).await;
    let deleted = Some(deleted).filter(|_| wanted.quiet != Some(true));
    Ok(DeleteObjectsOutput { deleted, errors: Some(errors), ..Default::default() })
}

/// Whether an earlier try of the batch has deleted any of its keys. Each key is then answered by itself.
async fn has_any_applied(session: &Session, bucket: &str, wanted: &Delete) -> S3Result<bool> {
    let addresses: Vec<_> =
        wanted.objects.iter().filter_map(|it| Address::new(bucket, &it.key).ok()).collect();
    let ask = |address| async move { retries::has_applied(session, &address).await };
    let answers = stream::iter(addresses).map(ask).buffer_unordered(PARALLEL_DELETES);
    answers.try_any(std::future::ready).await
}

async fn remove_named(
    session: &Session,
    bucket: &str,
    object: &ObjectIdentifier,
) -> S3Result<Address> {
    if object.e_tag.is_some() || object.last_modified_time.is_some() || object.size.is_some() {
        return Err(unsupported("conditional deletes"));
    }
    if object.version_id.as_deref().is_some_and(|it| it != "null") {
        return Err(s3_error!(NoSuchVersion));
    }
    let address = Address::new(bucket, &object.key)?;
    let removed = remove(session, &address).await.map(drop);
    or_earlier_try(session, &address, removed).await.map(|()| address)
}

/// A retry may be refused for what has changed since its earlier try succeeded.
async fn or_earlier_try(
    session: &Session,
    address: &Address,
    removed: S3Result<()>,
) -> S3Result<()> {
    match removed {
        Err(error)
            if retries::is_refusal(&error) && retries::has_applied(session, address).await? =>
        {
            Ok(())
        }
        removed => removed,
    }
}

/// Returns whether there was something at the key.
async fn remove(session: &Session, address: &Address) -> S3Result<bool> {
    let (client, path) = (&session.client, address.path());
    if address.is_directory() {
        return directories::delete(session, address).await;
    }
    let (mut race, mut has_caught_up) = (Race::new(session), false);
    loop {
        let (found, unchanged) = client.observe(path).await.in_s3()?;
        if found.and_then(|found| Object::of_file(client, found)).is_some() {
            if retries::has_applied(session, address).await? {
                return Ok(true);
            }
            match session.writing(address, race.premises(unchanged)).remove(path).await {
                Err(error) if error.is(FsError::Outdated) || error.is(FsError::IsDirectory) => {
                    race.lost_at(session, path).await?
                }
                removed => return Ok(removed.if_found()?.is_some()),
            }
        } else if has_caught_up {
            return Ok(false);
        } else {
            session.catch_up().await?;
            has_caught_up = true;
        }
    }
}
