//! However long a directory's history is, no step of a read and no command reads much of it.

use std::collections::BTreeMap;
use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use tidewater_namespace::shard::Command;
use tidewater_protocol::read::{List, ListRemoved, Listed, When};
use tidewater_protocol::write::{Change, Condition, NewContents, NewFile, Op, Removed};
use tidewater_protocol::{DirId, FsError, MAX_DEPTH, MAX_SPANS, Resolved, Time};

use crate::world::*;

/// How many versions make a history long.
const LONG: u64 = 10_000;

/// The most rows that one step of a listing may read, and that anything else may.
const STEP_ROWS: usize = 3200;
const FEW_ROWS: usize = 32;

fn list(when: When, limit: u32) -> List {
    List { scope: scope(Resolved::handle(A), when), after: None, limit }
}

fn list_removed(dir: DirId) -> ListRemoved {
    ListRemoved {
        scope: scope(Resolved::handle(dir), LATEST),
        only: None,
        after: None,
        with_purged: false,
        with_moved: false,
    }
}

fn chmod(entry: &str) -> Op {
    let change = Change { mode: Some(0o600), ..Change::default() };
    Op::ChangeFile { at: at(A, entry), change, stream_end: None }
}

/// Saves and removes `/a/0`, `/a/1` and so on, one every `period`.
fn churn(world: &mut World, period: Duration) {
    for number in 0..LONG {
        world.run(save(at(A, &number.to_string()), file(1000 + number))).unwrap();
        world.shards[0].now = world.shards[0].now + period;
        world.run(Op::Remove { at: at(A, &number.to_string()) }).unwrap();
    }
}

#[test]
fn a_lookup_reads_a_few_rows_at_any_time() {
    let mut world = World::new();
    let before = world.run(save(at(A, "x"), file(1))).unwrap();
    churn(&mut world, Duration::ZERO);
    (0..LONG).for_each(|_| _ = world.run(chmod("x")).unwrap());
    let late = world.run(chmod("x")).unwrap();
    world.run(Op::Remove { at: at(A, "x") }).unwrap();

    world.rows_read();
    for time in [before, late] {
        assert_eq!(world.read(&lookup(at(A, "x"), When::At(time))).unwrap().unwrap().since, time);
        assert_eq!(world.read(&lookup(at(A, "y"), When::At(time))), Some(Err(FsError::NotFound)));
    }
    assert!(world.rows_read().most <= FEW_ROWS);
}

#[test]
fn a_listing_takes_short_steps_through_a_burst_of_later_changes() {
    let mut world = World::new();
    world.run(save(at(A, "5x"), file(1))).unwrap();
    let before = world.run(save(at(A, "z"), file(2))).unwrap();
    churn(&mut world, Duration::ZERO);
    for number in 0..LONG {
        world.run(save(at(A, &format!("new {number}")), file(LONG * 2 + number))).unwrap();
        world.run(chmod("5x")).unwrap();
    }
    world.rows_read();
    assert_eq!(world.names(A, When::At(before)), Some(Ok("5x z".into())));
    assert!(world.rows_read().most <= STEP_ROWS);
}

#[test]
fn a_listing_of_a_small_directory_ignores_the_churn_long_before_and_after_its_time() {
    let mut world = World::new();
    let before = world.run(save(at(A, "x"), file(1))).unwrap();
    churn(&mut world, Duration::from_secs(10));
    let after = world.shards[0].now;
    world.run(Op::Remove { at: at(A, "x") }).unwrap();
    for time in [before, after] {
        world.rows_read();
        assert_eq!(world.names(A, When::At(time)), Some(Ok("x".into())));
        assert!(world.rows_read().total <= FEW_ROWS);
    }
}

#[test]
fn a_page_of_a_large_directory_costs_a_page_even_if_all_its_names_have_changed_since() {
    let mut world = World::new();
    let names = || (0..LONG).map(|number| (number, format!("{number:05}")));
    names().for_each(|(number, name)| _ = world.run(save(at(A, &name), file(number))).unwrap());
    let full = world.shards[0].now;
    names().for_each(|(_, name)| _ = world.run(mv(at(A, &name), at(A, &format!("{name}+")))));

    world.rows_read();
    let page = world.read(&list(When::At(full), 1000)).unwrap().unwrap();
    let listed = page.entries.iter().map(|(name, _)| name.to_string());
    assert!(page.more && listed.eq(names().take(1000).map(|(_, name)| name)));
    assert!(world.rows_read().total <= 2 * STEP_ROWS);
}

#[test]
fn a_scan_that_may_meet_many_tombstones_does_not_hold_the_shard() {
    let mut world = World::new();
    world.shards[0].state.detaches = true;
    (0..100).for_each(|number| _ = world.run(save(at(A, &format!("x{number}")), file(number))));
    let read_in_place = |world: &World| {
        world.rows_read();
        assert_eq!(world.read(&list(LATEST, 1000)).unwrap().unwrap().entries.len(), 100);
        world.rows_read().total > FEW_ROWS
    };
    assert!(read_in_place(&world));
    for round in 0..LONG {
        let temporary = |suffix| at(A, &format!("{round}{suffix}"));
        world.run(mv(at(A, "x0"), temporary("a"))).unwrap();
        world.run(mv(temporary("a"), at(A, "x0"))).unwrap();
    }
    assert!(!read_in_place(&world));
    assert_eq!(world.read(&list_removed(A)).unwrap().unwrap().entries, []);
    assert!(world.rows_read().most <= FEW_ROWS);
}

