//! `PutObject` and `CopyObject`.

use std::ops::Range;
use std::time::SystemTime;

use futures::TryStreamExt;
use hyper::{HeaderMap, StatusCode};
use s3s::dto::{
    CopyObjectInput, CopyObjectOutput, CopyObjectResult, CopySource, ETag, ETagCondition,
    MetadataDirective, PutObjectInput, PutObjectOutput,
};
use s3s::{S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use tidewater_client::Premise;

use crate::address::Address;
use crate::attributes::{Attributes, Digests};
use crate::checksum::{Algorithm, Checksum, Verifier, etag_of_range};
use crate::directories;
use crate::error::{InS3, unsupported};
use crate::object::{Conditions, EMPTY_ETAG, Object};
use crate::race::Race;
use crate::retries::{self, EarlierTry};
use crate::saving::{Expected, Saving};
use crate::session::Session;
use crate::transfer::{object_bytes, request_body};

/// A copy of no more than this gets the MD5 of its bytes for its ETag. Reading them takes about as long as the save.
const MAX_HASHED_BYTES: u64 = 1 << 20;

/// The ETag and the checksum of an object.
type Saved = (String, Option<Checksum>);

pub async fn put(
    session: &Session,
    request: S3Request<PutObjectInput>,
) -> S3Result<S3Response<PutObjectOutput>> {
    let address = Address::new(&request.input.bucket, &request.input.key)?;
    let saved = save_body(session, &address, request).await;
    let (etag, checksum) = or_earlier_try(session, &address, saved).await?;
    let output = PutObjectOutput { e_tag: Some(ETag::Strong(etag)), ..Default::default() };
    Ok(S3Response::with_headers(output, checksum.map(|it| it.headers()).unwrap_or_default()))
}

/// A retry may be refused for what its own earlier try has done, or for what has changed since that succeeded.
async fn or_earlier_try(
    session: &Session,
    address: &Address,
    saved: S3Result<Saved>,
) -> S3Result<Saved> {
    let is_no = |it: StatusCode| it.is_client_error() || it == StatusCode::INSUFFICIENT_STORAGE;
    let refusal = match saved {
        Err(error) if session.is_retry && error.status_code().is_some_and(is_no) => error,
        saved => return saved,
    };
    earlier_answer(session, address).await?.ok_or(refusal)
}

/// The answer to an earlier try that has taken effect.
async fn earlier_answer(session: &Session, address: &Address) -> S3Result<Option<Saved>> {
    if address.is_directory() {
        return Ok(retries::has_applied(session, address)
            .await?
            .then(|| (EMPTY_ETAG.into(), None)));
    }
    let object = retries::earlier_object(session, address, session.receipt(address)).await?;
    Ok(object.map(|it| (it.etag, it.checksum)))
}

async fn save_body(
    session: &Session,
    address: &Address,
    request: S3Request<PutObjectInput>,
) -> S3Result<Saved> {
    let S3Request { input, headers, trailing_headers, .. } = request;
    let attributes = Attributes::of_request(&headers, input.metadata)?;
    let verifier = Verifier::new(&headers, trailing_headers, None)?;
    let expected = Expected { if_match: input.if_match, if_none_match: input.if_none_match };
    let (mut body, len) = (request_body(input.body), input.content_length.map(|len| len as u64));
    if address.is_directory() && body.try_next().await?.is_none() {
        let digests = verifier.finish()?;
        put_directory(session, address, expected).await.map(|()| digests)
    } else {
        let mut saving = Saving::begin(session, address, expected, None, Vec::new()).await?;
        let (size, verifier) =
            session.transfers.receive(body, len, verifier, Some(&mut saving.writer)).await?;
        let (etag, checksum) = verifier.finish()?;
        let mut digests = saving.digests(size, etag, checksum);
        digests.invocation.clone_from(&session.invocation);
        saving.finish(&attributes, &digests).await?;
        let mut race = Race::new(session);
        while !save_once(session, address, &mut saving, &digests, &race).await? {
            race.lost_at(session, address.path()).await?;
        }
        Ok((digests.etag, digests.checksum))
    }
}

/// One try, unless an earlier try of the same call has saved these bytes.
async fn save_once(
    session: &Session,
    address: &Address,
    saving: &mut Saving<'_>,
    digests: &Digests,
    race: &Race,
) -> S3Result<bool> {
    let seen = saving.look().await?;
    if seen.object.as_ref().is_some_and(|it| it.is_saved_by(session) && it.etag == digests.etag) {
        return Ok(true);
    }
    match EarlierTry::find(session, address, session.receipt(address)).await? {
        Some(earlier) if !earlier.has_saved_other(session, &digests.etag).await? => Ok(true),
        _ => saving.save(&seen, race).await,
    }
}

async fn put_directory(session: &Session, address: &Address, expected: Expected) -> S3Result<()> {
    let exclusive = match (expected.if_match, expected.if_none_match) {
        (None, None) => false,
        (None, Some(ETagCondition::Any)) => true,
        _ => return Err(unsupported("that condition on a directory")),
    };
    let put = directories::put(session, address, exclusive).await;
    if put.is_err() {
        directories::prune_parents(&session.client, address).await;
    }
    put
}

pub async fn copy(
    session: &Session,
    request: S3Request<CopyObjectInput>,
) -> S3Result<CopyObjectOutput> {
    let address = Address::new(&request.input.bucket, &request.input.key)?;
    let saved = save_copy(session, &address, request).await;
    let (etag, checksum) = or_earlier_try(session, &address, saved).await?;
    let sums = Checksum::fields(checksum.as_ref());
    let result = CopyObjectResult {
        e_tag: Some(ETag::Strong(etag)),
        last_modified: Some(SystemTime::now().into()),
        checksum_crc32: sums.checksum_crc32,
        checksum_crc32c: sums.checksum_crc32c,
        checksum_crc64nvme: sums.checksum_crc64nvme,
        checksum_sha1: sums.checksum_sha1,
        checksum_sha256: sums.checksum_sha256,
        checksum_type: sums.checksum_type,
    };
    Ok(CopyObjectOutput { copy_object_result: Some(result), ..Default::default() })
}

async fn save_copy(
    session: &Session,
    address: &Address,
    request: S3Request<CopyObjectInput>,
) -> S3Result<Saved> {
    let S3Request { input, headers, .. } = request;
    let expected = expected_in(&headers)?;
    let conditions = Conditions {
        if_match: input.copy_source_if_match,
        if_none_match: input.copy_source_if_none_match,
        if_modified_since: input.copy_source_if_modified_since,
        if_unmodified_since: input.copy_source_if_unmodified_since,
    };
    let (algorithm, mut race) = (Algorithm::wanted_in(&headers)?, Race::new(session));
    let replaced = match input.metadata_directive.as_ref().map(MetadataDirective::as_str) {
        Some(MetadataDirective::REPLACE) => Some(Attributes::of_request(&headers, input.metadata)?),
        _ => None,
    };
    let from = address_of(&input.copy_source)?;
    loop {
        let (source, unchanged) = open_source(session, &from, &conditions).await?;
        if from == *address && replaced.is_none() {
            return Err(s3_error!(InvalidRequest, "A copy onto itself must replace the metadata."));
        } else if address.is_directory() && source.size == 0 {
            return put_directory(session, address, expected)
                .await
                .map(|()| (EMPTY_ETAG.into(), None));
        }
        let (all, mode, premises) = (0..source.size, Some(source.access.mode), vec![unchanged]);
        let mut saving = Saving::begin(session, address, expected.clone(), mode, premises).await?;
        let (etag, checksum) = digests_of_copy(session, &source, all.clone(), algorithm).await?;
        saving.join(source.excerpt(all).as_slice()).await?;
        let mut digests = saving.digests(source.size, etag, checksum);
        digests.invocation.clone_from(&session.invocation);
        let attributes = match replaced.clone() {
            Some(replaced) => replaced,
            None => source.attributes(session).await?,
        };
        saving.finish(&attributes, &digests).await?;
        let seen = saving.look().await?;
        // The source may have changed since an earlier try has copied it.
        if let Some(own) = seen.object.as_ref().filter(|it| it.is_saved_by(session)) {
            return Ok((own.etag.clone(), own.checksum.clone()));
        } else if let Some(answer) = earlier_answer(session, address).await? {
            return Ok(answer);
        } else if saving.save(&seen, &race).await? {
            return Ok((digests.etag, digests.checksum));
        }
        race.lost_copy(session, from.path(), address.path()).await?;
    }
}

/// The ETag and the checksum of a `range` of `source`. Its bytes are read only for a checksum that it does not have, or if
/// they are so few that the usual ETag is worth it.
pub async fn digests_of_copy(
    session: &Session,
    source: &Object,
    range: Range<u64>,
    algorithm: Option<Algorithm>,
) -> S3Result<(String, Option<Checksum>)> {
    let (len, own) = (range.end - range.start, source.checksum.as_ref().map(|it| it.algorithm));
    let (is_whole, is_md5) = (len == source.size, !source.etag.contains('-'));
    let is_composite = source.checksum.as_ref().is_some_and(|it| it.value.contains('-'));
    let checksum = source.checksum.clone().filter(|_| is_whole && !is_composite);
    let has_checksum = algorithm.is_none() || (algorithm == own && checksum.is_some());
    if has_checksum && is_whole && is_md5 {
        Ok((source.etag.clone(), checksum))
    } else if has_checksum && len > MAX_HASHED_BYTES {
        Ok((
            if is_whole { source.etag.clone() } else { etag_of_range(&source.etag, range) },
            checksum,
        ))
    } else {
        hash(session, source, range, algorithm.or(own.filter(|_| is_whole))).await
    }
}

/// Reads a `range` of an object, for its MD5 and its checksum.
pub async fn hash(
    session: &Session,
    object: &Object,
    range: Range<u64>,
    algorithm: Option<Algorithm>,
) -> S3Result<(String, Option<Checksum>)> {
    let (len, verifier) = (range.end - range.start, Verifier::computing(algorithm));
    let bytes = object_bytes(&session.client, object, range);
    session.transfers.receive(bytes, Some(len), verifier, None).await?.1.finish()
}

/// The conditions on the target of a copy, which `s3s` does not parse.
fn expected_in(headers: &HeaderMap) -> S3Result<Expected> {
    let parse = |name| {
        let condition = headers.get(name).map(|it| ETagCondition::parse_http_header(it.as_bytes()));
        condition.transpose().map_err(|_| s3_error!(InvalidArgument, "{name} is not an ETag."))
    };
    Ok(Expected { if_match: parse("if-match")?, if_none_match: parse("if-none-match")? })
}

pub fn address_of(source: &CopySource) -> S3Result<Address> {
    match source {
        CopySource::Bucket { bucket, key, version_id }
            if version_id.as_deref().is_none_or(|it| it == "null") =>
        {
            Address::new(bucket, key)
        }
        _ => Err(unsupported("versions or access points")),
    }
}

/// The object that a copy reads.
pub async fn open_source(
    session: &Session,
    address: &Address,
    conditions: &Conditions,
) -> S3Result<(Object, Premise)> {
    session.catch_up().await?;
    // This comes first, so that the premise is false if the object is any newer.
    let (Some(_), unchanged) = session.client.observe(address.entry_path()).await.in_s3()? else {
        return Err(session.missing(address).await);
    };
    let object = Object::open(session, address).await?;
    conditions.check(&object).map_err(|_| S3ErrorCode::PreconditionFailed)?;
    Ok((object, unchanged))
}
