//! What is set aside, and what is not.

use std::cell::Cell;
use std::fs::{self, OpenOptions};
use std::io::{Error, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use tempfile::TempDir;
use tidewater_kv::{CorruptionGuard, DiskStore, Source, Store, Trouble};

#[test]
fn damage_found_while_running_empties_the_next_start_and_a_full_disk_does_not() {
    let directory = TempDir::new().unwrap();
    let ward = CorruptionGuard::new(directory.path().join("store"));
    let open = || DiskStore::open(ward.clone(), 1 << 20).unwrap();
    open().write(vec![("key".into(), Some("value".into()))], true).unwrap();

    let full = || Trouble::from(Error::from(ErrorKind::StorageFull));
    ward.report(full());
    assert!(ward.open(|_| Err::<(), _>(full())).is_err());
    assert_eq!(open().get(b"key").unwrap().unwrap(), "value");

    ward.report(Trouble::damage("a checksum is wrong"));
    assert_eq!(open().get(b"key").unwrap(), None);
    assert!(!ward.is_damaged() && directory.path().join("store.set-aside").exists());
}

#[test]
fn a_store_whose_creation_was_cut_short_is_begun_again() {
    let directory = TempDir::new().unwrap();
    let ward = CorruptionGuard::new(directory.path().join("store"));
    drop(DiskStore::open(ward.clone(), 1 << 20).unwrap());
    fs::remove_file(directory.path().join("store/version")).unwrap();
    DiskStore::open(ward, 1 << 20).unwrap();
}

/// Writes keys from 0 up to `count`, with so little memory that fjall makes many manifests, and closes the store.
fn fill(ward: &CorruptionGuard, count: u8) {
    let store = DiskStore::open(ward.clone(), 2048).unwrap();
    let write = |key| store.write(vec![(vec![key].into(), Some(vec![key; 2000].into()))], true);
    (0..count).try_for_each(write).unwrap();
}

fn keys_in(ward: &CorruptionGuard) -> usize {
    DiskStore::open(ward.clone(), 2048).unwrap().scan(&[], &[0xff]).map(Result::unwrap).count()
}

/// The number of the manifest that `current` names, and the rest of that file.
fn current_manifest(keyspace: &Path) -> (u64, Vec<u8>) {
    let current = fs::read(keyspace.join("current")).unwrap();
    let (number, checksum) = current.split_first_chunk().unwrap();
    (u64::from_le_bytes(*number), checksum.to_vec())
}

#[test]
fn a_manifest_that_was_overwritten_before_it_took_effect_costs_nothing() {
    let directory = TempDir::new().unwrap();
    let ward = CorruptionGuard::new(directory.path().join("store"));
    let keyspace = directory.path().join("store/keyspaces/1");
    fill(&ward, 50);
    // The overwritten one may have listed the same tables as the one before, or others.
    for change in [0, 1] {
        let (number, checksum) = current_manifest(&keyspace);
        let checksum = checksum.iter().map(|byte| byte ^ change);
        let next = Vec::from_iter((number + 1).to_le_bytes().into_iter().chain(checksum));
        fs::write(keyspace.join("current"), next).unwrap();
        fs::write(keyspace.join(format!("v{}", number + 1)), "torn").unwrap();
        assert_eq!(keys_in(&ward), 50);
    }
}

#[test]
fn a_manifest_that_is_damaged_later_never_leaves_a_part_of_the_keys() {
    for count in 1..40 {
        let directory = TempDir::new().unwrap();
        let ward = CorruptionGuard::new(directory.path().join("store"));
        let keyspace = directory.path().join("store/keyspaces/1");
        fill(&ward, count);
        fs::write(keyspace.join(format!("v{}", current_manifest(&keyspace).0)), "rot").unwrap();
        let (left, aside) = (keys_in(&ward), directory.path().join("store.set-aside"));
        assert_eq!(left, if aside.exists() { 0 } else { count.into() });
    }
}

#[test]
fn damage_that_only_a_compaction_meets_is_noted_too() {
    let directory = TempDir::new().unwrap();
    let ward = CorruptionGuard::new(directory.path().join("store"));
    let store = DiskStore::open(ward.clone(), 2048).unwrap();
    let write = |round: u8| store.write(vec![("key".into(), Some(vec![round; 2000].into()))], true);
    let tables = directory.path().join("store/keyspaces/1/tables");
    for round in (0..=u8::MAX).cycle().take(100_000) {
        if write(round).is_err() {
            return assert!(ward.is_damaged());
        }
        // The first block of a table holds data. A table may be compacted away at any moment.
        for table in fs::read_dir(&tables).unwrap() {
            if let Ok(file) = OpenOptions::new().write(true).open(table.unwrap().path()) {
                file.write_all_at(b"harm", 40).unwrap();
            }
        }
    }
    panic!("the damage was never met");
}

#[test]
fn a_directory_is_set_aside_after_io_errors_only_if_it_has_a_bad_sector_on_a_disk_that_works() {
    let directory = TempDir::new().unwrap();
    let (store, unreadable) = (directory.path().join("store"), Error::from_raw_os_error);
    let (ward, failures) = (CorruptionGuard::new(store.clone()), Cell::new(0));
    let open_failing = |times: u32| {
        failures.set(times);
        ward.open(|path| match failures.replace(failures.get().saturating_sub(1)) {
            1.. if path.exists() => Err(unreadable(libc::EIO).into()),
            _ => Ok(path.exists()),
        })
    };
    let is_kept = || open_failing(u32::MAX).is_err() && ward.set_aside_so_far().is_empty();
    fs::create_dir(&store).unwrap();
    assert!(open_failing(1).unwrap(), "one error may pass");
    assert!(is_kept(), "every file can be read, so the errors are those of syncs");

    // Nothing is mapped at address zero, so reading these fails as a bad sector does.
    let add_bad_file = |name| std::os::unix::fs::symlink("/proc/self/mem", store.join(name));
    add_bad_file("1").and_then(|()| add_bad_file("2")).unwrap();
    assert!(is_kept(), "no file can be read at all, so the disk is failing");
    fs::remove_file(store.join("2")).unwrap();

    // Nothing can be written beside it, as when the whole disk is out of order.
    fs::create_dir(store.with_extension("probe")).unwrap();
    assert!(is_kept() && !ward.is_damaged());
    fs::remove_dir(store.with_extension("probe")).unwrap();

    assert!(!open_failing(u32::MAX).unwrap() && store.with_extension("set-aside").exists());
}

#[test]
fn after_an_io_error_the_next_start_finds_a_file_that_opening_does_not_read() {
    let directory = TempDir::new().unwrap();
    let (store, error) = (directory.path().join("store"), || Error::from_raw_os_error(libc::EIO));
    let ward = CorruptionGuard::new(store.clone());
    let is_kept = || ward.open(|path| Ok(path.exists())).unwrap();
    fs::create_dir_all(store.join("tables")).unwrap();
    fs::write(store.join("tables/1"), "sound").unwrap();
    ward.report(error().into());
    assert!(is_kept(), "the error has passed");

    // Nothing is mapped at address zero, so reading this fails as a bad sector does.
    std::os::unix::fs::symlink("/proc/self/mem", store.join("tables/2")).unwrap();
    assert!(is_kept(), "nothing is suspected");
    ward.report(error().into());
    assert!(!is_kept() && store.with_extension("set-aside").exists());
}

#[test]
fn nothing_that_was_set_aside_is_deleted_by_later_damage() {
    let directory = TempDir::new().unwrap();
    let ward = CorruptionGuard::new(directory.path().join("store"));
    for count in 1..=3 {
        fill(&ward, count);
        ward.report(Trouble::damage("a checksum is wrong"));
    }
    assert_eq!(keys_in(&ward), 0);
    let kept = ward.set_aside_so_far().into_iter().map(|path| keys_in(&CorruptionGuard::new(path)));
    assert_eq!(kept.collect::<Vec<_>>(), [1, 2, 3]);
}

#[test]
fn a_missing_lock_file_is_no_damage() {
    let directory = TempDir::new().unwrap();
    let ward = CorruptionGuard::new(directory.path().join("store"));
    fill(&ward, 5);
    fs::remove_file(directory.path().join("store/lock")).unwrap();
    assert_eq!(keys_in(&ward), 5);
}

#[test]
fn writes_after_the_loss_of_the_journal_win_over_those_in_the_tables() {
    let directory = TempDir::new().unwrap();
    let ward = CorruptionGuard::new(directory.path().join("store"));
    fill(&ward, 50);
    fs::remove_file(directory.path().join("store/0.jnl")).unwrap();
    let store = DiskStore::open(ward.clone(), 1 << 20).unwrap();
    let left = store.scan(&[], &[0xff]).count();
    assert!(left > 0 && ward.set_aside_so_far().is_empty());
    store.write((0..50).map(|key| (vec![key].into(), None)).collect(), true).unwrap();
    assert_eq!(store.scan(&[], &[0xff]).count(), 0);
}

#[test]
fn the_tables_of_a_store_that_lacks_a_small_file_are_set_aside_and_not_deleted() {
    for missing in ["keyspaces/0/current", "keyspaces/1/current", "version"] {
        let directory = TempDir::new().unwrap();
        let store = directory.path().join("store");
        let ward = CorruptionGuard::new(store.clone());
        fill(&ward, 50);
        let bytes = fs::read(store.join(missing)).unwrap();
        fs::remove_file(store.join(missing)).unwrap();
        assert_eq!(keys_in(&ward), 0);
        let aside = store.with_extension("set-aside");
        fs::write(aside.join(missing), bytes).unwrap();
        assert_eq!(keys_in(&CorruptionGuard::new(aside)), 50, "{missing}");
    }
}

#[test]
fn a_flipped_bit_in_a_journal_never_costs_what_has_settled() {
    let row = |key: u8| vec![(vec![key].into(), Some(vec![key; 20].into()))];
    let (directory, mut ends) = (TempDir::new().unwrap(), Vec::new());
    let path = directory.path().join("sound");
    let used = |path: &Path| {
        let mut bytes = Vec::new();
        fs::File::open(path.join("0.jnl")).unwrap().take(4096).read_to_end(&mut bytes).unwrap();
        bytes.truncate(bytes.iter().rposition(|&it| it != 0).unwrap() + 1);
        bytes
    };
    let store = DiskStore::open(CorruptionGuard::new(path.clone()), 1 << 20).unwrap();
    for key in 0..6 {
        store.write(row(key), true).unwrap();
        if key == 2 {
            store.settle().unwrap();
        }
        ends.push(used(&path).len());
    }
    drop(store);
    // In the second, the fourth and the last write: the two ends of its number, and its first value.
    let flips = [0, 2, 4].into_iter().flat_map(|it| [5, 12, 40].map(|at| ends[it] + at));
    for (at, is_sealed) in flips.flat_map(|at| [(at, false), (at, true)]) {
        let copy = directory.path().join(format!("{at}-{is_sealed}"));
        assert!(Command::new("cp").arg("-r").args([&path, &copy]).status().unwrap().success());
        let mut journal = used(&copy);
        journal[at] ^= 0x80;
        let (old, new) = journal.split_at(if is_sealed { ends[3] } else { 0 });
        fs::write(copy.join("0.jnl"), old).and(fs::write(copy.join("1.jnl"), new)).unwrap();

        let open =
            || DiskStore::open_or_salvage(CorruptionGuard::new(copy.clone()), 1 << 20, |_| Ok(()));
        let store = open().unwrap();
        let left = store.scan(&[], &[0xff]).count() as u8;
        assert!(left >= 3, "{left} writes are left after a flip at {at}, {is_sealed}");
        store.write(row(left), true).unwrap();
        drop(store);
        let store = open().unwrap();
        let found = store.scan(&[], &[0xff]).map(|it| it.map(|(key, value)| (key, Some(value))));
        assert!(found.map(Result::unwrap).eq((0..=left).flat_map(row)));
    }
}

#[test]
fn a_flipped_bit_behind_the_data_of_a_table_costs_nothing() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("sound");
    let row = |key: u8| (vec![key].into(), Some(vec![key; 500].into()));
    let store = DiskStore::open(CorruptionGuard::new(path.clone()), 1 << 20).unwrap();
    // The first table is compacted with the next four, and so compressed. The last rows are in the journal.
    for keys in [0..40, 40..80, 80..120, 120..160, 160..200] {
        store.write(keys.map(row).collect(), true).and_then(|()| store.settle()).unwrap();
    }
    store.reclaim().unwrap();
    store.write((200..240).map(row).collect(), true).and_then(|()| store.settle()).unwrap();
    store.write((240..250).map(row).collect(), true).unwrap();
    drop(store);

    let mut rebuilt = 0;
    for table in fs::read_dir(path.join("keyspaces/1/tables")).unwrap() {
        let name = Path::new("keyspaces/1/tables").join(table.unwrap().file_name());
        let sound = fs::read(path.join(&name)).unwrap();
        // Each block has a head of 33 bytes. The first that is not of data is the index.
        let index = sound.windows(5).position(|it| it == b"LSM\x03\x01").unwrap();
        for at in (index + 33..sound.len()).step_by(211) {
            let copy = directory.path().join(format!("copy{rebuilt}"));
            _ = fs::remove_dir_all(&copy);
            assert!(Command::new("cp").arg("-r").args([&path, &copy]).status().unwrap().success());
            let mut bytes = sound.clone();
            bytes[at] ^= 1;
            fs::write(copy.join(&name), bytes).unwrap();
            let ward = CorruptionGuard::new(copy);
            let store = DiskStore::open_or_salvage(ward.clone(), 1 << 20, |_| Ok(())).unwrap();
            let found =
                store.scan(&[], &[0xff]).map(|it| it.map(|(key, value)| (key, Some(value))));
            assert!(found.map(Result::unwrap).eq((0..250).map(row)), "byte {at} of {name:?}");
            assert!((0..250).all(|key| store.get(&[key]).unwrap() == row(key).1));
            rebuilt += ward.set_aside_so_far().len();
        }
    }
    assert!(rebuilt > 5);
}

