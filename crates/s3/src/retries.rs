//! Knowing an SDK's retry of a call whose earlier try has succeeded. An object keeps the id of the call that saved it.
//! A retry that cannot tell changes nothing, and says that the outcome is unknown.

use hyper::header::HeaderValue;
use s3s::{S3Error, S3Result, s3_error};

use crate::address::Address;
use crate::error::InS3;
use crate::object::Object;
use crate::recent::Recent;
use crate::session::Session;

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
    recent_object(session, address, |it| it.is_saved_by(session)).await
}

/// The wanted object, if the key holds it or has lately held it.
pub async fn recent_object(
    session: &Session,
    address: &Address,
    is_wanted: impl Fn(&Object) -> bool,
) -> S3Result<Option<Object>> {
    let client = &session.client;
    let mut recent = Recent::of(client, address).await.in_s3()?;
    let files = recent.files().await.in_s3()?;
    match files.into_iter().filter_map(|it| Object::of_file(client, it)).find(is_wanted) {
        None if recent.has_gaps => Err(unknown()),
        found => Ok(found),
    }
}

/// For a delete that has seen an object at `address`. A removal does not say who made it, so any recent one may be an earlier try's.
pub async fn check_nothing_removed(session: &Session, address: &Address) -> S3Result<()> {
    if !session.is_retry {
        return Ok(());
    }
    let recent = Recent::of(&session.client, address).await.in_s3()?;
    match recent.may_have_lost(address.is_directory()).await.in_s3()? {
        true => Err(unknown()),
        false => Ok(()),
    }
}

fn unknown() -> S3Error {
    s3_error!(InternalError, "An earlier try may have taken effect, so this one changed nothing.")
}
