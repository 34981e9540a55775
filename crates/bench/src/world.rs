//! What the jobs of one process share.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tidewater_client::{self as client, Client, DirId, FsError, Id};

use crate::Plan;
use crate::crew::Hand;
use crate::ledger::{Ledger, Spot};
use crate::pattern::Pattern;
use crate::roaming::Roaming;
use crate::set_up::make_directories;
use crate::shape::Skew;
use crate::tree::Tree;
use crate::workload::{Mix, Op};

pub(crate) struct World {
    pub tree: Arc<Tree>,
    pub pattern: Arc<Pattern>,
    /// Begins the name of all that this process makes, among that of other parts and earlier runs.
    pub tag: String,
    /// The directories that jobs write to: the shared ones, and then each job's own.
    pub directories: Vec<String>,
    pub shared: Skew,
    shared_count: usize,
    own_count: usize,
    pub ledgers: Vec<Mutex<Ledger>>,
    pub roaming: Option<Roaming>,
    /// The ids of the tree's directories, if the mix has lookups.
    pub known_directories: Vec<DirId>,
    pub mix: Mix,
}

impl World {
    pub async fn prepare(
        plan: &Plan,
        hands: &[Hand],
        tree: Arc<Tree>,
        pattern: Arc<Pattern>,
    ) -> client::Result<World> {
        let (workload, client) = (&plan.workload, &hands[0].client);
        let tag = format!("{:08x}", rand::random::<u32>());
        // A missing tree is a mistake of the operator's, not a wrong answer.
        client.sync().await?;
        client.lookup(tree.directory_path(0)).await?;
        for kind in ["shared", "jobs"] {
            make_directories(hands, BTreeSet::from([plan.deep_directory(kind, "")])).await?;
        }
        let shared_count = workload.traffic.shared_directories;
        let own_count = workload.jobs.directories.div_ceil(plan.clients).max(1);
        let shared = (0..shared_count).map(|number| plan.deep_directory("shared", number));
        let own = (0..own_count * hands.len())
            .map(|number| plan.deep_directory("jobs", format_args!("{tag}-{number}")));
        let directories: Vec<_> = shared.chain(own).collect();
        make_directories(hands, directories.iter().cloned().collect()).await?;

        let roaming = match workload.has(Op::MoveDirectory) {
            true => Some(Roaming::prepare(plan, client, &pattern, &tag).await?),
            false => None,
        };
        let to_know = if workload.has(Op::Lookup) { tree.directories() } else { 0 };
        let known = (0..to_know).map(|directory| id_of(client, tree.directory_path(directory)));
        Ok(World {
            known_directories: try_join_all(known).await?,
            shared: Skew::new(shared_count as u64, workload.traffic.zipf),
            ledgers: hands.iter().map(|_| Mutex::default()).collect(),
            mix: Mix::new(&workload.mix),
            tree,
            pattern,
            tag,
            directories,
            shared_count,
            own_count,
            roaming,
        })
    }

    /// Where a job puts the thing that it makes under that serial number: in one of its own directories.
    pub fn own_spot(&self, job: usize, serial: u64) -> Spot {
        let directory = self.shared_count + job * self.own_count + serial as usize % self.own_count;
        Spot { directory, job, serial }
    }

    pub fn path(&self, Spot { directory, job, serial }: Spot) -> String {
        format!("{}/{}-{job}-{serial}", self.directories[directory], self.tag)
    }
}

async fn id_of(client: &Client, directory: String) -> client::Result<DirId> {
    match client.stat(directory).await?.id {
        Id::Directory(id) => Ok(id),
        Id::File(_) => Err(FsError::NotDirectory.into()),
    }
}
