//! `admin credentials`, `revoke` and `renew`.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use jiff::Timestamp;
use serde::Serialize;
use tidewater_deploy::{Deployment, Issued, NodeConfig};
use tidewater_net::{ClusterFile, Peer};
use tidewater_protocol::node::{self, Revocation};
use tidewater_protocol::{Role, RpcError, Serial};
use tokio::time::{sleep, timeout};

use super::{Cluster, POLL_PERIOD};
use crate::exit::Exit;
use crate::output::{self, or_dash};

/// How long a node has to store a revocation, and the registry to put it into the map. Guesses, far above a sync and an election.
const NODE_TIMEOUT: Duration = Duration::from_secs(5);
const MAP_TIMEOUT: Duration = Duration::from_secs(10);

/// List the credentials that were issued from this directory, and all that are revoked
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater --cluster deploy/cluster.toml admin credentials")]
pub struct Credentials {
    /// Print [{"serial", "state", "role", "holder", "issued", "expires"}]. What is unknown is null
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Credential<'a> {
    serial: String,
    state: &'static str,
    role: Option<&'a str>,
    holder: Option<&'a str>,
    issued: Option<Timestamp>,
    expires: Option<Timestamp>,
}

impl Credentials {
    pub async fn run(self, cluster: &Cluster<'_>) -> Result<()> {
        let issued = super::deployment(cluster.options)?.issued()?;
        let revoked = cluster.newest_heard_map().await?.revoked;
        let serials: BTreeSet<_> = issued.keys().chain(&revoked).collect();
        let describe = |serial: &Serial| {
            Credential::new(*serial, issued.get(serial), revoked.contains(serial))
        };
        let mut all: Vec<_> = serials.into_iter().map(describe).collect();
        all.sort_by_key(|credential| credential.issued);
        if self.json {
            return output::json(&all);
        }
        let head = ["SERIAL", "STATE", "ROLE", "HOLDER", "ISSUED", "EXPIRES"];
        output::table(head, all.iter().map(Credential::row))
    }
}

impl Credential<'_> {
    fn new(serial: Serial, record: Option<&Issued>, is_revoked: bool) -> Credential<'_> {
        let expires = record.and_then(|record| record.expires);
        Credential {
            serial: serial.to_string(),
            state: match expires {
                _ if is_revoked => "revoked",
                Some(expires) if expires < Timestamp::now() => "expired",
                _ => "valid",
            },
            role: record.map(|record| record.role.as_str()),
            holder: record.map(|record| record.holder.as_str()),
            issued: record.map(|record| record.issued),
            expires,
        }
    }

    fn row(&self) -> [String; 6] {
        let day = |time: Option<Timestamp>| or_dash(time.map(|time| time.strftime("%F")));
        let (role, holder) = (or_dash(self.role), or_dash(self.holder));
        [self.serial.clone(), self.state.into(), role, holder, day(self.issued), day(self.expires)]
    }
}

/// Revoke credentials for good, and wait until every node that answers has closed their connections
///
/// It needs no primary. In a region that is cut off, run it there too, with --region.
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin revoke alice.toml 5f0c93a1d2e4b677")]
pub struct Revoke {
    /// Each as its cluster file, or as its serial from `admin credentials`
    #[arg(required = true, value_name = "FILE|SERIAL")]
    credentials: Vec<String>,
    /// Take a serial that this directory has no record of, or that a node's file here still holds
    #[arg(long)]
    force: bool,
}

impl Revoke {
    pub async fn run(self, cluster: &Cluster<'_>) -> Result<()> {
        let serials = self.credentials.iter().map(|it| self.serial_of(cluster, it));
        let serials = serials.collect::<Result<BTreeSet<_>>>()?;
        output::lines(revoke(cluster, &serials).await?)
    }

    fn serial_of(&self, cluster: &Cluster<'_>, given: &str) -> Result<Serial> {
        let (own, deployment) = (cluster.options.cluster_file()?, cluster.options.deployment());
        let serial = match given.parse() {
            Ok(serial) => {
                if let Some(deployment) = &deployment
                    && !self.force
                    && !deployment.issued()?.contains_key(&serial)
                {
                    bail!(Exit::no(format!(
                        "{serial} was not issued here; see `admin credentials`, or add --force"
                    )));
                }
                serial
            }
            Err(_) => {
                let of_node =
                    |error| NodeConfig::load(given.as_ref()).map(|it| it.cluster).or(Err(error));
                let file = ClusterFile::load(Path::new(given)).or_else(of_node)?;
                if file.id != own.id {
                    bail!(Exit::no(format!(
                        "{given} is for cluster {}, not for this one",
                        file.id
                    )));
                }
                file.serial()?
            }
        };
        if serial == own.serial()? {
            bail!(Exit::no(format!(
                "{given} is what this command is using; issue another admin credential, and use that"
            )));
        }
        match deployment {
            Some(deployment) if !self.force => {
                refuse_if_in_use(&deployment, serial).map(|()| serial)
            }
            _ => Ok(serial),
        }
    }
}

