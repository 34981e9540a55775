//! The real client on a machine of its own, with every call recorded.

use std::time::Duration;

use tidewater_client::{Client, Settings};
use tidewater_net::Env;
use tidewater_protocol::{DirId, NodeKind, RegionId, Role, ShardId, User};

use super::{Cluster, TIMEOUT};
use crate::check::Violation;
use crate::drive::perform;
use crate::history::{Answer, Kind, Listing, Op, Outcome, Record};
use crate::sim::{ABOVE_IT_ALL, Machine};

/// One client. It makes one call at a time.
pub struct Caller<'a> {
    /// Its machine, which can be paused and cut off like any other.
    pub machine: Machine,
    /// What is done through this directly is not recorded, so it must change nothing.
    pub client: Client,
    cluster: &'a Cluster,
    env: Env,
    number: u32,
}

impl Cluster {
    /// Starts a new client in `region`.
    pub async fn caller(&self, region: RegionId) -> Result<Caller<'_>, Violation> {
        self.caller_as(region, Role::Host).await
    }

    /// The same, with a credential for `role`.
    pub async fn caller_as(&self, region: RegionId, role: Role) -> Result<Caller<'_>, Violation> {
        let name = format!("client-{}", self.world.machines().len());
        self.connect(self.world.add_machine(&name, region), region, role).await
    }

    /// Starts an admin's client of the primary, which no trouble on the network reaches.
    pub async fn operator(&self) -> Result<Client, Violation> {
        let name = format!("operator-{}", self.world.machines().len());
        let machine = self.world.add_machine(&name, ABOVE_IT_ALL);
        Ok(self.connect(machine, self.map().primary, Role::Admin).await?.client)
    }

    /// Starts a client on the machine that was added last.
    async fn connect(
        &self,
        machine: Machine,
        region: RegionId,
        role: Role,
    ) -> Result<Caller<'_>, Violation> {
        let (map, number) = (self.map(), self.world.machines().len() as u32 - 1);
        let env = machine.boot(role, drop);
        let settings = Settings {
            region: map.region_name(region).into(),
            addresses: map
                .nodes_in(region, NodeKind::Meta)
                .map(|(_, it)| it.address.clone())
                .collect(),
            user: User::ROOT,
            timeout: TIMEOUT,
        };
        let connected = env.spawn_owned(Client::connect(env.clone(), settings)).await;
        let client = connected.map_err(|error| Violation(format!("{machine} got: {error}")))?;
        Ok(Caller { machine, client, cluster: self, env, number })
    }
}

impl Caller<'_> {
    /// Makes a call for `user`, which gives up after `timeout`.
    pub async fn call_as(&self, user: User, op: Op, timeout: Duration) -> Record {
        let world = &self.cluster.world;
        let (client, asked) = (self.client.as_user(user.clone()).with_timeout(timeout), op.clone());
        let (began, primary) = (world.now(), client.map().primary);
        let outcome = self.env.spawn_owned(async move { perform(&client, &asked).await }).await;
        let outcome = outcome.unwrap_or_else(|| {
            assert!(world.has_delayed(), "{op} was told that an idle cluster is busy");
            Outcome::Refused
        });
        let (client, region, ended) = (self.number, self.machine.region(), world.now());
        let primary = Some(primary).filter(|&it| it == self.client.map().primary);
        let record = Record { client, region, primary, user, op, began, ended, outcome };
        world.note(&record);
        self.cluster.history.lock().push(record.clone());
        record
    }

    /// Makes a call for root, with all the time that a cluster gets.
    pub async fn call(&self, op: impl Into<Op>) -> Record {
        self.call_as(User::ROOT, op.into(), TIMEOUT).await
    }

    /// Makes a call that has to succeed.
    pub async fn must(&self, op: impl Into<Op>) -> Result<Answer, Violation> {
        success(self.call(op).await)
    }

    /// Makes a call that has to succeed, and makes it again for as long as it is refused or deferred.
    pub async fn insist(&self, op: impl Into<Op>) -> Result<Answer, Violation> {
        let op = op.into();
        let is_taken = async || match self.call(op.clone()).await {
            record @ Record { outcome: Outcome::Refused | Outcome::RetryLater, .. } => {
                Err(format!("this is still not served:\n  {record}"))
            }
            record => Ok(record),
        };
        success(self.cluster.world.until(TIMEOUT, is_taken).await?)
    }

    /// Lists the whole tree.
    pub async fn tree(&self) -> Result<Listing, Violation> {
        let Answer::Listing(listing) = self.must("ls -R /").await? else {
            unreachable!("a listing is answered with one");
        };
        Ok(listing)
    }

    /// Lists the whole tree and reads each entry, up to the first call that does not succeed.
    pub(super) async fn first_unreadable(&self) -> Result<Option<Record>, Violation> {
        for (path, stat) in self.tree().await? {
            let is_file = stat.is_some_and(|stat| stat.kind == Kind::File);
            let read = self.call(format!("{} /{path}", if is_file { "get" } else { "stat" })).await;
            if !matches!(read.result(), Some(Ok(_))) {
                return Ok(Some(read));
            }
        }
        Ok(None)
    }

    /// Makes these calls one after the other. All have to succeed.
    pub async fn script(&self, lines: &[&str]) -> Result<(), Violation> {
        for &line in lines {
            self.must(line).await?;
        }
        Ok(())
    }

    /// Makes a directory under one name after another until it lands on `shard`, and then renames it.
    pub async fn mkdir_on(&self, path: &str, shard: ShardId) -> Result<DirId, Violation> {
        let mut made = path.to_owned();
        loop {
            self.must(format!("mkdir {made}")).await?;
            let listing = self.client.list(&made).await;
            let dir = listing.map_err(|error| Violation(error.to_string()))?.dir;
            if self.cluster.map().shards.of(dir) == shard {
                self.must(format!("mv {made} {path}")).await?;
                return Ok(dir);
            }
            self.must(format!("rmdir {made}")).await?;
            made.push('+');
        }
    }
}

fn success(record: Record) -> Result<Answer, Violation> {
    let answer = record.result().cloned().and_then(Result::ok);
    answer.ok_or_else(|| Violation(format!("this should have succeeded:\n  {record}")))
}
