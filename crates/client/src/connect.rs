//! Finding the cluster, and keeping the map and the clock fresh without a background task.

use std::pin::pin;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::future::{Either, join_all, select, try_join_all};
use futures::{FutureExt, TryFutureExt};
use tidewater_net::{ClusterFile, Env, Peer, Peers, highest_of_majority};
use tidewater_protocol::node::{FindMetadata, GetSetMark, Hello, Welcome};
use tidewater_protocol::{
    ClientId, ClusterMap, GroupId, Method, NodeKind, Role, Time, User, codec,
};
use tokio::time::{Instant, timeout};

use crate::client::Shared;
use crate::clock::{Clock, Reading};
use crate::contents::Contents;
use crate::detector::{Detector, FIRST_LOOK, SILENCE_LIMIT};
use crate::outlook::Posted;
use crate::retry::{FIRST_TIMEOUT, Purpose, deadline_after};
use crate::routing::Routing;
use crate::seeds::{first_welcome, sleep_awake};
use crate::spread::Spread;
use crate::{Client, Error, Result};

/// With a reading of the clock this old, a write waits for a new one.
const READING_EXPIRES: Duration = Duration::from_secs(120);

/// Enough to connect to a node on another continent and ask it.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(3);

/// What a client needs to know besides its [`Env`].
#[derive(Debug, Clone)]
pub struct Settings {
    /// The name of its region.
    pub region: String,
    /// The addresses of some of that region's metadata nodes.
    pub addresses: Vec<String>,
    /// The user that it acts for.
    pub user: User,
    /// How long a call goes on trying.
    pub timeout: Duration,
}

impl Settings {
    /// The settings for `region`, or for the file's first. The user is the credential's, or if that
    /// speaks for anyone, this process's own.
    pub fn new(file: &ClusterFile, region: Option<&str>, timeout: Duration) -> Result<Settings> {
        let region = file.region(region)?;
        let user = match file.role()? {
            Role::User(user) | Role::ReadOnly(user) => user,
            Role::Meta(_) | Role::Storage(..) | Role::Admin | Role::Host => user_of_process(),
        };
        let addresses = region.metadata.clone();
        Ok(Settings { region: region.name.clone(), addresses, user, timeout })
    }
}

/// The user that this process runs as.
pub fn user_of_process() -> User {
    use rustix::process::{getegid, geteuid, getgroups};
    let groups = getgroups().unwrap_or_default().into_iter().map(|group| group.as_raw()).collect();
    User { uid: geteuid().as_raw(), gid: getegid().as_raw(), groups }
}

impl Client {
    /// Connects to `region`, or to the file's first, from the current tokio runtime.
    pub async fn from_file(
        file: &ClusterFile,
        region: Option<&str>,
        timeout: Duration,
    ) -> Result<Client> {
        Client::connect(Env::real(file)?, Settings::new(file, region, timeout)?).await
    }

    /// Connects a new client, with an identity, connections and caches of its own.
    pub async fn connect(env: Env, settings: Settings) -> Result<Client> {
        let Settings { region, addresses, user, timeout } = settings;
        let deadline = deadline_after(timeout);
        let peers = Peers::new(env.clone());
        let (outlook, connected) = (Arc::<Posted>::default(), Arc::default());
        Client::follow_news(&peers, outlook.clone(), Arc::clone(&connected));
        let affinity = env.random() as u16 as usize;
        let (seed, welcome, reading) =
            first_welcome(&env, &peers, &addresses, affinity, deadline).await?;
        // Among a crowd that is starting, the first reads will be slow too.
        let detector = Detector::new(affinity as u64);
        if reading.heard - reading.asked >= FIRST_LOOK {
            detector.handle_slow_answer(Purpose::Read, reading.asked, reading.heard);
        }
        let shared = Shared {
            id: ClientId(env.random()),
            sequence: 0.into(),
            requests: 0.into(),
            eras: crate::rewind::Eras::new(welcome.term_jump),
            skipped: Default::default(),
            clock: Clock::new(reading),
            routing: Routing::new(welcome, &region, addresses, affinity, env.clone())?,
            spread: Spread::new(),
            detector,
            write_port: Default::default(),
            backoff: Default::default(),
            hedges: Default::default(),
            abandoned: Default::default(),
            all_cut_off: Default::default(),
            paths: Default::default(),
            snapshots: Default::default(),
            pins: Default::default(),
            outlook,
            rooms: Default::default(),
            contents: Contents::new(env.clone(), peers.clone()),
            env,
            peers,
        };
        let client = Client {
            shared: Arc::new(shared),
            user: Arc::new(user),
            plain_names: 0,
            shows_snapshots: true,
            past: None,
            tally: None,
            is_past_named: false,
            hold: None,
            overtakes_reads: false,
            timeout,
        };
        connected.get_or_init(|| Arc::downgrade(&client.shared));
        if !client.is_in_primary() {
            client.see_tide_mark_through(&seed, deadline).await?;
        }
        Ok(client)
    }

