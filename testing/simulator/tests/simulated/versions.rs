//! Files that are written again, appended to, and given extended attributes.

use bytes::Bytes;
use futures::future::join;
use tidewater_client::{
    Client, Error, FsError, Onto, Result, User, Version, WriteOptions, XattrChange,
};
use tidewater_protocol::lease::MAX_PAUSE;
use tidewater_protocol::read::{GetExtents, GetTailAt};
use tidewater_protocol::write::{HORIZON, Op};
use tidewater_protocol::{Entry, Role, RpcError, ShardId, Tail};
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Detail, Route, Side, Trouble, World};
use tokio::time::{Instant, sleep};

use crate::{ALICE, EAST, WEST};

const BOB: User = User { uid: 2, gid: 2, groups: Vec::new() };

/// Runs a scenario with a client in each of two regions. `/a` and `/b` are on different shards.
pub fn check(scenario: impl AsyncFn(&Cluster, &Client, &Client) -> Result<()>) {
    let report = World::run(0, Detail::from_environment(), async |world| {
        let cluster = Cluster::found(world, Shape { regions: 2, ..Shape::default() }).await?;
        let (east, west) = (cluster.caller(EAST).await?, cluster.caller(WEST).await?);
        east.mkdir_on("/a", ShardId(1)).await?;
        east.mkdir_on("/b", ShardId(2)).await?;
        west.client.sync().await.unwrap();
        scenario(&cluster, &east.client, &west.client).await.unwrap();
        cluster.until_at_rest().await
    });
    report.assert_passed();
}

pub async fn save(client: &Client, path: &str, onto: Onto, text: &str) -> Result<Version> {
    let mut writer = client.writer(path, onto).await?;
    writer.write(text.to_owned()).await?;
    Ok(writer.save().await?.value)
}

async fn version(client: &Client, path: &str) -> Result<Version> {
    let Entry::File(file) = client.lookup(path).await?.value.entry else { panic!("{path}") };
    Ok(file.version())
}

#[track_caller]
pub fn assert_no<T>(result: Result<T>, no: FsError) {
    let error = result.err();
    assert!(error.as_ref().is_some_and(|it| it.is(no)), "{error:?} is not {no:?}");
}

#[test]
fn a_file_keeps_its_inode_and_attributes_in_every_version() {
    check(async |_, east, west| {
        let first = save(east, "/a/f", Onto::Nothing, "one").await?;
        assert_eq!(first, version(east, "/a/f").await?);
        east.chmod("/a/f", 0o4666).await?;
        let dir = east.stat("/a").await?;

        let second = save(&west.as_user(BOB), "/a/f", Onto::Overwrite, "two").await?;
        let third = save(east, "/a/f", Onto::Extend(second), "+").await?;
        let fourth = save(east, "/a/f", Onto::Follow(third), "four").await?;
        assert_eq!([second.inode, third.inode, fourth.inode], [first.inode; 3]);
        assert!(first.id != second.id && second.id == third.id && third.id != fourth.id);

        let stat = east.stat("/a/f").await?;
        assert_eq!((stat.access.uid, stat.access.mode), (0, 0o666));
        assert_eq!(stat.inode(), Some(first.inode.number()));
        assert_eq!(east.stat("/a").await?.times, dir.times);
        assert_ne!(save(east, "/a/f", Onto::Replace, "new").await?.inode, first.inode);
        assert_no(
            save(&east.as_user(BOB), "/a/f", Onto::Overwrite, "").await,
            FsError::AccessDenied,
        );
        assert_no(
            save(&east.as_user(BOB), "/a/f", Onto::Append(None), "").await,
            FsError::AccessDenied,
        );
        Ok(())
    });
}

