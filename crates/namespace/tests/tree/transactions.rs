//! Two-phase commit, one hard interleaving at a time.

use std::time::Duration;

use tidewater_namespace::coordinator;
use tidewater_namespace::shard::{Command, Output, Reading, usage};
use tidewater_protocol::quota::QuotaChange;
use tidewater_protocol::read::{List, When};
use tidewater_protocol::txn::Steps;
use tidewater_protocol::write::{
    Change, Condition, Detour, HORIZON, Made, Mutate, NewContents, NewFile, Onto, Op,
};
use tidewater_protocol::{DirId, FsError, Place, Resolved, RpcError, Time, User};

use crate::world::*;

/// `/a/f` exists, and its move to `/b/f` has begun.
fn moving() -> World {
    let mut world = World::new();
    world.run(save(at(A, "f"), file(1))).unwrap();
    let request = world.request(mv(at(A, "f"), at(B, "f")));
    world.begin(&request);
    world
}

#[test]
fn a_decided_move_is_never_seen_half_settled() {
    let mut world = moving();
    world.advance();
    let settles = world.steps();
    world.deliver(&settles[0]);

    assert_eq!(world.read(&lookup(at(A, "f"), LATEST)), Some(Err(FsError::NotFound)));
    assert_eq!(world.read(&lookup(at(B, "f"), LATEST)), None, "it must wait for the intent");
    assert_eq!(world.names(B, LATEST), None);
    assert_eq!(world.read(&lookup(at(B, "other"), LATEST)), Some(Err(FsError::NotFound)));
    world.deliver(&settles[1]);
    assert_eq!((world.ls(A), world.ls(B)), ("".into(), "f".into()));
}

#[test]
fn a_write_that_meets_an_intent_changes_nothing_and_can_come_again() {
    let mut world = moving();
    world.advance();
    let remove = world.request(Op::Remove { at: at(B, "f") });
    assert_eq!(world.on_shard(1, Command::write(remove.clone().split().0)), Output::MetIntent);
    world.finish();
    assert_eq!(world.send(&remove).unwrap().value, Ok(None));
}

#[test]
fn a_prepare_that_comes_after_its_settle_is_refused_however_late() {
    let mut world = moving();
    let prepares = world.steps();
    world.finish();
    assert_eq!(world.deliver(&prepares[0]), [], "its settle came in a later batch");
    world.take_over();
    world.run(mv(at(B, "f"), at(A, "g"))).unwrap();
    assert_eq!(world.deliver(&prepares[0]), [], "it is from an earlier leadership");
    assert_eq!(world.shard(0).intents(), 0);
}

#[test]
fn a_repeated_settle_does_nothing() {
    let mut world = moving();
    world.advance();
    let settles = world.steps();
    world.finish();
    world.run(Op::Remove { at: at(B, "f") }).unwrap();
    world.deliver(&settles[1]);
    assert_eq!(world.ls(B), "");
}

#[test]
#[cfg(debug_assertions)]
#[should_panic = "is made twice"]
fn a_shard_notices_a_new_directory_whose_id_is_in_use() {
    let mut world = World::new();
    let request = world.request(Op::MakeDir { at: at(A, "d"), mode: 0o755 });
    world.begin(&request);
    world.advance();
    for mut steps in world.steps() {
        for effect in steps.settles.iter_mut().flat_map(|settle| &mut settle.effects) {
            if let tidewater_protocol::txn::Effect::MakeDir(dir, ..) = effect {
                *dir = [A, B][usize::from(steps.shard.0)];
            }
        }
        world.deliver(&steps);
    }
}

#[test]
fn a_directorys_removal_cannot_overtake_its_move() {
    let mut world = World::new();
    let moved = world.request(mv(at(DirId::ROOT, "b"), at(A, "b")));
    world.begin(&moved);
    world.advance();
    // The settle for the directory's own shard is held up, and the other arrives.
    world.steps();
    let late = world.leader.under_way.pop().unwrap();
    assert_eq!(late.shard.0, 1);
    let removal = world.request(Op::RemoveDir { at: at(A, "b"), emptied_after: None });
    world.begin(&removal);
    (0..4).for_each(|_| world.advance());
    world.leader.under_way.push(late);
    world.finish();
    assert_eq!(world.send(&removal).unwrap().value.map(drop), Ok(()));
}

