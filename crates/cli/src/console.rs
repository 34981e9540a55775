//! `console`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use tidewater_client::Env;
use tidewater_protocol::Role;
use tokio::net::TcpListener;

use crate::exit::Exit;
use crate::options::Options;
use crate::output;
use crate::process::stop_signal;

/// A shorter one might be guessed.
const MIN_TOKEN_LETTERS: usize = 16;

/// Serve the web console until SIGTERM, and print its address
///
/// It needs an admin's credential. Whoever has the token sees the names of all files, but can read
/// and change none. It speaks plain HTTP, so reach it from elsewhere by ssh or a proxy with TLS.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater console --listen 127.0.0.1:8080")]
pub struct Console {
    /// What to bind to
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7070")]
    listen: String,
    /// A file that holds the token [default: a new one, printed as part of the address]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

impl Console {
    pub async fn run(self, options: &Options) -> Result<()> {
        let given = self.given_token()?;
        if options.cluster_file()?.role()? != Role::Admin {
            bail!(Exit::usage("the console needs a cluster file with an admin's credential"));
        }
        let client = options.reader().await?;
        let listener = TcpListener::bind(&self.listen).await;
        let listener = listener.with_context(|| format!("cannot listen at {}", self.listen))?;

        let token = given.clone().unwrap_or_else(|| new_token(client.env()));
        // A token that lasts is kept out of the logs.
        let fragment = if given.is_some() { String::new() } else { format!("#token={token}") };
        let stopped = stop_signal()?;
        output::lines([format!("http://{}/{fragment}", listener.local_addr()?)])?;
        tokio::select! {
            () = tidewater_console::serve(listener, client, &token) => {}
            _ = stopped => {}
        }
        Ok(())
    }

    fn given_token(&self) -> Result<Option<String>, Exit> {
        let Some(path) = &self.token_file else { return Ok(None) };
        let blame = |problem: String| Exit::usage(format!("{}: {problem}", path.display()));
        let text = std::fs::read_to_string(path).map_err(|error| blame(error.to_string()))?;
        let token = text.trim();
        if token.len() < MIN_TOKEN_LETTERS || !token.bytes().all(|it| it.is_ascii_graphic()) {
            let rule = format!("a token has {MIN_TOKEN_LETTERS} or more letters, digits or signs");
            return Err(blame(rule));
        }
        Ok(Some(token.into()))
    }
}

/// The real platform's random numbers are fit for secrets.
fn new_token(env: &Env) -> String {
    format!("{:016x}{:016x}", env.random(), env.random())
}
