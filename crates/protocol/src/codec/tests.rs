//! One type as two releases have it.

use super::*;

mod old {
    use serde::{Deserialize, Serialize};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Listing {
        pub files: Vec<File>,
        pub is_last: bool,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct File {
        pub id: [u8; 2],
        pub size: u64,
    }
}

mod new {
    use serde::{Deserialize, Serialize};

    use crate::codec::{Added, Required};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Listing {
        pub files: Vec<File>,
        pub is_last: bool,
        #[serde(default, with = "Required::<2>")]
        pub trashed: Option<File>,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct File {
        pub id: [u8; 2],
        #[serde(default, with = "Added::<1>")]
        pub label: String,
        pub size: u64,
    }
}

fn old_listing(files: u64) -> old::Listing {
    let files = (0..files).map(|size| old::File { id: [7, 8], size });
    old::Listing { files: files.collect(), is_last: true }
}

fn new_listing(labels: &[&str]) -> new::Listing {
    let file = |(size, label): (u64, &&str)| new::File { id: [7, 8], label: (*label).into(), size };
    new::Listing { files: (0..).zip(labels).map(file).collect(), is_last: true, trashed: None }
}

fn with_trash(labels: &[&str]) -> new::Listing {
    new::Listing { trashed: new_listing(&["gone"]).files.pop(), ..new_listing(labels) }
}

#[test]
fn old_bytes_read_as_defaults_and_defaults_are_written_as_old_bytes() {
    let bytes = encode(&old_listing(2));
    assert_eq!(decode(&bytes), Ok(new_listing(&["", ""])));
    assert_eq!(encode(&new_listing(&["", ""])), bytes);
}

#[test]
fn each_added_field_comes_back_in_its_place() {
    let long = ["", "a", "", "", "b", "c", ""].repeat(100);
    for labels in [&[][..], &["a"], &["", "b"], &["a", "", "c", ""], &long] {
        for listing in [new_listing(labels), with_trash(labels)] {
            let bytes = encode(&listing);
            assert_eq!((size(&listing), &encode_shared(&listing)[..]), (bytes.len(), &bytes[..]));
            assert_eq!(decode(&bytes), Ok(listing));
        }
    }
}

#[test]
fn the_trailer_keeps_its_layout() {
    let expected = [&encode(&old_listing(2))[..], &[2, 1, 2, 1, b'b']].concat();
    assert_eq!(encode(&new_listing(&["", "b"])), expected);
}

#[test]
fn stored_bytes_with_an_unknown_field_are_refused() {
    let error = decode::<old::Listing>(&encode(&new_listing(&["a"]))).unwrap_err();
    assert_eq!(error.problem, Problem::UnknownField(1));
}

#[test]
fn a_damaged_trailer_is_an_error() {
    let item = |occurrence| [2, occurrence, 2, 1, b'x'];
    let cut_short = &item(0)[..4];
    let (twice, backwards) = ([item(0), item(0)].concat(), [item(1), item(0)].concat());
    for trailer in [cut_short, &twice, &backwards, &item(2), &[2, 0, 1, 9], &[0]] {
        let bytes = [&encode(&old_listing(2)), trailer].concat();
        assert!(decode::<new::Listing>(&bytes).is_err(), "{trailer:?}");
    }
}

#[test]
fn a_message_loses_its_unknown_fields_unless_one_is_required() {
    let labelled = encode_message(&new_listing(&["a", "", "c"]));
    assert_eq!(decode_message(&labelled), Ok(old_listing(3)));
    let error = decode_message::<old::Listing>(&encode_message(&with_trash(&["a"]))).unwrap_err();
    assert!(error.may_be_newer() && error.problem == Problem::UnknownField(2), "{error}");
    assert!(
        decode::<old::Listing>(&labelled).is_err(),
        "the rules for messages have outlasted one"
    );
}

#[test]
fn a_request_can_gain_a_field_that_its_log_entry_does_not() {
    #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
    struct Request {
        name: String,
        #[serde(default, with = "Unstored::<3>")]
        priority: u8,
    }
    let sent = encode_message(&Request { name: "a".into(), priority: 5 });
    assert_eq!(decode_message::<(String,)>(&sent), Ok(("a".into(),)));
    let taken: Request = decode_message(&sent).unwrap();
    assert_eq!(taken.priority, 5);
    assert_eq!(encode(&(7, taken)), encode(&(7, "a")));
}

#[test]
fn what_a_level_adds_takes_that_level_to_make_and_shows_it_when_encoded() {
    use crate::RpcError;
    use crate::format::Level;

    #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
    enum Command {
        Old(u8, #[serde(default, with = "Added::<4>")] Option<Since<1, u8>>),
        New(Since<2, u8>),
    }
    assert_eq!(Since::<2, u8>::new(Level(1), 7), Err(RpcError::NotFinalized { needs: Level(2) }));
    let (label, new) = (Since::new(Level(2), 7).ok(), Since::new(Level(2), 7).unwrap());
    assert_eq!(encode(&new), [7]);
    for (commands, level) in [
        (vec![Command::New(new), Command::Old(1, label)], Level(2)),
        (vec![Command::Old(1, None), Command::Old(1, label)], Level(1)),
        (vec![Command::Old(1, None)], Level::FIRST),
    ] {
        let ((bytes, inner), outer) = level_needed_by(|| level_needed_by(|| encode(&commands)));
        assert_eq!([inner, outer, level_needed_by(|| size(&commands)).1], [level; 3]);
        assert_eq!(decode(&bytes), Ok(commands));
    }
}
