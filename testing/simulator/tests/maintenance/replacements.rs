//! A version outlives its retention for as long as its replacement is in one region only.

use std::time::Duration;

use tidewater_check::Depth;
use tidewater_client::{Change, Client, DirId, Error, FsError, Onto, Result, SetTime};
use tidewater_protocol::{Role, RpcError, User};
use tidewater_simulator::cluster::Shape;

use crate::appending::append;
use crate::copying::{cut_off, hold_copying};
use crate::shelf::{contents, violation};
use crate::{EAST, Outcome, Shelf, WEST, check, pass_s, shape};

/// Several rounds of pruning after the retention has passed.
const LONG_ENOUGH_S: u64 = 15;

const NOT_REPLICATED: Result<tidewater_protocol::Time> =
    Err(Error::RetryLater(RpcError::NotReplicated));

fn forgetful(regions: usize) -> Shape {
    Shape { retention: Duration::from_secs(3), ..shape(regions, 6) }
}

async fn replace(client: &Client, path: &str, number: u64) -> Result<()> {
    client.replace(path, contents(number)).await.map(drop)
}

/// Makes the directory `path` on another shard than `other`.
async fn make_dir_apart_from(client: &Client, other: &str, path: &str) -> Result<()> {
    let shards = client.map().shards;
    let (taken, mut made) = (shards.of(client.list(other).await?.dir), format!("{path}+"));
    while shards.of(client.make_dir(&*made, 0o777).await?.value) == taken {
        made.push('+');
    }
    client.rename(&*made, path).await.map(drop)
}

/// West loses all of its blocks, and starts again with empty disks.
fn destroy_west(shelf: &Shelf) {
    for node in shelf.nodes(WEST) {
        shelf.destroy(&node);
        node.start();
    }
}

/// `/0/0` is in both regions. West does `replacing`, and loses its storage before anything is copied.
async fn lose_the_replacement(
    shelf: &Shelf<'_>,
    replacing: impl AsyncFnOnce(&Client) -> Result<()>,
) -> Outcome {
    shelf.add(EAST, 1).await?;
    shelf.verify().await?;
    let hold = hold_copying(shelf).await;
    replacing(shelf.client(WEST)).await.map_err(violation)?;
    destroy_west(shelf);
    shelf.world.mend(hold);
    pass_s(LONG_ENOUGH_S).await;
    Ok(())
}

#[test]
fn the_old_version_can_be_restored_however_it_was_replaced() {
    for way in ["save", "rename", "restore", "save and move"] {
        check(0..2, forgetful(2), async |shelf| {
            lose_the_replacement(shelf, async |west| match way {
                "save" => replace(west, "/0/0", 1).await,
                "rename" => {
                    west.put("/1/new", contents(1)).await?;
                    west.rename("/1/new", "/0/0").await.map(drop)
                }
                "restore" => {
                    west.rename("/0/0", "/1/aside").await?;
                    west.put("/0/0", contents(1)).await?;
                    west.rename("/1/aside", "/0/0").await?;
                    west.restore("/0/0").await.map(drop)
                }
                _ => {
                    replace(west, "/0/0", 1).await?;
                    west.rename("/0/0", "/2/moved").await.map(drop)
                }
            })
            .await?;
            let east = shelf.client(EAST);
            east.restore("/0/0").await.map_err(violation)?;
            if way == "save and move" {
                east.remove("/2/moved").await.map_err(violation)?;
            }
            shelf.read(EAST, "/0/0").await.map_err(violation)
        });
    }
}

#[test]
fn what_was_appended_to_a_replacement_counts_as_part_of_it() {
    check(0..2, forgetful(2), async |shelf| {
        lose_the_replacement(shelf, async |west| {
            // The only extent with blocks is not on the first page.
            for _ in 0..1100 {
                append(shelf, WEST, "/1/log", b"inline").await;
            }
            west.sync_replicated("/1").await?;
            append(shelf, WEST, "/1/log", &contents(1)).await;
            assert_eq!(west.sync_replicated("/1").await, NOT_REPLICATED);
            west.rename("/1/log", "/0/0").await.map(drop)
        })
        .await?;
        shelf.client(EAST).restore("/0/0").await.map(drop).map_err(violation)
    });
}

