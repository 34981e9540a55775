//! The metadata server. It runs the state machines of `namespace` on the host of `consensus`, and does
//! all the waiting and talking that they cannot.
//!
//! There is one type, `Node`. Each module adds the handlers and the background tasks of one subject
//! to it, and [`MetadataServer::start`] lists them all.
//!
//! # Reading order
//!
//! 1. `node` and `machine`: how a handler reads a replica, and how it logs a command.
//! 2. `writes`, at their `pace`, unless only the `reserve` is left. One that touches several shards goes on to `transactions`, whose batches `steps`
//!    takes to the shards, at the pace of a `window`. `routing` finds their leaders.
//! 3. `reads`, and `paths` for a client that lacks the directory's id. `fetcher` waits for the
//!    disk, and `detached` for slow scans. `ancestry` checks the directories above one that a user names by its id,
//!    and `hindsight` closes the past of what has been closed since.
//! 4. Other regions read at the `tide` mark, which `seals` keep moving, and send their writes to
//!    the `primary`. `present` finds a time for a snapshot.
//! 5. In the background: `pruning`, which waits for `replication` and `holds`, the `upkeep` of blocks, the
//!    `registry` with its `census`, `racks`, `map` and `stored_map`, `dates`, `founding`, `vouch`, `divergence`, and `reconcile`
//!    with its `pass` and `erased`.
//! 6. For operators: `status`, `data_disk`, `vitals`, `busiest`, `inspect` and `recount`.
//! 7. `snapshots`, `quotas` and `policies`, which have types of their own.
//! 8. `transition` to another primary region, and the `epoch_gate` that keeps epochs apart.
//! 9. The format `levels`, which let servers of two releases work together.
//! 10. An `outlier`, which is much slower than its replica set, gives its work away.

mod absences;
mod ancestry;
mod backup;
mod busiest;
mod census;
mod data_disk;
mod dates;
mod detached;
mod detour;
mod divergence;
mod electorate;
mod epoch_gate;
mod erased;
mod feed;
mod fetcher;
mod founding;
mod gate;
mod hindsight;
mod holds;
mod inspect;
mod layouts;
mod levels;
mod links;
mod machine;
mod map;
mod node;
mod open_files;
mod outlier;
mod outlook;
mod pace;
mod pass;
mod paths;
mod policies;
mod present;
mod primary;
mod primary_lease;
mod pruning;
mod quotas;
mod racks;
mod reads;
mod reconcile;
mod recount;
mod registry;
mod replication;
mod reserve;
mod revocations;
mod rival;
mod routing;
mod seals;
mod shared_question;
mod slices;
mod snapshots;
mod status;
mod steps;
mod stored_map;
mod succession;
mod successors;
mod term_jumps;
mod tide;
mod tokens;
mod transactions;
mod transition;
mod upkeep;
mod uptime;
mod vitals;
mod volume_search;
mod vouch;
mod watches;
mod window;
mod witnessing;
mod writes;

use std::path::PathBuf;
use std::sync::Arc;

use tidewater_consensus::{Disks, Limits};
use tidewater_kv::KvError;
use tidewater_net::{Env, Router, Server, Task, serve_with_port};
use tidewater_protocol::format::TooOld;
use tidewater_protocol::{ClusterMap, NodeId};

use node::Node;

/// The memory for clients' open calls grows with the cache, but is never less than this. One user has half of it, and the longest
/// call that a user may make is charged 40 MiB.
const MIN_CALL_BYTES: usize = 96 << 20;

/// The settings of one metadata node.
#[derive(Debug, Clone)]
pub struct Config {
    /// Which node it is.
    pub node: NodeId,
    /// The address to listen at.
    pub listen: String,
    /// The map that the cluster was founded with or, for a node that joined later, one that has it.
    /// The registry's map takes over as soon as it can be had.
    pub map: ClusterMap,
    /// More addresses of metadata nodes to ask for a map, in case all those in `map` are gone.
    pub contacts: Vec<String>,
    /// Where its disks are, unless they are simulated.
    pub data_dir: Option<PathBuf>,
    /// How much log is kept.
    pub limits: Limits,
}

