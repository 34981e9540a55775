//! Clients that have a good credential and bad intentions. Fuzzing looks for more of these.

use tidewater_protocol::block::MAX_SPAN_BYTES;
use tidewater_protocol::read::{Scope, StatDir, When};
use tidewater_protocol::write::{Mutate, NewContents, NewFile, Onto, Op, RequestId};
use tidewater_protocol::{
    ClientId, DirId, FileId, FsError, Layout, MAX_DEPTH, Name, Place, Resolved, ShardId, Span,
    Time, User, VolumeId,
};
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Detail, World};

use crate::EAST;

/// What such a client does is in no history, so nothing is verified afterwards.
fn attack(scenario: impl AsyncFnOnce(tidewater_client::Client)) {
    let report = World::run(0, Detail::from_environment(), async |world| {
        let cluster = Cluster::found(world, Shape::default()).await?;
        scenario(cluster.caller(EAST).await?.client).await;
        Ok(())
    });
    report.assert_passed();
}

/// A shard checks each step of a path, and applies nothing meanwhile.
#[test]
fn a_read_cannot_rely_on_an_endless_path() {
    attack(async |client| {
        for (depth, expected) in [(MAX_DEPTH, None), (MAX_DEPTH + 1, Some(FsError::NameTooLong))] {
            let dir = Resolved { id: DirId::ROOT, via: vec![DirId::ROOT; depth], at: Time::ZERO };
            let scope = Scope { user: User::ROOT, when: When::Latest { seen: Time::ZERO }, dir };
            let answer = client.call_replica(ShardId(0).into(), &StatDir { scope }).await;
            assert_eq!(answer.unwrap().value.err(), expected);
        }
    });
}

/// No region could ever copy it, and its length would count toward their backlogs for good.
#[test]
fn a_span_that_cannot_exist_is_not_saved() {
    attack(async |client| {
        let spans = vec![Span {
            volume: VolumeId(0),
            len: MAX_SPAN_BYTES as u32 + 1,
            crc: 0,
            digest: Default::default(),
        }];
        let contents = NewContents::Stored(Layout { origin: EAST, crc: 0, spans });
        let key = client.new_key();
        let id = FileId::new(ShardId(0), client.now(), key.id_part());
        let file = NewFile { key: Some(key), ..NewFile::new(id, contents) };
        let at = Place { dir: Resolved::handle(DirId::ROOT), name: Name::new("f").unwrap() };
        let id = RequestId { first_sent: client.now(), client: ClientId(1), sequence: 1 };
        let op = Op::Save { at, file, onto: Onto::Nothing };
        let save = Mutate::new(id, User::ROOT, op);
        let outcome = client.call_leader(ShardId(0).into(), &save).await;
        assert_eq!(outcome.unwrap().value, Err(FsError::Invalid));
    });
}