#[test]
fn a_later_save_undoes_no_write_and_brings_back_no_moved_file() {
    check(async |_, east, west| {
        let first = save(east, "/a/f", Onto::Overwrite, "1").await?;
        let second = save(west, "/a/f", Onto::Append(Some(first)), "2").await?;
        assert_no(save(east, "/a/f", Onto::Follow(first), "x").await, FsError::Outdated);
        assert_no(save(east, "/a/f", Onto::Extend(first), "x").await, FsError::Outdated);
        let third = save(east, "/a/f", Onto::Append(Some(first)), "3").await?;
        assert_eq!((second.size, third.size), (2, 3));

        west.rename("/a/f", "/b/f").await?;
        for is_taken in [false, true] {
            for onto in [Onto::Follow(third), Onto::Extend(third), Onto::Append(Some(third))] {
                assert_no(save(east, "/a/f", onto, "x").await, FsError::Outdated);
            }
            if !is_taken {
                east.put("/a/f", "123").await?;
            }
        }
        // The tail stays on its shard, so this takes a transaction.
        save(west, "/b/f", Onto::Extend(third), "4").await?;
        assert_eq!([east.get("/b/f").await?, west.get("/b/f").await?], ["1234"; 2]);
        Ok(())
    });
}

#[test]
fn an_append_by_name_finds_the_tail_of_a_file_that_has_moved_to_another_shard() {
    check(async |_, east, west| {
        for line in ["1", "2"] {
            save(east, "/a/log", Onto::Append(None), line).await?;
        }
        west.rename("/a/log", "/b/log").await?;
        for (client, line) in [(east, "3"), (west, "4")] {
            save(client, "/b/log", Onto::Append(None), line).await?;
        }
        assert_eq!(west.get("/b/log").await?, "1234");
        Ok(())
    });
}

#[test]
fn a_reader_follows_appends_and_no_rewrite_and_the_past_keeps_its_length() {
    check(async |_, east, west| {
        let line = |number| format!("{number:700}\n");
        let mut text = line(0);
        save(west, "/a/log", Onto::Append(None), &text).await?;
        let (reader, mut past) = (west.open("/a/log").await?, None);
        // More than fit on a page of extents.
        for number in 1..500 {
            save(east, "/a/log", Onto::Append(None), &line(number)).await?;
            text += &line(number);
            past = past.or(Some((east.snapshot().await?, text.clone())));
        }
        west.sync().await?;
        assert_eq!(reader.read_at(0, usize::MAX).await?, line(0));
        assert!(reader.grow(&west.lookup("/a/log").await?));
        assert_eq!(reader.read_at(0, usize::MAX).await?, text);
        assert_eq!(reader.read_at(300_000, 1000).await?, text[300_000..301_000]);
        assert_eq!(reader.read_at(700, 3).await?, text[700..703]);

        save(west, "/a/log", Onto::Overwrite, "new").await?;
        assert!(!reader.grow(&west.lookup("/a/log").await?));
        assert_eq!(reader.read_at(0, usize::MAX).await?, text);
        let (then, was) = past.unwrap();
        assert_eq!(then.get("/a/log").await?, was);
        east.restore("/a/log").await?;
        assert_eq!(east.get("/a/log").await?, text);
        Ok(())
    });
}

#[test]
fn a_restored_version_shares_no_inode_with_a_later_one_that_is_listed() {
    check(async |_, east, _| {
        let first = save(east, "/a/f", Onto::Overwrite, "1").await?;
        save(east, "/a/f", Onto::Overwrite, "2").await?;
        east.restore("/a/f").await?;
        assert_eq!(version(east, "/a/f").await?, first);
        east.rename("/a/f", "/b/f").await?;
        east.restore("/a/f").await?;
        assert_eq!(east.get("/a/f").await?, "2");
        assert_ne!(version(east, "/a/f").await?.inode, first.inode);
        Ok(())
    });
}

