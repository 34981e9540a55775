//! What is refused before `s3s` sees a request. Our release of it checks that a signature is right, but not that
//! the signature covers all that matters.
//!
//! * An `x-amz-` header that is not signed would be obeyed. With `x-amz-copy-source`, a presigned put would copy
//!   whatever its signer can read.
//! * A header that is not UTF-8 would be left out of what is signed.
//! * The old version 2 signature in a header never expires. In a URL it does, and boto3 makes those by default.
//! * A date with a byte below `0` overflows a subtraction, which ends a build that checks for that.
//! * The word `=?=` in metadata makes it panic.
//! * A form that is posted would be read into memory, whoever sent it.

use hyper::header::{AUTHORIZATION, CONTENT_TYPE};
use hyper::{HeaderMap, Method};
use s3s::{S3Result, s3_error};

use crate::error::unsupported;

/// S3's limit for a presigned URL.
const MAX_EXPIRES_SECONDS: u64 = 7 * 24 * 60 * 60;

/// Far more than any request has.
const MAX_PARAMETERS: usize = 256;

/// Lets a request pass only if it has exactly one signature, which covers all its `x-amz-` headers.
pub fn screen(method: &Method, query: &str, headers: &HeaderMap) -> S3Result<()> {
    let is_form = |value: &[u8]| value.to_ascii_lowercase().starts_with(b"multipart/form-data");
    let mut types = headers.get_all(CONTENT_TYPE).iter();
    if method == Method::POST && types.any(|value| is_form(value.as_bytes().trim_ascii())) {
        return Err(unsupported("uploads by form"));
    }
    if headers.values().any(|value| str::from_utf8(value.as_bytes()).is_err()) {
        return Err(s3_error!(InvalidArgument, "A header is not UTF-8."));
    }
    let metadata = headers.iter().filter(|(name, _)| name.as_str().starts_with("x-amz-meta-"));
    let mut metadata = metadata.filter_map(|(_, value)| str::from_utf8(value.as_bytes()).ok());
    let is_encoded = |text: &str| text.starts_with("=?") && text.ends_with("?=");
    if metadata.any(|it| is_encoded(it.trim()) && it.split_whitespace().any(|word| word == "=?=")) {
        return Err(s3_error!(InvalidArgument, "Metadata is not encoded as RFC 2047 says."));
    }
    let query: Vec<_> = form_urlencoded::parse(query.as_bytes()).collect();
    if query.len() > MAX_PARAMETERS {
        return Err(s3_error!(InvalidURI, "The query has too many parameters."));
    }
    let values = |name: &str| -> Vec<&str> {
        query.iter().filter(|pair| pair.0 == name).map(|pair| &*pair.1).collect()
    };
    let in_headers: Vec<_> = headers.get_all(AUTHORIZATION).iter().collect();
    let texts =
        |name| headers.get_all(name).iter().filter_map(|it| str::from_utf8(it.as_bytes()).ok());
    let scopes = texts("authorization").chain(values("X-Amz-Credential"));
    let days = scopes.filter_map(|scope| scope.split('/').nth(1));
    let mut dates = days.chain(texts("x-amz-date")).chain(values("X-Amz-Date"));
    if values("Signature").is_empty() && dates.any(|date| date.bytes().any(|byte| byte < b'0')) {
        return Err(s3_error!(InvalidRequest, "A date is malformed."));
    }
    let stands_for_header = |name: &str, value: &str| {
        name.to_ascii_lowercase().starts_with("x-amz-")
            && headers.get(name).is_none_or(|it| it != value)
    };
    let signed = match (&in_headers[..], values("X-Amz-Signature").len(), values("Signature").len())
    {
        ([], 0, 0) => return Err(s3_error!(AccessDenied, "The request is not signed.")),
        ([], 0, 1) if query.iter().any(|(name, value)| stands_for_header(name, value)) => {
            return Err(s3_error!(
                AccessDenied,
                "Version 2 signs no x-amz- parameter. Send it as a header."
            ));
        }
        // Version 2 covers every such header.
        ([], 0, 1) if query.iter().all(|pair| values(&pair.0).len() == 1) => return Ok(()),
        // But it leaves out a parameter that is repeated.
        ([], 0, 1) => return Err(s3_error!(AccessDenied, "A parameter is repeated.")),
        ([], 1, 0) => {
            let is_short = |it: &&str| it.parse().is_ok_and(|it: u64| it <= MAX_EXPIRES_SECONDS);
            if !values("X-Amz-Expires").iter().all(is_short) {
                return Err(s3_error!(AccessDenied, "X-Amz-Expires must be a week at most."));
            }
            only(values("X-Amz-SignedHeaders"))
        }
        ([header], 0, 0) => header.to_str().ok().and_then(signed_by_header),
        _ => return Err(s3_error!(InvalidArgument, "The request has more than one signature.")),
    };
    let signed = signed.ok_or_else(|| s3_error!(InvalidRequest, "Sign with AWS4-HMAC-SHA256."))?;
    let is_signed = |name: &str| signed.split(';').any(|it| it == name);
    // The hash of the payload can only make a request fail, and some clients add it to presigned ones.
    let must_be_signed =
        |name: &str| name == "host" || name.starts_with("x-amz-") && name != "x-amz-content-sha256";
    match headers.keys().map(|it| it.as_str()).find(|it| must_be_signed(it) && !is_signed(it)) {
        Some(name) => Err(s3_error!(AccessDenied, "The header {name} is not signed.")),
        None => Ok(()),
    }
}

