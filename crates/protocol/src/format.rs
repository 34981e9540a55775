//! The versions of all that is sent, logged or stored. A program opens what any earlier release stored, and
//! refuses what a later one did.
//!
//! The repository's `formats/` has samples of each, and says when to raise one.

/// All that nodes and clients send. The two ends agree on it in the TLS handshake, by ALPN.
pub const WIRE: &str = "tidewater/8";

/// All that a metadata node's directory holds.
pub const METADATA_FORMAT: u32 = 14;

/// The oldest metadata directory that a node opens, and so migrates.
pub const OLDEST_METADATA_FORMAT: u32 = 13;

/// Everything on a storage node's disk: its names, its checksums and its erasure code.
pub const DISK_FORMAT: u32 = 6;

/// The oldest disk that a node opens, and so marks as one of today's format.
pub const OLDEST_DISK_FORMAT: u32 = 5;

/// A cluster file or a node's file, with the founding map in it.
pub const CONFIG_FORMAT: u32 = 2;
