//! The options that every client command takes, and the values that several of them parse.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use jiff::{SignedDuration, Timestamp};
use tidewater_client::{Client, ClusterFile, Error, Time};
use tidewater_deploy::Deployment;

use crate::process::Exit;

#[derive(clap::Args)]
#[command(next_help_heading = "Client options")]
pub struct Options {
    /// The cluster file, with the addresses and the credential to use
    #[arg(long, global = true, env = "TIDEWATER_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// The region to talk to [default: the first in the cluster file]
    #[arg(long, global = true, env = "TIDEWATER_REGION", value_name = "NAME")]
    pub region: Option<String>,
    /// How long each call goes on trying
    #[arg(long, global = true, default_value = "30s", value_parser = duration)]
    pub timeout: Duration,
}

impl Options {
    pub fn cluster_path(&self) -> Result<&Path> {
        let missing = || Exit::usage("name a cluster file by --cluster or TIDEWATER_CLUSTER");
        Ok(self.cluster.as_deref().ok_or_else(missing)?)
    }

    pub fn cluster_file(&self) -> Result<ClusterFile> {
        Ok(ClusterFile::load(self.cluster_path()?)?)
    }

    /// The deployment whose cluster file is in use, if it lies beside the cluster's authority.
    pub fn deployment(&self) -> Option<Deployment> {
        Some(Deployment::at(self.cluster.as_ref()?.parent()?)).filter(Deployment::exists)
    }

    /// Connects for a command that only reads.
    pub async fn reader(&self) -> Result<Client> {
        self.connect(|error| error).await
    }

    /// Connects for a command that reads the tree as it was at some time, or else as it is.
    pub async fn reader_at(&self, at: Option<When>) -> Result<Client> {
        let client = self.reader().await?;
        Ok(at.map(|when| client.at(when.time(&client))).unwrap_or(client))
    }

    /// Connects for a command that writes, which is refused if there is no connection.
    pub async fn writer(&self) -> Result<Client> {
        self.connect(Error::before_write).await
    }

    async fn connect(&self, meaning: fn(Error) -> Error) -> Result<Client> {
        let file = self.cluster_file()?;
        let region = &file.region(self.region.as_deref().filter(|name| !name.is_empty()))?.name;
        let client = Client::from_file(&file, Some(region), self.timeout).await;
        client.map_err(meaning).with_context(|| format!("cannot connect to {region}"))
    }
}

/// Parses a duration such as `30s`, `500ms`, `1h 30m` or `7d`.
pub fn duration(text: &str) -> Result<Duration> {
    Ok(signed_duration(text)?.try_into()?)
}

fn signed_duration(text: &str) -> Result<SignedDuration> {
    let span: jiff::Span = text.parse().ok().context("expected a duration such as 30s or 10m")?;
    Ok(span.to_duration(jiff::SpanRelativeTo::days_are_24_hours())?)
}

/// A time as a user gives it: in RFC 3339, or as in `10m ago`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum When {
    At(Timestamp),
    Ago(Duration),
}

impl std::str::FromStr for When {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<When, Self::Err> {
        let when = match text.strip_suffix(" ago") {
            Some(ago) => duration(ago).ok().map(When::Ago),
            None => text.parse().ok().map(When::At),
        };
        when.ok_or("expected a time such as 2027-01-31T12:00:00Z or \"10m ago\"")
    }
}

impl When {
    /// Nanoseconds since 1970. "Ago" counts by the cluster's clock, not by this machine's.
    pub fn since_1970_ns(self, client: &Client) -> i128 {
        match self {
            When::At(at) => at.as_nanosecond(),
            When::Ago(ago) => (client.now() - ago).0.into(),
        }
    }

    fn time(self, client: &Client) -> Time {
        Time(self.since_1970_ns(client).clamp(0, u64::MAX.into()) as u64)
    }
}

#[test]
fn times_and_durations_parse() {
    let at = |seconds| Ok(When::At(Timestamp::from_second(seconds).unwrap()));
    assert_eq!("1970-01-01T01:00:05+01:00".parse(), at(5));
    assert_eq!("10m ago".parse(), Ok(When::Ago(Duration::from_secs(600))));
    assert!("10m".parse::<When>().is_err());
    assert_eq!(duration("1.5s").unwrap(), Duration::from_millis(1500));
    assert_eq!(duration("2d").unwrap(), Duration::from_secs(48 * 3600));
    assert!(duration("-1s").is_err() && duration("soon").is_err());
}
