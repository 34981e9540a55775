//! What `--version` prints. Releases that show the same version of the wire can run side by side.

use std::sync::LazyLock;

use tidewater_protocol::format::{CONFIG_FORMAT, DISK_FORMAT, Level, METADATA_FORMAT, WIRE};
use tidewater_protocol::upgrade::Release;

pub static LONG: LazyLock<String> = LazyLock::new(|| {
    let (release, commit) = (env!("CARGO_PKG_VERSION"), env!("TIDEWATER_COMMIT"));
    format!(
        "{release}\ncommit: {commit}\nwire: {WIRE}\n\
         metadata format: {METADATA_FORMAT}\ndisk format: {DISK_FORMAT}\nconfig format: {CONFIG_FORMAT}\n\
         format level: {}",
        Level::NEWEST.0
    )
});

/// What a server says that it runs.
pub fn release() -> Release {
    let own = Release::own();
    Release { name: format!("{} ({})", own.name, env!("TIDEWATER_COMMIT")), ..own }
}
