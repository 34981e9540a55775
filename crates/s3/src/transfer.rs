//! Moving bytes between a connection and the cluster, in bounded memory and time.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use http_body_util::BodyDataStream;
use hyper::body::Incoming;
use hyper::header::CONTENT_LENGTH;
use hyper::{HeaderMap, StatusCode};
use s3s::dto::StreamingBlob;
use s3s::{S3Result, s3_error};
use tidewater_client::{Client, Writer};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::checksum::Verifier;
use crate::error::{InS3, custom, translate};
use crate::memory::{Pool, Room};
use crate::object::Object;
use crate::panics::contained;

/// How long a caller may send or take nothing.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// The size of piece that the client stores without copying it.
const PIECE_BYTES: usize = 4 << 20;

/// A shorter piece is hashed sooner than it could be handed to another thread. A guess.
const HASHED_IN_PLACE_BYTES: usize = 64 << 10;

/// How far a download reads ahead of its caller.
#[derive(Clone, Copy)]
struct Window {
    read_bytes: u64,
    parallel_reads: usize,
    room_bytes: u64,
}

/// A range that is one read makes the client read nothing ahead. The usual tools ask for 8 to 16 MiB.
const WIDE: Window = Window { read_bytes: 16 << 20, parallel_reads: 3, room_bytes: TRANSFER_BYTES };

/// For a user who holds that much already. So one user can have 80 long downloads open.
const NARROW: Window = Window { read_bytes: 4 << 20, parallel_reads: 1, room_bytes: 16 << 20 };
const NARROW_FROM_BYTES: u64 = ALL_TRANSFERS_BYTES / 4;

/// About the most that one transfer holds, and what all may hold together, besides the client's own bounded buffers.
const TRANSFER_BYTES: u64 = 64 << 20;
const ALL_TRANSFERS_BYTES: u64 = 4 << 30;

/// Transfers this short have memory of their own, so that they do not queue behind long ones. Guesses.
const SHORT_BYTES: u64 = 256 << 10;
const ALL_SHORT_BYTES: u64 = 512 << 20;

/// The longest XML document that `s3s` reads. The 10,000 parts of a completion take 3 MB with their checksums.
pub const MAX_DOCUMENT_BYTES: usize = 4 << 20;

/// A document of empty elements was measured to take 60 times its length once it is parsed.
const PARSED_GROWTH: u64 = 64;

/// Documents have memory of their own, since a completion keeps its room while it waits for that of a transfer.
const ALL_DOCUMENTS_BYTES: u64 = 4 * PARSED_GROWTH * MAX_DOCUMENT_BYTES as u64;

/// How long a document waits for room. Its caller's silence is not timed until then. A guess, far above a usual completion.
const DOCUMENT_WAIT: Duration = Duration::from_secs(15);

/// The error of a body whose sender has fallen silent.
const STALLED: &str = "the caller has sent nothing for a minute";

pub type Source = BoxStream<'static, S3Result<Bytes>>;

/// The memory that a gateway's transfers share, as one user draws on it.
#[derive(Clone)]
pub struct Transfers {
    long: Arc<Pool>,
    short: Arc<Pool>,
    documents: Arc<Pool>,
    uid: u32,
}

impl Transfers {
    pub fn new() -> Transfers {
        Transfers {
            long: Pool::new(ALL_TRANSFERS_BYTES),
            short: Pool::new(ALL_SHORT_BYTES),
            documents: Pool::new(ALL_DOCUMENTS_BYTES),
            uid: 0,
        }
    }

    pub fn of_user(&self, uid: u32) -> Transfers {
        Transfers { uid, ..self.clone() }
    }

    async fn admit(&self, len: u64) -> S3Result<Room> {
        let pool = if len <= SHORT_BYTES { &self.short } else { &self.long };
        timeout(TIMEOUT, pool.take(self.uid, len.min(TRANSFER_BYTES)))
            .await
            .map_err(|_| s3_error!(SlowDown))
    }

    /// Room to read and parse the body of a request with these `headers`.
    pub async fn admit_document(&self, headers: &HeaderMap) -> S3Result<Room> {
        let len = headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
        let len = len.unwrap_or(u64::MAX).min(MAX_DOCUMENT_BYTES as u64);
        let room = self.documents.take(self.uid, len * PARSED_GROWTH);
        timeout(DOCUMENT_WAIT, room).await.map_err(|_| s3_error!(SlowDown))
    }

    /// Hashes all of `source`, and gives it to the `writer` if there is one. It must have `len` bytes if that is known. Returns how many it had.
    pub async fn receive(
        &self,
        mut source: Source,
        len: Option<u64>,
        mut verifier: Verifier,
        mut writer: Option<&mut Writer>,
    ) -> S3Result<(u64, Verifier)> {
        if let Some((writer, len)) = writer.as_mut().zip(len) {
            writer.expect(len).await.in_s3()?;
        }
        let _room = self.admit(len.unwrap_or(u64::MAX)).await?;
        let (mut rest, mut received) = (Bytes::new(), 0);
        let capacity = len.map_or(PIECE_BYTES, |len| len.min(PIECE_BYTES as u64) as usize);
        let mut piece = next_piece(&mut source, &mut rest, capacity).await?;
        while !piece.is_empty() {
            received += piece.len() as u64;
            let (hashed, is_short) = (piece.clone(), piece.len() <= HASHED_IN_PLACE_BYTES);
            let hash = move || {
                verifier.update(&hashed);
                verifier
            };
            // MD5 is the slowest step, so it has a thread to itself.
            let hashing = async { if is_short { Ok(hash()) } else { spawn_blocking(hash).await } };
            let going_on = async {
                if let Some(writer) = &mut writer {
                    writer.write(piece).await.in_s3()?;
                }
                next_piece(&mut source, &mut rest, capacity).await
            };
            let (hashed, next) = tokio::join!(hashing, going_on);
            (verifier, piece) = (hashed.map_err(|_| s3_error!(InternalError))?, next?);
        }
        match len.is_none_or(|len| len == received) {
            true => Ok((received, verifier)),
            false => Err(s3_error!(IncompleteBody)),
        }
    }

