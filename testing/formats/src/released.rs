//! Checks that today's types still read what each release stored, and at its level store nothing else.
//!
//! Each sample of a released version must be among today's, under its own name or a new one. A sample may be
//! added only from a later level on.

use std::collections::BTreeSet;
use std::fs;

use tidewater_protocol::format::Level;

use crate::tracer::FROM_LEVEL;
use crate::{Format, directory, golden};

/// In a released version's directory: the samples that are no longer read as they were, each with the reason.
const MIGRATED: &str = "MIGRATED";

/// Compares the samples of the crate `name` with those of each earlier release.
pub fn check(format: Format, name: &str, samples: &str) -> Vec<String> {
    let current = format.to_string();
    let kind = current.trim_end_matches(|c: char| c.is_ascii_digit());
    let mut problems = Vec::new();
    for version in fs::read_dir(directory()).expect("it is checked in").flatten() {
        let (path, version) = (version.path(), version.file_name().to_string_lossy().into_owned());
        if !version.starts_with(kind) || version == current || !golden::is_released(&path) {
            continue;
        }
        let read = |file: &str| fs::read_to_string(path.join(file)).unwrap_or_default();
        let (released, migrated) = (read(&format!("{name}.txt")), read(MIGRATED));
        let is_migrated = |line: &&str| migrated.lines().any(|it| path_in(it) == path_in(line));
        let lost = lost(&released, samples).into_iter().filter(|line| !is_migrated(line));
        problems.extend(lost.map(|line| {
            format!("{version} stored this, and it is no longer read so (see formats/README.md):\n  {line}")
        }));
        let first = match format {
            Format::Disk => Level::FIRST.disk_format(),
            _ => Level::FIRST.metadata_format(),
        };
        let number: u32 = version[kind.len()..].parse().expect("a version ends in its number");
        let early = number.checked_sub(first).map(|level| too_early(&released, level, samples));
        problems.extend(early.into_iter().flatten().map(|line| {
            format!("{version} cannot read this, so it must be within a `Since` of a later level (see formats/README.md):\n  {line}")
        }));
    }
    problems
}

/// The `samples` that could be stored at `level`, and that the release of that level lacks.
fn too_early(released: &str, level: u32, samples: &str) -> Vec<String> {
    let level_of = |line: &str| line.rsplit_once(FROM_LEVEL).and_then(|it| it.1.parse().ok());
    let allowed: Vec<_> = samples.lines().filter(|line| level_of(line) <= Some(level)).collect();
    lost(&allowed.join("\n"), released).into_iter().map(String::from).collect()
}

/// The lines of `released` that `samples` have under no name.
pub fn lost<'a>(released: &'a str, samples: &str) -> Vec<&'a str> {
    let (old, new): (BTreeSet<_>, BTreeSet<_>) =
        (released.lines().collect(), samples.lines().collect());
    let old_paths: BTreeSet<_> = old.iter().map(|line| path_in(line)).collect();
    let mut fresh: Vec<_> = new.iter().filter(|line| !old.contains(*line)).collect();
    let mut lost = Vec::new();
    for &line in old.iter().filter(|line| !new.contains(*line)) {
        let keeps_path = fresh.iter().any(|it| path_in(it) == path_in(line));
        let is_renamed = |it: &&&str| {
            let may_be_it = match keeps_path {
                true => path_in(it) == path_in(line),
                false => !old_paths.contains(path_in(it)),
            };
            // Fields can change places and leave the same bytes.
            may_be_it && bytes_in(it) == bytes_in(line) && words_in(it) != words_in(line)
        };
        match fresh.iter().position(is_renamed) {
            Some(found) => _ = fresh.remove(found),
            None => lost.push(line),
        }
    }
    lost
}

/// The path of the type, variant or table that a line is about.
fn path_in(line: &str) -> &str {
    let ends = [" = ", " then ", " {", "("].into_iter().filter_map(|end| line.find(end));
    &line[..ends.min().unwrap_or(line.len())]
}

fn bytes_in(line: &str) -> &str {
    line.rsplit_once(" = ").map_or("", |it| it.1)
}

fn words_in(line: &str) -> Vec<&str> {
    let words = line.split(|c: char| !c.is_alphanumeric() && c != '_');
    let mut words: Vec<_> = words.filter(|it| !it.is_empty()).collect();
    words.sort_unstable();
    words
}

