//! The requests of a multipart upload. `uploads` keeps the parts until `complete` makes one file of them.

pub mod complete;
pub mod list;

use std::ops::RangeInclusive;
use std::time::SystemTime;

use s3s::dto::{
    AbortMultipartUploadInput, ChecksumType, CopyPartResult, CreateMultipartUploadInput,
    CreateMultipartUploadOutput, ETag, Range, UploadPartCopyInput, UploadPartCopyOutput,
    UploadPartInput, UploadPartOutput,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};
use tidewater_client::{FsError, Writer};
use tidewater_protocol::Access;

use crate::address::Address;
use crate::attributes::{Attributes, Copied, Digests};
use crate::checksum::{Algorithm, Checksum, Verifier};
use crate::error::{InS3, conflict};
use crate::object::Conditions;
use crate::put::{address_of, digests_of_copy, open_source};
use crate::race::Race;
use crate::session::Session;
use crate::transfer::{object_bytes, request_body};
use crate::uploads::{Manifest, Upload};

/// S3's limits.
const PART_NUMBERS: RangeInclusive<i32> = 1..=10_000;

pub async fn create(
    session: &Session,
    request: S3Request<CreateMultipartUploadInput>,
) -> S3Result<CreateMultipartUploadOutput> {
    let S3Request { input, headers, .. } = request;
    let address = Address::new(&input.bucket, &input.key)?;
    let algorithm = Algorithm::wanted_in(&headers)?;
    let manifest = Manifest {
        path: address.path().into(),
        attributes: Attributes::of_request(&headers, input.metadata)?,
        algorithm,
        is_full_object: algorithm == Some(Algorithm::Crc64Nvme)
            || headers.get("x-amz-checksum-type").is_some_and(|it| it == ChecksumType::FULL_OBJECT),
        begun: SystemTime::now(),
    };
    foresee_refusal(session, &address).await?;
    Ok(CreateMultipartUploadOutput {
        upload_id: Some(session.uploads.begin(session.client.user().uid, manifest).await?),
        bucket: Some(input.bucket),
        key: crate::list::echo(input.key),
        checksum_algorithm: input.checksum_algorithm,
        checksum_type: input.checksum_type,
        ..Default::default()
    })
}

/// The save decides. This only spares the user an upload in vain, and the cluster the parts of one who may not write.
async fn foresee_refusal(session: &Session, address: &Address) -> S3Result<()> {
    let client = &session.client;
    session.catch_up().await?;
    session.require_bucket(address).await?;
    let there = client.lstat(address.path()).await.if_found()?;
    if address.is_directory() || there.is_some_and(|it| it.inode().is_none()) {
        return Err(conflict("The key is the name of a directory."));
    }
    for dir in address.parents().rev().chain([address.bucket_path()]) {
        match client.lstat(dir).await.if_found()? {
            Some(stat) if stat.inode().is_some() => {
                return Err(conflict("A prefix of the key is the name of a file."));
            }
            Some(stat) if stat.access.allows(client.user(), Access::WRITE) => break,
            Some(_) => return Err(s3_error!(AccessDenied)),
            None => {}
        }
    }
    Ok(())
}

/// The upload that a request names. Another region's gateway may just have begun it.
async fn open(session: &Session, bucket: &str, key: &str, id: &str) -> S3Result<Upload> {
    let (uid, address) = (session.client.user().uid, Address::new(bucket, key)?);
    if let Ok(upload) = session.uploads.open(uid, id, &address).await {
        return Ok(upload);
    }
    session.catch_up().await?;
    session.uploads.open(uid, id, &address).await
}

/// The same, for a request that adds to it. Parts are saved by root, and the user's rights may have changed.
async fn open_to_write(session: &Session, bucket: &str, key: &str, id: &str) -> S3Result<Upload> {
    let upload = open(session, bucket, key, id).await?;
    foresee_refusal(session, &Address::new(bucket, key)?).await.map(|()| upload)
}

pub async fn abort(session: &Session, input: AbortMultipartUploadInput) -> S3Result<()> {
    let upload = open(session, &input.bucket, &input.key, &input.upload_id).await?;
    upload.end().await?;
    // No completion can save from now on, but one may just have.
    match upload.object().await {
        Ok(None) => Ok(()),
        Ok(Some(_)) => Err(s3_error!(NoSuchUpload, "The upload has been completed.")),
        Err(_) => Err(s3_error!(InternalError, "The upload has ended, perhaps by its completion.")),
    }
}

