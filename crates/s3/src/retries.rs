//! Knowing an SDK's retry of a put or copy whose earlier try has succeeded. An object keeps the id of the call that saved it.

use std::time::Duration;

use hyper::header::HeaderValue;
use s3s::S3Result;
use tidewater_client::{Error, History};

use crate::address::Address;
use crate::error::InS3;
use crate::object::Object;
use crate::session::Session;

/// How far back a key's versions are searched. Guesses: an SDK waits a minute for each answer, and each version is a read.
const SEARCHED_TIME: Duration = Duration::from_mins(10);
const SEARCHED_VERSIONS: usize = 256;

/// The header is like `attempt=2; max=3`.
pub fn is_later_attempt(header: &HeaderValue) -> bool {
    let mut fields = header.to_str().unwrap_or_default().split(';');
    fields.any(|it| it.trim().strip_prefix("attempt=").is_some_and(|number| number != "1"))
}

/// What an earlier try has saved at `address`, though it may have been replaced, removed or moved since.
pub async fn earlier_object(session: &Session, address: &Address) -> S3Result<Option<Object>> {
    if !session.is_retry || address.is_directory() {
        return Ok(None);
    }
    session.catch_up().await?;
    Ok(recent_objects(session, address).await?.into_iter().find(|it| it.is_saved_by(session)))
}

/// What the key holds, and has lately held.
pub async fn recent_objects(session: &Session, address: &Address) -> S3Result<Vec<Object>> {
    let client = &session.client;
    let searching = async {
        let history = History::of(client, address.path()).await?;
        history.recent_files(client.seen() - SEARCHED_TIME, SEARCHED_VERSIONS).await
    };
    let files = match searching.await {
        Err(Error::FsError(..)) => Vec::new(),
        files => files.in_s3()?,
    };
    Ok(files.into_iter().filter_map(|it| Object::of_file(client, it)).collect())
}
