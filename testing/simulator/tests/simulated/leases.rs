//! Locks on files, and claims on free names.

use std::time::Duration;

use futures::future::join;
use tidewater_client::{
    Client, Error, FileLock, FsError, Onto, Result, User, Version, Wanted, WriteOptions,
};
use tidewater_protocol::lease::{LIST_CLAIM_AFTER, Ranges, TERM};
use tidewater_protocol::{Entry, Role};
use tidewater_simulator::sim::Death;
use tokio::time::{Instant, sleep};

use crate::versions::{assert_no, check, save};
use crate::{ALICE, EAST, WEST};

async fn save_locked(client: &Client, path: &str, lock: &FileLock, text: &str) -> Result<Version> {
    let mut writer = client.writer(path, Onto::Overwrite).await?;
    writer.set_lock(lock).write(text.to_owned()).await?;
    Ok(writer.save().await?.value)
}

#[test]
fn a_lock_excludes_across_versions_moves_terms_and_restarts() {
    check(async |cluster, east, west| {
        let inode = save(east, "/a/f", Onto::Nothing, "0").await?.inode;
        let lock = east.try_lock(inode).await?;
        assert_no(east.try_lock(inode).await, FsError::Locked);
        east.rename("/a/f", "/b/f").await?;
        assert_eq!(save_locked(east, "/b/f", &lock, "1").await?.inode, inode);
        for node in cluster.voters(inode.home().into()) {
            node.machine.stop(Death::PowerCut);
            node.start();
        }
        sleep(3 * TERM).await;
        assert_no(west.try_lock(inode).await, FsError::Locked);

        let unlock = async {
            save_locked(east, "/b/f", &lock, "2").await?;
            lock.unlock().await
        };
        let (next, unlocked) = join(west.lock(inode), unlock).await;
        let next = unlocked.and(next)?;
        assert_eq!(west.get("/b/f").await?, "2");
        drop(next);
        sleep(Duration::from_secs(1)).await;
        east.try_lock(inode).await.map(drop)
    });
}

#[test]
fn a_paused_holder_loses_its_lock_only_to_another_and_then_cannot_save() {
    check(async |cluster, east, west| {
        let inode = save(east, "/a/f", Onto::Nothing, "0").await?.inode;
        let holder = cluster.caller(EAST).await.unwrap();
        let lock = holder.client.try_lock(inode).await?;
        holder.machine.set_paused(true);
        sleep(2 * TERM).await;
        holder.machine.set_paused(false);
        save_locked(&holder.client, "/a/f", &lock, "1").await?;
        sleep(TERM / 2).await;

        holder.machine.set_paused(true);
        let paused = Instant::now();
        let taken = west.lock(inode).await?;
        assert!((TERM / 2..2 * TERM).contains(&paused.elapsed()));
        save_locked(west, "/a/f", &taken, "2").await?;
        taken.unlock().await?;
        holder.machine.set_paused(false);
        assert_no(save_locked(&holder.client, "/a/f", &lock, "late").await, FsError::LeaseLost);
        sleep(TERM / 2).await;
        assert!(lock.is_lost());
        assert_eq!(east.get("/a/f").await?, "2");
        Ok(())
    });
}

#[test]
fn a_user_who_may_not_open_a_file_cannot_hold_its_lock() {
    check(async |cluster, east, _| {
        let inode = save(east, "/a/f", Onto::Nothing, "0").await?.inode;
        east.chmod("/a/f", 0o600).await?;
        let alice = cluster.caller_as(EAST, Role::User(ALICE)).await.unwrap().client.as_user(ALICE);
        let Entry::File(seen) = alice.lookup("/a/f").await?.value.entry else { panic!() };
        assert_eq!(seen.inode().number(), inode.number());
        let _in_vain = alice.try_lock(seen.inode()).await?;
        east.try_lock(inode).await.map(drop)
    });
}