/// `{ a; b; } > f` saves a short first part, which is safe at once, and appends the rest.
#[test]
fn so_does_what_is_appended_after_it_has_taken_the_name() {
    for (has_tail, is_touched) in [(false, false), (false, true), (true, false)] {
        check(0..2, forgetful(2), async |shelf| {
            lose_the_replacement(shelf, async |west| {
                if has_tail {
                    append(shelf, WEST, "/1/log", b"first").await;
                    append(shelf, WEST, "/1/log", b"second").await;
                    west.rename("/1/log", "/0/0").await?;
                } else {
                    let mut writer = west.writer("/0/0", Onto::Overwrite).await?;
                    writer.write("first").await?;
                    writer.save().await?;
                }
                if is_touched {
                    west.chmod("/0/0", 0o600).await?;
                }
                append(shelf, WEST, "/0/0", b"inline").await;
                append(shelf, WEST, "/0/0", &contents(1)).await;
                Ok(())
            })
            .await?;
            shelf.client(EAST).restore("/0/0").await.map(drop).map_err(violation)
        });
    }
}

#[test]
fn a_version_goes_once_all_that_was_appended_to_its_replacement_is_copied() {
    check(0..2, forgetful(2), async |shelf| {
        let east = shelf.client(EAST);
        east.put("/0/log", contents(0)).await.map_err(violation)?;
        let (old, hold) = (shelf.blocks(EAST), hold_copying(shelf).await);
        east.replace("/0/log", "first").await.map_err(violation)?;
        append(shelf, EAST, "/0/log", &contents(1)).await;
        pass_s(LONG_ENOUGH_S).await;
        let dir = east.list("/0").await.map_err(violation)?.dir;
        assert_eq!(east.list_removed(dir, None).await.map_err(violation)?.entries.len(), 1);
        shelf.world.mend(hold);
        shelf.until("it is erased", || !shelf.blocks(EAST).contains(&old[0])).await?;
        east.remove("/0/log").await.map(drop).map_err(violation)
    });
}

#[test]
fn a_lost_append_can_be_undone() {
    check(0..2, forgetful(2), async |shelf| {
        let (east, mut date) = (shelf.client(EAST), None);
        lose_the_replacement(shelf, async |_| {
            date = Some(east.date());
            pass_s(1).await;
            append(shelf, WEST, "/0/0", &contents(1)).await;
            Ok(())
        })
        .await?;
        east.restore_as_of("/0/0", date.unwrap()).await.map_err(violation)?;
        shelf.read(EAST, "/0/0").await.map_err(violation)
    });
}

#[test]
fn so_can_one_that_followed_good_appends_whatever_became_of_the_file() {
    let (tiny, stored) = (&b"tiny".to_vec(), &contents(0).to_vec());
    for (first, then) in [(tiny, "nothing"), (stored, "nothing"), (tiny, "move"), (tiny, "rewrite")]
    {
        for good_appends in [0, 5] {
            check(0..1, forgetful(2), async |shelf| {
                let (east, west, mut good) =
                    (shelf.client(EAST), shelf.client(WEST), first.clone());
                let (path, mut date) = (if then == "move" { "/moved/log" } else { "/log" }, None);
                make_dir_apart_from(east, "/", "/moved").await.map_err(violation)?;
                east.put("/log", good.clone()).await.map_err(violation)?;
                for number in 0..good_appends {
                    let more = if number % 2 == 0 { contents(number) } else { "line".into() };
                    append(shelf, EAST, "/log", &more).await;
                    good.extend(more);
                }
                east.sync_replicated("/log").await.map_err(violation)?;
                lose_the_replacement(shelf, async |_| {
                    date = Some(east.date());
                    pass_s(1).await;
                    append(shelf, WEST, "/log", &contents(7)).await;
                    append(shelf, WEST, "/log", b"after the hole").await;
                    match then {
                        "move" => west.rename("/log", path).await.map(drop),
                        "rewrite" => replace(west, path, 8).await,
                        _ => Ok(()),
                    }
                })
                .await?;
                east.restore_as_of(path, date.unwrap()).await.map_err(violation)?;
                assert_eq!(east.get(path).await.map_err(violation)?, good);
                east.remove(path).await.map(drop).map_err(violation)
            });
        }
    }
}