#[test]
fn safe_time_stays_below_the_commit_time_until_the_settle() {
    let mut world = moving();
    world.advance();
    let committed = world.coordinator.now;
    world.shards[1].now = Time(1000);
    assert!(world.shard(1).safe_time(Time(1000)) < committed);
    assert_eq!(world.names(B, When::At(committed)), None);
    world.finish();
    assert_eq!(world.names(B, When::At(committed)), Some(Ok("f".into())));
    assert_eq!(world.names(B, When::At(Time(committed.0 - 1))), Some(Ok("".into())));
}

/// After votings that each took `lead`, the move of `/a/f` is prepared. Returns the time that it promised.
fn postdated(lead: Duration) -> (World, Time) {
    let (mut world, mut clock) = (World::new(), Time(1000));
    world.run(save(at(A, "f"), file(1))).unwrap();
    for _ in 0..16 {
        world.leader.driver().handle_clock(clock, false);
        let request = world.request(mv(at(A, "x"), at(B, "x")));
        world.begin(&request);
        clock = clock + lead;
        world.leader.driver().handle_clock(clock, true);
        world.finish();
    }
    let request = world.request(mv(at(A, "f"), at(B, "f")));
    world.begin(&request);
    world.advance();
    (world, clock + lead)
}

#[test]
fn a_postdated_intent_lets_safe_time_run_up_to_its_promise() {
    let (mut world, promised) = postdated(Duration::from_millis(10));
    let now = world.shards[1].now;
    assert_eq!(world.shard(1).safe_time(now), now);
    world.shards[1].now = promised.next();
    assert_eq!(world.shard(1).safe_time(promised.next()), promised);
    assert_eq!(world.names(B, When::At(promised)), Some(Ok("".into())));
    assert_eq!(world.names(B, When::At(promised.next())), None);
}

#[test]
fn a_postdated_transaction_waits_for_the_clock_and_commits_after_its_promise() {
    let (mut world, promised) = postdated(Duration::from_millis(10));
    assert_eq!(world.leader.driver().next_decision_in(), Some(Duration::from_millis(10)));
    assert_eq!(world.leader.driver().poll_command(), None);
    world.leader.driver().handle_clock(promised, true);
    world.advance();
    assert!(world.leader.driver().poll_answer().unwrap().1.unwrap().time > promised);

    // It has been answered, though the shard's time is still far from the promise.
    assert_eq!(world.read(&lookup(at(B, "f"), LATEST)), None);
    world.finish();
    assert_eq!(world.ls(B), "f");
}

#[test]
fn slow_votings_are_soon_forgotten() {
    let (mut world, promised) = postdated(Duration::from_millis(10));
    let request = world.request(mv(at(A, "x"), at(B, "x")));
    world.leader.driver().handle_clock(promised + Duration::from_secs(1), true);
    world.begin(&request);
    world.finish();
}

#[test]
fn a_read_waits_only_for_the_intents_that_came_before_it() {
    let mut world = moving();
    world.advance();
    let next = world.request(mv(at(B, "f"), at(A, "g")));
    world.begin(&next);
    let one = lookup(at(B, "f"), LATEST);
    let all = List { scope: one.scope.clone(), after: None, limit: 10 };
    let (mut of_one, mut of_all) = (Reading::new(LATEST), Reading::new(LATEST));
    assert!(world.poll(&mut of_one, &one).is_none() && world.poll(&mut of_all, &all).is_none());

    // One entry settles the first move and prepares the second, so the name is never free.
    world.advance();
    assert!(world.poll(&mut of_one, &one).unwrap().value.is_ok());
    assert_eq!(world.poll(&mut of_all, &all).unwrap().value.unwrap().entries.len(), 1);
}

