//! `GetObject`, `HeadObject` and `GetObjectAttributes`.

use std::ops::Range;

use hyper::header::{
    ACCEPT_RANGES, CONTENT_RANGE, CONTENT_TYPE, HeaderName, HeaderValue, IF_RANGE,
};
use hyper::{HeaderMap, StatusCode, Uri};
use s3s::dto::{
    GetObjectAttributesInput, GetObjectAttributesOutput, GetObjectInput, GetObjectOutput,
    HeadObjectInput, HeadObjectOutput,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use crate::address::Address;
use crate::attributes::Attributes;
use crate::checksum::Checksum;
use crate::error::custom;
use crate::object::{Conditions, Object};
use crate::session::Session;

/// The headers that a request can set in its response, by `response-NAME` in its query.
const OVERRIDABLE: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
];

/// What a get and a head have in common.
struct Selection {
    object: Object,
    range: Range<u64>,
    content_range: Option<String>,
    headers: HeaderMap,
    metadata: s3s::dto::Metadata,
}

/// The two requests have types of their own, with the same fields.
macro_rules! select {
    ($session:expr, $request:expr) => {{
        let S3Request { input, uri, headers, .. } = $request;
        let object = Object::open($session, &Address::new(&input.bucket, &input.key)?).await?;
        let conditions = Conditions {
            if_match: input.if_match,
            if_none_match: input.if_none_match,
            if_modified_since: input.if_modified_since,
            if_unmodified_since: input.if_unmodified_since,
        };
        conditions.check(&object)?;
        let with_checksum = headers.contains_key("x-amz-checksum-mode");
        let range = input.range.filter(|_| may_resume(&headers, &object));
        let attributes = object.attributes($session).await?;
        Selection::new(object, &attributes, range, input.part_number, with_checksum, &uri)?
    }};
}

/// A download that resumes gets the whole object unless it has the start of this version. A date cannot show that,
/// since a key can have two versions in one second.
fn may_resume(headers: &HeaderMap, object: &Object) -> bool {
    headers.get(IF_RANGE).is_none_or(|it| *it == format!("\"{}\"", object.etag))
}

impl Selection {
    fn new(
        object: Object,
        attributes: &Attributes,
        wanted: Option<s3s::dto::Range>,
        part: Option<i32>,
        with_checksum: bool,
        uri: &Uri,
    ) -> S3Result<Selection> {
        if part.is_some_and(|part| part != 1) {
            let status = StatusCode::RANGE_NOT_SATISFIABLE;
            return Err(custom("InvalidPartNumber", status, "Every object reads as one part."));
        }
        let range = wanted.map(|it| it.check(object.size)).transpose()?;
        let range = range.or(part.map(|_| 0..object.size)).filter(|range| !range.is_empty());
        let mut headers = attributes.headers();
        let usual =
            if object.found.is_some() { "binary/octet-stream" } else { "application/x-directory" };
        headers.entry(CONTENT_TYPE).or_insert(HeaderValue::from_static(usual));
        headers.insert(ACCEPT_RANGES, HeaderValue::from_static("bytes"));
        for (name, value) in form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()) {
            if let Some(name) =
                OVERRIDABLE.iter().find(|it| name.strip_prefix("response-") == Some(it))
            {
                let value = HeaderValue::from_bytes(value.as_bytes())
                    .map_err(|_| s3_error!(InvalidArgument))?;
                headers.insert(HeaderName::from_static(name), value);
            }
        }
        if let Some(checksum) =
            object.checksum.as_ref().filter(|_| with_checksum && range.is_none())
        {
            headers.extend(checksum.headers());
        }
        let content_range =
            range.as_ref().map(|it| format!("bytes {}-{}/{}", it.start, it.end - 1, object.size));
        let (range, metadata) = (range.unwrap_or(0..object.size), attributes.metadata());
        Ok(Selection { range, object, content_range, headers, metadata })
    }
}

pub async fn get(
    session: &Session,
    request: S3Request<GetObjectInput>,
) -> S3Result<S3Response<GetObjectOutput>> {
    let Selection { object, range, content_range, headers, metadata } = select!(session, request);
    let len = range.end - range.start;
    let body = session.transfers.send(&session.client, &object, range).await?;
    let output = GetObjectOutput {
        body: Some(body),
        content_length: Some(len as i64),
        content_range,
        e_tag: object.e_tag(),
        metadata: Some(metadata),
        last_modified: Some(object.modified),
        ..Default::default()
    };
    Ok(S3Response::with_headers(output, headers))
}

pub async fn head(
    session: &Session,
    request: S3Request<HeadObjectInput>,
) -> S3Result<S3Response<HeadObjectOutput>> {
    let Selection { object, range, content_range, mut headers, metadata } =
        select!(session, request);
    headers.extend(
        content_range.and_then(|it| it.parse().ok()).map(|it: HeaderValue| (CONTENT_RANGE, it)),
    );
    let output = HeadObjectOutput {
        content_length: Some((range.end - range.start) as i64),
        e_tag: object.e_tag(),
        metadata: Some(metadata),
        last_modified: Some(object.modified),
        ..Default::default()
    };
    Ok(S3Response::with_headers(output, headers))
}

/// It gives all that it has, whichever were asked for.
pub async fn attributes(
    session: &Session,
    input: GetObjectAttributesInput,
) -> S3Result<GetObjectAttributesOutput> {
    let object = Object::open(session, &Address::new(&input.bucket, &input.key)?).await?;
    Ok(GetObjectAttributesOutput {
        e_tag: object.e_tag(),
        checksum: object.checksum.as_ref().map(|it| Checksum::fields(Some(it))),
        object_size: Some(object.size as i64),
        storage_class: Some(String::from("STANDARD").into()),
        last_modified: Some(object.modified),
        ..Default::default()
    })
}
