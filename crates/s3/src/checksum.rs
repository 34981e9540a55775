//! The MD5 that is an object's ETag, and the other checksums that clients may send.

use std::ops::Range;

use base64::prelude::{BASE64_STANDARD, Engine};
use crc_fast::{CrcAlgorithm, checksum_combine};
use hyper::HeaderMap;
use hyper::header::{HeaderName, HeaderValue};
use s3s::checksum::ChecksumHasher;
use s3s::crypto::{Checksum as _, Md5};
use s3s::{S3Result, TrailingHeaders, s3_error};
use serde::{Deserialize, Serialize};

use crate::error::unsupported;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Algorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
}

impl Algorithm {
    const ALL: [Algorithm; 5] =
        [Self::Crc32, Self::Crc32c, Self::Crc64Nvme, Self::Sha1, Self::Sha256];

    fn header(self) -> &'static str {
        match self {
            Self::Crc32 => "x-amz-checksum-crc32",
            Self::Crc32c => "x-amz-checksum-crc32c",
            Self::Crc64Nvme => "x-amz-checksum-crc64nvme",
            Self::Sha1 => "x-amz-checksum-sha1",
            Self::Sha256 => "x-amz-checksum-sha256",
        }
    }

    /// The one that a request asks for, by a name such as `CRC32`.
    pub fn wanted_in(headers: &HeaderMap) -> S3Result<Option<Algorithm>> {
        let name = headers.get("x-amz-checksum-algorithm");
        let name = name.or(headers.get("x-amz-sdk-checksum-algorithm")).filter(|it| !it.is_empty());
        let name = name.map(|it| String::from_utf8_lossy(it.as_bytes()));
        name.map(|name| Algorithm::of_header(&format!("x-amz-checksum-{name}"))).transpose()
    }

    fn of_header(name: &str) -> S3Result<Algorithm> {
        let known = Algorithm::ALL.into_iter().find(|it| it.header().eq_ignore_ascii_case(name));
        known.ok_or_else(|| unsupported("that checksum algorithm"))
    }

    fn hasher(self) -> ChecksumHasher {
        ChecksumHasher {
            crc32: (self == Self::Crc32).then(Default::default),
            crc32c: (self == Self::Crc32c).then(Default::default),
            crc64nvme: (self == Self::Crc64Nvme).then(Default::default),
            sha1: (self == Self::Sha1).then(Default::default),
            sha256: (self == Self::Sha256).then(Default::default),
        }
    }

    fn finish(self, hasher: ChecksumHasher) -> Checksum {
        let sums = hasher.finalize();
        let crc = sums.checksum_crc32.or(sums.checksum_crc32c).or(sums.checksum_crc64nvme);
        let value = crc.or(sums.checksum_sha1).or(sums.checksum_sha256);
        Checksum { algorithm: self, value: value.expect("the hasher has one algorithm") }
    }

    /// The checksum of the parts' checksums.
    pub fn composite(self, parts: &[(&Checksum, u64)]) -> Option<Checksum> {
        let mut hasher = self.hasher();
        for (part, _) in parts {
            hasher.update(&part.bytes(self)?);
        }
        let value = format!("{}-{}", self.finish(hasher).value, parts.len());
        Some(Checksum { algorithm: self, value })
    }

    /// The checksum of all the bytes of parts with those checksums and lengths. Only a CRC can be had so.
    pub fn combined(self, parts: &[(&Checksum, u64)]) -> Option<Checksum> {
        let (crc, width) = match self {
            Self::Crc32 => (CrcAlgorithm::Crc32IsoHdlc, 4),
            Self::Crc32c => (CrcAlgorithm::Crc32Iscsi, 4),
            Self::Crc64Nvme => (CrcAlgorithm::Crc64Nvme, 8),
            Self::Sha1 | Self::Sha256 => return None,
        };
        let mut whole = 0;
        for (part, len) in parts {
            let sum = part.bytes(self)?.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte));
            whole = checksum_combine(crc, whole, sum, *len);
        }
        let value = BASE64_STANDARD.encode(&whole.to_be_bytes()[8 - width..]);
        Some(Checksum { algorithm: self, value })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    pub algorithm: Algorithm,
    /// In base 64. A composite one ends in a dash and the number of parts.
    pub value: String,
}

impl Checksum {
    pub fn in_headers(headers: &HeaderMap) -> Option<Checksum> {
        Algorithm::ALL.into_iter().find_map(|algorithm| {
            let value = String::from_utf8_lossy(headers.get(algorithm.header())?.as_bytes()).into();
            Some(Checksum { algorithm, value })
        })
    }