#[test]
fn of_two_moves_that_would_make_a_cycle_the_second_is_told_no() {
    let mut world = World::new();
    let first = world.request(mv(at(DirId::ROOT, "a"), at(B, "a")));
    let second = world.request(mv(at(DirId::ROOT, "b"), at(A, "b")));
    world.begin(&first);
    world.begin(&second);
    world.finish();
    assert_eq!(world.send(&first).unwrap().value, Ok(None));
    assert_eq!(world.send(&second).unwrap().value, Err(FsError::IntoItself));
}

#[test]
fn rmdir_queues_behind_a_move_into_the_directory_and_ahead_of_later_ones() {
    let mut world = moving();
    let ops = [
        Op::RemoveDir { at: at(DirId::ROOT, "b"), emptied_after: None },
        mv(at(B, "f"), at(A, "f")),
        Op::RemoveDir { at: at(DirId::ROOT, "b"), emptied_after: None },
        mv(at(A, "f"), at(B, "g")),
    ];
    let requests = ops.map(|op| world.request(op));
    requests.iter().for_each(|request| assert_eq!(world.begin(request), None));
    world.finish();
    let outcomes = requests.map(|request| world.send(&request).unwrap().value);
    assert_eq!(outcomes, [Err(FsError::NotEmpty), Ok(None), Ok(None), Err(FsError::NotFound)]);
    assert_eq!(world.ls(A), "f");
}

#[test]
fn a_path_is_stale_on_every_shard_once_a_directory_on_it_has_moved_or_closed() {
    let close = Change { mode: Some(0o700), ..Change::default() };
    let breaks = [
        mv(at(DirId::ROOT, "a"), at(DirId::ROOT, "z")),
        Op::ChangeDir { dir: Resolved::handle(A), change: close },
    ];
    for op in breaks {
        let (mut world, below) = (World::new(), DirId(13));
        world.make_dir(A, "c", below);
        let dir = Resolved { id: below, via: vec![A, below], at: world.coordinator.now };
        let place = Place { dir: dir.clone(), name: name("f") };
        let request = world.request(op);
        world.begin(&request);
        world.advance();
        assert_eq!(world.read(&lookup(place.clone(), LATEST)), None);
        world.finish();

        assert_eq!(world.read(&lookup(place.clone(), LATEST)), Some(Err(FsError::StalePath)));
        assert_eq!(
            world.read(&lookup(place.clone(), When::At(dir.at.next()))),
            Some(Err(FsError::NotFound))
        );
        assert_eq!(world.run(Op::Remove { at: place.clone() }), Err(FsError::StalePath));
        assert_eq!(world.run(Op::MakeDir { at: place, mode: 0 }), Err(FsError::StalePath));
    }
}

#[test]
fn a_directory_move_visits_only_the_shards_that_hold_something_below_it() {
    let mut world = World::new();
    let request = world.request(mv(at(DirId::ROOT, "a"), at(DirId::ROOT, "z")));
    world.begin(&request);
    let visited = |world: &mut World| Vec::from_iter(world.steps().iter().map(|it| it.shard.0));
    assert_eq!(visited(&mut world), [0]);
    world.finish();

    world.make_dir(A, "c", DirId(13));
    let request = world.request(mv(at(DirId::ROOT, "z"), at(DirId::ROOT, "a")));
    world.begin(&request);
    assert_eq!(visited(&mut world), [0, 1]);
}

#[test]
fn a_directory_move_visits_the_shard_of_one_that_was_made_below_it_meanwhile() {
    let (mut world, below) = (World::new(), DirId(13));
    let request = world.request(mv(at(DirId::ROOT, "a"), at(DirId::ROOT, "z")));
    world.begin(&request);
    world.steps();
    let slow = std::mem::take(&mut world.leader.under_way);
    let made = world.request(Op::MakeDir { at: at(A, "c"), mode: 0o755 });
    world.begin_with(&made, below);
    world.advance();
    let dir = Resolved { id: below, via: vec![A, below], at: world.coordinator.now };

    world.leader.under_way = slow;
    world.finish();
    let place = Place { dir, name: name("f") };
    assert_eq!(world.read(&lookup(place, LATEST)), Some(Err(FsError::StalePath)));
}

