//! The mark of a stream that may have more to come.

use tidewater_protocol::FsError;
use tidewater_protocol::codec::Since;
use tidewater_protocol::format::Level;
use tidewater_protocol::write::{Change, Condition, NewContents, NewFile, Onto, Op, StreamEnd};

use crate::world::*;

fn stream(number: u64) -> Op {
    let file = NewFile { is_streaming: true, ..NewFile::new(file(number), NewContents::EMPTY) };
    Op::Save { at: at(A, "f"), file, onto: Onto::Overwrite }
}

fn end(name: &str, number: u64) -> Op {
    let stream_end = Some((file(number).redacted(), StreamEnd::Whole));
    Op::ChangeFile { at: at(A, name), change: Change::default(), stream_end }
}

#[test]
fn only_its_writer_moves_a_stream_until_that_has_ended_whole() {
    let mut world = World::new();
    world.shards.iter_mut().chain([&mut world.coordinator]).for_each(|it| {
        tidewater_namespace::level::raise(&mut it.state, Level::NEWEST);
    });
    let own = |number| [Condition::OwnStream(file(number).redacted())];
    let refused = Err(FsError::CutShort(Since::in_base(())));
    let f_to_g = || mv(at(A, "f"), at(A, "g"));
    world.run(stream(1)).unwrap();
    world.run(stream(2)).unwrap();

    // The stream that has been overwritten has no say.
    world.run(end("f", 1)).unwrap();
    assert_eq!(world.run(f_to_g()), refused);
    assert_eq!(world.run_if(f_to_g(), own(1)), refused);
    world.run_if(f_to_g(), own(2)).unwrap();
    assert_eq!(world.run(mv(at(A, "g"), at(A, "h"))), refused);

    let ctime = |world: &World| world.read(&lookup(at(A, "g"), LATEST)).unwrap().unwrap().ctime;
    let before = ctime(&world);
    world.run(end("g", 2)).unwrap();
    assert_eq!(ctime(&world), before);
    world.run(mv(at(A, "g"), at(A, "h"))).unwrap();
}