    /// From now on this client sees every write that has been answered in its region, to whichever client.
    pub async fn sync_with_region(&self) -> Result<()> {
        match self.must_catch_up() {
            false => Ok(()),
            true => self.see_tide_mark(deadline_after(self.timeout)).await,
        }
    }

    /// Opens the connections and sockets that reads will take, and learns who leads each group, so that no call
    /// has to wait for either.
    pub async fn connect_ahead(&self) -> Result<()> {
        let prepare = async |group| {
            self.greet(group).await?;
            let Shared { routing, peers, detector, .. } = &*self.shared;
            let route =
                routing.choose(peers, detector, Purpose::Read, group, Instant::now(), false);
            route.peer.prepare_datagrams().await;
            Ok::<_, Error>(())
        };
        let map = self.map();
        let one_of_each_set = map.shard_of_each_set(self.region());
        try_join_all(one_of_each_set.map(|shard| prepare(shard.into()))).await?;
        // A standby that is slow to answer goes on being prepared.
        _ = timeout(SILENCE_LIMIT, self.prepare_standbys()).await;
        Ok(())
    }

    /// Gets a ticket from the *standby* of each set that is read by datagram: the second choice, where [hedges](crate::hedge) go.
    fn prepare_standbys(&self) -> impl Future<Output = ()> + use<> {
        let standbys = self.shared.routing.second_choices(self.peers());
        join_all(standbys.into_iter().map(|it| async move { it.prepare_datagrams().await }))
            .map(drop)
    }

    pub(crate) fn prepare_standbys_aside(&self) {
        self.env().spawn(self.prepare_standbys());
    }

    /// Asks a node for the newest map that it has, and for the time.
    pub async fn refresh_map(&self) -> Result<()> {
        self.greet(GroupId::Coordinator).await
    }

    async fn greet(&self, group: GroupId) -> Result<()> {
        let asked = Instant::now();
        let welcome = self.call_replica(group, &self.hello()).await?;
        self.learn(welcome, asked);
        Ok(())
    }

    /// Goes by `map` from now on, if it is newer than the client's.
    pub fn take_map(&self, map: ClusterMap) {
        self.shared.routing.take_map(map);
    }

    /// Nodes announce each new map. That reaches a client that asks nothing because it is idle, and
    /// waits in the socket of one that is stopped, even if those nodes are gone by the time it
    /// wakes.
    ///
    /// A node posts its outlook as soon as a connection opens, so this comes before the client is `connected`.
    fn follow_news(peers: &Peers, posted: Arc<Posted>, connected: Arc<OnceLock<Weak<Shared>>>) {
        peers.on_news(move |news| {
            if news.method == Method::GetOutlook as u8 {
                let outlook = codec::decode_message(&news.message);
                return outlook.into_iter().for_each(|it| posted.post(it));
            }
            let Some(shared) = connected.get().and_then(Weak::upgrade) else { return };
            match codec::decode_message(&news.message) {
                Ok(map) => shared.routing.take_map(map),
                Err(error) => {
                    tracing::error!(%error, "cannot follow the new map; upgrade this program")
                }
            }
        });
    }

    /// Asks the next node in turn for the map and the time, while the caller goes on.
    pub(crate) fn refresh_aside(&self) {
        if self.shared.routing.claim_refresh() {
            self.greet_aside(self.peers().metadata_at(&self.shared.routing.next_informant()));
        }
    }

    /// Looks for a newer map beyond this region's metadata nodes, which may all have been replaced.
    pub(crate) fn search_aside(&self) {
        if self.shared.routing.claim_search() {
            let client = self.clone();
            self.env().spawn(async move {
                tokio::join!(client.search_cluster_file(), client.ask_outsider());
            });
        }
    }

    async fn ask_outsider(&self) {
        let Some(node) = self.shared.routing.outsider() else { return };
        if node.kind == NodeKind::Meta {
            return self.ask_for_map(&node.address).await;
        }
        // A storage node's word is good only for an address. The map must come from a metadata node.
        let told = self.peers().at(&node.address).call_within(SEARCH_TIMEOUT, &FindMetadata).await;
        self.ask_a_stranger(told.unwrap_or_default()).await;
    }

