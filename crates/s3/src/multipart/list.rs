//! `ListParts` and `ListMultipartUploads`.

use s3s::S3Result;
use s3s::dto::{
    Initiator, ListMultipartUploadsInput, ListMultipartUploadsOutput, ListPartsInput,
    ListPartsOutput, MultipartUpload, Part,
};

use crate::address::Address;
use crate::checksum::Checksum;
use crate::list::{Encoding, limit};
use crate::listing::Query;
use crate::session::{Session, owner};

pub async fn parts(session: &Session, input: ListPartsInput) -> S3Result<ListPartsOutput> {
    let upload = super::open(session, &input.bucket, &input.key, &input.upload_id).await?;
    let (mut numbers, limit) = (upload.part_numbers().await?, limit(input.max_parts)?);
    numbers.retain(|&number| Some(number) > input.part_number_marker);
    let is_truncated = Some(numbers.len() > limit);
    numbers.truncate(limit);
    let parts = upload.parts(numbers.clone()).await?.into_iter().zip(&numbers).filter_map(
        |(part, &number)| {
            let part = part?;
            let sums = Checksum::fields(part.checksum.as_ref());
            Some(Part {
                part_number: Some(number),
                e_tag: part.e_tag(),
                size: Some(part.size as i64),
                last_modified: Some(part.modified),
                checksum_crc32: sums.checksum_crc32,
                checksum_crc32c: sums.checksum_crc32c,
                checksum_crc64nvme: sums.checksum_crc64nvme,
                checksum_sha1: sums.checksum_sha1,
                checksum_sha256: sums.checksum_sha256,
            })
        },
    );
    Ok(ListPartsOutput {
        bucket: Some(input.bucket),
        key: crate::list::echo(input.key),
        upload_id: Some(input.upload_id),
        parts: Some(parts.collect()),
        is_truncated,
        max_parts: Some(limit as i32),
        part_number_marker: input.part_number_marker,
        next_part_number_marker: numbers.last().copied(),
        owner: Some(owner(session.client.user().uid)),
        ..Default::default()
    })
}

/// The caller's own uploads to a bucket, by key and then by age.
pub async fn uploads(
    session: &Session,
    input: ListMultipartUploadsInput,
) -> S3Result<ListMultipartUploadsOutput> {
    let (bucket, uid) = (Address::of_bucket(&input.bucket)?, session.client.user().uid);
    session.require_bucket(&bucket).await?;
    let query = Query {
        prefix: input.prefix.as_deref().unwrap_or_default(),
        delimiter: input.delimiter.as_deref(),
        after: input.key_marker.as_deref().unwrap_or_default(),
        limit: limit(input.max_uploads)?,
    };
    let all = session.uploads.list(uid).await?;
    // An item is a key with its upload, or a common prefix.
    let items = all.iter().filter_map(|upload| {
        let key = upload
            .manifest
            .path
            .strip_prefix(bucket.path())
            .filter(|key| key.starts_with(query.prefix))?;
        let (key, upload) =
            query.common_prefix(key).map_or((key, Some(upload)), |common| (common, None));
        let is_later =
            upload.zip(input.upload_id_marker.as_ref()).is_some_and(|(it, marker)| it.id > *marker);
        (key > query.after || key == query.after && is_later).then_some((key, upload))
    });
    let mut items: Vec<_> = items.collect();
    items.sort_by_key(|&(key, _)| key);
    items.dedup_by(|a, b| a.0 == b.0 && a.1.is_none());
    let is_truncated = Some(items.len() > query.limit);
    items.truncate(query.limit);
    let (encoding, name) = (Encoding::new(&input.encoding_type), Some(uid.to_string()));
    let uploads = items.iter().filter_map(|&(key, upload)| {
        Some(MultipartUpload {
            key: encoding.of(Some(key.into())),
            upload_id: Some(upload?.id.clone()),
            initiated: Some(upload?.manifest.begun.into()),
            initiator: Some(Initiator { id: name.clone(), display_name: name.clone() }),
            owner: Some(owner(uid)),
            ..Default::default()
        })
    });
    let common = items.iter().filter(|item| item.1.is_none()).map(|item| item.0.into());
    Ok(ListMultipartUploadsOutput {
        uploads: Some(uploads.collect()),
        common_prefixes: encoding.prefixes(common.collect()),
        is_truncated,
        max_uploads: Some(query.limit as i32),
        next_key_marker: encoding.of(items.last().map(|item| item.0.into())),
        next_upload_id_marker: items.last().and_then(|item| Some(item.1?.id.clone())),
        bucket: Some(input.bucket),
        prefix: encoding.of(input.prefix),
        delimiter: encoding.of(input.delimiter),
        key_marker: encoding.of(input.key_marker),
        upload_id_marker: input.upload_id_marker,
        encoding_type: input.encoding_type,
        ..Default::default()
    })
}
