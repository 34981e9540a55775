//! When one user takes all that a server will give.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_net::{MAX_PAYLOAD_BYTES, WIRE_VERSION};
use tidewater_protocol::codec;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::bad_input::{header, raw_with};
use super::*;

fn user(uid: u32) -> Role {
    format!("read-only:{uid}:{uid}").parse().unwrap()
}

#[tokio::test]
async fn a_user_who_fills_a_server_with_calls_leaves_room_for_others() {
    const SHARE: usize = 32_768;
    let fixture = Fixture::new();
    let peer = fixture.peer(&user(1));
    let lanes = (0..SHARE).map(|index| peer.lane(index as u8 % 8));
    let _calls: Vec<_> = lanes.map(|lane| lane.call(&Wait(()))).collect();
    fixture.until_waits(SHARE).await;

    assert_eq!(echo(&fixture.peer(&user(1))).await, Err(RpcError::Busy));
    assert_eq!(echo(&fixture.peer(&user(2))).await, Ok(()));
}

/// A list of short names takes twenty times its bytes once it is decoded, and a user's share is 512 MiB.
#[tokio::test]
async fn a_users_messages_are_charged_for_what_they_may_take_when_decoded() {
    let (fixture, call) = (Fixture::new(), Keep("x".repeat(1 << 20)));
    let peer = fixture.peer(&user(1));
    let mut kept = Vec::new();
    while kept.len() < 26 {
        let mut answer = Box::pin(peer.lane(kept.len() as u8 % 8).call(&call));
        tokio::select! {
            answer = &mut answer => return assert_eq!(answer, Err(RpcError::Busy)),
            () = fixture.until_waits(kept.len() + 1) => kept.push(answer),
        }
    }
    panic!("the server keeps {} of them", kept.len());
}

#[tokio::test]
async fn a_call_is_charged_for_what_its_handler_holds() {
    let fixture = Fixture::new();
    let peer = fixture.peer(&user(1));
    let calls = FuturesUnordered::from_iter((0..1100).map(|_| peer.call(&Hoard(()))));
    // A connection has room for 256 MiB.
    let first_to_end = tokio::time::timeout(Duration::from_secs(60), calls.into_future()).await;
    assert_eq!(first_to_end.unwrap().0, Some(Err(RpcError::Busy)));
    assert!((1000..1024).contains(&fixture.service.waits.load(SeqCst)));
}

#[tokio::test]
async fn what_a_node_passes_on_counts_against_its_user_and_leaves_room_for_others() {
    const SHARE: usize = 8192;
    let fixture = Fixture::new();
    let cause_of = async |uid| fixture.peer(&user(uid)).call(&Cause(())).await.unwrap();
    let (node, greedy, other) = (fixture.peer(&OTHER_NODE), cause_of(1).await, cause_of(2).await);
    let _calls: Vec<_> = (0..SHARE).map(|_| node.call_with(&Wait(()), greedy.clone())).collect();
    fixture.until_waits(SHARE).await;

    let passed_on = async |cause| node.call_with(&Cause(()), cause).await.map(|it| it.0);
    assert_eq!(passed_on(greedy).await, Err(RpcError::Busy));
    assert_eq!(passed_on(other.clone()).await, Ok(other.clone()));
    assert_eq!(passed_on(Bytes::new()).await, Ok(Bytes::new()));
    // No client can spend another's share.
    let forged = fixture.peer(&Role::Host).call_with(&Cause(()), other).await;
    assert_eq!(forged.map(|it| it.0), Ok(Bytes::new()));
}

#[tokio::test]
async fn a_user_who_sends_blocks_a_byte_at_a_time_holds_up_nobody_elses() {
    let fixture = Fixture::new();
    let (file, mut streams) = (fixture.file(&user(1)), Vec::new());
    for _ in 0..80 {
        let mut stream = raw_with(&fixture, &file, WIRE_VERSION).await.unwrap();
        stream.write_all(&header(1, Method::Hello, 1, 0, MAX_PAYLOAD_BYTES as u32)).await.unwrap();
        stream.flush().await.unwrap();
        streams.push(stream);
    }
    let drip = async {
        for _ in 0..600 {
            for stream in &mut streams {
                stream.write_u8(0).await.unwrap();
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let (other, block) = (fixture.peer(&user(2)), Bytes::from(vec![0; MAX_PAYLOAD_BYTES]));
    tokio::select! {
        () = drip => panic!("the other user's block is still waiting"),
        answer = other.call_with(&Echo(String::new()), block) => drop(answer.unwrap()),
    }
}

/// A listing's reply is thousands of times as long as its call.
#[tokio::test]
async fn replies_that_a_user_does_not_read_are_not_kept_without_bound() {
    const CALLS: usize = 400;
    let (fixture, long) = (Fixture::new(), codec::encode(&Long(1 << 20)));
    let mut stream = raw_with(&fixture, &fixture.file(&user(1)), WIRE_VERSION).await.unwrap();
    for id in 1..=CALLS as u64 {
        let call = [header(1, Method::ListRemoved, id, long.len() as u32, 0), long.clone()];
        stream.write_all(&call.concat()).await.unwrap();
    }
    stream.flush().await.unwrap();
    fixture.until_waits(CALLS).await;
    fixture.service.gate.send_replace(true);
    eventually(async || fixture.service.ended_waits.load(SeqCst) == CALLS).await;
    assert_eq!(echo(&fixture.peer(&user(2))).await, Ok(()));

    let (mut answers, mut kept_mib) = (0, 0);
    while answers < CALLS {
        let mut head = [0; 18];
        stream.read_exact(&mut head).await.unwrap();
        let bytes = u32::from_le_bytes(head[10..14].try_into().unwrap()) as usize;
        stream.read_exact(&mut vec![0; bytes]).await.unwrap();
        answers += usize::from(bytes > 0);
        kept_mib += bytes >> 20;
    }
    assert!((1..300).contains(&kept_mib), "{kept_mib}");
}

/// All of this runs on one thread, so what is counted is work and not time.
#[tokio::test]
async fn others_are_answered_between_a_users_listings() {
    const CALLS: usize = 8000;
    let fixture = Fixture::new();
    let (peer, other) = (fixture.peer(&user(1)), fixture.peer(&user(2)));
    let lanes = (0..CALLS).map(|index| peer.lane(index as u8 % 8));
    let _calls: Vec<_> = lanes.map(|lane| lane.call(&Long(0))).collect();
    fixture.until_waits(CALLS).await;
    echo(&other).await.unwrap();

    fixture.service.gate.send_replace(true);
    echo(&other).await.unwrap();
    let ended = fixture.service.ended_waits.load(SeqCst);
    assert!(ended < CALLS / 8, "it waited for {ended}");
    eventually(async || fixture.service.ended_waits.load(SeqCst) == CALLS).await;
}
