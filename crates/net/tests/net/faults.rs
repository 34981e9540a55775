//! When servers die and links go silent.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};

use super::*;

/// A peer whose bytes pass through a proxy, which waits `pause` after each 64 KiB or less, and
/// which swallows everything while the switch is on.
async fn proxied(fixture: &Fixture, pause: Duration) -> (Peer, watch::Sender<bool>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (mut file, server) = (fixture.file(&OTHER_NODE), fixture.server.address().to_owned());
    file.routes.insert(server.clone(), listener.local_addr().unwrap().to_string());
    let (switch, cut) = watch::channel(false);
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (near, far) = (near.into_split(), TcpStream::connect(&server).await.unwrap());
            let far = far.into_split();
            tokio::spawn(carry(near.0, far.1, cut.clone(), pause));
            tokio::spawn(carry(far.0, near.1, cut.clone(), pause));
        }
    });
    (fixture.peer_with(&file), switch)
}

async fn carry(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    cut: watch::Receiver<bool>,
    pause: Duration,
) -> std::io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    while let count @ 1.. = from.read(&mut buffer).await? {
        if *cut.borrow() {
            std::future::pending::<()>().await;
        }
        to.write_all(&buffer[..count]).await?;
        tokio::time::sleep(pause).await;
    }
    Ok(())
}

#[tokio::test]
async fn a_dead_server_loses_sent_calls_and_is_found_again() {
    let fixture = Fixture::new();
    let (peer, address) = (fixture.peer(&Role::Host), fixture.server.address().to_owned());
    let env = Env::real(&fixture.file(&Role::Meta(SERVER))).unwrap();
    let sent = peer.call(&Wait(()));
    fixture.until_waits(1).await;

    drop(fixture.server);
    assert_eq!(sent.await, Err(RpcError::Lost));
    assert_eq!(echo(&peer).await, Err(RpcError::Unreachable));

    // The old server's sockets close in the background, and any other test may be given the port meanwhile.
    let mut server = None;
    eventually(async || {
        server = fixture.service.serve(&env, &address).ok();
        server.is_some()
    })
    .await;
    eventually(async || echo(&peer).await.is_ok()).await;
}