/// Revokes the credentials of the nodes that have left the cluster. A node whose file is still in the deployment
/// has not left, though the map may lack it.
pub async fn revoke_departed(cluster: &Cluster<'_>) -> Result<()> {
    let Some(deployment) = cluster.options.deployment() else {
        eprintln!(
            "no credential is revoked, since they were not issued here; see `tidewater admin revoke`"
        );
        return Ok(());
    };
    let (map, mut serials) = (cluster.client.map(), BTreeSet::new());
    for (serial, Issued { role, holder, .. }) in deployment.issued()? {
        if let Some(id) = role.parse::<Role>().ok().and_then(|it| it.node())
            && !map.nodes.contains_key(&id)
            && !map.revoked.contains(&serial)
            && deployment.id_of(&holder)? != Some(id)
        {
            serials.insert(serial);
        }
    }
    if !serials.is_empty() {
        let said = revoke(cluster, &serials).await.context("its credentials are not revoked")?;
        said.iter().for_each(|line| eprintln!("{line}"));
    }
    Ok(())
}

/// Returns what to tell the operator.
async fn revoke(cluster: &Cluster<'_>, serials: &BTreeSet<Serial>) -> Result<Vec<String>> {
    let (own, client) = (cluster.options.cluster_file()?, &cluster.client);
    if own.role()? != Role::Admin {
        return Err(tidewater_client::Error::Forbidden.into());
    }
    let mut map = (*client.map()).clone();
    map.revoked.extend(serials);
    map.validate().map_err(Exit::no)?;
    let records = serials.iter().map(|&it| own.revoke(it)).collect::<Result<Vec<_>, _>>()?;
    let (mut unaware, mut silent) = (Vec::new(), Vec::new());
    let handed = map.nodes.iter().map(async |(&id, node)| {
        (node.name.as_str(), hand_over(client.peers().node(id, &node.address), &records).await)
    });
    for (name, refused) in join_all(handed).await {
        match refused {
            Ok(refused) if refused == *serials => {}
            Ok(_) => unaware.push(name),
            Err(_) => silent.push(name),
        }
    }
    if !unaware.is_empty() || silent.len() == map.nodes.len() {
        let names = [unaware, silent].concat().join(", ");
        bail!(Exit::retry_later(format!("these have not taken the revocation: {names}")));
    }
    // The registry changes the map by itself. The next command should start from that map, if this region can have it.
    let is_in_map = async {
        while !serials.is_subset(&client.map().revoked) {
            sleep(POLL_PERIOD / 5).await;
            drop(client.refresh_map().await);
        }
        // Clients learn from the map, whichever node they ask.
        let version = client.map().version;
        while client
            .status()
            .await
            .is_ok_and(|all| all.nodes.values().any(|it| it.map_version < version))
        {
            sleep(POLL_PERIOD / 5).await;
        }
    };
    drop(timeout(MAP_TIMEOUT.min(cluster.options.timeout), is_in_map).await);
    let mut said = vec![match silent.join(", ") {
        names if names.is_empty() => "Revoked, on every node.".into(),
        names => format!(
            "Revoked. These did not answer, and will hear of it when they are back: {names}.\n\
                 If they are only cut off from here, they serve it until then. Run this again where they can be reached."
        ),
    }];
    let Some(deployment) = cluster.options.deployment() else { return Ok(said) };
    let lines = deployment.note_revoked(serials)?;
    let advice = "A client that starts knows only what its cluster file says. In each that was issued before, \
                      add this to `authority`, below the certificate:";
    said.extend(lines.first().map(|_| advice.to_owned()).into_iter().chain(lines));
    Ok(said)
}

/// Returns the serials of `records` that the node has stored, and refuses.
async fn hand_over(node: Peer, records: &[Revocation]) -> Result<BTreeSet<Serial>, RpcError> {
    let mut refused = BTreeSet::new();
    for batch in records.chunks(node::Revoke::MAX_RECORDS) {
        refused.extend(node.call_within(NODE_TIMEOUT, &node::Revoke(batch.into())).await?);
    }
    Ok(refused)
}

fn refuse_if_in_use(deployment: &Deployment, serial: Serial) -> Result<()> {
    for path in deployment.node_configs()? {
        let NodeConfig { name, cluster, .. } = NodeConfig::load(&path)?;
        if cluster.serial()? == serial {
            bail!(Exit::no(format!(
                "that would cut {name} off; run `admin renew {name}` first, or add --force"
            )));
        }
    }
    Ok(())
}

/// Write a new credential into a node's configuration, so that its old one can be revoked
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin renew east-storage-3")]
pub struct Renew {
    /// The node
    node: String,
}

impl Renew {
    pub fn run(self, deployment: &Deployment) -> Result<()> {
        let (old, config) = (deployment.renew(&self.node)?, deployment.node_config(&self.node));
        output::lines([
            format!("Copy {} to the node, and restart it.", config.display()),
            format!("Then run `tidewater admin revoke {old}`."),
        ])
    }
}
