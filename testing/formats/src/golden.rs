//! Compares samples with their checked-in file, or writes that file anew.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

/// Whether this is a run of `scripts/pin-formats`.
pub fn is_updating() -> bool {
    std::env::var_os("TIDEWATER_PIN_FORMATS").is_some()
}

/// Whether some release has the version whose samples are in `directory`.
pub fn is_released(directory: &Path) -> bool {
    directory.join("RELEASED").exists()
}

/// Fails with advice if `file` does not hold `samples`, and may not be made to.
pub fn compare(file: &Path, samples: &str, is_updating: bool) -> Result<(), String> {
    let pinned = fs::read_to_string(file).unwrap_or_default();
    if pinned == samples {
        return Ok(());
    }
    let directory = file.parent().expect("a version has a directory");
    let advice = if is_released(directory) && !differ_only_in_names(&pinned, samples) {
        "That version is released. Undo the change, or raise the version in \
         crates/protocol/src/format.rs and run scripts/pin-formats."
    } else if is_updating {
        let written = match samples {
            "" => fs::remove_file(file),
            _ => fs::create_dir_all(directory).and_then(|()| fs::write(file, samples)),
        };
        return written.map_err(|error| format!("{}: {error}", file.display()));
    } else {
        "If that is meant, run scripts/pin-formats."
    };
    let only_in = |sign: char, text: &str, other: &str| -> String {
        let other: BTreeSet<_> = other.lines().collect();
        let lines = text.lines().filter(|line| !other.contains(line));
        lines.map(|line| format!("{sign} {line}\n")).collect()
    };
    let (gone, new) = (only_in('-', &pinned, samples), only_in('+', samples, &pinned));
    Err(format!("{} differs:\n{gone}{new}{advice}", file.display()))
}

/// Fields or variants of one type can change places and leave the same bytes. So the same words in
/// another order, or beside other bytes, are more than a new name.
fn differ_only_in_names(old: &str, new: &str) -> bool {
    fn split(text: &str) -> impl Iterator<Item = (&str, &str)> {
        text.lines().map(|line| line.rsplit_once(" = ").unwrap_or((line, "")))
    }
    fn sorted<'a>(parts: impl Iterator<Item = &'a str>) -> Vec<&'a str> {
        let mut parts: Vec<_> = parts.collect();
        parts.sort_unstable();
        parts
    }
    fn words(name: &str) -> Vec<&str> {
        sorted(name.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|it| !it.is_empty()))
    }
    let (old, new): (BTreeSet<_>, BTreeSet<_>) = (split(old).collect(), split(new).collect());
    let gone: BTreeSet<_> = old.difference(&new).map(|line| words(line.0)).collect();
    sorted(old.iter().map(|line| line.1)) == sorted(new.iter().map(|line| line.1))
        && !new.difference(&old).any(|line| gone.contains(&words(line.0)))
}

#[test]
fn a_released_version_takes_new_names_and_nothing_else() {
    let version = tempfile::tempdir().unwrap();
    let (file, pinned) =
        (version.path().join("a.txt"), "A = 00\nB = 01\nP { x: u8, y: u8 } = 0808\n");
    compare(&file, pinned, false).unwrap_err();
    compare(&file, pinned, true).unwrap();
    fs::write(version.path().join("RELEASED"), "").unwrap();
    for changed in [
        pinned.replace("y: u8 } = 0808", "y: u8, z: u8 } = 080808"),
        pinned.replace("B = 01", "B = 01\nC = 02"),
        pinned.replace("A = 00\nB = 01", "A = 01\nB = 00"),
        pinned.replace("x: u8, y: u8", "y: u8, x: u8"),
        String::new(),
    ] {
        assert!(compare(&file, &changed, true).unwrap_err().contains("raise the version"));
        compare(&file, pinned, false).unwrap();
    }
    let renamed = pinned.replace("x:", "width:");
    compare(&file, &renamed, false).unwrap_err();
    compare(&file, &renamed, true).unwrap();
    assert_eq!(fs::read_to_string(file).unwrap(), renamed);
}
