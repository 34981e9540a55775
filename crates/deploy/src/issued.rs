//! The record of what an authority has issued, by which a credential can be revoked without its file.

use std::time::SystemTime;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_net::{ClusterFile, ConfigError, Format};

/// The contents of `issued/SERIAL.toml`. It holds no secret.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Issued {
    format: Format,
    /// Whom the credential was for: a node's name, or the file that it was written to.
    pub holder: String,
    /// Its role, as `issue` takes it.
    pub role: String,
    /// When it was issued.
    pub issued: Timestamp,
    /// When it stops working, if ever.
    pub expires: Option<Timestamp>,
}

impl Issued {
    pub(crate) fn new(
        file: &ClusterFile,
        holder: &str,
        expires: Option<SystemTime>,
    ) -> Result<Issued, ConfigError> {
        let expires = expires.map(Timestamp::try_from).transpose();
        Ok(Issued {
            format: Format,
            holder: holder.to_owned(),
            role: file.role()?.to_string(),
            issued: Timestamp::now(),
            expires: expires.map_err(|error| ConfigError::key("expires", error))?,
        })
    }
}
