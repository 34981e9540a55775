//! Hostile S3 requests: what the gateway parses by hand, and all that `s3s` does with a request before it has
//! checked the signature. Anybody could bring on a panic there.
#![no_main]

use std::sync::LazyLock;

use bytes::Bytes;
use http::{HeaderName, HeaderValue, Request};
use s3s::auth::SimpleAuth;
use s3s::service::{S3Service, S3ServiceBuilder};
use tidewater_fuzz::{Dice, Edits};
use tidewater_protocol::Name;
use tidewater_s3::parsers::{Address, Splitter, names_around, resume_at, screen};

const GENUINE: [&str; 3] = [
    "PUT /b/k?partNumber=1&uploadId=2\nhost:h\ncontent-length:0\nx-amz-date:20270101T000000Z\n\
     x-amz-content-sha256:UNSIGNED-PAYLOAD\nauthorization:AWS4-HMAC-SHA256 \
     Credential=A/20270101/r/s3/aws4_request, SignedHeaders=host;x-amz-content-sha256;x-amz-date, Signature=00",
    "GET /b/k?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=A%2F20270101%2Fr%2Fs3%2Faws4_request&\
     X-Amz-Date=20270101T000000Z&X-Amz-Expires=600&X-Amz-SignedHeaders=host&\
     X-Amz-Signature=0000000000000000000000000000000000000000000000000000000000000000\nhost:h",
    "GET /b/k?AWSAccessKeyId=A&Signature=AAAA&Expires=99999999999\nhost:h\ncontent-type:a/b",
];

struct NoOperations;

impl s3s::S3 for NoOperations {}

static SERVICE: LazyLock<S3Service> = LazyLock::new(|| {
    let mut service = S3ServiceBuilder::new(NoOperations);
    service.set_auth(SimpleAuth::from_single("A", "secret"));
    service.build()
});

fn keys(text: &str) {
    let (first, second) = text.split_once('\n').unwrap_or((text, ""));
    if let Ok(address) = Address::new(first, second) {
        assert_eq!(address.path(), format!("/{first}/{second}"));
        let path = address.path().strip_suffix('/').unwrap_or(address.path());
        assert!(
            path[1..].split('/').all(|name| Name::new(name).is_ok()) && !path.starts_with("/.")
        );
        assert!(address.parents().all(|parent| parent.starts_with(address.bucket_path())));
    }
    assert!(first <= second || resume_at(first, second).as_slice() < first.as_bytes());
    if let Ok(name) = Name::new(second) {
        let (lower, after) = names_around(first.as_bytes());
        let is_wanted = [name.as_bytes(), b"/\xff"].concat().as_slice() > first.as_bytes();
        assert!(!is_wanted || lower.contains(&name) || Some(name) > after);
    }
}

fn request(text: &[u8]) -> Option<Request<s3s::Body>> {
    let mut lines = text.split(|&byte| byte == b'\n');
    let (method, uri) = str::from_utf8(lines.next()?).ok()?.split_once(' ')?;
    let mut request = Request::builder().method(method).uri(uri).body(s3s::Body::empty()).ok()?;
    for line in lines {
        let (name, value) = line.split_at(line.iter().position(|&byte| byte == b':')?);
        let value = HeaderValue::from_bytes(&value[1..]).ok()?;
        request.headers_mut().append(HeaderName::from_bytes(name).ok()?, value);
    }
    Some(request)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    keys(&String::from_utf8_lossy(input));
    let mut splitter = Splitter::default();
    _ = input
        .chunks(7)
        .try_for_each(|piece| splitter.feed(Bytes::copy_from_slice(piece)).map(drop));

    let mut dice = Dice::new(input);
    let mut damaged = Bytes::from(GENUINE[dice.place() % GENUINE.len()]);
    Edits::draw(&mut dice, 1).pass(&mut damaged);
    for request in [input, &damaged].into_iter().filter_map(request) {
        if screen(request.method(), request.uri().query().unwrap_or_default(), request.headers())
            .is_ok()
        {
            let response = futures::executor::block_on(SERVICE.call(request));
            assert!(!response.is_ok_and(|it| it.status().is_success()));
        }
    }
});
