//! The three requests that list a bucket's objects.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use s3s::dto::{
    self, CommonPrefix, EncodingType, ListObjectVersionsInput, ListObjectVersionsOutput,
    ListObjectsInput, ListObjectsOutput, ListObjectsV2Input, ListObjectsV2Output, ObjectVersion,
};
use s3s::{S3Result, s3_error};

use crate::address::Address;
use crate::listing::{self, Page, Query};
use crate::session::{Session, owner};

/// S3's limit for a page of anything.
const MAX_PAGE: i32 = 1000;

const ESCAPED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.').remove(b'~');

/// How many items a page may have, if that many were asked for.
pub fn limit(wanted: Option<i32>) -> S3Result<usize> {
    let limit = wanted.unwrap_or(MAX_PAGE).min(MAX_PAGE).try_into();
    limit.map_err(|_| s3_error!(InvalidArgument, "The size of a page cannot be negative."))
}

fn fits_in_xml(text: &str) -> bool {
    text.chars().all(|it| matches!(it, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..))
}

/// The key of a request, for its answer to repeat. Clients take a document that is no XML for a failure.
pub fn echo(key: String) -> Option<String> {
    Some(key).filter(|it| fits_in_xml(it))
}

/// Whether keys are percent-encoded, which XML needs for those with control characters.
#[derive(Clone, Copy)]
pub struct Encoding(bool);

impl Encoding {
    pub const URL: Encoding = Encoding(true);

    pub fn new(wanted: &Option<EncodingType>) -> Encoding {
        Encoding(wanted.is_some())
    }

    pub fn of(self, text: Option<String>) -> Option<String> {
        text.map(|text| if self.0 { utf8_percent_encode(&text, ESCAPED).to_string() } else { text })
    }

    pub fn prefixes(self, prefixes: Vec<String>) -> Option<Vec<CommonPrefix>> {
        Some(prefixes.into_iter().map(|it| CommonPrefix { prefix: self.of(Some(it)) }).collect())
    }

    fn objects(self, page: &Page, with_owner: bool) -> Vec<dto::Object> {
        let objects = page.objects.iter().map(|(key, object)| dto::Object {
            key: self.of(Some(key.clone())),
            e_tag: object.e_tag(),
            size: Some(object.size as i64),
            last_modified: Some(object.modified.clone()),
            owner: with_owner.then(|| owner(object.access.uid)),
            storage_class: Some(String::from("STANDARD").into()),
            ..Default::default()
        });
        objects.collect()
    }
}

async fn page(
    session: &Session,
    bucket: &str,
    [prefix, delimiter, after]: [&Option<String>; 3],
    max_keys: Option<i32>,
) -> S3Result<Page> {
    let query = Query {
        prefix: prefix.as_deref().unwrap_or_default(),
        delimiter: delimiter.as_deref(),
        after: after.as_deref().unwrap_or_default(),
        limit: limit(max_keys)?,
    };
    match listing::page(&session.client, bucket, &query).await? {
        Some(page) => Ok(page),
        None => session.require_bucket(&Address::of_bucket(bucket)?).await.map(|_| Page::default()),
    }
}

pub async fn v1(session: &Session, input: ListObjectsInput) -> S3Result<ListObjectsOutput> {
    let page = page(
        session,
        &input.bucket,
        [&input.prefix, &input.delimiter, &input.marker],
        input.max_keys,
    )
    .await?;
    let encoding = Encoding::new(&input.encoding_type);
    let prefix = input.prefix.unwrap_or_default();
    Ok(ListObjectsOutput {
        name: Some(input.bucket),
        // Unlike the rest, and unlike in version 2, clients do not decode it.
        prefix: Encoding(encoding.0 && !fits_in_xml(&prefix)).of(Some(prefix)),
        marker: encoding.of(Some(input.marker.unwrap_or_default())),
        max_keys: input.max_keys.or(Some(MAX_PAGE)),
        is_truncated: Some(page.next.is_some()),
        contents: Some(encoding.objects(&page, true)),
        common_prefixes: encoding.prefixes(page.common_prefixes),
        delimiter: encoding.of(input.delimiter.filter(|it| !it.is_empty())),
        next_marker: encoding.of(page.next),
        encoding_type: input.encoding_type,
        ..Default::default()
    })
}

pub async fn v2(session: &Session, input: ListObjectsV2Input) -> S3Result<ListObjectsV2Output> {
    let token = input.continuation_token.as_deref().filter(|it| !it.is_empty());
    let after = token.map(|it| percent_decode_str(it).decode_utf8_lossy().into_owned());
    let after = after.or(input.start_after.clone());
    let page =
        page(session, &input.bucket, [&input.prefix, &input.delimiter, &after], input.max_keys)
            .await?;
    let encoding = Encoding::new(&input.encoding_type);
    Ok(ListObjectsV2Output {
        name: Some(input.bucket),
        prefix: encoding.of(Some(input.prefix.unwrap_or_default())),
        max_keys: input.max_keys.or(Some(MAX_PAGE)),
        key_count: Some((page.objects.len() + page.common_prefixes.len()) as i32),
        continuation_token: input.continuation_token,
        is_truncated: Some(page.next.is_some()),
        contents: Some(encoding.objects(&page, input.fetch_owner == Some(true))),
        common_prefixes: encoding.prefixes(page.common_prefixes),
        next_continuation_token: Encoding::URL.of(page.next),
        delimiter: encoding.of(input.delimiter.filter(|it| !it.is_empty())),
        start_after: encoding.of(input.start_after),
        encoding_type: input.encoding_type,
        ..Default::default()
    })
}

/// As in a bucket of S3's that never had versioning: each object has the one version `null`.
pub async fn versions(
    session: &Session,
    input: ListObjectVersionsInput,
) -> S3Result<ListObjectVersionsOutput> {
    let page = page(
        session,
        &input.bucket,
        [&input.prefix, &input.delimiter, &input.key_marker],
        input.max_keys,
    )
    .await?;
    let encoding = Encoding::new(&input.encoding_type);
    let versions = encoding.objects(&page, true).into_iter().map(|object| ObjectVersion {
        key: object.key,
        e_tag: object.e_tag,
        size: object.size,
        last_modified: object.last_modified,
        owner: object.owner,
        is_latest: Some(true),
        version_id: Some("null".into()),
        ..Default::default()
    });
    Ok(ListObjectVersionsOutput {
        name: Some(input.bucket),
        prefix: encoding.of(input.prefix),
        key_marker: encoding.of(input.key_marker),
        max_keys: input.max_keys.or(Some(MAX_PAGE)),
        is_truncated: Some(page.next.is_some()),
        versions: Some(versions.collect()),
        common_prefixes: encoding.prefixes(page.common_prefixes),
        delimiter: encoding.of(input.delimiter),
        next_version_id_marker: page.next.as_ref().map(|_| "null".into()),
        next_key_marker: encoding.of(page.next),
        encoding_type: input.encoding_type,
        ..Default::default()
    })
}
