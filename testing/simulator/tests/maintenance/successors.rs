//! The past of a file is closed with the file, however it has gone on, and a restore gives no right back.

use tidewater_client::{Client, FsError, Onto, Time, XattrChange};
use tidewater_protocol::Access;
use tidewater_protocol::write::{Change, SetTime};

use crate::quotas::{says, user};
use crate::{EAST, WEST, pass_s, run, shape};

pub async fn save(client: &Client, path: &str, onto: Onto, text: &str) -> Time {
    let mut writer = client.writer(path, onto).await.unwrap();
    writer.write(text.to_owned()).await.unwrap();
    writer.close().await.unwrap().time
}

/// Runs commands that are parted by `;` below `top`. `back` restores what was there at the time `then`.
pub async fn play(client: &Client, top: &str, then: Time, script: &str) {
    for command in script.split("; ") {
        let words: Vec<_> = command.split(' ').collect();
        let [first, last] = [1, words.len() - 1].map(|it| format!("{top}/{}", words[it]));
        let (first, last, date) = (first.as_str(), last.as_str(), client.date_of(then));
        let done = match words[0] {
            "write" => Ok(save(client, last, Onto::Supersede { at_most: 0o777 }, "other").await),
            "append" => Ok(save(client, last, Onto::Append(None), "more").await),
            "chmod" => client.chmod(last, u16::from_str_radix(words[1], 8).unwrap()).await,
            "mkdir" => client.make_dir(last, 0o755).await.map(|it| it.time),
            "rm" => client.remove_all(last).await,
            "mv" => client.rename(first, last).await,
            "ln" => client.link(first, last).await,
            "restore" => client.restore(last).await.map(|it| it.time),
            "back" if last.ends_with("/f") => client.restore_as_of(last, date).await,
            "back" => client.restore_dir_as_of(last, date).await.map(|it| it.time),
            other => panic!("no command {other}"),
        };
        done.unwrap_or_else(|error| panic!("`{command}` of `{script}`: {error}"));
    }
}

/// Makes the file `d/f` below `top`, and returns a time at which all could read it.
pub async fn begin(client: &Client, top: &str) -> Time {
    client.make_dir_all(format!("{top}/d").as_str(), 0o777).await.unwrap();
    save(client, &format!("{top}/d/f"), Onto::Nothing, "secret").await;
    pass_s(1).await;
    let then = client.now();
    pass_s(1).await;
    then
}

#[test]
fn closing_what_a_version_belongs_to_closes_the_version() {
    let cases = [
        ("rm d/f; restore d/f", "chmod 600 d/f"),
        ("write d/g; mv d/g d/f; restore d/f; mv d/f g", "chmod 600 g"),
        ("write d/f; rm d/f; restore d/f; write d/f", "chmod 600 d/f"),
        ("write d/f; mv d/f g; restore d/f", "chmod 600 d/f"),
        ("write d/f; mv d/f g; restore d/f; rm d/f", "chmod 600 g"),
        ("chmod 600 d/f; rm d/f; restore d/f; chmod 644 d/f", "chmod 600 d/f; rm d/f"),
        ("append d/f; rm d/f; back d/f", "chmod 600 d/f"),
        ("mv d/f g; back d/f; rm g", "chmod 600 d/f"),
        ("rm d; back d/f", "chmod 600 d/f"),
        ("rm d; restore d", "chmod 600 d/f"),
        ("append d/f; rm d; back d", "chmod 600 d/f"),
        ("rm d/f; rm d; restore d; rm d; restore d; mv d e", "chmod 700 e"),
        ("ln d/f g; rm d/f", "chmod 600 g"),
        ("ln d/f g; ln g h; ln h i; rm d/f; rm i; mv g j; rm h", "chmod 600 j"),
        ("ln d/f g; write h; mv h d/f", "chmod 600 g"),
        ("ln d/f g; write d/f", "chmod 600 g"),
        ("ln d/f g; write d/f; rm g", "chmod 600 d/f"),
        ("ln d/f g; rm d/f; restore d/f; rm d/f", "chmod 600 g"),
        ("rm d/f; rm d; restore d; mv d e; back d", "chmod 700 e"),
    ];
    run(0..1, shape(2, 3), async |shelf| {
        let alice = user(shelf, EAST, 1).await;
        let bobs = [user(shelf, EAST, 2).await, user(shelf, WEST, 2).await];
        for (number, (script, closing)) in cases.into_iter().enumerate() {
            let (top, path) = (format!("/{number}"), format!("/{number}/d/f"));
            let then = begin(&alice, &top).await;
            for (step, is_open) in [(script, true), (closing, false)] {
                play(&alice, &top, then, step).await;
                for bob in &bobs {
                    bob.sync().await.unwrap();
                    match bob.at(then).get(path.as_str()).await {
                        Ok(text) if is_open => assert_eq!(text, "secret"),
                        Err(error) if !is_open && error.is(FsError::AccessDenied) => {}
                        read => panic!("after `{step}` of `{script}; {closing}`: {read:?}"),
                    }
                }
            }
        }
        Ok(())
    });
}