#[tokio::test]
async fn a_server_that_is_down_is_dialed_only_as_often_as_it_is_tried() {
    let (fixture, listener) = (Fixture::new(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let peers = Peers::new(Env::real(&fixture.file(&Role::Host)).unwrap());
    let peer = peers.at(&listener.local_addr().unwrap().to_string());
    let mut dials = 0;
    let hang_up_on_all = async {
        while listener.accept().await.is_ok() {
            dials += 1;
        }
    };
    let try_once = async {
        assert_eq!(echo(&peer).await, Err(RpcError::Unreachable));
        tokio::time::sleep(Duration::from_secs(1)).await;
    };
    tokio::select! { () = hang_up_on_all => {}, () = try_once => {} }
    assert!(dials <= 2, "{dials} dials");
}

#[tokio::test]
async fn calls_that_have_begun_run_to_their_end_without_their_connection() {
    let fixture = Fixture::new();
    let peer = fixture.peer(&Role::Host);
    let short = peer.call_with(&Wait(()), Bytes::new());
    let long = peer.call_with(&Wait(()), vec![0; 1 << 20].into());
    fixture.until_waits(2).await;

    drop(fixture.server);
    assert_eq!((short.await, long.await), (Err(RpcError::Lost), Err(RpcError::Lost)));
    fixture.service.gate.send_replace(true);
    eventually(async || fixture.service.ended_waits.load(SeqCst) == 2).await;
}

#[tokio::test]
async fn a_silent_link_fails_its_calls_then_fails_fast_then_heals() {
    let fixture = Fixture::new();
    let (peer, cut) = proxied(&fixture, Duration::ZERO).await;
    echo(&peer).await.unwrap();

    cut.send_replace(true);
    let sent = peer.call(&Wait(()));
    peer.until_silent(Duration::from_millis(300)).await;
    assert_eq!(sent.await, Err(RpcError::Lost));
    assert!(peer.silence() >= Duration::from_secs(2));
    assert_eq!(futures::FutureExt::now_or_never(echo(&peer)), Some(Err(RpcError::Unreachable)));
    assert!(!peer.notify(&Note(0)));

    cut.send_replace(false);
    eventually(async || echo(&peer).await.is_ok()).await;
    assert_eq!(fixture.service.waits.load(SeqCst), 0);
}

#[tokio::test]
async fn notices_alone_reveal_a_silent_link_and_mend_it() {
    let fixture = Fixture::new();
    let (peer, cut) = proxied(&fixture, Duration::ZERO).await;
    echo(&peer).await.unwrap();
    cut.send_replace(true);
    eventually(async || !peer.notify(&Note(0))).await;
    cut.send_replace(false);
    eventually(async || peer.notify(&Note(1)) && fixture.service.notes.lock().contains(&1)).await;
}

#[tokio::test]
async fn calls_on_a_link_that_never_connects_were_certainly_not_sent() {
    let fixture = Fixture::new();
    let (peer, cut) = proxied(&fixture, Duration::ZERO).await;
    cut.send_replace(true);
    assert_eq!(echo(&peer).await, Err(RpcError::Unreachable));
}

#[tokio::test]
async fn a_long_frame_on_a_slow_link_is_not_silence_and_delays_no_other_lane() {
    let fixture = Fixture::new();
    // At this pace the payload takes over three seconds each way.
    let (peer, _cut) = proxied(&fixture, Duration::from_millis(25)).await;
    let payload = Bytes::from(vec![7; 8 << 20]);
    let bulk = tokio::spawn(peer.lane(1).call_with(&Echo("".into()), payload.clone()));
    echo(&peer).await.unwrap();
    assert!(!bulk.is_finished());
    assert!(bulk.await.unwrap().unwrap().1 == payload);
}

#[tokio::test]
async fn a_backlog_of_notices_on_a_slow_link_is_not_silence() {
    let fixture = Fixture::new();
    let (peer, _cut) = proxied(&fixture, Duration::from_millis(25)).await;
    let payload = Bytes::from(vec![7; 64 << 10]);
    assert!((0..128).all(|number| peer.notify_with(&Note(number), payload.clone())));
    assert_eq!(echo(&peer).await, Ok(()));
    assert_eq!(fixture.service.notes.lock().len(), 128);
}

#[tokio::test]
async fn another_node_at_the_address_is_not_called() {
    let fixture = Fixture::new();
    let peers = Peers::new(Env::real(&fixture.file(&Role::Host)).unwrap());
    let address = fixture.server.address();
    assert_eq!(echo(&peers.node(NodeId(9), address)).await, Err(RpcError::Unreachable));
    assert_eq!(echo(&peers.at(address)).await, Ok(()));
}

#[tokio::test]
async fn a_slow_link_shows_as_lag_and_still_carries_every_call() {
    let fixture = Fixture::new();
    let (peer, _cut) = proxied(&fixture, Duration::from_millis(250)).await;
    let peer = peer.near();
    let _keeps_it_pinging = peer.call(&Wait(()));
    eventually(async || echo(&peer).await.is_ok() && !peer.lag().is_zero()).await;
    echo(&peer).await.unwrap();
}

/// Confirming a read rests on this: an answer was made after its own call was sent.
#[tokio::test]
async fn a_reply_never_reaches_a_call_of_another_connection_or_process() {
    let fixture = Fixture::new();
    let (peer, cut) = proxied(&fixture, Duration::ZERO).await;
    let lost = peer.call(&Queue(1));
    fixture.until_waits(1).await;
    cut.send_replace(true);
    assert_eq!(lost.await, Err(RpcError::Lost));
    cut.send_replace(false);
    eventually(async || echo(&peer).await.is_ok()).await;

    // All are the same node to the server, and each numbers its calls from the start.
    let (earlier, later) = (fixture.peer(&OTHER_NODE), fixture.peer(&OTHER_NODE));
    let callers = [earlier.clone(), earlier.lane(1), later, peer];
    let calls: Vec<_> = (2..).zip(&callers).map(|(n, peer)| (n, peer.call(&Queue(n)))).collect();
    fixture.until_waits(1 + callers.len()).await;
    for (number, call) in calls {
        fixture.service.let_go.send_replace(number);
        assert_eq!(call.await, Ok(number));
    }
}
