//! What a directory says has changed is the difference between its listings, and costs what has changed.

use std::collections::BTreeMap;

use tidewater_kv::State;
use tidewater_namespace::shard::Command;
use tidewater_protocol::changes::{Changes, ListChanges};
use tidewater_protocol::format::Level;
use tidewater_protocol::read::{List, Listed, When};
use tidewater_protocol::write::{Change, Op};
use tidewater_protocol::{FsError, Name, Resolved, Time};

use crate::world::*;

/// More entries than a directory is scanned for.
const LARGE: u64 = 3000;

fn upgraded() -> World {
    let mut world = World::new();
    tidewater_namespace::level::raise(&mut world.shards[0].state, Level::NEWEST);
    world
}

fn listing(world: &World, time: Time) -> BTreeMap<Name, Listed> {
    let mut entries = BTreeMap::new();
    loop {
        let after = entries.keys().next_back().cloned();
        let list = List { scope: scope(Resolved::handle(A), When::At(time)), after, limit: 1000 };
        let page = world.read(&list).unwrap().unwrap();
        entries.extend(page.entries.into_vec());
        if !page.more {
            return entries;
        }
    }
}

fn changes(world: &World, since: Time, when: When) -> Result<Changes, FsError> {
    world.read(&ListChanges { scope: scope(Resolved::handle(A), when), since }).unwrap()
}

fn fill(world: &mut World, numbers: std::ops::Range<u64>) -> Time {
    numbers.for_each(|it| _ = world.run(save(at(A, &it.to_string()), file(it))).unwrap());
    world.shards[0].now
}

#[test]
fn the_changes_between_any_two_times_turn_one_listing_into_the_other() {
    // The second stays small, the third crosses the limit both ways, and the last stays large.
    for start in [0, 500, 1020, LARGE] {
        let mut world = upgraded();
        let (mut times, mut chance) = (vec![fill(&mut world, 0..start)], start + 1);
        for step in 0..900 {
            chance = chance.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            let name = |shift: u32| (start.saturating_sub(12) + (chance >> shift) % 24).to_string();
            let change = Change { mode: Some(step % 0o777), ..Change::default() };
            _ = world.run(match (chance >> 60) % 5 {
                0 | 1 => save(at(A, &name(30)), file(10_000 + u64::from(step))),
                2 => Op::Remove { at: at(A, &name(30)) },
                3 => mv(at(A, &name(30)), at(A, &name(40))),
                _ => Op::ChangeFile { at: at(A, &name(30)), change, stream_end: None },
            });
            times.extend((step % 100 < 2).then_some(world.shards[0].now));
        }
        let listings: Vec<_> = times.iter().map(|&time| listing(&world, time)).collect();
        let (mut listed, mut cut) = (0, 0);
        for (first, last) in (0..times.len()).flat_map(|a| (a..times.len()).map(move |b| (a, b))) {
            let found = changes(&world, times[first], When::At(times[last])).unwrap();
            let Some(names) = found.names else { continue };
            let mut entries = listings[first].clone();
            for change in names {
                assert_ne!(change.before, change.after);
                assert_eq!(entries.remove(&change.name), change.before);
                entries.extend(change.after.map(|it| (change.name, it)));
            }
            let at_cut = found.cut_at.map(|it| listing(&world, it));
            assert!(
                entries == *at_cut.as_ref().unwrap_or(&listings[last]),
                "{start}: {first}..{last}"
            );
            (listed, cut) = (listed + 1, cut + usize::from(at_cut.is_some()));
        }
        assert!(
            listed > times.len() + 10 && (start != LARGE || cut > 0),
            "{start}: {listed}, {cut}"
        );
    }
}

#[test]
fn a_change_to_a_large_directory_reads_a_few_rows_and_is_pruned_with_the_history() {
    let mut world = upgraded();
    let (early, before) = (fill(&mut world, 0..LARGE - 2), fill(&mut world, LARGE - 2..LARGE));
    fill(&mut world, LARGE..LARGE + 1);
    world.run(Op::Remove { at: at(A, "7") }).unwrap();
    let words = |world: &World| {
        let names = changes(world, before, LATEST).unwrap().names.unwrap();
        Vec::from_iter(names.iter().map(|it| format!("{} {}", it.word(), it.name)))
    };
    world.rows_read();
    assert_eq!(words(&world), ["added 3000", "removed 7"]);
    assert!(world.rows_read().total <= 32);

    let rows = |world: &World| world.shards[0].state.scan(b"@", b"A").count();
    assert!(rows(&world) > 1900);
    (0..100).for_each(|_| _ = world.on_shard(0, Command::Prune(before)));
    assert_eq!((rows(&world), words(&world).len()), (1, 2));
    assert_eq!(changes(&world, early, LATEST), Err(FsError::Pruned));
}
