//! What `--version` prints. Releases that show the same versions of the formats can run side by side.

use std::sync::LazyLock;

use tidewater_protocol::format::{CONFIG_FORMAT, DISK_FORMAT, METADATA_FORMAT, WIRE};

pub static LONG: LazyLock<String> = LazyLock::new(|| {
    let (release, commit) = (env!("CARGO_PKG_VERSION"), env!("TIDEWATER_COMMIT"));
    format!(
        "{release}\ncommit: {commit}\nwire: {WIRE}\n\
         metadata format: {METADATA_FORMAT}\ndisk format: {DISK_FORMAT}\nconfig format: {CONFIG_FORMAT}"
    )
});
