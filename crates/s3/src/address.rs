//! From a bucket and a key to a path.
//!
//! A key is the path below its bucket, letter for letter. One that the tree would take to mean another path is
//! refused, so no key leaves its bucket, and no two keys name one file.

use s3s::{S3Result, s3_error};
use tidewater_protocol::{FsError, Name};

/// S3's limit. It also bounds how deep a listing goes.
pub const MAX_KEY_BYTES: usize = 1024;

/// Where an object is.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Address {
    /// `/BUCKET/KEY`.
    path: String,
    key_start: usize,
}

/// Hidden directories are no buckets, which keeps the gateway's own files out of reach.
pub fn is_bucket_name(name: &str) -> bool {
    Name::new(name).is_ok() && !name.starts_with('.')
}

impl Address {
    /// The bucket itself, whose key is empty.
    pub fn of_bucket(bucket: &str) -> S3Result<Address> {
        match is_bucket_name(bucket) {
            true => Ok(Address { path: format!("/{bucket}/"), key_start: bucket.len() + 2 }),
            false => Err(s3_error!(InvalidBucketName)),
        }
    }

    /// An object. If the key ends in a slash it means a directory.
    pub fn new(bucket: &str, key: &str) -> S3Result<Address> {
        let Address { path, key_start } = Address::of_bucket(bucket)?;
        let mut names = key.strip_suffix('/').unwrap_or(key).split('/');
        match names.try_for_each(|name| Name::new(name).map(drop)) {
            Ok(()) if key.len() <= MAX_KEY_BYTES => Ok(Address { path: path + key, key_start }),
            Ok(()) | Err(FsError::NameTooLong) => Err(s3_error!(
                KeyTooLongError,
                "A key has at most 1,024 bytes, and at most 255 between two slashes."
            )),
            Err(_) => Err(s3_error!(
                InvalidArgument,
                "A key is a path, so no part of it can be empty, `.` or `..`, or contain NUL."
            )),
        }
    }

    /// The path in the tree.
    pub fn path(&self) -> &str {
        &self.path
    }

    /// The same without a directory's slash, so that it names an entry of any kind.
    pub fn entry_path(&self) -> &str {
        self.path.trim_end_matches('/')
    }

    /// The path of the bucket, with a slash at its end.
    pub fn bucket_path(&self) -> &str {
        &self.path[..self.key_start]
    }

    /// The key.
    pub fn key(&self) -> &str {
        &self.path[self.key_start..]
    }

    /// Whether it means a directory.
    pub fn is_directory(&self) -> bool {
        self.path.ends_with('/')
    }

    /// The paths of the directories between the bucket and the object, from the top down.
    pub fn parents(&self) -> impl DoubleEndedIterator<Item = &str> {
        let slashes = self.key().trim_end_matches('/').match_indices('/');
        slashes.map(|(at, _)| &self.path[..self.key_start + at])
    }
}

#[test]
fn a_key_is_its_path_or_is_refused() {
    let path = |bucket, key: &str| Address::new(bucket, key).ok().map(|it| it.path);
    assert_eq!(path("b", "a/..x/c").as_deref(), Some("/b/a/..x/c"));
    assert_eq!(path("b", "a/").as_deref(), Some("/b/a/"));
    let (long_name, long_key) = ("x".repeat(256), "x/".repeat(513));
    for key in ["", "/", "/a", "a//b", "a//", "..", "a/../b", "./a", "a\0", &long_name, &long_key] {
        assert_eq!(path("b", key), None, "{key}");
    }
    for bucket in ["", ".s3", "..", "a/b"] {
        assert_eq!(path(bucket, "k"), None, "{bucket}");
    }
    let address = Address::new("b", "x/y/z/").unwrap();
    assert_eq!(address.parents().collect::<Vec<_>>(), ["/b/x", "/b/x/y"]);
}
