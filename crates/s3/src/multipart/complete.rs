//! `CompleteMultipartUpload`: one save makes an object that shares the stored bytes of the parts, and then the upload
//! is ended.
//!
//! The save relies on the upload's manifest, so it cannot follow an abort. It also relies on the key, whose history had no
//! object of this upload, so it cannot follow another completion.

use hyper::HeaderMap;
use s3s::dto::{CompleteMultipartUploadInput, CompleteMultipartUploadOutput, CompletedPart, ETag};
use s3s::{S3ErrorCode, S3Request, S3Result, s3_error};
use tidewater_client::{Quotas, Time};

use crate::address::Address;
use crate::checksum::{Checksum, etag_of_parts};
use crate::object::Object;
use crate::race::Race;
use crate::retries;
use crate::saving::{Expected, Saving};
use crate::session::Session;
use crate::uploads::{Manifest, Upload};

/// S3's limit for every part but the last. It also keeps a file from being many short extents.
pub const MIN_PART_BYTES: u64 = 5 << 20;

pub async fn complete(
    session: &Session,
    request: S3Request<CompleteMultipartUploadInput>,
) -> S3Result<CompleteMultipartUploadOutput> {
    let S3Request { input, headers, .. } = request;
    let (address, id) = (Address::new(&input.bucket, &input.key)?, &input.upload_id);
    session.catch_up().await?;
    let (etag, checksum) = match session.uploads.open(session.client.user().uid, id, &address).await
    {
        Ok(upload) => {
            let saved = save(session, &upload, &address, &input, &headers).await;
            conclude(&upload, saved).await?
        }
        // A repeat that finds the upload ended finds what it made.
        Err(error) => {
            let is_own = |it: &Object| it.upload.as_ref() == Some(id);
            let (found, error) = match Object::find(&session.client, &address).await {
                Err(refusal) if retries::is_refusal(&refusal) => (None, refusal),
                found => (found?, error),
            };
            let made = match found.filter(is_own) {
                None => {
                    retries::earlier_object(session, &address, Some(retries::receipt(id, &address)))
                        .await?
                }
                made => made,
            };
            digests_of(made.ok_or(error)?)
        }
    };
    let sums = Checksum::fields(checksum.as_ref());
    Ok(CompleteMultipartUploadOutput {
        location: crate::list::Encoding::URL.of(Some(address.path().into())),
        bucket: Some(input.bucket),
        key: crate::list::echo(input.key),
        e_tag: Some(ETag::Strong(etag)),
        checksum_crc32: sums.checksum_crc32,
        checksum_crc32c: sums.checksum_crc32c,
        checksum_crc64nvme: sums.checksum_crc64nvme,
        checksum_sha1: sums.checksum_sha1,
        checksum_sha256: sums.checksum_sha256,
        checksum_type: sums.checksum_type,
        ..Default::default()
    })
}

/// An object's ETag and checksum.
type Answer = (String, Option<Checksum>);

fn digests_of(object: Object) -> Answer {
    (object.etag, object.checksum)
}

async fn save(
    session: &Session,
    upload: &Upload,
    address: &Address,
    input: &CompleteMultipartUploadInput,
    headers: &HeaderMap,
) -> S3Result<Answer> {
    let named = input.multipart_upload.as_ref().and_then(|it| it.parts.as_deref());
    let parts = parts_named(upload, named.unwrap_or_default()).await?;
    let size = parts.iter().map(|part| part.size).sum();
    if input.mpu_object_size.is_some_and(|it| it as u64 != size) {
        return Err(s3_error!(InvalidRequest, "The parts do not add up to the object's size."));
    }
    let checksum = checksum_of(&upload.manifest, &parts, Checksum::in_headers(headers))?;
    let etag = etag_of_parts(parts.iter().map(|part| &*part.etag));
    let expected =
        Expected { if_match: input.if_match.clone(), if_none_match: input.if_none_match.clone() };
    // Clients copy a large object in parts.
    let source_mode = parts.iter().filter_map(Object::source_mode).reduce(|a, b| a & b);
    let mut saving =
        Saving::begin(session, address, expected, source_mode, vec![upload.still_open().await?])
            .await?;
    saving.writer.set_receipt(Some(retries::receipt(&upload.id, address)));
    saving.join(&upload.excerpts(&parts).await?).await?;
    let mut digests = saving.digests(size, etag, checksum);
    digests.upload = Some(upload.id.clone());
    saving.finish(&upload.manifest.attributes, &digests).await?;
    // The object takes the room of its parts.
    if Quotas::of(&session.client).are_in_use() {
        upload.stop_counting().await?;
    }
    let (mut race, mut searched) = (Race::new(session), Time::ZERO);
    loop {
        let seen = saving.look().await?;
        if let Some(made) = upload.object_since(searched).await? {
            return Ok(digests_of(made));
        }
        upload.still_open().await?;
        if saving.save(&seen, &race).await? {
            return Ok((digests.etag, digests.checksum));
        }
        searched = seen.object.and_then(|it| it.found).map_or(searched, |it| it.value.since);
        race.lost_at(session, address.path()).await?;
    }
}