/// Why a node did not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// Its settings make no sense.
    #[error("{0}")]
    Config(String),
    /// Its release is older than its data.
    #[error(transparent)]
    TooOld(#[from] TooOld),
    /// Its disk failed.
    #[error(transparent)]
    KvError(#[from] KvError),
    /// Its address is taken.
    #[error("cannot listen at {0}: {1}")]
    Listen(String, std::io::Error),
}

/// A running metadata node. Dropping it stops it.
pub struct MetadataServer {
    node: Arc<Node>,
    _server: Server,
    _tasks: Vec<Task>,
}

impl MetadataServer {
    /// Recovers what is on `disks`, and starts to serve.
    pub async fn start(env: &Env, config: Config, disks: Disks) -> Result<Self, StartError> {
        let (store, stored_mark) = (disks.store.clone(), tide::StoredMark::new(&disks));
        let stored_map = stored_map::load(&*store)?;
        let node = Arc::new(Node::start(env, &config, disks).await?);
        node.transition.handle_start(node.now());
        if node.is_primary() {
            let first = node.map();
            let last = stored_map.as_ref().filter(|it| it.epoch == first.epoch);
            node.transition.lease.electorate.follow(last.unwrap_or(&first));
        }

        let inherited = node.inherit_open_files(&*store)?;

        let mut router = Router::new();
        router.hold_at_most(env, MIN_CALL_BYTES.max(config.limits.cache_bytes as usize / 2));
        node.traffic.get_or_init(|| router.traffic());
        router.guard(epoch_gate::EpochGate::new(&node));
        router.announce(node.news.subscribe());
        node.host.routes(&mut router);
        node.levels.routes(&mut router);
        env.revocations().routes(&mut router);
        recount::routes(&node, store.clone(), &mut router);
        for routes in [
            founding::routes,
            dates::routes,
            reads::routes,
            paths::routes,
            ancestry::routes,
            successors::routes,
            present::routes,
            inspect::routes,
            backup::routes,
            primary::routes,
            writes::routes,
            gate::routes,
            layouts::routes,
            slices::routes,
            tokens::routes,
            links::routes,
            steps::routes,
            detour::routes,
            upkeep::routes,
            open_files::routes,
            watches::routes,
            feed::routes,
            holds::routes,
            reserve::routes,
            replication::routes,
            registry::routes,
            racks::routes,
            status::routes,
            vitals::routes,
            outlier::routes,
            busiest::routes,
            vouch::routes,
            transition::routes,
            primary_lease::routes,
        ] {
            routes(&node, &mut router);
        }
        let outlook = outlook::Lookout::new(&node, &mut router);
        let mut tasks = vec![
            env.spawn_owned(outlook.run()),
            env.spawn_owned(present::ask_for_callers(node.clone())),
            env.spawn_owned(outlier::watch(node.clone(), router.traffic())),
            env.spawn_owned(node.clone().follow_registry(stored_map.clone(), config.contacts)),
            env.spawn_owned(node.clone().store_maps(store.clone())),
            env.spawn_owned(node.clone().keep_calendar()),
            env.spawn_owned(census::count_ticks(node.clone())),
            env.spawn_owned(census::summon_the_silent(node.clone())),
            env.spawn_owned(node.clone().pin_for_the_quiet()),
            env.spawn_owned(node.clone().store_open_files(store.clone(), inherited)),
            env.spawn_owned(node.clone().drop_superseded_lists()),
            env.spawn_owned(watches::wake_watchers(node.clone())),
            env.spawn_owned(reads::IndexFiller::run(node.clone())),
            env.spawn_owned(holds::report(node.clone())),
            env.spawn_owned(revocations::spread(node.clone())),
            env.spawn_owned(tokens::gossip(node.clone())),
        ];
        if let Some(directory) = config.data_dir {
            tasks.push(env.spawn_owned(node.clone().watch_data_disk(directory)));
            tasks.push(env.spawn_owned(node.clone().scrub_store(store.clone())));
        }
        tasks.extend(snapshots::start(&node, &mut router, config.limits.cache_bytes / 8));
        tasks.extend(quotas::start(&node, &mut router));
        tasks.extend(policies::start(&node, &mut router));
        if node.is_primary() {
            seals::routes(&node, &mut router);
            succession::routes(&node, &mut router);
            term_jumps::routes(&node, &mut router);
            reconcile::routes(&node, &mut router);
            tasks.push(env.spawn_owned(reserve::keep(node.clone(), store.clone())));
            tasks.push(env.spawn_owned(node.clone().found_if_new()));
            tasks.push(env.spawn_owned(primary_lease::keep(node.clone())));
            tasks.push(env.spawn_owned(electorate::announce_retirements(node.clone())));
            tasks.push(env.spawn_owned(rival::watch(node.clone())));
            tasks.push(env.spawn_owned(vouch::KnownCommits::ask(node.clone(), stored_map)));
            tasks.push(env.spawn_owned(witnessing::run(node.clone())));
            tasks.push(env.spawn_owned(vouch::inform_storage_nodes(node.clone())));
            tasks.push(env.spawn_owned(node.clone().follow_term_jumps(store)));
            tasks.push(env.spawn_owned(node.clone().seal()));
            tasks.push(env.spawn_owned(node.clone().ask_for_seals()));
            tasks.push(env.spawn_owned(node.clone().coordinate()));
            tasks.push(env.spawn_owned(node.clone().report_term_jumps()));
            tasks.push(env.spawn_owned(node.clone().ask_for_passes()));
            tasks.push(env.spawn_owned(node.clone().run_passes()));
            tasks.push(env.spawn_owned(node.clone().count_uptime()));
            tasks.push(env.spawn_owned(node.clone().age_leases()));
            tasks.push(env.spawn_owned(node.clone().prune()));
            tasks.push(env.spawn_owned(node.clone().plan_volumes()));
        } else {
            tide::routes(&node, &mut router);
            tasks.push(env.spawn_owned(node.clone().follow_tide(stored_mark.clone())));
            tasks.push(env.spawn_owned(node.clone().poll_marks()));
            tasks.push(env.spawn_owned(node.clone().dispel_doubt()));
            tasks.push(env.spawn_owned(node.clone().hear_witnesses_of_tide()));
            tasks.push(env.spawn_owned(node.clone().sync_tide(stored_mark)));
            tasks.push(env.spawn_owned(node.clone().report_to_primary()));
        }
        let server = serve_with_port(env, &config.listen, router, || reads::PortReads::new(&node));
        let server = server.map_err(|error| StartError::Listen(config.listen, error))?;
        Ok(MetadataServer { node, _server: server, _tasks: tasks })
    }

    /// Does what [`Bootstrap`](tidewater_protocol::node::Bootstrap) does.
    pub fn allow_bootstrap(&self) {
        self.node.may_bootstrap.send_replace(true);
    }

    /// Gives away this node's leaderships, so that stopping it keeps nobody waiting.
    pub async fn hand_over(&self) {
        self.node.host.hand_over().await;
    }

    /// Waits until the primary region has changed. The process must then start again, from the same disks.
    pub async fn outdated(&self) {
        self.node.transition.is_over.wait().await;
    }

    /// Why the node has [failed](MetadataServer::failed), if that is for a level that its release does not know.
    pub fn too_old(&self) -> Option<TooOld> {
        self.node.levels.too_old.get().copied()
    }

    /// Waits until the node cannot go on, as when its disk fails it. The process should then end.
    pub async fn failed(&self) -> KvError {
        self.node.failed().await
    }
}

#[cfg(test)]
tidewater_formats::test!();