#[test]
fn one_command_purges_only_one_file_of_the_greatest_size() {
    let mut world = World::new();
    for number in 0..3 {
        let mut op = save(at(A, "f"), file(number));
        if let Op::Save { file: NewFile { contents: NewContents::Stored(layout), .. }, .. } =
            &mut op
        {
            layout.spans = vec![layout.spans[0]; MAX_SPANS];
        }
        world.run(op).unwrap();
        world.run(Op::Remove { at: at(A, "f") }).unwrap();
    }
    for left in [2, 1, 0] {
        world.on_shard(0, Command::Prune(Time::MAX));
        let (shard, Replica { state, now }) = (world.shard(0), &world.shards[0]);
        let layouts =
            (0..3).filter_map(|number| shard.files().layout(state, file(number)).unwrap());
        assert_eq!(layouts.count(), left);
        assert_eq!(shard.needs_pruning(state, *now, Time::MAX).unwrap(), left > 0);
    }
}

#[test]
fn a_restore_reads_only_what_its_name_has_seen_since_the_client_looked() {
    let mut world = World::new();
    world.run(save(at(A, "x"), file(1))).unwrap();
    let until = world.run(save(at(A, "x"), file(2))).unwrap();
    churn(&mut world, Duration::ZERO);
    (0..LONG).for_each(|_| _ = world.run(chmod("x")).unwrap());

    world.rows_read();
    let page = world.read(&ListRemoved { only: Some(name("x")), ..list_removed(A) });
    let removed: Vec<_> = page.unwrap().unwrap().entries.iter().map(|it| it.0).collect();
    assert_eq!(removed, [until]);
    let restore = |world: &mut World, time| {
        let from = Removed { dir: A, name: name("x"), until };
        world.run_if(
            Op::Restore { from, to: at(A, "x"), replace: true },
            [Condition::LastRemoved(time)],
        )
    };
    assert_eq!(restore(&mut world, until), Err(FsError::StalePath));
    assert!(world.rows_read().most <= STEP_ROWS);
    let now = world.shards[0].now;
    restore(&mut world, now).unwrap();
    assert!(world.rows_read().most <= FEW_ROWS);
}

#[test]
fn a_removed_directory_is_found_without_its_earlier_versions() {
    let mut world = World::new();
    let touch = Op::ChangeDir { dir: Resolved::handle(A), change: Change::default() };
    (0..LONG).for_each(|_| _ = world.run(touch.clone()).unwrap());
    world.run(Op::RemoveDir { at: at(DirId::ROOT, "a"), emptied_after: None }).unwrap();
    world.rows_read();
    assert_eq!(world.read(&list_removed(A)).unwrap().unwrap().entries, []);
    assert!(world.rows_read().most <= FEW_ROWS);
}

#[test]
fn a_directory_is_not_moved_deeper_than_the_check_for_cycles_looks() {
    let (mut world, mut deepest) = (World::new(), A);
    for depth in 2..=MAX_DEPTH as u64 + 1 {
        world.make_dir(deepest, "d", DirId(100 + depth));
        deepest = DirId(100 + depth);
    }
    assert_eq!(world.run(mv(at(DirId::ROOT, "b"), at(deepest, "b"))), Err(FsError::NameTooLong));
    world.make_dir(deepest, "d", DirId(99));
    world.run(mv(at(deepest, "d"), at(deepest, "e"))).unwrap();
    world.run(mv(at(deepest, "e"), at(B, "e"))).unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    /// Each batch saves or removes a range of names, and then lets up to two hours pass.
    #[test]
    fn a_listing_is_of_its_time_whatever_changes_between_its_steps(
        batches in vec((any::<bool>(), 0..4000u64, 0..2500u64, 0..8u32), 4..14),
        limit in 1..1000u32,
    ) {
        let (mut world, mut saved) = (World::new(), 0);
        let mut apply = |world: &mut World, model: &mut BTreeMap<_, _>, batch| {
            let (saves, first, count, pause): (bool, u64, u64, u32) = batch;
            for entry in (first..first + count).map(|number| number.to_string()) {
                saved += 1;
                if saves {
                    world.run(save(at(A, &entry), file(saved))).unwrap();
                    model.insert(name(&entry), file(saved));
                } else if model.remove(&name(&entry)).is_some() {
                    world.run(Op::Remove { at: at(A, &entry) }).unwrap();
                }
            }
            world.shards[0].now = world.shards[0].now + Duration::from_millis(10u64.pow(pause));
        };
        let mut model = BTreeMap::new();
        let (before, after) = batches.split_at(batches.len() / 3);
        before.iter().for_each(|&batch| apply(&mut world, &mut model, batch));
        let (mut query, wanted) = (list(When::At(world.shards[0].now), limit), model.clone());

        let (mut later, mut listed) = (after.iter(), Vec::new());
        later.by_ref().take(2).for_each(|&batch| apply(&mut world, &mut model, batch));
        loop {
            let page = world.read_with_pauses(&query, |world| {
                later.next().inspect(|&&batch| apply(world, &mut model, batch));
            });
            (query.after, query.limit) = (page.entries.last().map(|it| it.0.clone()), 1000);
            listed.extend(page.entries.into_iter().map(|(name, listed)| match listed {
                Listed::File(file) => (name, file.id),
                Listed::Directory(_) => panic!("only files were saved"),
            }));
            if !page.more {
                break;
            }
        }
        assert!(listed.into_iter().eq(wanted));
    }
}
