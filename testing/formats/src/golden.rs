//! Compares samples with their checked-in file, or writes that file anew.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use crate::released;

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
    // Peers ignore or refuse what is added to the wire. A node must not meet it in its data.
    let is_wire = directory.file_name().is_some_and(|it| it.to_string_lossy().starts_with("wire-"));
    let is_compatible = released::lost(&pinned, samples).is_empty()
        && (is_wire || pinned.lines().count() == samples.lines().count());
    let advice = if is_released(directory) && !is_compatible {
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

#[test]
fn a_released_wire_takes_additions() {
    let root = tempfile::tempdir().unwrap();
    let file = root.path().join("wire-1/a.txt");
    compare(&file, "A = 00\n", true).unwrap();
    fs::write(file.with_file_name("RELEASED"), "").unwrap();
    compare(&file, "A = 01\nB = 00\n", true).unwrap_err();
    compare(&file, "A = 00\nB = 01\n", true).unwrap();
}
