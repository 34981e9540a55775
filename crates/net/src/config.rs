//! Reading any file of settings, with errors that tell an operator what to mend.

use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The `format` key of the files that Tidewater writes. It has one value, and any other is refused.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct Format;

impl Format {
    const VERSION: u32 = tidewater_protocol::format::CONFIG_FORMAT;
}

impl From<Format> for u32 {
    fn from(_: Format) -> u32 {
        Format::VERSION
    }
}

impl TryFrom<u32> for Format {
    type Error = String;
    fn try_from(found: u32) -> Result<Format, String> {
        match found {
            Format::VERSION => Ok(Format),
            _ => Err(format!(
                "it has format {found}, but this program only knows format {}; run the release that wrote it",
                Format::VERSION
            )),
        }
    }
}

/// A mistake in configuration.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// A file cannot be read or understood.
    #[error("{}: {problem}", path.display())]
    File {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        problem: String,
    },
    /// A key's value is wrong.
    #[error("`{key}`: {problem}")]
    Key {
        /// The key.
        key: &'static str,
        /// What is wrong with its value.
        problem: String,
    },
}

impl ConfigError {
    /// Blames the value of `key`.
    pub fn key(key: &'static str, problem: impl ToString) -> ConfigError {
        ConfigError::Key { key, problem: problem.to_string() }
    }

    /// Blames the file at `path`.
    pub fn file(path: &Path, problem: impl ToString) -> ConfigError {
        ConfigError::File { path: path.to_owned(), problem: problem.to_string() }
    }

    /// Adds a line that says what to do.
    pub fn advise(mut self, advice: &str) -> ConfigError {
        let (ConfigError::File { problem, .. } | ConfigError::Key { problem, .. }) = &mut self;
        *problem = format!("{problem}\n{advice}");
        self
    }
}

/// Reads any TOML file, with errors that name the file and show the bad line.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    #[derive(Deserialize)]
    struct Head {
        #[serde(rename = "format")]
        _format: Option<Format>,
    }
    let bytes = std::fs::read(path).map_err(|error| ConfigError::file(path, error))?;
    let text = str::from_utf8(&bytes).map_err(|error| {
        let line = bytes[..error.valid_up_to()].split(|&byte| byte == b'\n').count();
        ConfigError::file(path, format!("line {line} is not UTF-8; save the file as UTF-8"))
    })?;
    // The format comes first, since a later one will have keys that are unknown here.
    let parsed = toml::from_str::<Head>(text).and_then(|_| toml::from_str(text));
    parsed.map_err(|error| ConfigError::file(path, error.to_string().trim_end()))
}

/// Checks that the value of `key` has the form `host:port`.
pub fn check_address(key: &'static str, address: &str) -> Result<(), ConfigError> {
    let is_host = |host: &str| !host.is_empty() && !host.contains(['/', ' ']);
    match address.rsplit_once(':') {
        Some((host, port)) if is_host(host) && port.parse::<u16>().is_ok() => Ok(()),
        _ => Err(ConfigError::key(
            key,
            format!("`{address}` is not of the form host:port, as in 10.0.0.1:7100"),
        )),
    }
}
