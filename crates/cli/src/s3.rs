//! `s3`: the gateway, and its access keys.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use jiff::Timestamp;
use serde::Serialize;
use serde_json::json;
use tidewater_client::{Client, User};
use tidewater_protocol::Role;
use tidewater_s3::{Gateway, Keys, Settings, Tls};
use tokio::net::TcpListener;

use crate::exit::Exit;
use crate::options::Options;
use crate::output;
use crate::process::{notify_ready, stop_signal};
use crate::times::duration;

/// Serve the tree to S3 clients, and manage their access keys
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater s3 key create\n  tidewater s3 serve --listen 127.0.0.1:9000"
)]
pub struct S3 {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Serve(Serve),
    /// Create, list and revoke access keys
    #[command(subcommand, after_help = "Example:\n  tidewater s3 key create --json")]
    Key(KeyCommand),
}

#[derive(clap::Subcommand)]
enum KeyCommand {
    Create(Create),
    List(List),
    Revoke(Revoke),
}

impl S3 {
    pub async fn run(self, options: &Options) -> Result<()> {
        match self.command {
            Command::Serve(command) => command.run(options).await,
            Command::Key(KeyCommand::Create(command)) => command.run(options).await,
            Command::Key(KeyCommand::List(command)) => command.run(options).await,
            Command::Key(KeyCommand::Revoke(command)) => command.run(options).await,
        }
    }
}

/// Serve S3 until SIGTERM, and print the endpoint
///
/// A bucket is a directory in /. The gateway needs a host's or an admin's credential, and runs each
/// request with the rights of its key. It keeps nothing, so run any number, in any region.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater s3 serve --listen 0.0.0.0:9000 --tls-cert cert.pem --tls-key key.pem"
)]
struct Serve {
    /// What to bind to
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9000")]
    listen: String,
    /// Speak HTTPS with this chain of certificates, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// The permissions that new objects and directories do not get, in octal [default: this process's umask]
    #[arg(long, value_name = "BITS", value_parser = umask)]
    umask: Option<u16>,
    /// Remove a multipart upload that has had no new part for this long
    #[arg(long, value_name = "TIME", default_value = "7d", value_parser = duration)]
    abandon_uploads_after: Duration,
}

fn umask(text: &str) -> Result<u16, &'static str> {
    u16::from_str_radix(text, 8).ok().filter(|&bits| bits <= 0o77).ok_or("a umask is 000 to 077")
}

impl Serve {
    async fn run(self, options: &Options) -> Result<()> {
        let cluster = options.cluster_file()?;
        if !matches!(cluster.role()?, Role::Admin | Role::Host) {
            bail!(Exit::usage(
                "the gateway needs a cluster file with a host's or an admin's credential"
            ));
        }
        if self.abandon_uploads_after < Duration::from_secs(1) {
            bail!(Exit::usage("--abandon-uploads-after must be at least 1s"));
        }
        let tls = self.tls_cert.zip(self.tls_key).map(|(cert, key)| Tls::load(&cert, &key));
        let tls = tls.transpose().map_err(|error| Exit::usage(format!("{error:#}")))?;
        let scheme = if tls.is_some() { "https" } else { "http" };
        let umask = self.umask.unwrap_or_else(tidewater_client::umask);
        let settings = Settings { umask, abandon_after: self.abandon_uploads_after, tls };
        let gateway = Gateway::new(&options.reader().await?, cluster, settings).await;
        let gateway = gateway.context("cannot prepare /.s3")?;
        let listener = TcpListener::bind(&self.listen).await;
        let listener = listener.with_context(|| format!("cannot listen at {}", self.listen))?;

        let stopped = stop_signal()?;
        output::lines([format!("{scheme}://{}", listener.local_addr()?)])?;
        notify_ready();
        tokio::select! {
            () = gateway.serve(listener) => {}
            _ = stopped => {}
        }
        Ok(())
    }
}

/// An admin manages everybody's keys, and anybody else their own.
fn keys(client: &Client, options: &Options) -> Result<Keys> {
    let cluster = options.cluster_file()?;
    let user = if cluster.role()? == Role::Admin { User::ROOT } else { client.user().clone() };
    Ok(Keys::new(&client.as_user(user), cluster))
}

/// Make an access key, and print it with its secret
///
/// The key ends when it is revoked, or when the credential that made it expires or is revoked.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater s3 key create --user 1000:100 --json")]
struct Create {
    /// Whose rights it has. Only an admin or root can name another user. A name alone has its groups on this machine, and a number the group of that number [default: the caller]
    #[arg(long, value_name = "USER[:GROUP...]", value_parser = crate::accounts::user)]
    user: Option<User>,
    /// Let it change nothing
    #[arg(long)]
    read_only: bool,
    /// Print {"access_key", "secret_key"}
    #[arg(long)]
    json: bool,
}

impl Create {
    async fn run(self, options: &Options) -> Result<()> {
        let client = options.writer().await?;
        let user = self.user.unwrap_or_else(|| client.user().clone());
        let key = keys(&client, options)?.create(user, self.read_only).await?;
        if self.json {
            return output::json(
                &json!({"access_key": key.access_key, "secret_key": key.secret_key}),
            );
        }
        output::lines([
            format!("AWS_ACCESS_KEY_ID={}", key.access_key),
            format!("AWS_SECRET_ACCESS_KEY={}", key.secret_key),
        ])
    }
}

/// List your valid access keys, or as an admin everybody's, without their secrets
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater s3 key list")]
struct List {
    /// Print [{"access_key", "uid", "gid", "groups", "read_only", "created"}]
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Listed {
    access_key: String,
    #[serde(flatten)]
    user: User,
    read_only: bool,
    created: Timestamp,
}

impl List {
    async fn run(self, options: &Options) -> Result<()> {
        let all =
            keys(&options.reader().await?, options)?.list().await?.into_iter().map(|key| Listed {
                access_key: key.access_key,
                user: key.user,
                read_only: key.read_only,
                created: Timestamp::from_second(key.created as i64).unwrap_or_default(),
            });
        if self.json {
            return output::json(&all.collect::<Vec<_>>());
        }
        let rows = all.map(|Listed { access_key, user, read_only, created }| {
            let rights = if read_only { Role::ReadOnly(user) } else { Role::User(user) };
            [access_key, rights.to_string(), created.to_string()]
        });
        output::table(["ACCESS KEY", "RIGHTS", "CREATED"], rows)
    }
}

/// End an access key for good, and with it the URLs that it has presigned
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater s3 key revoke TW5F0C93A1D2E4B677AB")]
struct Revoke {
    /// The key
    access_key: String,
}

impl Revoke {
    async fn run(self, options: &Options) -> Result<()> {
        let keys = keys(&options.writer().await?, options)?;
        keys.revoke(&self.access_key)
            .await
            .with_context(|| format!("cannot revoke {}", self.access_key))
    }
}
