//! When nothing goes wrong.

use futures::future::join_all;
use tidewater_net::MAX_PAYLOAD_BYTES;
use tidewater_protocol::User;

use super::*;

#[tokio::test]
async fn a_handler_learns_the_role_in_the_callers_credential() {
    let fixture = Fixture::new();
    let user = User { uid: 1000, gid: 100, groups: vec![4, 27] };
    let roles = [Role::Admin, Role::Host, Role::User(user), Role::ReadOnly(User::ROOT), OTHER_NODE];
    for role in roles {
        assert_eq!(fixture.peer(&role).call(&Echo("".into())).await.unwrap().1, role);
    }
}

#[tokio::test]
async fn pipelined_calls_of_every_size_get_their_own_replies() {
    let fixture = Fixture::new();
    let peer = fixture.peer(&Role::Host);
    let sizes = (0..600).chain(16_300..16_400).chain([70_000, 1 << 20, MAX_PAYLOAD_BYTES]);
    let calls = sizes.map(|size| {
        let text = size.to_string().repeat(if size % 100 == 7 { 20_000 } else { 1 });
        let payload: Bytes = (0..size).map(|index| (index % 251 + size) as u8).collect();
        let reply = peer.call_with(&Echo(text.clone()), payload.clone());
        async move { assert!(reply.await.unwrap() == ((text, Role::Host), payload)) }
    });
    join_all(calls.collect::<Vec<_>>()).await;
}

#[tokio::test]
async fn a_slow_call_delays_no_other_and_is_not_taken_for_silence() {
    let fixture = Fixture::new();
    let peer = fixture.peer(&Role::Host);
    let slow = peer.call(&Wait(()));
    echo(&peer).await.unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    fixture.service.gate.send_replace(true);
    assert_eq!(slow.await, Ok(()));
    eventually(async || peer.silence().is_zero()).await;
}

#[tokio::test]
async fn notices_arrive_in_order() {
    let fixture = Fixture::new();
    let peer = fixture.peer(&OTHER_NODE);
    assert!((0..10_000).all(|number| peer.notify(&Note(number))));
    echo(&peer).await.unwrap();
    assert!(fixture.service.notes.lock().iter().copied().eq(0..10_000));
}

#[tokio::test]
async fn a_call_dropped_before_it_is_sent_never_runs() {
    let fixture = Fixture::new();
    let peer = fixture.peer(&Role::Host);
    drop(peer.call(&Wait(())));
    echo(&peer).await.unwrap();
    assert_eq!(fixture.service.waits.load(SeqCst), 0);
}

#[tokio::test]
async fn an_owned_task_ends_with_its_handle() {
    let env = Env::real(&Fixture::new().file(&Role::Host)).unwrap();
    let (alive, ended) = tokio::sync::oneshot::channel::<()>();
    drop(env.spawn_owned(async move {
        let _alive = alive;
        std::future::pending::<()>().await;
    }));
    assert!(ended.await.is_err());
    assert_eq!((env.spawn_owned(async { 1 }).await, env.blocking(|| 2).await), (1, 2));
}

#[tokio::test]
async fn a_call_carries_the_latest_epoch_that_its_process_has_seen() {
    use tidewater_protocol::PrimaryEpoch;
    test_call!(AskEpoch(()) => PrimaryEpoch, Hello);
    let (fixture, mut router) = (Fixture::new(), Router::new());
    router.on(&(), async |(), context: Context, AskEpoch(())| Ok(context.epoch));
    let server =
        serve(&Env::real(&fixture.file(&OTHER_NODE)).unwrap(), "127.0.0.1:0", router).unwrap();
    let env = Env::real(&fixture.file(&Role::Host)).unwrap();
    let peer = Peers::new(env.clone()).at(server.address());
    for (seen, carried) in [(0, 0), (2, 2), (1, 2), (PrimaryEpoch::MAX.0, PrimaryEpoch::MAX.0)] {
        env.observe_epoch(PrimaryEpoch(seen));
        assert_eq!(peer.call(&AskEpoch(())).await, Ok(PrimaryEpoch(carried)));
    }
}
