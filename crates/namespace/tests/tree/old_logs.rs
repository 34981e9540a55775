//! Log entries from before format level 2, laid out here byte for byte.

use tidewater_namespace::{coordinator, shard};
use tidewater_protocol::write::{Change, Mutate, Op};
use tidewater_protocol::{FsError, Inode, codec};

use crate::world::*;

/// `request` in the old layout, with `op` as its operation.
fn old_bytes(request: &Mutate, op: &[u8]) -> Vec<u8> {
    let (no_detours, to_coordinator, no_bulk) = (0u8, false, None::<u8>);
    let before = codec::encode(&(request.id, request.seen, &request.user));
    let after = codec::encode(&(no_detours, request.not_after, to_coordinator, no_bulk));
    [&before, op, &after].concat()
}

#[test]
fn an_old_write_keeps_its_condition_and_its_repeat_gets_its_outcome() {
    const CHANGE_FILE: u8 = 5;
    let mut world = World::new();
    world.run(save(at(A, "f"), file(1))).unwrap();
    for (variant, number, expected) in
        [(0, 1, Ok(None)), (0, 2, Err(FsError::NotFound)), (8, 1, Ok(None))]
    {
        let (only, change) = (Some(Inode::of(file(number)).number()), Change::default());
        let request = world.request(Op::ChangeFile { at: at(A, "f"), change, stream_end: None });
        let op = codec::encode(&(CHANGE_FILE, at(A, "f"), only, change));
        let entry = codec::decode(&[vec![variant], old_bytes(&request, &op)].concat()).unwrap();
        let shard::Output::Outcome(Ok(outcome)) = world.on_shard(0, entry) else { panic!() };
        assert_eq!(outcome.value, expected);
        assert_eq!(world.send(&request), Ok(outcome));
    }
}

#[test]
fn an_old_decision_has_the_effect_of_a_new_one() {
    const OLD_DECIDE: u8 = 1;
    let mut world = World::new();
    world.run(save(at(A, "f"), file(1))).unwrap();
    let request = world.request(mv(at(A, "f"), at(B, "g")));
    world.begin(&request);
    for steps in world.steps() {
        let votes = world.deliver(&steps);
        world.leader.driver().handle_votes(steps, votes);
    }
    let Some(coordinator::Command::Decide { leadership, decide, finish }) =
        world.leader.driver().poll_command()
    else {
        panic!()
    };
    let txn = codec::encode(&coordinator::Txn::new(request.clone().split().0, A));
    let after_txn = codec::encode(&decide[0]).split_off(txn.len());
    let entry = [
        codec::encode(&(OLD_DECIDE, leadership, decide.len())),
        // A move is laid out as it was.
        old_bytes(&request, &codec::encode(&request.op)),
        codec::encode(&A),
        after_txn,
        codec::encode(&finish),
    ];
    world.on_coordinator(codec::decode(&entry.concat()).unwrap());
    world.take_over();
    world.finish();
    assert!(world.begin(&request).unwrap().unwrap().value.is_ok());
    assert!(world.read(&lookup(at(B, "g"), LATEST)).unwrap().is_ok());
    assert_eq!(world.read(&lookup(at(A, "f"), LATEST)), Some(Err(FsError::NotFound)));
}