#[test]
fn an_append_of_unknown_outcome_can_be_saved_again_and_arrives_once() {
    check(async |cluster, east, _| {
        let caller = cluster.caller(EAST).await.unwrap();
        let client = caller.client.with_timeout(std::time::Duration::from_secs(1));
        save(&client, "/a/log", Onto::Append(None), "1").await?;
        let mut writer = client.writer("/a/log", Onto::Append(None)).await?;
        writer.write("2").await?;

        let others =
            cluster.world.machines().into_iter().filter(|it| it.name() != caller.machine.name());
        let replies =
            Route::one_way(Side::of(&others.collect::<Vec<_>>()), Side::of([&caller.machine]));
        let loss = cluster.world.afflict(replies, Trouble::Cut);
        for _ in 0..2 {
            assert!(matches!(writer.save().await, Err(Error::OutcomeUnknown(_))));
        }
        assert_eq!(east.get("/a/log").await?, "12");
        cluster.world.mend(loss);
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        assert_eq!(writer.save().await?.value.size, 2);
        assert_eq!(east.get("/a/log").await?, "12");
        Ok(())
    });
}

#[test]
fn extended_attributes_stay_with_their_file_or_directory() {
    let set = |value: Option<&[u8]>, expect| XattrChange {
        name: "user.k".into(),
        value: value.map(Bytes::copy_from_slice),
        expect,
    };
    check(async |_, east, west| {
        east.put("/a/f", "1").await?;
        east.make_dir("/a/d", 0o755).await?;
        for (path, moved) in [("/a/f", "/b/f"), ("/a/d", "/b/d")] {
            let change = async |it| east.change_xattr(path, None, it).await;
            assert_no(change(set(None, None)).await, FsError::NoXattr);
            assert_no(change(set(Some(b"v"), Some(true))).await, FsError::NoXattr);
            assert_no(change(set(Some(&[0; 5000]), None)).await, FsError::NoSpace);
            let before = east.snapshot().await?;
            change(set(Some(b"v"), Some(false))).await?;
            assert_no(change(set(Some(b"w"), Some(false))).await, FsError::Exists);
            let alice = east.as_user(ALICE);
            assert_no(alice.change_xattr(path, None, set(None, None)).await, FsError::AccessDenied);
            assert_eq!(before.xattrs(path).await?.value.names().count(), 0);

            west.rename(path, moved).await?;
            assert_eq!(west.xattrs(moved).await?.value.get(b"user.k").unwrap(), "v");
            east.chmod(moved, 0o700).await?;
            assert_no(alice.xattrs(moved).await, FsError::AccessDenied);
        }
        save(east, "/b/f", Onto::Overwrite, "2").await?;
        assert_eq!(east.xattrs("/b/f").await?.value.get(b"user.k").unwrap(), "v");
        Ok(())
    });
}

#[test]
fn what_is_appended_after_a_file_was_closed_to_a_user_stays_closed() {
    check(async |cluster, east, _| {
        let alice = cluster.caller_as(EAST, Role::ReadOnly(ALICE)).await.unwrap().client;
        let file_of = async |client: &Client| match client.lookup("/a/log").await?.value.entry {
            Entry::File(file) => Ok::<_, Error>(file),
            Entry::Directory(_) => panic!("it is a file"),
        };
        save(east, "/a/log", Onto::Append(None), "open").await?;
        save(east, "/a/log", Onto::Append(None), " to all").await?;
        let (alice, while_open) = (alice.as_user(ALICE), east.snapshot().await?.seen());
        let earlier = file_of(&alice.at(while_open)).await?.tail.unwrap();
        east.chmod("/a/log", 0o600).await?;
        save(east, "/a/log", Onto::Append(None), ", and a secret").await?;

        assert_no(file_of(&alice.at(while_open)).await, FsError::AccessDenied);
        let redacted = file_of(&alice).await?.tail.unwrap();
        let ends = async |tail: Tail| {
            let call = GetExtents { tail, offset: 0, seen: alice.seen() };
            let page = alice.call_replica(tail.id.home().into(), &call).await.unwrap();
            page.map(|page| page.last().unwrap().0)
        };
        assert_eq!(ends(earlier).await, Ok(earlier.len));
        for len in [redacted.len, u64::MAX] {
            assert_eq!(ends(Tail { len, ..earlier }).await, Err(FsError::NotFound));
            assert_eq!(
                ends(Tail { len, id: earlier.id, ..redacted }).await,
                Err(FsError::NotFound)
            );
        }
        let newest = async |tail: Tail| {
            let call = GetTailAt { tail, time: east.seen(), max_len: u64::MAX, seen: east.seen() };
            alice.call_replica(tail.id.home().into(), &call).await.unwrap()
        };
        assert_eq!(newest(earlier).await, Ok(Some(earlier)));
        assert_eq!(newest(Tail { id: earlier.id, ..redacted }).await, Err(FsError::NotFound));
        Ok(())
    });
}

