//! `PutObject` and `CopyObject`.

use std::ops::Range;
use std::time::SystemTime;

use futures::TryStreamExt;
use hyper::HeaderMap;
use s3s::dto::{
    CopyObjectInput, CopyObjectOutput, CopyObjectResult, CopySource, ETag, ETagCondition,
    MetadataDirective, PutObjectInput, PutObjectOutput,
};
use s3s::{S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use crate::address::Address;
use crate::attributes::{Attributes, Digests};
use crate::checksum::{Algorithm, Checksum, Verifier, etag_of_range};
use crate::directories;
use crate::error::{InS3, conflict, unsupported};
use crate::object::{Conditions, EMPTY_ETAG, Object};
use crate::saving::{Expected, MAX_TRIES, Saving};
use crate::session::Session;
use crate::transfer::{object_bytes, request_body};

/// A copy of no more than this gets the MD5 of its bytes for its ETag. Reading them takes about as long as the save.
const MAX_HASHED_BYTES: u64 = 1 << 20;

pub async fn put(
    session: &Session,
    request: S3Request<PutObjectInput>,
) -> S3Result<S3Response<PutObjectOutput>> {
    let S3Request { input, headers, trailing_headers, .. } = request;
    let address = Address::new(&input.bucket, &input.key)?;
    let attributes = Attributes::of_request(&headers, input.metadata)?;
    let verifier = Verifier::new(&headers, trailing_headers, None)?;
    let expected = Expected { if_match: input.if_match, if_none_match: input.if_none_match };
    let (mut body, len) = (request_body(input.body), input.content_length.map(|len| len as u64));
    let (etag, checksum) = if address.is_directory() && body.try_next().await?.is_none() {
        let digests = verifier.finish()?;
        put_directory(session, &address, expected).await.map(|()| digests)?
    } else {
        let mut saving = Saving::begin(session, &address, expected, None).await?;
        let (size, verifier) =
            session.transfers.receive(body, len, verifier, Some(&mut saving.writer)).await?;
        let (etag, checksum) = verifier.finish()?;
        let digests = Digests::new(saving.version(size), etag, checksum);
        saving.save(attributes.with(&digests)?).await?;
        (digests.etag, digests.checksum)
    };
    let output = PutObjectOutput { e_tag: Some(ETag::Strong(etag)), ..Default::default() };
    Ok(S3Response::with_headers(output, checksum.map(|it| it.headers()).unwrap_or_default()))
}

async fn put_directory(session: &Session, address: &Address, expected: Expected) -> S3Result<()> {
    let exclusive = match (expected.if_match, expected.if_none_match) {
        (None, None) => false,
        (None, Some(ETagCondition::Any)) => true,
        _ => return Err(unsupported("that condition on a directory")),
    };
    for _ in 0..MAX_TRIES {
        if directories::put(session, address, exclusive).await? {
            return Ok(());
        }
        directories::make_parents(session, address).await?;
    }
    Err(s3_error!(SlowDown))
}

pub async fn copy(
    session: &Session,
    request: S3Request<CopyObjectInput>,
) -> S3Result<CopyObjectOutput> {
    let S3Request { input, headers, .. } = request;
    let (address, expected) = (Address::new(&input.bucket, &input.key)?, expected_in(&headers)?);
    let conditions = Conditions {
        if_match: input.copy_source_if_match,
        if_none_match: input.copy_source_if_none_match,
        if_modified_since: input.copy_source_if_modified_since,
        if_unmodified_since: input.copy_source_if_unmodified_since,
    };
    let (from, source) = open_source(session, &input.copy_source, conditions).await?;
    let attributes = match input.metadata_directive.as_ref().map(MetadataDirective::as_str) {
        Some(MetadataDirective::REPLACE) => Attributes::of_request(&headers, input.metadata)?,
        _ if from == address => {
            return Err(s3_error!(InvalidRequest, "A copy onto itself must replace the metadata."));
        }
        _ => source.attributes(),
    };
    let (etag, checksum) = match (address.is_directory(), source.size) {
        (true, 0) => {
            put_directory(session, &address, expected).await.map(|()| (EMPTY_ETAG.into(), None))?
        }
        (true, _) => return Err(conflict("A key that ends in a slash holds no bytes.")),
        (false, size) => {
            let algorithm = Algorithm::wanted_in(&headers)?;
            let (etag, checksum) = digests_of_copy(session, &source, 0..size, algorithm).await?;
            let mut saving =
                Saving::begin(session, &address, expected, Some(source.access.mode)).await?;
            saving.writer.join(source.excerpt(0..size).as_slice()).await.in_s3()?;
            let digests = Digests::new(saving.version(size), etag, checksum);
            saving.save(attributes.with(&digests)?).await?;
            (digests.etag, digests.checksum)
        }
    };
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
        let bytes = object_bytes(&session.client, source, range);
        let verifier = Verifier::computing(algorithm.or(own.filter(|_| is_whole)));
        session.transfers.receive(bytes, Some(len), verifier, None).await?.1.finish()
    }
}

/// The conditions on the target of a copy, which `s3s` does not parse.
fn expected_in(headers: &HeaderMap) -> S3Result<Expected> {
    let parse = |name| {
        let condition = headers.get(name).map(|it| ETagCondition::parse_http_header(it.as_bytes()));
        condition.transpose().map_err(|_| s3_error!(InvalidArgument, "{name} is not an ETag."))
    };
    Ok(Expected { if_match: parse("if-match")?, if_none_match: parse("if-none-match")? })
}

/// The object that a copy reads.
pub async fn open_source(
    session: &Session,
    source: &CopySource,
    conditions: Conditions,
) -> S3Result<(Address, Object)> {
    let address = match source {
        CopySource::Bucket { bucket, key, version_id }
            if version_id.as_deref().is_none_or(|it| it == "null") =>
        {
            Address::new(bucket, key)?
        }
        _ => return Err(unsupported("versions or access points")),
    };
    session.catch_up().await?;
    let object = Object::open(session, &address).await?;
    conditions.check(&object).map_err(|_| S3ErrorCode::PreconditionFailed)?;
    Ok((address, object))
}