#[test]
fn a_second_claimant_waits_for_the_first_to_be_saved_or_dropped() {
    check(async |_, east, west| {
        let first = east.claim("/a/f", 0o600).await?;
        assert_no(east.stat("/a/f").await, FsError::NotFound);
        let publish = async {
            sleep(LIST_CLAIM_AFTER / 2).await;
            assert_no(east.stat("/a/f").await, FsError::NotFound);
            save(east, "/a/f", Onto::Follow(first.version()), "whole").await
        };
        let (second, saved) = join(west.claim("/a/f", 0o644), publish).await;
        assert_no(second, FsError::Exists);
        assert_eq!(saved?.inode, first.version().inode);
        assert_eq!(west.get("/a/f").await?, "whole");
        assert_eq!(west.stat("/a/f").await?.access.mode, 0o600);
        first.saved();

        let first = east.claim("/a/g", 0o600).await?;
        let give_up = async {
            sleep(LIST_CLAIM_AFTER / 2).await;
            first.release().await
        };
        let (second, released) = join(west.claim("/a/g", 0o644), give_up).await;
        assert!(released? && second?.release().await?);
        assert_no(east.stat("/a/g").await, FsError::NotFound);
        Ok(())
    });
}

#[test]
fn a_claim_that_lasts_is_listed_for_whoever_is_told_that_it_exists() {
    check(async |_, east, west| {
        east.put("/b/file", "").await?;
        east.make_dir("/b/dir", 0o755).await?;
        for rival in 0..5 {
            let claim = east.claim("/a/lock", 0o644).await?;
            sleep(2 * TERM).await;
            let result = match rival {
                0 => west.claim("/a/lock", 0o644).await.map(drop),
                1 => west.put("/a/lock", "x").await.map(drop),
                2 => west.make_dir("/a/lock", 0o755).await.map(drop),
                3 => west.rename_no_replace("/b/file", "/a/lock").await.map(drop),
                _ => west.rename_no_replace("/b/dir", "/a/lock").await.map(drop),
            };
            assert_no(result, FsError::Exists);
            assert_eq!(west.get("/a/lock").await?, "");
            save(east, "/a/lock", Onto::Extend(claim.version()), "pid").await?;
            assert_eq!(east.get("/a/lock").await?, "pid");
            assert!(!claim.release().await?);
            east.remove("/a/lock").await?;
        }
        Ok(())
    });
}

#[test]
fn a_claim_that_was_broken_or_has_run_out_saves_nothing() {
    check(async |cluster, east, west| {
        let claim = east.claim("/a/lock", 0o644).await?;
        assert_no(west.claim("/a/lock", 0o644).await, FsError::Exists);
        west.remove("/a/lock").await?;
        assert_no(
            save(east, "/a/lock", Onto::Follow(claim.version()), "").await,
            FsError::Outdated,
        );

        let holder = cluster.caller(EAST).await.unwrap();
        let claim = holder.client.claim("/a/lock", 0o644).await?;
        holder.machine.set_paused(true);
        sleep(2 * TERM).await;
        west.put("/a/lock", "mine").await?;
        west.remove("/a/lock").await?;
        holder.machine.set_paused(false);
        let late = save(&holder.client, "/a/lock", Onto::Follow(claim.version()), "").await;
        assert_no(late, FsError::Outdated);
        Ok(())
    });
}

#[test]
fn the_claim_of_a_silent_holder_is_never_listed() {
    check(async |cluster, _, west| {
        let holder = cluster.caller(EAST).await.unwrap();
        let _claim = holder.client.claim("/a/f", 0o644).await?;
        sleep(5 * LIST_CLAIM_AFTER).await;
        holder.machine.set_paused(true);
        west.with_timeout(2 * TERM).put("/a/f", "mine").await?;
        assert_eq!(west.get("/a/f").await?, "mine");
        Ok(())
    });
}