#[test]
fn only_additions_and_new_names_lose_nothing() {
    let released = "E::A = 00\nE::B = 01\nP { x: u8, y: u8 } = 0808\nROWS then P = 720808\n";
    for (from, to, is_lost) in [
        ("E::B = 01", "E::B = 01\nE::C(u8) = 0208\nMORE then u8 = 6d08", false),
        ("x: u8", "width: u8", false),
        ("P", "Point", false),
        ("E::B", "E::Second", false),
        ("y: u8 } = 0808", "y: u8, z: u8 } = 080808\nQ(u8, u8) = 0808", true),
        ("x: u8, y: u8", "y: u8, x: u8", true),
        ("E::B = 01", "E::New = 01\nE::B = 02", true),
        ("E::A = 00\nE::B = 01", "E::B = 00", true),
        ("E::A = 00\nE::B = 01", "E::A = 01\nE::B = 00", true),
        ("= 72", "= 73", true),
        ("ROWS then P = 720808\n", "", true),
    ] {
        assert_eq!(!lost(released, &released.replace(from, to)).is_empty(), is_lost, "{to}");
    }
}

/// The way to drop one field and widen another, as `formats/README.md` gives it.
#[test]
fn a_type_that_converts_its_old_layout_reads_old_bytes_and_loses_no_sample() {
    use serde::{Deserialize, Serialize, de::DeserializeOwned};
    use tidewater_protocol::codec::{self, Added};

    #[derive(Serialize, Deserialize)]
    struct Released {
        is_suspended: bool,
        size: u32,
    }
    #[derive(Serialize, Deserialize)]
    struct Layout {
        is_suspended: bool,
        size: u32,
        #[serde(default, with = "Added::<1>")]
        size_above: u32,
    }
    #[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
    #[serde(from = "Layout", into = "Layout")]
    struct Today(u64);
    impl From<Layout> for Today {
        fn from(stored: Layout) -> Today {
            Today(u64::from(stored.size_above) << 32 | u64::from(stored.size))
        }
    }
    impl From<Today> for Layout {
        fn from(Today(size): Today) -> Layout {
            Layout { is_suspended: false, size: size as u32, size_above: (size >> 32) as u32 }
        }
    }
    fn samples<T: Serialize + DeserializeOwned>() -> String {
        crate::Samples::default().after::<T>("ROWS", b"r").to_string()
    }

    let old = codec::encode(&Released { is_suspended: true, size: 9 });
    assert_eq!(codec::decode(&old), Ok(Today(9)));
    assert_eq!(codec::decode(&codec::encode(&Today(1 << 40))), Ok(Today(1 << 40)));
    assert_eq!(lost(&samples::<Released>(), &samples::<Today>()), [""; 0]);
    assert_eq!(lost(&samples::<Released>(), &samples::<u64>()).len(), 2);
}

#[test]
fn what_a_release_lacks_must_be_within_a_since_of_a_later_level() {
    use serde::{Deserialize, Serialize};
    use tidewater_protocol::codec::{Added, Since};

    #[derive(PartialEq, Serialize, Deserialize)]
    enum Colour {
        Red,
        Grey(u8),
    }
    /// The samples of a release with these further fields, variants and tables.
    macro_rules! release {
        ({$($field:tt)*} {$($variant:tt)*} $($table:ty)?) => {{
            #[derive(Serialize, Deserialize)]
            struct File { size: u8, $($field)* }
            #[derive(Serialize, Deserialize)]
            enum Command { Save(File), Keep(Since<1, File>), $($variant)* }
            crate::Samples::default().of::<Command>()$(.after::<$table>("ROWS", b"r"))?.to_string()
        }};
    }
    let released = release!({} {});
    for (today, is_safe) in [
        (release!({} {}), true),
        (
            release!({ #[serde(default, with = "Added::<1>")] new: Option<Since<2, Colour>> } {}),
            true,
        ),
        (
            release!({ #[serde(default, with = "Added::<1>")] new: Option<Since<1, Colour>> } {}),
            false,
        ),
        (release!({ #[serde(default, with = "Added::<1>")] new: u8 } {}), false),
        (release!({} { Paint(u8, Since<2, Colour>) }), true),
        (release!({} { Paint(Since<2, (File, Colour)>) }), true),
        (release!({} { Paint(Option<Since<2, Colour>>) }), false),
        (release!({} { Paint }), false),
        (release!({} {} Since<2, Colour>), true),
        (release!({} {} Vec<Since<2, Colour>>), false),
        (release!({} {} u8), false),
    ] {
        assert_eq!(lost(&released, &today), [""; 0]);
        assert_eq!(too_early(&released, 1, &today).is_empty(), is_safe, "{today}");
    }
    let moved = released.replace("Since<1", "Since<2").replace("level 1", "level 2");
    assert!(!lost(&released, &moved).is_empty(), "a released level has changed");
}
