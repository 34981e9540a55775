//! The bound on what leases take of a shard's memory.

use std::time::Duration;

use tidewater_namespace::shard::{Command, Output};
use tidewater_protocol::lease::{Lease, Leased, LockRequest, MAX_LEASES_OF_A_USER};
use tidewater_protocol::write::{Mutate, Op};
use tidewater_protocol::{DateOffset, FsError, Inode, LeaseId, Time, User};

use crate::world::{World, file};

#[test]
fn a_user_who_holds_too_many_locks_gets_no_more_and_others_do() {
    let (mut world, id) = (World::new(), LeaseId(1));
    let mut shard = world.shard(0);
    let mut run = |uid, op| {
        let request = Mutate { user: User { uid, ..User::ROOT }, ..world.request(op) };
        let replica = &mut world.shards[0];
        replica.now = replica.now.next();
        let command = Command::write(request.split().0);
        match shard.apply(&mut replica.state, &mut replica.now, DateOffset::default(), command) {
            Ok(Output::Outcome(Ok(outcome))) => outcome.value.map(drop),
            other => panic!("{other:?}"),
        }
    };
    let lock = |number: usize| Op::Lock(LockRequest::whole(Inode::of(file(number as u64)), id));
    (0..MAX_LEASES_OF_A_USER).for_each(|number| run(1, lock(number)).unwrap());
    assert_eq!(run(1, lock(MAX_LEASES_OF_A_USER)), Err(FsError::NoSpace));
    assert_eq!(run(2, lock(MAX_LEASES_OF_A_USER + 1)), Ok(()));
    run(1, Op::Release(Lease { on: Leased::File(Inode::of(file(0))), id })).unwrap();
    assert_eq!(run(1, lock(MAX_LEASES_OF_A_USER)), Ok(()));
}

#[test]
fn a_lock_that_nobody_wants_outlasts_a_long_outage_unless_its_shard_is_crowded() {
    let kept = |count: u64, days: u64| {
        let (mut world, id) = (World::new(), LeaseId(1));
        let inodes = || (0..count).map(|number| Inode::of(file(number)));
        let run = |world: &mut World, op| {
            let command = Command::write(world.request(op).split().0);
            matches!(world.on_shard(0, command), Output::Outcome(Ok(it)) if it.value.is_ok())
        };
        assert!(inodes().all(|it| run(&mut world, Op::Lock(LockRequest::whole(it, id)))));
        world.shards[0].now = world.shards[0].now + Duration::from_hours(24 * days);
        world.on_shard(0, Command::Prune(Time::ZERO));
        inodes()
            .filter(|&it| run(&mut world, Op::Renew(Lease { on: Leased::File(it), id })))
            .count()
    };
    assert_eq!([kept(2, 29), kept(2, 31), kept(260, 1)], [2, 0, 256]);
}
