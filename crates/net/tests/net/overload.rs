//! When callers ask for too much.

use futures::future::join_all;

use super::*;

const CALLS_PER_CONNECTION: usize = 16_384;

#[tokio::test]
async fn a_full_connection_is_busy_and_dropped_calls_free_only_the_callers_slots() {
    let fixture = Fixture::new();
    let peer = fixture.peer(&Role::Host);
    let calls: Vec<_> = (0..CALLS_PER_CONNECTION).map(|_| peer.call(&Wait(()))).collect();
    assert_eq!(echo(&peer).await, Err(RpcError::Busy));
    fixture.until_waits(CALLS_PER_CONNECTION).await;

    drop(calls);
    assert_eq!(echo(&peer).await, Err(RpcError::Busy));
    assert_eq!(echo(&peer.lane(1)).await, Ok(()));

    fixture.service.gate.send_replace(true);
    eventually(async || echo(&peer).await.is_ok()).await;
}

#[tokio::test]
async fn clients_that_fill_a_server_do_not_starve_nodes() {
    let fixture = Fixture::new();
    let peer = fixture.peer(&Role::Host);
    let lanes = (0..4 * CALLS_PER_CONNECTION).map(|index| peer.lane(index as u8 % 8));
    let calls: Vec<_> = lanes.map(|lane| lane.call(&Wait(()))).collect();
    fixture.until_waits(calls.len()).await;

    assert_eq!(echo(&fixture.peer(&Role::Host)).await, Err(RpcError::Busy));
    assert_eq!(echo(&fixture.peer(&OTHER_NODE)).await, Ok(()));

    fixture.service.gate.send_replace(true);
    assert!(join_all(calls).await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn bytes_in_flight_are_bounded_both_ways() {
    let fixture = Fixture::new();
    let peer = fixture.peer(&Role::Host);
    let block = Bytes::from(vec![0; 16 << 20]);
    let held: Vec<_> = (0..16).map(|_| peer.call_with(&Wait(()), block.slice(1024..))).collect();
    fixture.until_waits(held.len()).await;

    assert_eq!(peer.call_with(&Wait(()), block.clone()).await, Err(RpcError::Busy));
    assert_eq!(peer.call(&Fetch(block.len())).await, Err(RpcError::Busy));
    assert_eq!(echo(&peer).await, Ok(()));

    fixture.service.gate.send_replace(true);
    assert!(join_all(held).await.iter().all(Result::is_ok));
    assert_eq!(peer.call(&Fetch(block.len())).await, Ok(()));
}

#[tokio::test]
async fn notices_are_dropped_when_the_queue_is_full() {
    let fixture = Fixture::new();
    let peer = fixture.peer(&OTHER_NODE);
    let queued = (0..1_000_000).take_while(|&number| peer.notify(&Note(number))).count();
    assert!(queued < 100_000);
    eventually(async || fixture.service.notes.lock().len() == queued).await;
}
