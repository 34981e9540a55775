//! A new client's first contact, through the addresses that it was given.
//!
//! A node that is slow to shake hands may be dead, or have a crowd that is starting. So the next is dialled beside it and not
//! in its place, and that dial is dropped again if the first answers. A node skips the handshake of a dialer that has gone.

use std::time::Duration;

use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use tidewater_net::{Env, Peer, Peers};
use tidewater_protocol::RpcError;
use tidewater_protocol::node::{Hello, Welcome};
use tokio::time::{Instant, sleep, timeout_at};

use crate::clock::Reading;
use crate::detector::{Detector, SILENCE_LIMIT};
use crate::retry::{FIRST_TIMEOUT, Purpose, Retry};
use crate::{Error, Result};

/// Short against any timeout, and long against the time that a thread needs to look at its sockets.
const TICK: Duration = Duration::from_millis(50);

/// Sleeps in ticks, so that it takes longer while this process is itself short of time. That is not the node's fault.
pub(crate) async fn sleep_awake(duration: Duration) {
    for _ in 0..duration.as_millis() / TICK.as_millis() {
        sleep(TICK).await;
    }
}

/// Greets one seed after another, from the one that `affinity` picks, and returns the first to answer.
pub(crate) async fn first_welcome(
    env: &Env,
    peers: &Peers,
    seeds: &[String],
    affinity: usize,
    deadline: Instant,
) -> Result<(Peer, Welcome, Reading)> {
    if seeds.is_empty() {
        return Err(Error::Config("there is no address of a metadata node".into()));
    }
    let seed = |turn: usize| &seeds[(affinity + turn) % seeds.len()];
    let greet = |turn| async move {
        let (peer, asked) = (peers.metadata_at(seed(turn)).near(), Instant::now());
        let welcome = peer.call(&Hello { map_version: 0 }).await?;
        let reading = Reading { node: welcome.clock, asked, heard: Instant::now() };
        Ok((turn, (peer, welcome, reading)))
    };
    let (detector, mut greetings) = (Detector::default(), FuturesUnordered::new());
    let mut retry = Retry::new(env, &detector, Purpose::Read, deadline);
    let (winner, first) = loop {
        greetings.push(greet(retry.failures()));
        let timeout = if retry.failures() < seeds.len() { SILENCE_LIMIT } else { FIRST_TIMEOUT };
        let failure = tokio::select! {
            biased;
            Some(greeted) = greetings.next() => match greeted {
                Ok(greeted) => break greeted,
                Err(failure) => failure,
            },
            _ = timeout_at(deadline, sleep_awake(timeout)) => RpcError::Lost,
        };
        let mut answered = greetings.by_ref().filter_map(|greeted| ready(greeted.ok()));
        tokio::select! {
            biased;
            Some(greeted) = answered.next() => break greeted,
            recovered = retry.recover(failure, seeds.len()) => recovered?,
        }
    };
    let later = (winner + 1..seeds.len()).map(seed);
    later.filter(|&it| it != seed(winner)).for_each(|it| peers.forget(it));
    Ok(first)
}