/// Harms one file or directory of a store, and checks that every key is left.
fn costs_nothing(name: &str, harm: impl Fn(&Path)) {
    let directory = TempDir::new().unwrap();
    let ward = CorruptionGuard::new(directory.path().join("store"));
    let row = |key: u8| (vec![key].into(), Some(vec![key; 500].into()));
    let store = DiskStore::open(ward.clone(), 1 << 20).unwrap();
    store.write((0..10).map(row).collect(), true).and_then(|()| store.settle()).unwrap();
    store.write((10..20).map(row).collect(), true).unwrap();
    drop(store);
    harm(&directory.path().join("store").join(name));
    for keys in [20, 21] {
        let store = DiskStore::open_or_salvage(ward.clone(), 1 << 20, |_| Ok(())).unwrap();
        let found = store.scan(&[], &[0xff]).map(|it| it.map(|(key, value)| (key, Some(value))));
        assert!(found.map(Result::unwrap).eq((0..keys).map(row)), "{name}");
        store.write(vec![row(keys)], true).unwrap();
    }
}

fn change(path: &Path, edit: impl FnOnce(&mut [u8])) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[test]
fn damage_to_the_catalog_or_the_version_costs_nothing() {
    for name in ["version", "keyspaces/0/current", "keyspaces/0/tables/0"] {
        costs_nothing(name, |path| change(path, |bytes| bytes.fill(0)));
        costs_nothing(name, |path| fs::remove_file(path).unwrap());
    }
    costs_nothing("keyspaces/0", |path| fs::remove_dir_all(path).unwrap());
    costs_nothing("keyspaces/0", |path| {
        change(&path.join(format!("v{}", current_manifest(path).0)), |bytes| bytes[9] ^= 1);
    });
}

#[test]
fn nor_does_a_flipped_bit_in_the_name_of_the_manifest() {
    for at in [0, 7, 8, 23, 24] {
        costs_nothing("keyspaces/1/current", |path| {
            // A store that has run for a while has no older manifest to go back to.
            _ = fs::remove_file(path.with_file_name("v0"));
            change(path, |bytes| bytes[at] ^= 1);
        });
    }
}

#[test]
fn nor_does_a_table_that_claims_more_sections_than_fit_in_memory() {
    costs_nothing("keyspaces/1/tables/0", |path| {
        change(path, |bytes| {
            let contents = bytes.windows(4).rposition(|it| it == b"TOC!").unwrap();
            bytes[contents + 7] = 0xff;
        });
    });
}
