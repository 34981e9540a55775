//! Golden tests of every byte that is sent, logged or stored. `formats/README.md` says how to use them.
//!
//! Our encoding goes by position, so a node misreads a type that has gained a field, and cannot tell.
//! Only the version numbers protect it. These tests fail when bytes change and the version does not.
//!
//! A module names what it encodes with [`pin!`]. `tracer` follows each such type to all its fields and
//! variants, `coverage` searches the source for any that were left out, and `golden` compares the
//! samples with those that are checked in. `released` checks that all which a release stored is still read.
//! None of this is compiled into the program.

mod coverage;
mod golden;
mod released;
mod samples;
mod tracer;

use std::fmt;
use std::path::Path;

#[doc(hidden)]
pub use inventory;
use tidewater_protocol::format;

use golden::is_updating;
pub use samples::Samples;
pub use tracer::example;

/// What has a version of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Format {
    /// All that nodes and clients send. That includes log entries, and the rows in a snapshot.
    Wire,
    /// A metadata node's directory.
    Metadata,
    /// A storage node's disk.
    Disk,
}

/// Its name and its current version, which is the name of its directory of samples.
impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Format::Wire => f.write_str(&format::WIRE.replace("tidewater/", "wire-")),
            Format::Metadata => write!(f, "metadata-{}", format::METADATA_FORMAT),
            Format::Disk => write!(f, "disk-{}", format::DISK_FORMAT),
        }
    }
}

/// One use of [`pin!`].
#[doc(hidden)]
pub struct Pin {
    pub formats: &'static [Format],
    pub module: &'static str,
    pub add: fn(&mut Samples),
}

inventory::collect!(Pin);

/// `pin!(Wire, Metadata: |samples| ...)` adds to the [`Samples`] of those formats.
#[macro_export]
macro_rules! pin {
    ($($format:ident),+: $add:expr) => {
        $crate::inventory::submit! {
            $crate::Pin { formats: &[$($crate::Format::$format),+], module: module_path!(), add: $add }
        }
    };
}

/// Defines a crate's test of all that it has pinned. The modules in `except` encode only text.
#[macro_export]
macro_rules! test {
    ($(except $($module:ident),+)?) => {
        #[test]
        fn formats_are_pinned() {
            $crate::check(env!("CARGO_MANIFEST_DIR").as_ref(), &[$($(stringify!($module)),+)?]);
        }
    };
}

/// The repository's directory `formats`.
pub fn directory() -> &'static Path {
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../formats").as_ref()
}

#[doc(hidden)]
pub fn check(package: &Path, except: &[&str]) {
    let name = package.file_name().expect("a crate has a directory").to_string_lossy();
    let mut unpinned = coverage::encoded_items(&name, &package.join("src"), except);
    let mut problems = Vec::new();
    for format in [Format::Wire, Format::Metadata, Format::Disk] {
        let mut samples = Samples::default();
        samples.is_stored = format != Format::Wire;
        for pin in inventory::iter::<Pin>().filter(|pin| pin.formats.contains(&format)) {
            samples.module = pin.module;
            (pin.add)(&mut samples);
        }
        unpinned.retain(|item| !samples.covers(item));
        let file = directory().join(format!("{format}/{name}.txt"));
        problems.extend(golden::compare(&file, &samples.to_string(), is_updating()).err());
        if format != Format::Wire {
            problems.extend(released::check(format, &name, &samples.to_string()));
        }
    }
    let advise = |item| format!("{item} is in no sample: see \"A new type\" in formats/README.md");
    problems.extend(unpinned.iter().map(advise));
    assert!(problems.is_empty(), "\n{}\n", problems.join("\n"));
}