#[test]
fn a_path_that_is_looked_up_after_it_broke_is_good() {
    let mut world = World::new();
    let change = Change { mode: Some(0o700), ..Change::default() };
    world.run(Op::ChangeDir { dir: Resolved::handle(B), change }).unwrap();
    let found = world.poll(&mut Reading::new(LATEST), &lookup(at(DirId::ROOT, "b"), LATEST));
    let dir = Resolved { id: B, via: vec![B], at: found.unwrap().time };
    assert_eq!(
        world.read(&lookup(Place { dir, name: name("f") }, LATEST)),
        Some(Err(FsError::NotFound))
    );
}

#[test]
fn resolving_stops_where_the_user_may_not_search_or_the_tree_has_changed_since() {
    let mut world = World::new();
    world.make_dir(A, "c", DirId(13));
    let before = world.coordinator.now;
    let change = Change { mode: Some(0o700), ..Change::default() };
    let after = world.run(Op::ChangeDir { dir: Resolved::handle(A), change }).unwrap();
    let resolve = |uid, time| {
        let user = User { uid, ..User::ROOT };
        coordinator::resolve(&world.coordinator.state, &user, &[name("a"), name("c")], time)
            .unwrap()
            .value
    };
    assert_eq!(resolve(0, after), [A, DirId(13)]);
    assert_eq!(resolve(7, after), [A]);
    assert_eq!(resolve(0, before), [A]);
    assert_eq!(resolve(0, Time::ZERO), []);
}

#[test]
fn a_repeat_gets_the_first_outcome_and_past_the_horizon_is_never_run() {
    for op in [Op::Remove { at: at(A, "f") }, mv(at(A, "f"), at(B, "f"))] {
        let mut world = World::new();
        let request = world.request(op);
        let first = world.send(&request).unwrap();
        assert_eq!(first.value, Err(FsError::NotFound));
        world.run(save(at(A, "f"), file(1))).unwrap();
        assert_eq!(world.send(&request), Ok(first));

        let later = Time(1000) + HORIZON;
        (world.shards[0].now, world.coordinator.now) = (later, later);
        world.on_shard(0, Command::Prune(Time::ZERO));
        world.on_coordinator(coordinator::Command::Prune);
        assert_eq!(world.send(&request), Err(RpcError::Expired));
        assert_eq!(world.ls(A), "f");
    }
}

#[test]
fn a_directory_id_is_not_used_again_after_its_directory_is_removed() {
    let mut world = World::new();
    world.run(Op::RemoveDir { at: at(DirId::ROOT, "a"), emptied_after: None }).unwrap();
    let request = world.request(Op::MakeDir { at: at(DirId::ROOT, "a"), mode: 0o755 });
    assert_eq!(world.send(&request).unwrap().value, Ok(Some(Made::Directory(DirId(12)))));
}

#[test]
fn a_new_leader_settles_what_was_decided_and_drops_the_rest() {
    let mut world = moving();
    world.advance();
    let undecided = world.request(Op::MakeDir { at: at(A, "c"), mode: 0o755 });
    world.begin_with(&undecided, DirId(13));
    for mut steps in world.steps() {
        steps.settles.clear();
        assert_eq!(world.deliver(&steps).len(), 1);
    }
    world.take_over();
    world.finish();
    assert_eq!((world.ls(A), world.ls(B)), ("".into(), "f".into()));
    assert!(world.send(&undecided).unwrap().value.is_ok());
}

#[test]
fn no_intent_is_swept_while_its_settle_is_under_way() {
    let mut world = moving();
    world.advance();
    world.take_over();
    world.steps();
    let slow = std::mem::take(&mut world.leader.under_way);
    let other = world.request(mv(at(A, "x"), at(B, "x")));
    world.begin(&other);
    (0..3).for_each(|_| world.advance());
    world.leader.under_way.extend(slow);
    world.finish();
    assert_eq!((world.ls(A), world.ls(B)), ("".into(), "f".into()));
}

