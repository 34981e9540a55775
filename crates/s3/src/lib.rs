//! The S3 gateway: the tree as buckets of objects.
//!
//! A gateway keeps nothing. Keys and unfinished multipart uploads are files under `/.s3` (`home`), so any
//! gateway can serve any request. Each request runs as the user of its key, and the shards check that user's
//! permissions as they do for any client.
//!
//! # Reading the code
//!
//! A request passes `server`, `screen` and `chunks`. The `s3s` crate checks its signature, with the help of `auth`, and
//! parses it, unless `vocabulary` refuses it. `api` hands it to `buckets`, `get`, `put`, `delete`, `list` or `multipart`, with a `session`.
//!
//! Those share the rules of the mapping: `address` turns a key into a path, `object` says what is an object and
//! `attributes` what is kept with it, `directories` makes and removes those that keys imply, `saving` writes an
//! object, and `listing` puts a tree in S3's order.

mod address;
mod api;
mod attributes;
mod auth;
mod batch;
mod buckets;
mod caller;
mod checksum;
mod chunks;
mod delete;
mod directories;
mod error;
mod get;
mod home;
mod keys;
mod list;
mod listing;
mod memory;
mod multipart;
mod object;
mod panics;
mod pauses;
mod put;
mod race;
mod retries;
mod saving;
mod screen;
mod server;
mod session;
mod tls;
mod transfer;
mod uploads;
mod vocabulary;

pub use keys::{Key, Keys};
pub use panics::{contained, is_in_request};
pub use server::{Gateway, Settings};
pub use tls::Tls;

/// What the gateway parses by hand, for the fuzz target.
#[doc(hidden)]
pub mod parsers {
    pub use crate::address::Address;
    pub use crate::chunks::Splitter;
    pub use crate::listing::{names_around, resume_at};
    pub use crate::screen::screen;
}
