//! The options that every client command takes.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use futures::future::select_ok;
use tidewater_client::{Client, ClusterFile, Error};
use tidewater_deploy::Deployment;
use tokio::time::sleep;

use crate::exit::Exit;
use crate::times::{When, duration};

/// How long the first region has to answer before the others are tried too.
const HEAD_START: Duration = Duration::from_secs(1);

/// How long a command that an outage has ended waits to give back the room of its uploads. A guess: several trips to the primary.
const TIMEOUT_IN_OUTAGE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(next_help_heading = "Client options")]
pub struct Options {
    /// The cluster file, with the addresses and the credential to use
    #[arg(long, global = true, env = "TIDEWATER_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// The region to talk to [default: the first in the cluster file]
    #[arg(long, global = true, env = "TIDEWATER_REGION", value_name = "NAME")]
    region: Option<String>,
    /// How long each call goes on trying
    #[arg(long, global = true, default_value = "30s", value_parser = duration)]
    pub timeout: Duration,
}

impl Options {
    /// The region that was named. An empty `TIDEWATER_REGION` names none.
    pub fn region(&self) -> Option<&str> {
        self.region.as_deref().filter(|name| !name.is_empty())
    }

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

    /// Like [`Options::reader`], but through any region that answers, unless one was named.
    pub async fn reader_anywhere(&self) -> Result<Client> {
        let file = &self.cluster_file()?;

        let others =
            file.regions.iter().skip(1).filter(|_| self.region().is_none()).map(|region| {
                let attempt = async move {
                    sleep(HEAD_START).await;
                    Ok(Client::from_file(file, Some(&region.name), self.timeout).await?)
                };
                attempt.boxed_local()
            });
        Ok(select_ok([self.reader().boxed_local()].into_iter().chain(others)).await?.0)
    }

    /// Connects for a command that reads the tree as it was at some time, or else as it is.
    pub async fn reader_at(&self, at: Option<When>) -> Result<Client> {
        let client = self.reader().await?;
        let Some(when) = at else { return Ok(client) };
        Ok(client.at_date(when.date(client.date())).await?)
    }

    /// Runs a command that may make several changes. After the first, it never says that it made none.
    pub async fn write(&self, command: impl AsyncFnOnce(&Client) -> Result<()>) -> Result<()> {
        let client = self.writer().await?.in_steps();
        let outcome = command(&client).await;
        // After an outage has ended the command, its user is not kept waiting for as long again.
        let failure = outcome.as_ref().err().and_then(|it| it.downcast_ref::<Error>());
        let is_outage = failure.is_some_and(|it| !matches!(it, Error::FsError(..)));
        let timeout = if is_outage { TIMEOUT_IN_OUTAGE } else { self.timeout };
        client.discards().until_sent(timeout.min(self.timeout)).await;
        let outcome = crate::backup::explain_lack_of_room(&client, outcome).await;
        outcome.map_err(|mut failure| {
            let Some(error) = failure.downcast_mut::<Error>() else { return failure };
            let of_step = error.clone();
            *error = client.after_steps(of_step.clone());
            if of_step == *error { failure } else { failure.context("only partly done") }
        })
    }

    /// Connects for a command that writes, which is refused if there is no connection.
    pub async fn writer(&self) -> Result<Client> {
        self.connect(Error::before_write).await
    }

    async fn connect(&self, meaning: fn(Error) -> Error) -> Result<Client> {
        let file = self.cluster_file()?;
        let region = &file.region(self.region())?.name;
        let client = Client::from_file(&file, Some(region), self.timeout).await;
        client.map_err(meaning).with_context(|| format!("cannot connect to {region}"))
    }
}
