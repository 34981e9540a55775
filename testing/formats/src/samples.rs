//! One crate's samples of one format, as lines of `what = bytes`.

use std::collections::BTreeSet;
use std::fmt;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_128;

use crate::tracer::{FROM_LEVEL, suffix, trace};

/// A longer sample is shown by its start, its length and its hash.
const MAX_SHOWN_BYTES: usize = 1024;

/// Lines in sorted order, so that a change touches only its own.
#[derive(Default)]
pub struct Samples {
    /// The module whose samples are being added.
    pub(crate) module: &'static str,
    /// Whether they are of a stored format, and not of the wire.
    pub(crate) is_stored: bool,
    lines: BTreeSet<String>,
}

impl Samples {
    /// Adds `T` and every type in it, with a sample of each variant.
    pub fn of<T: Serialize + DeserializeOwned>(&mut self) -> &mut Self {
        for (shape, bytes) in trace::<T>(self.is_stored) {
            self.add(&shape, &bytes);
        }
        self
    }

    /// Like [`Samples::of`], and notes that `T` is what follows `prefix`, such as a call's number or a row's key.
    pub fn after<T: Serialize + DeserializeOwned>(
        &mut self,
        name: &str,
        prefix: &[u8],
    ) -> &mut Self {
        let mut lines = trace::<T>(self.is_stored);
        let (whole, bytes) = lines.pop().expect("the last line is of `T`");
        lines.iter().for_each(|(shape, bytes)| self.add(shape, bytes));
        self.bytes(&format!("{name} then {whole}"), [prefix, &bytes].concat())
    }

    /// Adds bytes that are laid out by hand.
    pub fn bytes(&mut self, name: &str, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.add(&format!("{}::{name}", self.module), bytes.as_ref());
        self
    }

    /// Like [`Samples::bytes`], with the caller's word that they are stored only from `level` on.
    pub fn bytes_since(&mut self, level: u16, name: &str, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.bytes(&format!("{name}{}", suffix(level)), bytes)
    }

    /// Adds text that is part of a format, such as the name of a file.
    pub fn text(&mut self, name: &str, text: &str) -> &mut Self {
        let module = self.module.trim_start_matches("tidewater_");
        self.lines.insert(format!("{module}::{name} = {text:?}"));
        self
    }

    /// Whether there is a sample of the item with that path.
    pub(crate) fn covers(&self, item: &str) -> bool {
        let mut rests = self.lines.iter().filter_map(|line| line.strip_prefix(item));
        rests.any(|rest| rest.starts_with([' ', '<', '(', ':']))
    }

    fn add(&mut self, name: &str, bytes: &[u8]) {
        let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
        let shown = match bytes.len() {
            0 => "nothing".into(),
            1..=MAX_SHOWN_BYTES => hex(bytes),
            len => format!("{}.. {len} bytes, xxh3 {:032x}", hex(&bytes[..64]), xxh3_128(bytes)),
        };
        // The level goes with the bytes, so that a change of it does not pass for a new name.
        let (name, level) = name.split_at(name.find(FROM_LEVEL).unwrap_or(name.len()));
        self.lines.insert(format!("{} = {shown}{level}", name.trim_start_matches("tidewater_")));
    }
}

impl fmt::Display for Samples {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.lines.iter().try_for_each(|line| writeln!(f, "{line}"))
    }
}