pub async fn upload_part(
    session: &Session,
    request: S3Request<UploadPartInput>,
) -> S3Result<S3Response<UploadPartOutput>> {
    let S3Request { input, headers, trailing_headers, .. } = request;
    let upload = open_to_write(session, &input.bucket, &input.key, &input.upload_id).await?;
    let verifier = Verifier::new(&headers, trailing_headers, upload.manifest.algorithm)?;
    let (body, len) = (request_body(input.body), input.content_length.map(|len| len as u64));
    require_part_number(input.part_number)?;
    upload.foresee_room(len.unwrap_or(0)).await?;
    let mut writer = upload.write_part(input.part_number).await?;
    let (size, verifier) =
        session.transfers.receive(body, len, verifier, Some(&mut writer)).await?;
    let (etag, checksum) = verifier.finish()?;
    let digests = Digests::new(writer.first_version(size), etag, checksum);
    save_part(session, &upload, input.part_number, writer, size, &digests).await?;
    let Digests { etag, checksum, .. } = digests;
    let output = UploadPartOutput { e_tag: Some(ETag::Strong(etag)), ..Default::default() };
    Ok(S3Response::with_headers(output, checksum.map(|it| it.headers()).unwrap_or_default()))
}

pub async fn copy_part(
    session: &Session,
    input: UploadPartCopyInput,
) -> S3Result<UploadPartCopyOutput> {
    let upload = open_to_write(session, &input.bucket, &input.key, &input.upload_id).await?;
    let conditions = Conditions {
        if_match: input.copy_source_if_match,
        if_none_match: input.copy_source_if_none_match,
        if_modified_since: input.copy_source_if_modified_since,
        if_unmodified_since: input.copy_source_if_unmodified_since,
    };
    let (source, _) = open_source(session, &address_of(&input.copy_source)?, &conditions).await?;
    let range = match input.copy_source_range.as_deref().map(Range::parse) {
        None => 0..source.size,
        Some(Ok(Range::Int { first, last: Some(last) })) if last < source.size => first..last + 1,
        Some(Ok(Range::Int { last: Some(_), .. })) => return Err(s3_error!(InvalidRange)),
        Some(_) => return Err(s3_error!(InvalidArgument, "The range must be bytes=FIRST-LAST.")),
    };
    require_part_number(input.part_number)?;
    let (len, algorithm) = (range.end - range.start, upload.manifest.algorithm);
    let original = if source.size >= complete::MIN_PART_BYTES {
        upload.keep_original(&source).await?
    } else {
        None
    };
    let mut writer = upload.write_part(input.part_number).await?;
    let (size, (etag, checksum)) = if original.is_some() {
        (0, digests_of_copy(session, &source, range.clone(), algorithm).await?)
    } else {
        let bytes = object_bytes(&session.client, &source, range.clone());
        let received = session.transfers.receive(
            bytes,
            Some(len),
            Verifier::computing(algorithm),
            Some(&mut writer),
        );
        (len, received.await?.1.finish()?)
    };
    let mut digests =
        Digests::new(writer.first_version(size), etag, checksum.filter(|_| algorithm.is_some()));
    digests.source_mode = Some(source.access.mode);
    digests.copied = original.map(|original| Copied { original, range });
    save_part(session, &upload, input.part_number, writer, size, &digests).await?;
    let sums = Checksum::fields(digests.checksum.as_ref());
    let result = CopyPartResult {
        e_tag: Some(ETag::Strong(digests.etag)),
        last_modified: Some(SystemTime::now().into()),
        checksum_crc32: sums.checksum_crc32,
        checksum_crc32c: sums.checksum_crc32c,
        checksum_crc64nvme: sums.checksum_crc64nvme,
        checksum_sha1: sums.checksum_sha1,
        checksum_sha256: sums.checksum_sha256,
    };
    Ok(UploadPartCopyOutput { copy_part_result: Some(result), ..Default::default() })
}

fn require_part_number(number: i32) -> S3Result<()> {
    match PART_NUMBERS.contains(&number) {
        true => Ok(()),
        false => Err(s3_error!(InvalidArgument, "Parts are numbered from 1 to 10,000.")),
    }
}

async fn save_part(
    session: &Session,
    upload: &Upload,
    number: i32,
    mut writer: Writer,
    size: u64,
    digests: &Digests,
) -> S3Result<()> {
    writer.set_xattrs(Attributes::default().with(digests)?).finish().await.in_s3()?;
    let mut race = Race::new(session);
    loop {
        let (replaces, unchanged) = upload.observe_part(number).await?;
        let premises = session.while_awaited([upload.still_open().await?, unchanged]);
        match upload.save(&mut writer, size, premises).await? {
            Err(error) if error.is(FsError::Outdated) => race.lost().await?,
            Ok(()) if replaces => return upload.purge_replaced().await.or(Ok(())),
            saved => return saved.if_found()?.ok_or_else(|| s3_error!(NoSuchUpload)),
        }
    }
}
