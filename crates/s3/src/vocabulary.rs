//! What each operation understands. A request that says anything else gets 501.
//!
//! S3 tells operations apart by their parameters and headers, and `s3s` passes over those that it does not know. So it
//! takes an operation that is newer than itself for a plain put, get or delete.

use hyper::header::{HeaderName, HeaderValue};
use hyper::{HeaderMap, Method, Uri};
use s3s::{S3Result, s3_error};

use crate::error::unsupported;

/// Names with spaces between them. One that ends in a dash stands for all that begin so.
type Names = &'static str;

/// What any request may have: its signature and framing, and wishes that it does no harm to pass over.
const ANYWHERE: Names = "x-amz-algorithm x-amz-credential x-amz-date x-amz-expires x-amz-signature \
    x-amz-signedheaders x-amz-security-token x-amz-content-sha256 x-amz-decoded-content-length \
    x-amz-api-version x-amz-user-agent x-amz-sdk- x-amz-te x-amz-request-payer x-amz-storage-class x-amz-meta- \
    x-amz-checksum-algorithm x-amz-checksum-mode x-amz-checksum-type x-amz-optional-object-attributes";

/// What any request may have with just that value, since it asks for what is so anyway.
const DEFAULTS: [(&str, &str); 6] = [
    ("x-amz-acl", "private"),
    ("x-amz-acl", "bucket-owner-full-control"),
    ("x-amz-bucket-namespace", "global"),
    ("x-amz-bucket-object-lock-enabled", "false"),
    ("x-amz-object-ownership", "BucketOwnerEnforced"),
    ("x-amz-server-side-encryption-bucket-key-enabled", "false"),
];

/// A version 2 signature, and the signed headers that boto3 repeats beside it.
const VERSION_2: Names = "AWSAccessKeyId Expires Signature content-md5 content-type";

/// The operations whose scope is a parameter that version 2 does not sign.
const LISTINGS: Names =
    "ListBuckets ListMultipartUploads ListObjectVersions ListObjects ListObjectsV2";

/// What `s3s` has acted on before [`hoist`] can make a header of it.
const NOT_IN_QUERY: Names = "x-amz-copy-source x-amz-copy-source- x-amz-metadata-directive \
    x-amz-mp-object-size x-amz-trailer";

/// HTTP's own ways to limit a write.
const LIMITS_A_WRITE: Names = "content-range if-match if-none-match if-unmodified-since";

const CONDITIONS: Names = "if-match if-none-match";
const CHECKSUMS: Names = "x-amz-checksum-crc32 x-amz-checksum-crc32c x-amz-checksum-crc64nvme \
    x-amz-checksum-sha1 x-amz-checksum-sha256 x-amz-trailer";
const SOURCE: Names = "x-amz-copy-source x-amz-copy-source-if-match x-amz-copy-source-if-none-match \
    x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since";
const DIRECTIVES: Names =
    "x-amz-metadata-directive x-amz-tagging-directive x-amz-object-annotation-directive";
const OVERRIDES: Names = "x-amz-bypass-governance-retention x-amz-mfa";
/// The last two are hints for Ceph and MinIO.
const PAGE: Names = "delimiter encoding-type prefix allow-unordered metadata";

/// The parameters and the headers of an operation, besides those of all.
fn words_of(operation: &str) -> Option<(&'static [Names], &'static [Names])> {
    Some(match operation {
        "CreateBucket" => (&[], &[CHECKSUMS]),
        "DeleteBucket" | "HeadBucket" => (&[], &[]),
        "GetBucketLocation" => (&["location"], &[]),
        "GetBucketVersioning" => (&["versioning"], &[]),
        "ListBuckets" => (&["bucket-region continuation-token max-buckets prefix"], &[]),
        "ListObjects" => (&[PAGE, "marker max-keys"], &[]),
        "ListObjectsV2" => {
            (&[PAGE, "list-type continuation-token fetch-owner max-keys start-after"], &[])
        }
        "ListObjectVersions" => (&[PAGE, "versions key-marker max-keys version-id-marker"], &[]),
        "GetObject" | "HeadObject" => (&["partNumber response- versionId"], &[]),
        "GetObjectAttributes" => (
            &["attributes versionId"],
            &["x-amz-max-parts x-amz-object-attributes x-amz-part-number-marker"],
        ),
        "GetObjectTagging" => (&["tagging versionId"], &[]),
        "PutObject" => (&[], &[CHECKSUMS, CONDITIONS]),
        "CopyObject" => (&[], &[SOURCE, DIRECTIVES, CHECKSUMS, CONDITIONS]),
        "DeleteObject" => (&["versionId"], &[OVERRIDES, "if-match"]),
        "DeleteObjects" => (&["delete"], &[OVERRIDES, CHECKSUMS]),
        // An upload's conditions count when it is completed, and some clients send them with each of its requests.
        "CreateMultipartUpload" => (&["uploads"], &[DIRECTIVES, CHECKSUMS, CONDITIONS]),
        "UploadPart" => (&["partNumber uploadId"], &[CHECKSUMS, CONDITIONS]),
        "UploadPartCopy" => {
            (&["partNumber uploadId"], &[SOURCE, DIRECTIVES, CHECKSUMS, "x-amz-copy-source-range"])
        }
        "CompleteMultipartUpload" => {
            (&["uploadId"], &[CHECKSUMS, CONDITIONS, "x-amz-mp-object-size"])
        }
        "AbortMultipartUpload" => (&["uploadId"], &[]),
        "ListParts" => (&["uploadId encoding-type max-parts part-number-marker"], &[]),
        "ListMultipartUploads" => (&[PAGE, "uploads key-marker max-uploads upload-id-marker"], &[]),
        _ => return None,
    })
}

