//! Which address gives what, and to whom.

use std::sync::Arc;
use std::time::Duration;

use percent_encoding::percent_decode_str;
use serde::Serialize;
use subtle::ConstantTimeEq;
use tidewater_client::top::Top;
use tidewater_client::{Client, Date, Error, FsError, Name, Time};
use tidewater_metrics::http::{self, HeaderValue, Request, Response, StatusCode, respond, say};
use tokio::net::TcpListener;
use tokio::time::timeout;

use crate::overview::Overview;
use crate::sample::Sampler;
use crate::{files, snapshots, spans};

/// How many of the busiest users, machines and directories are shown.
const TOP_ROWS: usize = 10;

/// The page waits longer than this, and so can tell a silent cluster from a silent console.
const CLUSTER_TIMEOUT: Duration = Duration::from_secs(15);

const SCRIPT: &str = "text/javascript; charset=utf-8";

/// The page holds nothing of the cluster, so it needs no token.
const ASSETS: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/console.css", "text/css; charset=utf-8", include_str!("../page/console.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../page/icon.svg")),
    ("/main.js", SCRIPT, include_str!("../page/main.js")),
    ("/draw.js", SCRIPT, include_str!("../page/draw.js")),
    ("/overview.js", SCRIPT, include_str!("../page/overview.js")),
    ("/traffic.js", SCRIPT, include_str!("../page/traffic.js")),
    ("/top.js", SCRIPT, include_str!("../page/top.js")),
    ("/files.js", SCRIPT, include_str!("../page/files.js")),
];

/// The browser loads nothing from elsewhere, and refuses to make markup of any string.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

struct Console {
    client: Client,
    sampler: Sampler,
    /// The whole of the `Authorization` header that is expected.
    authorization: String,
}

/// Serves the console for ever, to those who have the token. `client` needs an admin's credential.
///
/// The token goes in a header and never in a cookie, so no other site can make a browser send it.
pub async fn serve(listener: TcpListener, client: Client, token: &str) {
    let (sampler, authorization) = (Sampler::new(client.clone()), format!("Bearer {token}"));
    let console = Arc::new(Console { client, sampler, authorization });
    http::serve(listener, console, Console::answer).await;
}

impl Console {
    async fn answer(self: Arc<Self>, request: Request) -> Response {
        let mut response = match ASSETS.iter().find(|(path, ..)| *path == request.uri.path()) {
            Some(&(_, media_type, text)) => respond(StatusCode::OK, media_type, text),
            None if self.admits(&request) => {
                match timeout(CLUSTER_TIMEOUT, self.query(&request)).await {
                    Ok(answer) => answer.unwrap_or_else(refuse),
                    Err(_) => say(StatusCode::SERVICE_UNAVAILABLE, "the cluster does not answer"),
                }
            }
            None => say(StatusCode::UNAUTHORIZED, "the token is missing or wrong"),
        };
        response.headers_mut().insert("content-security-policy", HeaderValue::from_static(POLICY));
        response
    }

    fn admits(&self, request: &Request) -> bool {
        let shown = request.headers.get("authorization");
        shown.is_some_and(|shown| shown.as_bytes().ct_eq(self.authorization.as_bytes()).into())
    }

    async fn query(&self, request: &Request) -> Result<Response, Error> {
        let query = Query(request.uri.query().unwrap_or_default());
        let path = query.bytes("path").unwrap_or_else(|| b"/".into());
        let at = match query.number("at")? {
            Some(date) => {
                Some(self.client.at_date(Date(date.try_into().unwrap_or(i64::MAX))).await?)
            }
            None => None,
        };
        let client = at.as_ref().unwrap_or(&self.client);
        Ok(match request.uri.path() {
            "/api/overview" => json(&Overview::new(&self.sampler.window().await?)),
            "/api/directory" => {
                let after = query.bytes("after").map(Name::new).transpose().map_err(always)?;
                json(&files::directory(client, &path, after).await?)
            }
            "/api/file" => {
                let from = query.number("from")?.unwrap_or(0);
                json(&spans::file(client, &path, from as usize).await?)
            }
            "/api/top" => json(&Top::of(&self.client, TOP_ROWS).await?),
            "/api/snapshots" => json(&snapshots::list(client).await?),
            _ => say(StatusCode::NOT_FOUND, "there is no such page"),
        })
    }
}

/// The part of an address after the `?`. Its values are bytes, since names need not be text.
struct Query<'a>(&'a str);

impl Query<'_> {
    fn get(&self, key: &str) -> Option<&str> {
        self.0.split('&').find_map(|pair| pair.strip_prefix(key)?.strip_prefix('='))
    }

    fn bytes(&self, key: &str) -> Option<Vec<u8>> {
        Some(percent_decode_str(self.get(key)?).collect())
    }

    fn number(&self, key: &str) -> Result<Option<u64>, Error> {
        self.get(key).map(str::parse).transpose().map_err(|_| always(FsError::Invalid))
    }
}

fn always(no: FsError) -> Error {
    Error::FsError(no, Time::ZERO)
}

fn json(value: &impl Serialize) -> Response {
    let text = serde_json::to_vec(value).expect("every key is a string");
    respond(StatusCode::OK, "application/json", text)
}

fn refuse(error: Error) -> Response {
    let status = match error {
        Error::FsError(FsError::NotFound, _) => StatusCode::NOT_FOUND,
        Error::FsError(..) => StatusCode::BAD_REQUEST,
        Error::Forbidden => StatusCode::FORBIDDEN,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    };
    say(status, error)
}