#[test]
fn a_restore_gives_back_no_permission() {
    let scripts = [
        "write d/f; chmod 600 d/f; restore d/f",
        "write d/f; chmod 600 d/f; back d/f",
        "write d/f; chmod 600 d/f; rm d/f; back d/f",
        "write d/f; mv d/f g; chmod 600 g; restore d/f",
        "mv d/f g; chmod 600 g; back d/f",
        "rm d/f; restore d/f; chmod 600 d/f; append d/f; back d/f",
        "write d/f; chmod 600 d/f; rm d; back d",
        "ln d/f g; rm d/f; chmod 600 g; restore d/f",
        "rm d; restore d; chmod 600 d/f; rm d; back d",
    ];
    run(0..1, shape(1, 3), async |shelf| {
        let (root, alice) = (shelf.client(EAST), &user(shelf, EAST, 1).await);
        for (number, script) in scripts.iter().enumerate() {
            for client in [alice, root] {
                let top = format!("/{number}-{}", client.user().uid);
                play(client, &top, begin(alice, &top).await, script).await;
                let access = client.stat(format!("{top}/d/f").as_str()).await.unwrap().access;
                assert_eq!(access, Access { mode: 0o600, uid: 1, gid: 1 }, "{top}: {script}");
            }
        }
        play(alice, "/given", begin(alice, "/given").await, "write d/f").await;
        root.chown("/given/d/f", Some(2), Some(3)).await.unwrap();
        root.restore("/given/d/f").await.unwrap();
        let access = root.stat("/given/d/f").await.unwrap().access;
        assert_eq!(access, Access { mode: 0o644, uid: 2, gid: 3 });
        assert_eq!(root.get("/given/d/f").await.unwrap(), "secret");
        Ok(())
    });
}

#[test]
fn another_user_restores_nothing_that_is_or_was_closed_to_them() {
    run(0..1, shape(1, 3), async |shelf| {
        let (alice, bob) = (&user(shelf, EAST, 1).await, user(shelf, EAST, 2).await);
        play(alice, "/a", begin(alice, "/a").await, "ln d/f g; rm d/f; chmod 600 g").await;
        says(FsError::AccessDenied, bob.restore("/a/d/f").await);
        play(alice, "/b", begin(alice, "/b").await, "chmod 600 d/f; write d/f").await;
        shelf.client(EAST).chown("/b/d/f", Some(2), None).await.unwrap();
        says(FsError::AccessDenied, bob.restore("/b/d/f").await);
        Ok(())
    });
}