#[test]
fn a_deposed_leader_decides_nothing_and_leaves_no_intent() {
    let mut world = moving();
    let prepares = world.steps();
    world.gather_votes();
    let decision = world.take_over().driver().poll_command().unwrap();
    world.finish();
    assert!(matches!(world.on_coordinator(decision), coordinator::Output::Deposed));
    assert_eq!(world.deliver(&prepares[0]), []);
    world.finish();
    assert_eq!((world.ls(A), world.ls(B)), ("f".into(), "".into()));
}

#[test]
fn a_transaction_that_passes_the_horizon_before_its_decision_is_not_run() {
    let mut world = moving();
    world.coordinator.now = Time(1000) + HORIZON;
    world.finish();
    assert_eq!(world.leader.driver().poll_answer().unwrap().1, Err(RpcError::Expired));
    assert_eq!(world.ls(A), "f");
}

/// The shard's clock is behind the coordinator's, as when its replica set has just come back from an outage.
#[test]
fn a_listing_never_shows_a_save_without_a_move_that_was_answered_before_it() {
    let mut world = World::new();
    world.run(save(at(A, "w"), file(1))).unwrap();
    world.run(save(at(A, "x"), file(2))).unwrap();
    world.coordinator.now = world.coordinator.now + Duration::from_secs(1);
    let [first, second] = ["w", "x"].map(|it| world.request(mv(at(A, it), at(B, it))));
    let list = List { scope: scope(Resolved::handle(B), LATEST), after: None, limit: 10 };
    let mut reading = Reading::new(LATEST);

    // The listing arrives under the intent of the first move, and before that of the second.
    world.begin(&first);
    world.steps();
    world.gather_votes();
    assert!(world.poll(&mut reading, &list).is_none());
    world.begin(&second);
    world.advance();
    assert!(world.begin(&second).expect("the second move is answered").unwrap().value.is_ok());

    // Only then is `y` saved, ahead of the settles.
    let bytes = NewFile::new(file(3), NewContents::EMPTY);
    world.run(Op::Save { at: at(B, "y"), file: bytes, onto: Onto::Nothing }).unwrap();

    // The settles reach the shard in two batches, and the listing is polled between them.
    let settles = world.steps().into_iter().find(|steps| steps.shard.0 == 1).unwrap();
    world.deliver(&Steps { settles: settles.settles[..1].to_vec(), ..settles.clone() });
    let early = world.poll(&mut reading, &list);
    world.finish();
    let page = early.or_else(|| world.poll(&mut reading, &list)).unwrap().value.unwrap();
    let names: Vec<_> = page.entries.iter().map(|(name, _)| name.to_string()).collect();
    let has = |name: &str| names.iter().any(|it| it == name);
    assert!(
        has("x") || !has("y"),
        "`x` was moved here before `y` was saved, but the listing is {names:?}"
    );
}

#[test]
fn a_request_that_comes_too_late_never_runs() {
    let mut world = World::new();
    world.run(save(at(A, "f"), file(1))).unwrap();
    for op in [Op::Remove { at: at(A, "f") }, mv(at(A, "f"), at(B, "f"))] {
        let request = world.request(op);
        let cancelled = world.send(&Mutate { not_after: Time::ZERO, ..request.clone() });
        assert_eq!(cancelled.clone().unwrap().value, Err(FsError::TooLate));
        assert_eq!(world.send(&request), cancelled);
    }
    assert_eq!(world.ls(A), "f");
}

#[test]
fn writes_share_a_link_and_keep_it_as_it_is_until_they_are_settled() {
    let mut world = World::new();
    let since = world.run(save(at(A, "link"), file(1))).unwrap();
    let through = |world: &mut World, name, id| Mutate {
        conditions: vec![Condition::Path(Detour::Entry(at(A, "link"), since))],
        ..world.request(save(at(B, name), file(id)))
    };
    let (first, second) = (through(&mut world, "x", 2), through(&mut world, "y", 3));
    let switch = world.request(save(at(A, "link"), file(4)));
    world.begin(&first);
    world.begin(&second);
    world.advance();
    assert_eq!(world.shard(0).intents(), 2);
    assert!(world.shard(0).meets_intent(&switch.clone().split().0));
    assert!(world.read(&lookup(at(A, "link"), LATEST)).is_some());
    world.finish();

    world.send(&switch).unwrap().value.unwrap();
    let third = through(&mut world, "z", 5);
    assert_eq!(world.send(&third).unwrap().value, Err(FsError::StalePath));
    assert_eq!(world.ls(B), "x y");
}