    pub fn kind(&self) -> &'static str {
        if self.value.contains('-') { "COMPOSITE" } else { "FULL_OBJECT" }
    }

    pub fn headers(&self) -> HeaderMap {
        let headers =
            [(self.algorithm.header(), &*self.value), ("x-amz-checksum-type", self.kind())];
        let parse = |(name, value)| {
            Some((HeaderName::from_static(name), HeaderValue::from_str(value).ok()?))
        };
        headers.into_iter().filter_map(parse).collect()
    }

    fn bytes(&self, algorithm: Algorithm) -> Option<Vec<u8>> {
        BASE64_STANDARD.decode(&self.value).ok().filter(|_| self.algorithm == algorithm)
    }

    /// As the fields of S3's documents.
    pub fn fields(checksum: Option<&Checksum>) -> s3s::dto::Checksum {
        let value =
            |wanted| checksum.filter(|it| it.algorithm == wanted).map(|it| it.value.clone());
        s3s::dto::Checksum {
            checksum_crc32: value(Algorithm::Crc32),
            checksum_crc32c: value(Algorithm::Crc32c),
            checksum_crc64nvme: value(Algorithm::Crc64Nvme),
            checksum_sha1: value(Algorithm::Sha1),
            checksum_sha256: value(Algorithm::Sha256),
            checksum_type: checksum.map(|it| it.kind().to_owned().into()),
        }
    }
}

/// Hashes the bytes of an upload, and compares them with what their sender has declared.
#[derive(Default)]
pub struct Verifier {
    md5: Md5,
    declared_md5: Option<Vec<u8>>,
    algorithm: Option<Algorithm>,
    hasher: ChecksumHasher,
    declared: Declared,
}

#[derive(Default)]
enum Declared {
    #[default]
    Nothing,
    InHeader(Checksum),
    InTrailer(Option<TrailingHeaders>),
}

impl Verifier {
    /// For bytes of which nothing is declared.
    pub fn computing(algorithm: Option<Algorithm>) -> Verifier {
        let hasher = algorithm.map(Algorithm::hasher).unwrap_or_default();
        Verifier { algorithm, hasher, ..Verifier::default() }
    }

    /// For the body of a request. If that has no checksum, one is computed by the `fallback`.
    pub fn new(
        headers: &HeaderMap,
        trailers: Option<TrailingHeaders>,
        fallback: Option<Algorithm>,
    ) -> S3Result<Verifier> {
        let decode = |md5: &HeaderValue| {
            let md5 = BASE64_STANDARD.decode(md5).ok().filter(|md5| md5.len() == 16);
            md5.ok_or_else(|| s3_error!(InvalidDigest))
        };
        let declared_md5 = headers.get("content-md5").map(decode).transpose()?;
        let (algorithm, declared) =
            match (headers.get("x-amz-trailer"), Checksum::in_headers(headers)) {
                (Some(name), _) => {
                    let algorithm = Algorithm::of_header(name.to_str().unwrap_or_default())?;
                    (Some(algorithm), Declared::InTrailer(trailers))
                }
                (None, Some(checksum)) => (Some(checksum.algorithm), Declared::InHeader(checksum)),
                (None, None) => (fallback, Declared::Nothing),
            };
        Ok(Verifier { declared_md5, declared, ..Verifier::computing(algorithm) })
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.md5.update(bytes);
        self.hasher.update(bytes);
    }

    /// The ETag and the checksum, unless either is not what was declared.
    pub fn finish(self) -> S3Result<(String, Option<Checksum>)> {
        let (md5, checksum) =
            (self.md5.finalize(), self.algorithm.map(|it| it.finish(self.hasher)));
        let is_right = match self.declared {
            Declared::Nothing => true,
            Declared::InHeader(declared) => checksum == Some(declared),
            Declared::InTrailer(trailers) => {
                checksum == trailers.and_then(|it| it.read(Checksum::in_headers)).flatten()
            }
        };
        match is_right && self.declared_md5.is_none_or(|declared| declared == md5) {
            true => Ok((hex(&md5), checksum)),
            false => Err(s3_error!(BadDigest, "The bytes do not match their checksum.")),
        }
    }
}

pub fn hex(bytes: &[u8]) -> String {
    hex_simd::encode_to_string(bytes, hex_simd::AsciiCase::Lower)
}

/// The ETag of a `range` of an object that has not been read. The dash tells clients that it is no MD5.
pub fn etag_of_range(etag: &str, range: Range<u64>) -> String {
    format!("{}-1", hex(&Md5::checksum(format!("{etag} {range:?}").as_bytes())))
}

/// The ETag of an object that is made of parts with those ETags.
pub fn etag_of_parts<'a>(etags: impl ExactSizeIterator<Item = &'a str>) -> String {
    let (mut md5, count) = (Md5::new(), etags.len());
    let hashes = etags.filter_map(|etag| etag.split('-').next());
    hashes.for_each(|hash| md5.update(&hex_simd::decode_to_vec(hash).unwrap_or_default()));
    format!("{}-{count}", hex(&md5.finalize()))
}

#[test]
fn the_crcs_of_parts_combine_into_that_of_the_whole() {
    for algorithm in [Algorithm::Crc32, Algorithm::Crc32c, Algorithm::Crc64Nvme] {
        let of = |bytes: &[u8]| {
            let mut verifier = Verifier::computing(Some(algorithm));
            verifier.update(bytes);
            verifier.finish().unwrap().1.unwrap()
        };
        let parts = [(&of(b"tide"), 4), (&of(b"water"), 5), (&of(b""), 0)];
        assert_eq!(algorithm.combined(&parts), Some(of(b"tidewater")));
    }
}