#[test]
fn neither_anothers_copy_nor_a_new_file_closes_the_past() {
    run(0..1, shape(1, 3), async |shelf| {
        let (alice, bob) = (&user(shelf, EAST, 1).await, &user(shelf, EAST, 2).await);
        let then = begin(alice, "/a").await;
        play(alice, "/a", then, "append d/f; rm d/f").await;
        play(bob, "/a", then, "back d/f; chmod 600 d/f; mv d/f d/his").await;
        play(alice, "/a", then, "write d/f; chmod 600 d/f").await;
        assert_eq!(user(shelf, EAST, 3).await.at(then).get("/a/d/f").await.unwrap(), "secret");
        Ok(())
    });
}

/// Whether `client` can read what `path` held `then`.
async fn reads(client: &Client, then: Time, path: &str) -> bool {
    client.sync().await.unwrap();
    let read = client.at(then).get(path).await;
    read.inspect_err(|it| assert!(it.is(FsError::AccessDenied), "{path}: {it}")).is_ok()
}

#[test]
fn later_versions_belong_to_what_was_restored_from_an_earlier_one() {
    let cases = [
        ("write d/f", "rm d/f; back d/f", "chmod 600 d/f"),
        ("write d/f", "mv d/f g; rm g; restore d/f", "chmod 600 d/f"),
        ("write d/f", "rm d; back d", "chmod 600 d/f"),
        ("append d/f; rm d/f; restore d/f", "rm d/f; back d/f", "chmod 600 d/f"),
        ("rm d/f; restore d/f; write d/f", "back d/f", "chmod 600 d/f"),
        ("rm d; restore d; write d/f", "rm d; back d", "chmod 600 d/f"),
        ("rm d/f; rm d; restore d; write d/f", "rm d; back d; rm d; back d", "chmod 700 d"),
    ];
    run(0..1, shape(2, 3), async |shelf| {
        let (alice, bob) = (&user(shelf, EAST, 1).await, &user(shelf, WEST, 2).await);
        for (number, (changing, restoring, closing)) in cases.into_iter().enumerate() {
            let (top, path) = (format!("/{number}"), format!("/{number}/d/f"));
            let then = begin(alice, &top).await;
            play(alice, &top, then, changing).await;
            let later = alice.sync().await.unwrap();
            for (step, is_open) in [(restoring, true), (closing, false)] {
                play(alice, &top, then, step).await;
                assert_eq!(reads(bob, later, &path).await, is_open, "case {number}: {step}");
            }
        }
        Ok(())
    });
}

#[test]
fn the_restore_of_one_version_opens_no_way_to_another() {
    let scripts = ["mv d/f p/f; rm p/f; back d/f", "mv d p/d; rm p/d; back d"];
    run(0..1, shape(1, 3), async |shelf| {
        let (alice, bob) = (&user(shelf, EAST, 1).await, &user(shelf, EAST, 2).await);
        for (top, script) in ["/a", "/b"].into_iter().zip(scripts) {
            let then = begin(alice, top).await;
            play(alice, top, then, "rm d; restore d; write d/f; mkdir p; chmod 700 p").await;
            let later = alice.sync().await.unwrap();
            play(alice, top, then, script).await;
            assert!(!reads(bob, later, &format!("{top}/d/f")).await, "{script}");
        }
        Ok(())
    });
}

#[test]
fn a_link_out_of_reach_takes_nothing_from_its_owner_and_a_move_does() {
    let cases = [
        ("ln d/f p/f; rm d/f", true),
        ("ln d/f p/f; rm d/f; mv p/f p/g; rm p", true),
        ("write d/f; mv d/f p/f", false),
        ("write d/f; mv d/f p/f; ln p/f p/g; rm p/f", false),
        ("ln d/f g; rm d/f; mv g p/g", false),
    ];
    run(0..1, shape(1, 3), async |shelf| {
        let (alice, bob) = (&user(shelf, EAST, 1).await, &user(shelf, EAST, 2).await);
        for (number, (script, is_hers)) in cases.into_iter().enumerate() {
            let (top, path) = (format!("/{number}"), format!("/{number}/d/f"));
            let then = begin(alice, &top).await;
            play(shelf.client(EAST), &top, then, &format!("mkdir p; chmod 700 p; {script}")).await;
            assert!(!reads(bob, then, &path).await, "{script}");
            assert_eq!(reads(alice, then, &path).await, is_hers, "{script}");
            assert_eq!(alice.restore(&path).await.is_ok(), is_hers, "{script}");
        }
        Ok(())
    });
}