/// Ends the upload if it has been saved, by this request or by a repeat of it that was quicker.
async fn conclude(upload: &Upload, saved: S3Result<Answer>) -> S3Result<Answer> {
    let answer = match saved {
        Err(error) if *error.code() != S3ErrorCode::InternalError => {
            // The parts of an upload that has just ended are missing, but not invalid.
            let error = upload.still_open().await.err().unwrap_or(error);
            upload.object().await.and_then(|made| made.map(digests_of).ok_or(error))
        }
        saved => saved,
    };
    // An upload that cannot be ended now goes as an abandoned one does.
    _ = match answer {
        Ok(_) => upload.end().await,
        Err(_) => upload.count().await,
    };
    answer
}

/// The stored parts, if they are the very ones that the caller names.
async fn parts_named(upload: &Upload, named: &[CompletedPart]) -> S3Result<Vec<Object>> {
    let numbers: Vec<_> = named.iter().map(|part| part.part_number.unwrap_or_default()).collect();
    if numbers.is_empty() {
        return Err(s3_error!(MalformedXML, "An upload needs at least one part."));
    } else if !numbers.is_sorted_by(|a, b| a < b) {
        return Err(s3_error!(InvalidPartOrder));
    } else if !numbers.iter().all(|it| super::PART_NUMBERS.contains(it)) {
        return Err(s3_error!(InvalidPart));
    }
    let stored = upload.parts(numbers).await?.into_iter().zip(named).map(|(stored, named)| {
        let crc = named
            .checksum_crc32
            .iter()
            .chain(&named.checksum_crc32c)
            .chain(&named.checksum_crc64nvme);
        let mut sums = crc.chain(&named.checksum_sha1).chain(&named.checksum_sha256);
        let is_same = |stored: &Object| {
            named.e_tag.as_ref().is_some_and(|it| it.value() == stored.etag)
                && sums.all(|sum| stored.checksum.as_ref().is_none_or(|it| it.value == *sum))
        };
        stored.filter(is_same).ok_or_else(|| s3_error!(InvalidPart))
    });
    let parts: Vec<_> = stored.collect::<S3Result<_>>()?;
    match parts.iter().rev().skip(1).any(|part| part.size < MIN_PART_BYTES) {
        true => Err(s3_error!(EntityTooSmall, "Every part but the last needs 5 MiB.")),
        false => Ok(parts),
    }
}

/// The object's checksum, which must be the one that the caller has `declared`.
fn checksum_of(
    manifest: &Manifest,
    parts: &[Object],
    declared: Option<Checksum>,
) -> S3Result<Option<Checksum>> {
    let sums: Option<Vec<_>> =
        parts.iter().map(|it| Some((it.checksum.as_ref()?, it.size))).collect();
    let checksum = match (manifest.algorithm, &declared, sums) {
        (Some(algorithm), _, Some(sums)) if !manifest.is_full_object => algorithm.composite(&sums),
        (Some(algorithm), _, Some(sums))
        | (None, &Some(Checksum { algorithm, .. }), Some(sums)) => algorithm.combined(&sums),
        _ => None,
    };
    let bare = |it: &Checksum| (it.algorithm, it.value.split('-').next().map(str::to_owned));
    match declared.is_none_or(|declared| checksum.as_ref().map(bare) == Some(bare(&declared))) {
        true => Ok(checksum),
        false => Err(s3_error!(BadDigest, "The parts do not match the object's checksum.")),
    }
}