#[test]
fn a_version_waits_for_what_is_appended_to_its_replacement_after_a_move() {
    for first in ["first".into(), contents(2)] {
        check(0..2, Shape { sets: 2, ..forgetful(2) }, async |shelf| {
            let east = shelf.client(EAST);
            make_dir_apart_from(east, "/0", "/moved").await.map_err(violation)?;
            east.put("/new", first.clone()).await.map_err(violation)?;
            east.sync_replicated("/new").await.map_err(violation)?;
            lose_the_replacement(shelf, async |west| {
                west.rename("/new", "/0/0").await?;
                west.rename("/0/0", "/moved/log").await?;
                append(shelf, WEST, "/moved/log", &contents(1)).await;
                Ok(())
            })
            .await?;
            east.restore("/0/0").await.map_err(violation)?;
            east.remove("/moved/log").await.map_err(violation)?;
            shelf.read(EAST, "/0/0").await.map_err(violation)
        });
    }
}

#[test]
fn the_last_good_version_can_be_restored_from_behind_a_chain_of_lost_ones() {
    check(0..2, forgetful(2), async |shelf| {
        let (east, mut date) = (shelf.client(EAST), None);
        lose_the_replacement(shelf, async |west| {
            date = Some(east.date());
            pass_s(1).await;
            replace(west, "/0/0", 1).await?;
            replace(west, "/0/0", 2).await?;
            west.put("/1/new", contents(3)).await?;
            west.rename("/1/new", "/0/0").await.map(drop)
        })
        .await?;
        east.restore_as_of("/0/0", date.unwrap()).await.map(drop).map_err(violation)
    });
}

#[test]
fn a_held_version_can_be_restored_after_its_directories_were_removed() {
    for is_changed in [false, true] {
        check(0..2, Shape { sets: 2, ..forgetful(2) }, async |shelf| {
            let (east, path, mut date) = (shelf.client(EAST), "/job/stage/out", None);
            east.make_dir("/job", 0o750).await.map_err(violation)?;
            make_dir_apart_from(east, "/job", "/job/stage").await.map_err(violation)?;
            east.put(path, contents(5)).await.map_err(violation)?;
            east.sync_replicated(path).await.map_err(violation)?;
            lose_the_replacement(shelf, async |west| {
                date = Some(east.date());
                pass_s(1).await;
                replace(west, path, 6).await?;
                west.rename(path, "/out").await?;
                if is_changed {
                    west.chmod("/job/stage", 0o700).await?;
                }
                west.remove_all("/job").await.map(drop)
            })
            .await?;
            east.restore_as_of(path, date.unwrap()).await.map_err(violation)?;
            assert_eq!(east.get(path).await.map_err(violation)?, contents(5));
            assert_eq!(east.stat("/job").await.map_err(violation)?.access.mode, 0o750);

            east.remove("/out").await.map_err(violation)?;
            east.remove_all("/job").await.map_err(violation)?;
            pass_s(2 * LONG_ENOUGH_S).await;
            let kept = east.list_removed(DirId::ROOT, None).await.map_err(violation)?;
            assert_eq!(kept.entries, []);
            Ok(())
        });
    }
}

/// The old path leads nowhere once the move has been pruned, and the new one led nowhere at that time.
#[test]
fn or_by_their_last_path_after_they_were_moved() {
    for is_removed in [false, true] {
        check(0..2, Shape { sets: 2, ..forgetful(2) }, async |shelf| {
            let (east, path, mut date) = (shelf.client(EAST), "/done/job/out", None);
            east.make_dir("/stage", 0o750).await.map_err(violation)?;
            east.make_dir("/done", 0o750).await.map_err(violation)?;
            east.put("/stage/out", contents(5)).await.map_err(violation)?;
            east.sync_replicated("/stage").await.map_err(violation)?;
            lose_the_replacement(shelf, async |west| {
                date = Some(east.date());
                pass_s(1).await;
                replace(west, "/stage/out", 6).await?;
                replace(west, "/stage/out", 7).await?;
                west.rename("/stage", "/done/job").await?;
                if is_removed {
                    west.rename(path, "/out").await?;
                    west.remove_all("/done").await?;
                }
                Ok(())
            })
            .await?;
            let never = east.restore_as_of("/done/job/never", date.unwrap()).await;
            assert!(matches!(never, Err(Error::FsError(..))), "{never:?}");
            east.restore_as_of(path, date.unwrap()).await.map_err(violation)?;
            assert_eq!(east.get(path).await.map_err(violation)?, contents(5));
            // Whatever a second run says, it does not undo the first.
            _ = east.restore_as_of(path, date.unwrap()).await;
            assert_eq!(east.get(path).await.map_err(violation)?, contents(5));
            _ = east.remove("/out").await;
            east.remove_all("/done").await.map(drop).map_err(violation)
        });
    }
}