#[test]
fn a_file_that_has_changed_since_comes_back_with_a_group_that_its_owner_is_not_in() {
    run(0..1, shape(1, 3), async |shelf| {
        let (root, alice) = (shelf.client(EAST), &user(shelf, EAST, 1).await);
        for (top, mode, script) in [
            ("/a", 0o640, "rm d"),
            ("/b", 0o640, "append d/f; chmod 644 d/f; rm d"),
            ("/c", 0o200, "rm d"),
        ] {
            let path = &format!("{top}/d/f");
            begin(alice, top).await;
            let change = Change { mode: Some(mode), gid: Some(33), ..Change::default() };
            let then = root.change(path, change).await.unwrap();
            let old = root.stat(path).await.unwrap();
            let note = XattrChange { name: "user.a".into(), value: Some("b".into()), expect: None };
            alice.change_xattr(path, None, note).await.unwrap();
            alice
                .change(path, Change { mtime: Some(SetTime::Now), ..Change::default() })
                .await
                .unwrap();
            play(alice, top, then, &format!("{script}; back d")).await;
            let new = root.stat(path).await.unwrap();
            assert_eq!((new.access, new.times.mtime_ns), (old.access, old.times.mtime_ns), "{top}");
            assert_eq!(root.get(path).await.unwrap(), "secret");
            assert_eq!(root.xattrs(path).await.unwrap().value.get(b"user.a"), None);
        }
        Ok(())
    });
}

#[test]
fn root_restores_a_group_that_the_owner_could_not_unless_she_has_closed_the_copy() {
    run(0..1, shape(1, 3), async |shelf| {
        let (root, alice) = (shelf.client(EAST), &user(shelf, EAST, 1).await);
        for (top, name, script, expected) in [
            ("/a", "d", "rm d; restore d", (33, 0o775)),
            ("/b", "d", "rm d; restore d; rm d; restore d", (33, 0o775)),
            ("/c", "d", "rm d; restore d; chmod 700 d", (1, 0o700)),
            ("/d", "d/f", "mv d/f g; rm g; back d/f", (33, 0o775)),
            ("/e", "d/f", "mv d/f g; rm g; back d/f; chmod 700 d/f", (1, 0o700)),
        ] {
            let path = &format!("{top}/{name}");
            begin(alice, top).await;
            let change = Change { mode: Some(0o775), gid: Some(33), ..Change::default() };
            let then = root.change(path, change).await.unwrap();
            play(alice, top, then, script).await;
            play(root, top, then, &format!("rm {name}; back {name}")).await;
            let Access { gid, mode, .. } = root.stat(path).await.unwrap().access;
            assert_eq!((gid, mode), expected, "{script}");
        }
        Ok(())
    });
}

#[test]
fn a_set_id_bit_comes_back_only_by_its_owner_and_if_it_was_not_taken() {
    run(0..1, shape(1, 3), async |shelf| {
        let (alice, bob) = (&user(shelf, EAST, 1).await, &user(shelf, EAST, 2).await);
        for (top, script, restorer, mode) in [
            ("/a", "write d/f; chmod 755 d/f", alice, 0o755),
            ("/b", "write g; mv g d/f", bob, 0o755),
            ("/c", "write g; mv g d/f", alice, 0o6755),
        ] {
            let then = begin(alice, top).await;
            play(shelf.client(EAST), top, then, &format!("chmod 6755 d/f; {script}")).await;
            play(restorer, top, then, "restore d/f").await;
            assert_eq!(alice.stat(&format!("{top}/d/f")).await.unwrap().access.mode, mode, "{top}");
        }
        Ok(())
    });
}
