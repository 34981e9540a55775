//! Any bytes, cut up in any way, as a stream of frames. What is taken must encode to the same bytes.
#![no_main]

use std::sync::Arc;

use tidewater_buffers::BufferPool;
use tidewater_net::frames_over;
use tidewater_protocol::Role;
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
use tokio::runtime::Builder;
use tokio::sync::Semaphore;

/// Follows the input, so that a short one can be the head of a long frame.
const PADDING_BYTES: usize = 32 << 10;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [piece, padded, stream @ ..] = input else { return };
    let padding = vec![0; usize::from(padded % 2) * PADDING_BYTES];
    let piece_bytes = 1 + usize::from(*piece) + padding.len() / 16;
    let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    runtime.block_on(echo(&[stream, &padding].concat(), piece_bytes));
});

async fn echo(stream: &[u8], piece_bytes: usize) {
    let (near, far) = duplex(piece_bytes);
    let (mut from_far, mut to_far) = tokio::io::split(near);
    let send = async {
        _ = to_far.write_all(stream).await;
        _ = to_far.shutdown().await;
    };
    let serve = async {
        let room = Arc::new(Semaphore::new(1 << 30));
        let mut far = frames_over(far, Role::Host, Some(room), BufferPool::new(0));
        while let Ok(frames) = far.receiver.receive().await {
            far.sender.send(frames).await.unwrap();
        }
        drop(far);
    };
    let mut echoed = Vec::new();
    tokio::join!(send, serve, from_far.read_to_end(&mut echoed)).2.unwrap();
    assert!(stream.starts_with(&echoed));
}