    async fn search_cluster_file(&self) {
        // A file that hangs must not take one thread after another.
        let Ok(_reading) = self.shared.routing.rereading.try_lock() else { return };
        let env = self.env().clone();
        let file = self.env().blocking(move || env.platform().reread_cluster_file()).await;
        let regions = file.into_iter().flat_map(|it| it.regions);
        self.ask_a_stranger(regions.flat_map(|it| it.metadata).collect()).await;
    }

    /// Nodes that are only overloaded must not be dialled once more.
    async fn ask_a_stranger(&self, mut addresses: Vec<String>) {
        let map = self.map();
        addresses.retain(|it| map.nodes.values().all(|node| node.address != *it));
        if !addresses.is_empty() {
            self.ask_for_map(&addresses[self.env().random() as usize % addresses.len()]).await;
        }
    }

    async fn ask_for_map(&self, address: &str) {
        let asked = self.peers().metadata_at(address);
        let welcome = asked.call_within(SEARCH_TIMEOUT, &self.hello()).await;
        welcome.into_iter().flat_map(|it| it.map).for_each(|map| self.take_map(map));
    }

    /// Asks `peer` for the map and the time, while the caller goes on.
    pub(crate) fn greet_aside(&self, peer: Peer) {
        let client = self.clone();
        self.env().spawn(async move {
            let asked = Instant::now();
            let retry = client.retry(Purpose::Read, deadline_after(client.timeout));
            if let Ok(welcome) = retry.attempt(&peer, &client.hello()).await {
                client.learn(welcome, asked);
            }
        });
    }

    /// Cluster time, good enough to date a request or a file by.
    pub(crate) async fn checked_now(&self, deadline: Instant) -> Result<Time> {
        if self.shared.clock.age() >= READING_EXPIRES {
            let left = deadline.saturating_duration_since(Instant::now());
            self.with_timeout(left).refresh_map().await.map_err(Error::before_write)?;
        }
        Ok(self.now())
    }

    /// The last tide mark that a node of this region has told of, when the map was refreshed.
    pub fn tide_mark(&self) -> Time {
        self.shared.clock.tide_mark()
    }

    pub(crate) fn hello(&self) -> Hello {
        Hello { map_version: self.map().version }
    }

    fn learn(&self, welcome: Welcome, asked: Instant) {
        self.shared.clock.set(Reading { node: welcome.clock, asked, heard: Instant::now() });
        self.shared.clock.saw_tide_mark(welcome.mark);
        self.doubt_time(welcome.clock, asked);
        self.hear_of_term_jump(welcome.term_jump);
        self.shared.routing.learn(welcome);
    }

    /// Like [`Client::see_tide_mark`], but `node` asks the others, unless it fails to. That spares their handshakes.
    async fn see_tide_mark_through(&self, node: &Peer, deadline: Instant) -> Result<()> {
        let told = node.call(&GetSetMark(self.region())).map_ok(|it| self.shared.clock.saw(it));
        let mut told = pin!(told.fuse());
        let timer = pin!(sleep_awake(FIRST_TIMEOUT.min((deadline - Instant::now()) / 2)));
        if let Either::Left((Ok(()), _)) = select(&mut told, timer).await {
            return Ok(());
        }
        tokio::select! {
            biased;
            Ok(()) = told => Ok(()),
            seen = self.see_tide_mark(deadline) => seen,
        }
    }

    /// Starts from the highest mark among a majority of one replica set. So a new client sees every
    /// write that was answered in its region before, whichever node it goes on to read from.
    async fn see_tide_mark(&self, deadline: Instant) -> Result<()> {
        let mut retry = self.retry(Purpose::Read, deadline);
        loop {
            let map = self.map();
            let sets = map.sets(self.region());
            let set = &sets[(self.shared.routing.affinity() + retry.failures()) % sets.len()];
            let members = set.iter().map(|node| self.peers().metadata_at(&map.nodes[node].address));
            let (hello, asking) = (&self.hello(), &retry);
            let mark_of = |member| async move { Ok(asking.attempt(&member, hello).await?.mark) };
            let marks = members.map(mark_of).collect();
            match highest_of_majority(marks).await {
                Ok(mark) => {
                    self.shared.clock.saw(mark);
                    return Ok(());
                }
                Err(failure) => retry.recover(failure, sets.len()).await?,
            }
        }
    }
}
