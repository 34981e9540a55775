//! What is set aside, and what is not.

use std::fs;
use std::io::{Error, ErrorKind};

use tempfile::TempDir;
use tidewater_store::{DiskStore, Source, Store, Trouble, Ward};

#[test]
fn damage_found_while_running_empties_the_next_start_and_a_full_disk_does_not() {
    let directory = TempDir::new().unwrap();
    let ward = Ward::new(directory.path().join("store"));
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
    let ward = Ward::new(directory.path().join("store"));
    drop(DiskStore::open(ward.clone(), 1 << 20).unwrap());
    fs::remove_file(directory.path().join("store/version")).unwrap();
    DiskStore::open(ward, 1 << 20).unwrap();
}