    /// The body of a response with a `range` of `object`. An error before the first byte is returned, so that it
    /// gets its status. A later one cuts the connection, which leaves the response short of its length.
    pub async fn send(
        &self,
        client: &Client,
        object: &Object,
        range: Range<u64>,
    ) -> S3Result<StreamingBlob> {
        let len = range.end - range.start;
        let is_crowded = self.long.held_by(self.uid) >= NARROW_FROM_BYTES;
        let window = if is_crowded && len > NARROW.room_bytes { NARROW } else { WIDE };
        let room = Arc::new(self.admit(len.min(window.room_bytes)).await?);
        let mut source = bytes_through(window, client, object, range);
        let first = source.try_next().await?.unwrap_or_default();
        if first.len() as u64 == len {
            return Ok(s3s::Body::from(room.tie_to(first)).into());
        }
        let (sender, mut receiver) = mpsc::channel(1);
        tokio::spawn(contained(async move {
            let mut all = stream::iter([Ok(first)]).chain(source).map_ok(|it| room.tie_to(it));
            while let Some(next) = all.next().await
                && sender.send_timeout(next.map_err(io::Error::other), TIMEOUT).await.is_ok()
            {
            }
        }));
        Ok(StreamingBlob::wrap(stream::poll_fn(move |context| receiver.poll_recv(context))))
    }
}

/// Up to [`PIECE_BYTES`] from `rest` and then from `source`. It is shorter only at the end.
async fn next_piece(source: &mut Source, rest: &mut Bytes, capacity: usize) -> S3Result<Bytes> {
    let mut piece = BytesMut::new();
    while piece.len() < PIECE_BYTES {
        if rest.is_empty() {
            let Some(next) = source.try_next().await? else { break };
            *rest = next;
        }
        piece.reserve(capacity.saturating_sub(piece.len()));
        piece.extend_from_slice(&rest.split_to(rest.len().min(PIECE_BYTES - piece.len())));
    }
    Ok(piece.freeze())
}

/// The bytes of a request as they arrive, until its caller has sent nothing for [`TIMEOUT`].
pub fn arriving(body: Incoming) -> impl Stream<Item = io::Result<Bytes>> + Send + Sync + 'static {
    stream::try_unfold(BodyDataStream::new(body), async |mut body| {
        let next =
            timeout(TIMEOUT, body.try_next()).await.map_err(|_| io::Error::other(STALLED))?;
        Ok(next.map_err(io::Error::other)?.map(|bytes| (bytes, body)))
    })
    .fuse()
}

/// The body of a request, as `s3s` has checked and decoded it.
pub fn request_body(body: Option<StreamingBlob>) -> Source {
    let next = |body: Option<StreamingBlob>| async {
        let Some(mut body) = body else { return Ok(None) };
        // `s3s` does not export the types of these errors.
        let next = body.try_next().await.map_err(|error| match error.to_string() {
            why if why.contains(STALLED) => s3_error!(RequestTimeout),
            why if why.contains("Sha256Mismatch") => {
                custom("XAmzContentSHA256Mismatch", StatusCode::BAD_REQUEST, why)
            }
            why => s3_error!(IncompleteBody, "{why}"),
        })?;
        Ok(next.map(|bytes| (bytes, Some(body))))
    };
    stream::try_unfold(body, next).fuse().boxed()
}

/// A range of the bytes of the version that was found. The caller has checked the user's right to them.
pub fn object_bytes(client: &Client, object: &Object, range: Range<u64>) -> Source {
    bytes_through(WIDE, client, object, range)
}

fn bytes_through(window: Window, client: &Client, object: &Object, range: Range<u64>) -> Source {
    let Some(found) = object.found.clone() else { return stream::empty().boxed() };
    let client = client.clone();
    let opened = async move {
        Ok::<_, tidewater_client::Error>(read_range(client.open_found(found).await?, range, window))
    };
    stream::once(opened).try_flatten().map_err(translate).fuse().boxed()
}

fn read_range(
    reader: tidewater_client::Reader,
    range: Range<u64>,
    window: Window,
) -> impl Stream<Item = tidewater_client::Result<Bytes>> {
    let (reader, end) = (Arc::new(reader), range.end);
    let read = move |offset: u64| {
        let reader = reader.clone();
        let reading = async move {
            let (len, mut stretches) = (window.read_bytes.min(end - offset) as usize, Vec::new());
            reader.read_with(offset, len, |stretch| stretches.push(Ok(stretch))).await?;
            Ok::<_, tidewater_client::Error>(stream::iter(stretches))
        };
        // The stream is not polled while a slow caller is waited for, but a read's timeout runs on.
        let (task, result) = reading.remote_handle();
        tokio::spawn(contained(task));
        result
    };
    stream::iter(range.step_by(window.read_bytes as usize))
        .map(read)
        .buffered(window.parallel_reads)
        .try_flatten()
}
