//! Connections, with or without TLS.

use std::convert::Infallible;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use crate::batch::BatchDelete;
use hyper::body::{Body as _, Incoming};
use hyper::header::{CONNECTION, CONTENT_LENGTH, ETAG, EXPECT, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::net::sockopt::set_tcp_user_timeout;
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::validation::NameValidation;
use s3s::{Body, s3_error};
use tidewater_client::{Client, ClusterFile, User};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::api::Api;
use crate::auth::Auth;
use crate::caller::Caller;
use crate::panics::contained;
use crate::screen::screen;
use crate::tls::Tls;
use crate::transfer::{MAX_DOCUMENT_BYTES, TIMEOUT, Transfers};
use crate::uploads::Uploads;
use crate::{Keys, address, chunks, home};

/// How long to wait after a connection could not be accepted, as when descriptors have run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// `s3s` stops comparing a version 2 signature at the first difference. So a 403 leaves only at a multiple of this
/// after its request came, and its time tells nothing of how near a guess was. A guess, far above a usual check.
const REFUSAL_STEP: Duration = Duration::from_millis(20);

/// Each item of metadata is a header, and at most some 230 fit in an object.
const MAX_HEADERS: usize = 300;

/// What an operator chooses for a gateway.
pub struct Settings {
    /// The permission bits that new files and directories do not get.
    pub umask: u16,
    /// A multipart upload is removed once no part has been added for this long.
    pub abandon_after: Duration,
    /// Without it the gateway speaks plain HTTP.
    pub tls: Option<Tls>,
}

/// A gateway that is ready to serve.
pub struct Gateway {
    service: S3Service,
    uploads: Uploads,
    settings: Settings,
}

struct BucketNames;

impl NameValidation for BucketNames {
    fn validate_bucket_name(&self, name: &str) -> bool {
        address::is_bucket_name(name)
    }
}

impl Gateway {
    /// The credential of `client`, which is in `cluster`, must speak for every user.
    pub async fn new(
        client: &Client,
        cluster: ClusterFile,
        settings: Settings,
    ) -> tidewater_client::Result<Gateway> {
        let root = home::without_links(&client.as_user(User::ROOT));
        home::prepare(&root).await?;
        let transfers = Transfers::new();
        let auth = Auth::new(root.clone(), Keys::new(&root, cluster), transfers.clone());
        let uploads = Uploads::new(root.clone());
        let api = Api { root, umask: settings.umask, transfers, source_pauses: Default::default() };
        let mut service = S3ServiceBuilder::new(api.clone());
        service.set_route(BatchDelete { api, auth: auth.clone() });
        service.set_auth(auth.clone());
        service.set_access(auth);
        service.set_validation(BucketNames);
        let mut config = S3Config::default();
        config.xml_max_body_size = MAX_DOCUMENT_BYTES;
        service.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
        Ok(Gateway { service: service.build(), uploads, settings })
    }

    /// Serves for ever.
    pub async fn serve(self, listener: TcpListener) {
        tokio::join!(
            self.accept(listener),
            self.uploads.collect_garbage(self.settings.abandon_after)
        );
    }

    async fn accept(&self, listener: TcpListener) {
        loop {
            let Ok((socket, _)) = tidewater_net::accept_sparingly(&listener).await else {
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            _ = socket.set_nodelay(true);
            // The kernel ends a connection whose caller takes nothing, which frees what was to be sent.
            _ = set_tcp_user_timeout(&socket, TIMEOUT.as_millis() as u32);
            let (service, tls) = (self.service.clone(), self.settings.tls.clone());
            let Ok(watched) = socket.as_fd().try_clone_to_owned().map(Arc::new) else { continue };
            tokio::spawn(contained(async move {
                let caller = Caller::at(&watched);
                let Some(Tls(tls)) = tls else { return converse(socket, caller, service).await };
                if let Ok(Ok(stream)) = timeout(TIMEOUT, tls.accept(socket)).await {
                    converse(stream, caller, service).await;
                }
            }));
        }
    }
}

async fn converse(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    caller: Caller,
    service: S3Service,
) {
    let answer = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(caller.clone());
        let is_read = request.method().is_safe();
        let answering = contained(answer(service.clone(), request));
        async move {
            // A read ends with its connection. A write has a task of its own, so that it leaves no save in doubt.
            let answered = if is_read {
                answering.await
            } else {
                tokio::spawn(answering).await.ok().flatten()
            };
            Ok::<_, Infallible>(answered.unwrap_or_else(failure))
        }
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(TIMEOUT).max_headers(MAX_HEADERS);
    match http.serve_connection(TokioIo::new(&mut stream), answer).await {
        // A lingering close. Many clients read a refusal only once they have sent their whole body, and a reset would hide it.
        Ok(()) => _ = timeout(TIMEOUT, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await,
        Err(error) => tracing::debug!(%error, "a connection has failed"),
    }
}

async fn answer(service: S3Service, mut request: Request<Incoming>) -> Response<Body> {
    let came = Instant::now();
    let has_body = !request.body().is_end_stream();
    if !has_body {
        // HTTP lets a client leave it out, and `s3s` does not always.
        request.headers_mut().entry(CONTENT_LENGTH).or_insert(HeaderValue::from(0));
    }
    // hyper sends no "100 Continue" for an empty body, and some releases of boto3 then misread the connection's next answer.
    let skips_continue = !has_body && request.headers().contains_key(EXPECT);
    let query = request.uri().query().unwrap_or_default();
    let response = match screen(request.method(), query, request.headers()) {
        Ok(()) => service
            .call(chunks::bound(request))
            .await
            .ok()
            .map(|it| if has_body { blame_body(it) } else { it }),
        Err(refusal) => refusal.to_http_response().ok(),
    };
    let mut response = response.unwrap_or_else(failure);
    if response.status() == StatusCode::FORBIDDEN {
        let steps = came.elapsed().div_duration_f32(REFUSAL_STEP) as u32 + 1;
        sleep_until(came + REFUSAL_STEP * steps).await;
    }
    escape_carriage_returns(&mut response);
    // The rest of the body may not have been read, and then the connection is of no more use.
    if skips_continue || (has_body && !response.status().is_success()) {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

/// `s3s` takes a document that it cannot read to the end for a failure of its own. Each of ours has a message.
fn blame_body(response: Response<Body>) -> Response<Body> {
    match response.status().is_server_error() && response.body().bytes() == failure().body().bytes()
    {
        true => s3_error!(IncompleteBody).to_http_response().unwrap_or(response),
        false => response,
    }
}

/// `s3s` leaves them bare in XML, where a parser reads them as line feeds, so a listing would name another key.
/// The only other bodies are objects', which come with an ETag.
fn escape_carriage_returns(response: &mut Response<Body>) {
    let xml = response.body().bytes().filter(|_| !response.headers().contains_key(ETAG));
    if let Some(xml) = xml.filter(|xml| xml.contains(&b'\r')) {
        *response.body_mut() = String::from_utf8_lossy(&xml).replace('\r', "&#13;").into();
        response.headers_mut().remove(CONTENT_LENGTH);
    }
}

fn failure() -> Response<Body> {
    s3_error!(InternalError).to_http_response().expect("it has no message")
}