/// Such a user is not told the ids of removed files.
#[test]
fn a_user_with_a_credential_of_their_own_can_restore_a_held_version() {
    for is_changed in [false, true] {
        check(0..1, forgetful(2), async |shelf| {
            let user = User { uid: 7, gid: 7, ..User::ROOT };
            let owner = shelf.cluster.caller_as(EAST, Role::User(user.clone())).await?;
            let owner = owner.client.as_user(user);
            shelf.client(EAST).make_dir("/home", 0o777).await.map_err(violation)?;
            owner.put("/home/own", contents(5)).await.map_err(violation)?;
            owner.sync_replicated("/home/own").await.map_err(violation)?;
            let mut date = None;
            lose_the_replacement(shelf, async |west| {
                date = Some(owner.date());
                pass_s(1).await;
                if is_changed {
                    west.chmod("/home/own", 0o600).await?;
                }
                replace(west, "/home/own", 6).await?;
                replace(west, "/home/own", 7).await
            })
            .await?;
            for _ in 0..2 {
                owner.restore_as_of("/home/own", date.unwrap()).await.map_err(violation)?;
                assert_eq!(owner.get("/home/own").await.map_err(violation)?, contents(5));
            }
            owner.remove("/home/own").await.map(drop).map_err(violation)
        });
    }
}

/// Every change to a directory's own attributes is pruned, long before a held version is.
#[test]
fn a_user_can_restore_a_held_version_after_its_directories_were_touched_but_not_after_they_were_opened()
 {
    for was_closed in [false, true] {
        check(0..1, forgetful(2), async |shelf| {
            let user = User { uid: 7, gid: 7, ..User::ROOT };
            let owner = shelf.cluster.caller_as(EAST, Role::User(user.clone())).await?;
            let (owner, east) = (owner.client.as_user(user), shelf.client(EAST));
            east.make_dir_all("/home/a", 0o777).await.map_err(violation)?;
            owner.put("/home/a/own", contents(5)).await.map_err(violation)?;
            owner.sync_replicated("/home/a/own").await.map_err(violation)?;
            let mut date = None;
            lose_the_replacement(shelf, async |west| {
                date = Some(owner.date());
                pass_s(1).await;
                west.chmod("/home", if was_closed { 0o700 } else { 0o777 }).await?;
                replace(west, "/home/a/own", 6).await?;
                west.chmod("/home", 0o777).await?;
                let touch = Change { mtime: Some(SetTime::To(1)), ..Change::default() };
                west.change("/home/a", touch).await.map(drop)
            })
            .await?;
            let restored = owner.restore_as_of("/home/a/own", date.unwrap()).await;
            assert_eq!(restored.is_err(), was_closed, "{restored:?}");
            if was_closed {
                east.restore_as_of("/home/a/own", date.unwrap()).await.map_err(violation)?;
            }
            assert_eq!(owner.get("/home/a/own").await.map_err(violation)?, contents(5));
            owner.remove("/home/a/own").await.map(drop).map_err(violation)
        });
    }
}

#[test]
fn a_held_version_holds_nothing_else_and_goes_when_its_replacement_is_removed() {
    check(0..2, forgetful(2), async |shelf| {
        lose_the_replacement(shelf, async |west| {
            for number in 1..20 {
                replace(west, "/0/0", number).await?;
            }
            Ok(())
        })
        .await?;
        let (east, held) = (shelf.client(EAST), shelf.blocks(EAST));
        assert!(!held.is_empty());
        east.put("/0/other", contents(1)).await.map_err(violation)?;
        east.remove("/0/other").await.map_err(violation)?;
        shelf.until("only the other file is erased", || shelf.blocks(EAST) == held).await?;

        shelf.files.take();
        east.remove("/0/0").await.map_err(violation)?;
        pass_s(LONG_ENOUGH_S).await;
        assert_eq!(shelf.blocks(EAST), [""; 0]);
        Ok(())
    });
}

