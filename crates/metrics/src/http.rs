//! A small HTTP server that only answers `GET`, with bounds on what a stranger can make it hold.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, header};
pub use hyper::{StatusCode, header::HeaderValue};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

/// Connections must never take the descriptors that clients need. Beyond this many the oldest is
/// dropped, so that idle strangers do not keep a health check waiting.
const MAX_CONNECTIONS: usize = 128;

/// The longest head of a request. It holds the longest path with each of its bytes escaped.
const MAX_HEAD_BYTES: usize = 64 << 10;

/// How long a caller has to send that head, and to be done with its one request.
const HEAD_TIMEOUT: Duration = Duration::from_secs(3);
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);

/// The pause after a connection could not be accepted, as when there are no descriptors left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// A request, without its body.
pub type Request = hyper::http::request::Parts;

/// A whole response.
pub type Response = hyper::Response<Full<Bytes>>;

/// A response of the given media type, which is neither to be cached nor taken for another type.
pub fn respond(status: StatusCode, media_type: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Full::new(body.into()));
    *response.status_mut() = status;
    for (name, value) in [
        (header::CONTENT_TYPE, media_type),
        (header::CACHE_CONTROL, "no-store"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

/// A response of one line.
pub fn say(status: StatusCode, line: impl std::fmt::Display) -> Response {
    respond(status, "text/plain; charset=utf-8", format!("{line}\n"))
}

/// Answers requests for ever, each with a clone of `state`.
pub async fn serve<S, F>(listener: TcpListener, state: S, answer: fn(S, Request) -> F)
where
    S: Clone + Send + Sync + 'static,
    F: Future<Output = Response> + Send + 'static,
{
    let mut oldest_first = VecDeque::<JoinHandle<_>>::new();
    loop {
        oldest_first.retain(|talk| !talk.is_finished());
        if oldest_first.len() > MAX_CONNECTIONS
            && let Some(oldest) = oldest_first.pop_front()
        {
            oldest.abort();
            drop(oldest.await);
        }
        match tidewater_net::accept_sparingly(&listener).await {
            Ok((stream, _)) => {
                let talk = timeout(CONNECTION_TIMEOUT, converse(stream, state.clone(), answer));
                oldest_first.push_back(tokio::spawn(talk));
            }
            Err(_) => sleep(ACCEPT_PAUSE).await,
        }
    }
}

async fn converse<S, F>(stream: TcpStream, state: S, answer: fn(S, Request) -> F)
where
    S: Clone,
    F: Future<Output = Response>,
{
    let service = service_fn(move |request: hyper::Request<_>| {
        let (state, (request, _)) = (state.clone(), request.into_parts());
        async move {
            Ok::<_, Infallible>(match request.method {
                Method::GET | Method::HEAD => answer(state, request).await,
                _ => say(StatusCode::METHOD_NOT_ALLOWED, "only GET is answered"),
            })
        }
    });
    let mut server = http1::Builder::new();
    server.timer(TokioTimer::new()).header_read_timeout(HEAD_TIMEOUT);
    server.keep_alive(false).max_buf_size(MAX_HEAD_BYTES);
    if let Err(error) = server.serve_connection(TokioIo::new(stream), service).await {
        tracing::debug!(%error, "an HTTP connection failed");
    }
}

/// The clock stands still while blocking work runs, so no stranger is dropped for its silence.
#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn idle_strangers_keep_nobody_waiting() {
    use std::io::{Read, Write};

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let asking = tokio::task::spawn_blocking(move || {
        let connect = || std::net::TcpStream::connect(address).unwrap();
        let _strangers: Vec<_> = (0..2 * MAX_CONNECTIONS).map(|_| connect()).collect();
        let (mut stream, mut answer) = (connect(), String::new());
        stream.set_read_timeout(Some(CONNECTION_TIMEOUT)).unwrap();
        stream.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        stream.read_to_string(&mut answer).map(|_| answer)
    });
    tokio::spawn(serve(listener, (), |(), _| async { say(StatusCode::OK, "ok") }));
    assert!(asking.await.unwrap().unwrap().ends_with("ok\n"));
}