/// The list of signed headers. If the words occur twice, `s3s` might go by the other list.
fn signed_by_header(authorization: &str) -> Option<&str> {
    let fields = authorization.strip_prefix("AWS4-HMAC-SHA256 ")?;
    only(fields.split("SignedHeaders=").skip(1).collect())?.split(',').next()
}

fn only(values: Vec<&str>) -> Option<&str> {
    if let [value] = values[..] { Some(value) } else { None }
}

#[test]
fn a_request_passes_only_with_one_signature_that_covers_it() {
    let passes = |query: &str, headers: &[(&str, &str)]| {
        let headers = headers.iter().map(|(k, v)| (k.parse().unwrap(), v.parse().unwrap()));
        screen(&Method::POST, query, &headers.collect()).is_ok()
    };
    let url = "X-Amz-Signature=1&X-Amz-SignedHeaders=host";
    let (host, copy) = (("host", "h"), ("x-amz-copy-source", "b/k"));
    let header = |fields| ("authorization", fields);
    let covering =
        header("AWS4-HMAC-SHA256 Credential=c, SignedHeaders=host;x-amz-copy-source, S=1");
    assert!(passes(url, &[host]));
    assert!(passes("", &[host, copy, covering]));
    assert!(passes("Signature=1&uploads", &[host]));
    assert!(!passes("Signature=1&uploads&uploads", &[host]));
    assert!(!passes("Signature=1&x-amz-meta-a=1", &[host]));
    assert!(passes("Signature=1&x-amz-meta-a=1", &[host, ("x-amz-meta-a", "1")]));
    assert!(!passes("Signature=1", &[host, ("x-amz-meta-a", "=?=")]));
    assert!(!passes("", &[host]));
    assert!(!passes(&format!("{url}&X-Amz-Credential=A/2027-101/r"), &[host]));
    assert!(!passes(&format!("{url}&X-Amz-Date=2027-101T000000Z"), &[host]));
    assert!(!passes(url, &[host, copy]));
    assert!(!passes(url, &[host, copy, covering]));
    assert!(!passes(url, &[host, ("content-type", "Multipart/Form-Data; boundary=x")]));
    assert!(!passes("X-Amz-Signature=1&X-Amz-SignedHeaders=host&X-Amz-Expires=604801", &[host]));
    assert!(!passes("", &[host, header("AWS key:signature")]));
    let twice =
        "AWS4-HMAC-SHA256 Credential=SignedHeaders=host;x-amz-copy-source,SignedHeaders=host";
    assert!(!passes("", &[host, copy, header(twice)]));
}