#[test]
fn a_replaced_version_goes_once_its_replacement_is_copied_or_at_once_in_one_region() {
    for regions in [1, 2] {
        check(0..2, forgetful(regions), async |shelf| {
            let (east, hold) = (shelf.client(EAST), hold_copying(shelf).await);
            east.put("/0/0", contents(1)).await.map_err(violation)?;
            let old = shelf.blocks(EAST);
            replace(east, "/0/0", 0).await.map_err(violation)?;
            pass_s(LONG_ENOUGH_S).await;
            // No chore is done meanwhile, so the disks cannot tell whether it has been purged.
            let dir = east.list("/0").await.map_err(violation)?.dir;
            let kept = east.list_removed(dir, None).await.map_err(violation)?.entries;
            assert_eq!(kept.len(), usize::from(regions > 1));

            shelf.world.mend(hold);
            shelf.until("it is erased", || !shelf.blocks(EAST).contains(&old[0])).await?;
            assert!(east.restore("/0/0").await.is_err_and(|error| error.is(FsError::NotFound)));
            Ok(())
        });
    }
}

#[test]
fn a_lost_file_does_not_fail_everybodys_sync() {
    check(0..2, forgetful(2), async |shelf| {
        lose_the_replacement(shelf, async |west| replace(west, "/0/0", 1).await).await?;
        let east = shelf.client(EAST);
        east.sync_contents().await.map_err(violation)?;
        assert_eq!(east.status().await.map_err(violation)?.lost_files(EAST), 1);
        assert_eq!(east.sync_replicated("/0").await, NOT_REPLICATED);
        east.restore("/0/0").await.map_err(violation)?;
        pass_s(LONG_ENOUGH_S).await;
        assert_eq!(east.status().await.map_err(violation)?.lost_files(EAST), 0);
        Ok(())
    });
}

#[test]
fn a_check_of_one_region_names_a_file_that_it_has_found_lost_in_another() {
    check(0..2, forgetful(2), async |shelf| {
        lose_the_replacement(shelf, async |west| replace(west, "/0/0", 1).await).await?;
        let east = shelf.client(EAST);
        east.sync_contents().await.map_err(violation)?;
        let admin = shelf.cluster.caller_as(EAST, Role::Admin).await?.client;
        let findings = tidewater_check::check(&admin, Depth::Presence).await.map_err(violation)?;
        assert_eq!(findings.paths(), ["/0/0"]);
        east.restore("/0/0").await.map(drop).map_err(violation)
    });
}

#[test]
fn a_file_that_is_only_out_of_reach_is_waited_for() {
    check(0..2, forgetful(2), async |shelf| {
        let hold = hold_copying(shelf).await;
        shelf.add(WEST, 3).await?;
        let cut = cut_off(shelf, WEST);
        shelf.world.mend(hold);
        assert_eq!(
            shelf.client(EAST).sync_contents().await,
            Err(Error::RetryLater(RpcError::Behind))
        );
        shelf.world.mend(cut);
        Ok(())
    });
}

#[test]
fn a_job_waits_for_its_own_files_and_for_no_others() {
    for (writer, other) in [(EAST, WEST), (WEST, EAST)] {
        check(0..2, forgetful(2), async |shelf| {
            let job = shelf.client(writer);
            shelf.add(writer, 8).await?;
            job.sync_replicated("/").await.map_err(violation)?;
            assert_eq!(shelf.blocks(other), shelf.blocks(writer));

            let hold = hold_copying(shelf).await;
            shelf.add(writer, 1).await?;
            for path in ["/", "/0", "/0/8"] {
                assert_eq!(job.sync_replicated(path).await, NOT_REPLICATED);
            }
            for path in ["/1", "/0/4"] {
                job.sync_replicated(path).await.map_err(violation)?;
            }
            shelf.world.mend(hold);
            Ok(())
        });
    }
}

#[test]
fn a_tiny_file_is_in_a_second_region_once_that_lists_it() {
    check(0..2, forgetful(2), async |shelf| {
        let (east, cut) = (shelf.client(EAST), cut_off(shelf, WEST));
        east.put("/tiny", "in its entry").await.map_err(violation)?;
        assert_eq!(east.sync_replicated("/tiny").await, NOT_REPLICATED);
        shelf.world.mend(cut);
        east.sync_replicated("/tiny").await.map(drop).map_err(violation)
    });
}