fn has(lists: &[Names], name: &str) -> bool {
    let mut names = lists.iter().flat_map(|names| names.split(' '));
    names.any(|it| if it.ends_with('-') { name.starts_with(it) } else { name == it })
}

pub fn query_of(uri: &Uri) -> form_urlencoded::Parse<'_> {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
}

/// Refuses a request that says more than the `operation` which `s3s` takes it for.
pub fn check(operation: &str, method: &Method, uri: &Uri, headers: &HeaderMap) -> S3Result<()> {
    let (parameters, own_headers) = words_of(operation).ok_or_else(|| unsupported(operation))?;
    let understands = |name: &str, value: &[u8]| {
        value.is_empty()
            || has(&[ANYWHERE], name)
            || has(own_headers, name)
            || DEFAULTS.iter().any(|it| it.0 == name && it.1.as_bytes().eq_ignore_ascii_case(value))
    };
    for (name, value) in headers {
        let name = name.as_str();
        let matters =
            name.starts_with("x-amz-") || !method.is_safe() && has(&[LIMITS_A_WRITE], name);
        if matters && !understands(name, value.as_bytes()) {
            return Err(unsupported(&format!("the header {name} in this request")));
        }
    }
    for (name, value) in query_of(uri) {
        let header = name.to_ascii_lowercase();
        let is_understood = match header.starts_with("x-amz-") {
            true => {
                understands(&header, value.as_bytes())
                    && (!has(&[NOT_IN_QUERY], &header) || headers.contains_key(&header))
            }
            // S3 leaves the other names with `x-` to callers, for their logs.
            false => name.starts_with("x-") || has(parameters, &name) || has(&[VERSION_2], &name),
        };
        if !is_understood {
            return Err(unsupported(&format!("the parameter {name:?} in this request")));
        } else if name == "versionId" && value != "null" {
            return Err(s3_error!(InvalidArgument, "Buckets have no versions."));
        } else if name == "Signature" && has(&[LISTINGS], operation) {
            return Err(s3_error!(
                AccessDenied,
                "Sign a listing with AWS4-HMAC-SHA256. Version 2 does not cover its prefix."
            ));
        }
    }
    Ok(())
}

/// Makes headers of the `x-amz-` parameters, which is what they stand for in a presigned URL.
pub fn hoist(uri: &Uri, headers: &mut HeaderMap) -> S3Result<()> {
    for (name, value) in query_of(uri) {
        let name = name.to_ascii_lowercase();
        // The SDK for JavaScript presigns the CRC of no bytes by default, whatever the body will be.
        if !name.starts_with("x-amz-") || (&*name, &*value) == ("x-amz-checksum-crc32", "AAAAAA==")
        {
            continue;
        }
        let header = HeaderName::try_from(&name).ok().zip(HeaderValue::from_str(&value).ok());
        let (header, value) =
            header.ok_or_else(|| s3_error!(InvalidArgument, "{name:?} cannot be a header."))?;
        // A URL leaves its payload unsigned, and its holder may add the hash.
        if *headers.entry(header).or_insert(value.clone()) != value
            && name != "x-amz-content-sha256"
        {
            return Err(s3_error!(InvalidArgument, "{name} has two values."));
        }
    }
    Ok(())
}
