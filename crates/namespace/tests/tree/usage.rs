//! Counting what a shard had before it kept sums, while that changes.

use tidewater_namespace::shard::Command;
use tidewater_namespace::shard::usage::{self, UsageStep};
use tidewater_protocol::write::Op;

use crate::world::*;

#[test]
fn rows_that_change_on_either_side_of_the_cursor_are_counted_once() {
    const FILES: u64 = 3000;
    let (mut world, mut ids) = (World::new(), (1..).map(file));
    let place = |number: u64| at(A, &format!("{:04}", number % FILES));
    let mut times = Vec::new();
    for number in 0..2 * FILES {
        times.push(world.run(save(place(number * 7), ids.next().unwrap())).unwrap());
    }
    let mut steps = 0;
    while !usage::is_counted(&world.shards[0].state).unwrap() {
        steps += 1;
        world.rows_read();
        world.on_shard(0, Command::Usage(UsageStep::Count));
        assert!(world.rows_read().most < 5000, "a step reads a bounded number of rows");
        for number in (steps..FILES).step_by(100) {
            world.run(save(place(number), ids.next().unwrap())).unwrap();
            world.run(Op::Remove { at: place(number + 20) }).unwrap();
            world.run(mv(place(number + 40), place(number + 1560))).unwrap();
        }
        world.on_shard(0, Command::Prune(times[(FILES + 100 * steps) as usize]));
        let held = world.shard(0).held(&world.shards[0].state, None).unwrap();
        world.on_shard(0, Command::Release(held.into_iter().map(|it| it.version).collect()));
    }
    assert!(steps > 5 && usage::recount(&world.shards[0].state).unwrap());
    let listed = usage::account(&world.shards[0].state, A).unwrap().usage;
    assert_eq!((listed.files, listed.bytes / 5000), (FILES - 60 * steps, listed.files));
}
