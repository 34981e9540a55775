//! The past of a file is closed with the file, however it has gone on, and a restore gives no right back.

use tidewater_client::{Client, FsError, Onto, Time};
use tidewater_protocol::Access;
use tidewater_protocol::format::Level;
use tidewater_simulator::cluster::Shape;

use crate::quotas::{says, user};
use crate::{EAST, WEST, pass_s, run, shape};

pub async fn save(client: &Client, path: &str, onto: Onto, text: &str) -> Time {
    let mut writer = client.writer(path, onto).await.unwrap();
    writer.write(text.to_owned()).await.unwrap();
    writer.close().await.unwrap().time
}

/// Runs commands that are parted by `;` below `top`. `back` restores what was there at the time `then`.
async fn play(client: &Client, top: &str, then: Time, script: &str) {
    for command in script.split("; ") {
        let words: Vec<_> = command.split(' ').collect();
        let [first, last] = [1, words.len() - 1].map(|it| format!("{top}/{}", words[it]));
        let (first, last, date) = (first.as_str(), last.as_str(), client.date_of(then));
        let done = match words[0] {
            "write" => Ok(save(client, last, Onto::Supersede { at_most: 0o777 }, "other").await),
            "append" => Ok(save(client, last, Onto::Append(None), "more").await),
            "chmod" => client.chmod(last, u16::from_str_radix(words[1], 8).unwrap()).await,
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
async fn begin(client: &Client, top: &str) -> Time {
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
fn a_restore_gives_back_no_permission_at_either_format_level() {
    let at_any_level = [
        "write d/f; chmod 600 d/f; restore d/f",
        "write d/f; chmod 600 d/f; back d/f",
        "write d/f; chmod 600 d/f; rm d/f; back d/f",
        "write d/f; mv d/f g; chmod 600 g; restore d/f",
        "mv d/f g; chmod 600 g; back d/f",
        "rm d/f; restore d/f; chmod 600 d/f; append d/f; back d/f",
        "write d/f; chmod 600 d/f; rm d; back d",
    ];
    let once_finalized = [
        "ln d/f g; rm d/f; chmod 600 g; restore d/f",
        "rm d; restore d; chmod 600 d/f; rm d; back d",
    ];
    for level in [Level::FIRST, Level::NEWEST] {
        run(0..1, Shape { level, ..shape(1, 3) }, async |shelf| {
            let (root, alice) = (shelf.client(EAST), &user(shelf, EAST, 1).await);
            let more = once_finalized.iter().filter(|_| level > Level::FIRST);
            for (number, script) in at_any_level.iter().chain(more).enumerate() {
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