#[test]
fn a_truncation_undoes_only_what_it_saw_or_an_overwrite() {
    check(async |_, east, _| {
        let seen = save(east, "/a/f", Onto::Append(None), "old").await?;
        assert_no(save(east, "/a/f", Onto::Truncate(None), "").await, FsError::Outdated);
        save(east, "/a/f", Onto::Truncate(Some(seen)), "first").await?;
        let last = save(east, "/a/f", Onto::Truncate(Some(seen)), "second").await?;
        save(east, "/a/f", Onto::Append(None), "+").await?;
        assert_no(save(east, "/a/f", Onto::Truncate(Some(last)), "").await, FsError::Outdated);
        assert_eq!(east.get("/a/f").await?, "second+");
        save(east, "/a/g", Onto::Append(None), "another file").await?;
        assert_no(save(east, "/a/g", Onto::Truncate(Some(last)), "").await, FsError::Outdated);
        east.put("/a/i", "another file, created whole").await?;
        save(east, "/a/i", Onto::Truncate(Some(last)), "").await?;
        east.put("/a/h", "put").await?;
        save(east, "/a/h", Onto::Truncate(None), "").await?;
        Ok(())
    });
}

#[test]
fn a_pause_keeps_appends_from_overtaking_a_truncation() {
    check(async |_, east, west| {
        save(east, "/a/f", Onto::Overwrite, "old").await?;
        let last = save(east, "/a/f", Onto::Append(None), "+1").await?;
        let pause = west.pause("/a/f").await?;
        let truncate = async {
            sleep(MAX_PAUSE / 2).await;
            save(west, "/a/f", Onto::Carry(last, 2), "new+1").await.map(|_| pause.saved())
        };
        let began = Instant::now();
        let (appended, truncated) =
            join(save(east, "/a/f", Onto::Append(Some(last)), "+2"), truncate).await;
        appended.and(truncated)?;
        assert!(began.elapsed() < MAX_PAUSE, "the truncation ends the pause");
        assert_eq!(east.get("/a/f").await?, "new+1+2");
        let Entry::File(file) = east.lookup("/a/f").await?.value.entry else { panic!() };
        assert_eq!((file.is_overwrite, file.appended), (true, 4));

        assert_no(east.as_user(BOB).pause("/a/f").await, FsError::AccessDenied);
        let _forgotten = west.pause("/a/f").await?;
        save(east, "/a/f", Onto::Append(None), "+3").await?;
        assert_no(save(west, "/a/f", Onto::Carry(file.version(), 0), "").await, FsError::Outdated);
        Ok(())
    });
}