#[test]
fn a_directory_stays_while_its_occupant_shows_that_it_lives() {
    check(async |cluster, east, west| {
        let holder = cluster.caller(EAST).await.unwrap();
        let Entry::Directory(dir) = east.lookup("/a").await?.value.entry else { panic!() };
        let claim = holder.client.occupy(dir).await?;
        let renew = async {
            for _ in 0..10 {
                sleep(LIST_CLAIM_AFTER).await;
                claim.renew().await.unwrap();
            }
        };
        let remove = async {
            assert_no(west.remove_dir("/a").await, FsError::NotEmpty);
            assert_no(west.rename("/b", "/a").await, FsError::NotEmpty);
        };
        join(renew, remove).await;

        // One late renewal proves nothing.
        let leave = async {
            sleep(LIST_CLAIM_AFTER).await;
            claim.renew().await?;
            sleep(LIST_CLAIM_AFTER).await;
            claim.release().await
        };
        let (left, removed) = join(leave, west.remove_dir("/a")).await;
        left.and(removed)?;
        assert_no(holder.client.occupy(dir).await, FsError::NotFound);

        let Entry::Directory(dir) = east.lookup("/b").await?.value.entry else { panic!() };
        let _silent = holder.client.occupy(dir).await?;
        let began = Instant::now();
        west.with_timeout(2 * TERM).remove_dir("/b").await?;
        assert!(began.elapsed() > TERM / 2);
        Ok(())
    });
}

#[test]
fn the_last_renewals_of_two_occupants_do_not_keep_a_directory() {
    check(async |cluster, east, _| {
        let holder = cluster.caller(EAST).await.unwrap();
        let Entry::Directory(dir) = east.lookup("/a").await?.value.entry else { panic!() };
        let claims = [holder.client.occupy(dir).await?, holder.client.occupy(dir).await?];
        let leave = async {
            for claim in &claims {
                sleep(LIST_CLAIM_AFTER / 4).await;
                claim.renew().await.unwrap();
            }
            sleep(LIST_CLAIM_AFTER).await;
            for claim in &claims {
                claim.release().await.unwrap();
            }
        };
        join(leave, east.remove_dir("/a")).await.1.map(drop)
    });
}

#[test]
fn shared_locks_conflict_by_their_bytes_and_end_with_their_term() {
    let bytes = |first, last| Ranges::new([(first, last)]);
    let wanted = move |is_shared, at, beside| Wanted { is_shared, ranges: bytes(at, at), beside };
    check(async move |cluster, east, west| {
        let inode = save(east, "/a/f", Onto::Nothing, "0").await?.inode;
        let holder = cluster.caller(EAST).await.unwrap();
        let share = holder.client.try_lock_ranges(inode, wanted(true, 1, None)).await?;
        west.try_lock_ranges(inode, wanted(true, 1, None)).await?.unlock().await?;
        assert_no(west.try_lock(inode).await, FsError::Locked);
        let writer = west.try_lock_ranges(inode, wanted(false, 2, None)).await?;
        assert_no(east.try_lock_ranges(inode, wanted(false, 3, None)).await, FsError::Locked);
        assert_no(share.cover(bytes(1, 2), None).await, FsError::Locked);
        assert_no(writer.cover(bytes(1, 2), None).await, FsError::Locked);

        holder.machine.set_paused(true);
        sleep(2 * TERM).await;
        writer.cover(bytes(1, 2), None).await?;
        writer.unlock().await?;
        holder.machine.set_paused(false);
        let upgrade = Wanted { is_shared: false, ranges: bytes(1, 1), beside: Some(&share) };
        assert_no(holder.client.try_lock_ranges(inode, upgrade).await, FsError::Outdated);

        // A reader takes the place of a silent writer, whose saves are refused from then on.
        let lock = holder.client.try_lock(inode).await?;
        holder.machine.set_paused(true);
        sleep(2 * TERM).await;
        let _reading = west.try_lock_ranges(inode, wanted(true, 1, None)).await?;
        holder.machine.set_paused(false);
        assert_no(save_locked(&holder.client, "/a/f", &lock, "late").await, FsError::LeaseLost);
        Ok(())
    });
}

