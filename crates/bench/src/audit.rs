//! After the load: at one instant, the directories that jobs wrote to must match their ledgers.
//!
//! That finds what no single answer shows: a file in two directories or in none, one that was
//! removed and is still there, and a refused write that took effect.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_client::{Client, Id, Listed, Name, Stat, Time};

use crate::fault::{Checked, Fault};
use crate::ledger::{Doubt, Item, Ledger};
use crate::reads::read_whole;
use crate::world::World;

const PARALLEL_CALLS: usize = 32;

/// So many of each job's newest files are read back too, out of so many jobs.
const FILES_READ_BACK: usize = 2;
const JOBS_READ_BACK: usize = 32;

/// What this process's names lead to, by path.
type Present = BTreeMap<String, Listed>;

/// Returns all that is wrong, or why the audit could not be made.
pub(crate) async fn audit(world: &World, client: &Client) -> Vec<Fault> {
    let (snapshot, mut present) = match list_all(world, client).await {
        Ok(listed) => listed,
        Err(fault) => return vec![fault],
    };
    let mut checks = Vec::new();
    for ledger in &world.ledgers {
        checks.extend(strike_off(world, &ledger.lock(), &mut present));
    }
    let strays = present.into_keys().map(|path| format!("{path}: is there, but should not be"));
    checks.extend(strays.map(|problem| Err(Fault::Wrong(problem))));

    let reads: Vec<_> =
        sample(world).into_iter().map(|item| read_back(world, &snapshot, item)).collect();
    checks.extend(stream::iter(reads).buffer_unordered(PARALLEL_CALLS).collect::<Vec<_>>().await);
    checks.into_iter().filter_map(Result::err).collect()
}

async fn list_all(world: &World, client: &Client) -> Checked<(Client, Present)> {
    client.sync().await.map_err(Fault::Failed)?;
    let snapshot = client.snapshot().await.map_err(Fault::Failed)?;
    let listings: Vec<_> =
        world.directories.iter().map(|path| list_own(&snapshot, path, &world.tag)).collect();
    let listings = stream::iter(listings).buffer_unordered(PARALLEL_CALLS);
    let present = listings.try_concat().await?;
    Ok((snapshot, present))
}

/// What has `tag` before its name. That is a small stretch of a directory that many parts share.
async fn list_own(snapshot: &Client, path: &str, tag: &str) -> Checked<Present> {
    let (mut present, mut after) = (Present::new(), Name::new(tag).ok());
    while let Some(last) = after.take() {
        let page = snapshot.list_page(path, Some(last)).await.map_err(|e| Fault::of(e, path))?;
        for (name, listed) in page.entries {
            if !name.as_bytes().starts_with(tag.as_bytes()) {
                return Ok(present);
            }
            present.insert(format!("{path}/{name}"), listed);
            after = page.more.then_some(name);
        }
    }
    Ok(present)
}

/// Takes out of `present` all that one ledger accounts for.
fn strike_off(world: &World, ledger: &Ledger, present: &mut Present) -> Vec<Checked> {
    let mut take = |spot| present.remove_entry(&world.path(spot));
    let mut checks: Vec<_> =
        ledger.items().map(|item| check(world, item, take(item.spot))).collect();
    for doubt in &ledger.doubts {
        match doubt {
            Doubt::Maybe(spot) => drop(take(*spot)),
            // If it is at both, the second is left over as a stray.
            Doubt::Either(item, to) => {
                checks.push(check(world, item, take(item.spot).or_else(|| take(*to))));
            }
        }
    }
    checks.retain(Result::is_err);
    checks
}

fn check(world: &World, item: &Item, found: Option<(String, Listed)>) -> Checked {
    match found {
        Some((path, Listed::File(file))) => {
            let stat = Stat::of_file(file, Time::ZERO);
            item.check(&Stat { id: unredacted(stat.id, item.id), ..stat }, &path)
        }
        Some((path, Listed::Directory(id))) => item.check_id(Id::Directory(id), &path),
        None => Err(Fault::Wrong(format!("{}: is lost", world.path(item.spot)))),
    }
}

/// With a user's credential, a listing at an instant shows only a hash of each file's id.
fn unredacted(listed: Id, made: Id) -> Id {
    match made {
        Id::File(id) if listed == Id::File(id.redacted()) => made,
        _ => listed,
    }
}

fn sample(world: &World) -> Vec<Item> {
    let newest = |ledger: &Ledger| {
        let has_bytes = |item: &&Item| item.mark.is_some_and(|mark| mark.size > 0);
        ledger.items().rev().filter(has_bytes).take(FILES_READ_BACK).copied().collect::<Vec<_>>()
    };
    world.ledgers.iter().take(JOBS_READ_BACK).flat_map(|ledger| newest(&ledger.lock())).collect()
}

async fn read_back(world: &World, snapshot: &Client, item: Item) -> Checked {
    let (path, Some(mark)) = (world.path(item.spot), item.mark) else { return Ok(()) };
    let reader = snapshot.open(&path).await.map_err(|error| Fault::of(error, &path))?;
    read_whole(&world.pattern, reader, (&path, mark), drop).await
}

#[test]
fn a_redacted_id_stands_for_its_own_file_only() {
    let [made, other] = [1, 2].map(|byte| tidewater_client::FileId([byte; 16]));
    let is_accepted = |listed| unredacted(Id::File(listed), Id::File(made)) == Id::File(made);
    assert_eq!(
        [made, made.redacted(), other, other.redacted()].map(is_accepted),
        [true, true, false, false]
    );
}