#[test]
fn a_save_whose_answer_is_forgotten_is_found_in_the_file() {
    check(async |cluster, east, _| {
        let caller = cluster.caller(EAST).await.unwrap();
        let client = caller.client.with_timeout(std::time::Duration::from_secs(1));
        let mut others = cluster.world.machines();
        others.retain(|it| it.name() != caller.machine.name());
        let [own, others] = [Side::of([&caller.machine]), Side::of(&others)];
        // The coordinator decides the appends to a file that has left its home.
        let abroad = save(&client, "/b/abroad", Onto::Append(None), "line").await?;
        client.rename("/b/abroad", "/a/abroad").await?;
        let mut saves = vec![
            ("/a/abroad", Onto::Append(Some(abroad))),
            ("/a/taken", Onto::Nothing),
            ("/a/removed", Onto::Append(None)),
        ];
        for path in ["/a/log", "/a/edited", "/a/rotated", "/a/emptied"] {
            let first = Some(save(&client, path, Onto::Append(None), "line").await?);
            let onto = if path == "/a/emptied" { Onto::Truncate } else { Onto::Append };
            saves.push((path, onto(first)));
        }
        let (mut writers, mut unsent) = (Vec::new(), Vec::new());
        for &(path, onto) in &saves {
            let mut writer = client.writer(path, onto).await?;
            writer.write("line").await?;
            writers.push(writer);
            unsent.push(client.writer(path, onto).await?.id());
        }
        let replies = cluster.world.afflict(Route::one_way(others, own), Trouble::Cut);
        let outcomes = futures::future::join_all(writers.iter_mut().map(|it| it.save())).await;
        assert!(outcomes.iter().all(|it| matches!(it, Err(Error::OutcomeUnknown(_)))));
        let mut made = Vec::new();
        for (path, _) in &saves {
            made.push(version(east, path).await?);
        }
        save(east, "/a/log", Onto::Append(None), "line").await?;
        save(east, "/a/edited", Onto::Overwrite, "LINEline").await?;
        save(east, "/a/emptied", Onto::Overwrite, "other").await?;
        east.rename("/a/rotated", "/b/rotated").await?;
        east.rename("/a/taken", "/b/taken").await?;
        east.remove("/a/removed").await?;
        tokio::time::sleep(HORIZON * 2).await;
        cluster.world.mend(replies);
        tokio::time::sleep(std::time::Duration::from_secs(30)).await;

        for (at, (path, _)) in saves.iter().enumerate() {
            assert_eq!(writers[at].save().await, Err(Error::OutcomeUnknown(RpcError::Expired)));
            let mut request = writers[at].in_doubt().unwrap().clone();
            let found = client.find_forgotten_save(&request).await;
            assert_eq!(found.map(|it| it.map(|it| it.value)), Ok(Some(made[at])), "{path}");
            // The same bytes at the same time, from a writer whose request was lost.
            let Op::Save { file, .. } = &mut request.op else { unreachable!() };
            file.id = unsent[at];
            assert_eq!(client.find_forgotten_save(&request).await, Ok(None), "{path}");
        }
        Ok(())
    });
}

#[test]
fn a_forgotten_save_is_found_in_anothers_file_that_had_the_name_only_for_a_moment() {
    check(async |_, east, _| {
        for (path, is_moved) in [("/a/moved", true), ("/a/removed", false)] {
            let (recorder, mut requests) = tokio::sync::mpsc::channel(1);
            let recording = east.with(WriteOptions::recording(recorder));
            let mut writer = recording.writer(path, Onto::Append(None)).await?;
            writer.write("line").await?;
            let overtake = async {
                let (request, go_on) = requests.recv().await.unwrap();
                save(east, path, Onto::Nothing, "other").await.unwrap();
                go_on.send(true).unwrap();
                request
            };
            let (saved, request) = join(writer.save(), overtake).await;
            let made = saved.and(version(east, path).await)?;
            match is_moved {
                true => east.rename(path, "/b/taken").await?,
                false => east.remove(path).await?,
            };
            tokio::time::sleep(std::time::Duration::from_secs(5)).await;
            let found = east.find_forgotten_save(&request).await?;
            assert_eq!(found.map(|it| it.value), Some(made), "{path}");
        }
        Ok(())
    });
}