#[test]
fn a_user_does_not_wait_for_all_that_another_has_queued() {
    let mut world = World::new();
    let change = Change { mode: Some(0o777), ..Change::default() };
    let chmod = Op::ChangeDir { dir: Resolved::handle(B), change };
    for _ in 0..100 {
        let user = User { uid: 666, gid: 666, groups: Vec::new() };
        let denied = Mutate { user, ..world.request(chmod.clone()) };
        world.begin(&denied);
    }
    let own = world.request(chmod);
    world.begin(&own);
    (0..3).for_each(|_| world.advance());
    assert!(world.begin(&own).expect("it has had its turn").unwrap().value.is_ok());
}

#[test]
fn long_requests_of_one_user_leave_room_in_the_queue() {
    let mut world = World::new();
    let dir = Resolved { id: B, via: vec![DirId(u64::MAX); 100_000], at: Time::ZERO };
    let long = mv(at(A, "f"), Place { dir, name: name("f") });
    let user = User { uid: 666, gid: 666, groups: Vec::new() };
    let mut begin = || {
        let request = Mutate { user: user.clone(), ..world.request(long.clone()) };
        world.begin(&request)
    };
    assert_eq!((0..100).find_map(|_| begin()), Some(Err(RpcError::Busy)));
    let other = world.request(mv(at(A, "g"), at(B, "g")));
    assert_eq!(world.begin(&other), None);
}

#[test]
fn a_new_directory_never_gets_an_id_that_another_has_had_or_is_about_to_get() {
    let mut world = World::new();
    world.run(Op::RemoveDir { at: at(DirId::ROOT, "b"), emptied_after: None }).unwrap();
    let drawn = [DirId::ROOT, A, B, DirId(99), DirId(99)];
    let requests = [0, 1, 2, 3, 4].map(|number| {
        let request = world.request(Op::MakeDir { at: at(A, &number.to_string()), mode: 0o755 });
        world.begin_with(&request, drawn[number]);
        request
    });
    world.finish();
    let mut taken = vec![DirId::ROOT, A, B];
    for request in requests {
        let outcome = world.begin(&request).unwrap().unwrap().value;
        let Ok(Some(Made::Directory(id))) = outcome else { panic!("{outcome:?}") };
        assert!(!taken.contains(&id), "{id} is given twice");
        taken.push(id);
    }
}

#[test]
fn a_quota_that_the_coordinator_sets_locks_its_directory_until_it_is_settled() {
    let mut world = World::new();
    let change = |change| Op::SetQuota { dir: Resolved::handle(B), change };
    let set = world.request(change(QuotaChange::Set { bytes: None, files: Some(7) }));
    world.begin(&Mutate { to_coordinator: true, ..set });
    world.advance();
    let next = world.request(change(QuotaChange::Remove));
    assert!(world.shard(1).must_wait(&next.clone().split().0));
    world.finish();
    assert_eq!(usage::account(&world.shards[1].state, B).unwrap().quotas, [B]);
    assert!(!world.shard(1).must_wait(&next.clone().split().0));
}

#[test]
fn no_quota_is_set_on_a_directory_whose_removal_has_been_voted_on() {
    let mut world = World::new();
    let level = tidewater_protocol::format::Level::NEWEST;
    tidewater_namespace::level::raise(&mut world.shards[1].state, level);
    let removal = world.request(Op::RemoveDir { at: at(DirId::ROOT, "b"), emptied_after: None });
    world.begin(&removal);
    world.advance();
    let change = QuotaChange::Set { bytes: None, files: Some(7) };
    let set = world.request(Op::SetQuota { dir: Resolved::handle(B), change });
    assert_eq!(world.on_shard(1, Command::write(set.clone().split().0)), Output::MetIntent);
    world.finish();
    assert_eq!(world.send(&set).unwrap().value, Err(FsError::NotFound));
}