#[test]
fn a_guarded_write_that_is_held_up_until_its_lease_is_lost_does_nothing() {
    check(async |cluster, east, west| {
        let inode = save(east, "/a/lock", Onto::Nothing, "").await?.inode;
        east.put("/b/data", "0").await?;
        let holder = cluster.caller(EAST).await.unwrap();
        let lock = holder.client.try_lock(inode).await?;
        let patient = holder.client.with_timeout(10 * TERM);
        let guarded = patient.with(WriteOptions::guarded_by(vec![lock.guard()]));
        holder.machine.set_paused(true);
        sleep(2 * TERM).await;
        holder.machine.set_paused(false);
        guarded.replace("/b/data", "1").await?;

        // The write is under way, and has passed all of the client's own checks.
        let late = guarded.remove("/b/data");
        let take_over = async {
            holder.machine.set_paused(true);
            let taken = west.lock(inode).await?;
            west.replace("/b/data", "2").await?;
            holder.machine.set_paused(false);
            taken.unlock().await
        };
        let (taken, late) = join(take_over, late).await;
        taken?;
        assert_no(late, FsError::LeaseLost);
        assert_no(lock.unlock().await, FsError::LeaseLost);
        assert_no(guarded.rename("/b/data", "/a/data").await, FsError::LeaseLost);
        assert_eq!(east.get("/b/data").await?, "2");
        Ok(())
    });
}

#[test]
fn a_lease_that_has_ended_without_being_lost_guards_nothing() {
    check(async |_, east, west| {
        let inode = save(east, "/a/f", Onto::Nothing, "").await?.inode;
        let (lock, claim) = (east.try_lock(inode).await?, east.claim("/a/lock", 0o644).await?);
        let dropped = east.claim("/a/other", 0o644).await?;
        let guarded =
            east.with(WriteOptions::guarded_by(vec![lock.guard(), claim.guard(), dropped.guard()]));
        drop(dropped);
        lock.unlock().await?;
        assert_no(west.claim("/a/lock", 0o644).await, FsError::Exists);
        let _next = west.try_lock(inode).await?;
        sleep(2 * TERM).await;
        guarded.put("/b/data", "1").await.map(drop)
    });
}

#[test]
fn a_read_only_credential_holds_shared_locks_and_changes_nothing_else() {
    check(async |cluster, east, _| {
        let inode = save(east, "/a/f", Onto::Nothing, "0").await?.inode;
        let whole =
            |is_shared| Wanted { is_shared, ranges: Ranges::new([(0, u64::MAX)]), beside: None };
        for region in [EAST, WEST] {
            let reader = cluster.caller_as(region, Role::ReadOnly(User::ROOT)).await.unwrap();
            let client = &reader.client;
            let share = client.try_lock_ranges(inode, whole(true)).await?;
            sleep(2 * TERM).await;
            assert_no(east.try_lock(inode).await, FsError::Locked);
            share.unlock().await?;
            let lock = east.try_lock(inode).await?;
            assert_no(client.try_lock_ranges(inode, whole(true)).await, FsError::Locked);
            assert_no(client.test_lock(inode, whole(false), None).await, FsError::Locked);
            lock.unlock().await?;

            assert_eq!(client.try_lock(inode).await.err(), Some(Error::Forbidden));
            assert_eq!(client.claim("/a/g", 0o644).await.err(), Some(Error::Forbidden));
            assert_eq!(client.pause("/a/f").await.err(), Some(Error::Forbidden));
            assert_eq!(client.chmod("/a/f", 0).await.err(), Some(Error::Forbidden));
            assert_eq!(client.rename("/a/f", "/a/g").await.err(), Some(Error::Forbidden));

            // A reader that falls silent keeps nobody out for longer than a term.
            let _share = client.try_lock_ranges(inode, whole(true)).await?;
            reader.machine.stop(Death::Kill);
            sleep(TERM + Duration::from_secs(1)).await;
            east.try_lock(inode).await?.unlock().await?;
        }
        Ok(())
    });
}
