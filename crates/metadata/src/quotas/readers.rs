//! Whether any client has a file open. Each names its open files to one metadata node of its region, so all are asked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_net::Router;
use tidewater_protocol::codec::Added;
use tidewater_protocol::{ClusterMap, FileId, NodeId, NodeKind, RpcError, Time, call};
use tokio::time::Instant;

use crate::node::Node;
use crate::routing::MAX_SILENCE;

/// By this long after a version's end, the nodes know who has it open: another region lags by a quarter of a second, and a
/// client names its files within half a second. The rest is slack.
pub const OPEN_IS_KNOWN: Duration = Duration::from_millis(1300);

/// By this long after a node has fallen silent, its clients have turned to another. They hang up after 6 s.
const CLIENTS_HAVE_LEFT: Duration = Duration::from_secs(9);

/// By this long after a node has started, the clients that had nobody to tell have told it. They try every 2 s.
const CLIENTS_HAVE_COME: Duration = Duration::from_secs(5);

/// A region whose tide mark is further behind is away, and its clients may have no other node to turn to. A guess.
pub const MAX_LAG: Duration = Duration::from_secs(5);

/// How many others ask a node that does not answer. A guess, which is the rest of a set of five.
const GO_BETWEENS: usize = 4;

/// Asks a metadata node which of these files, in order, its clients have open.
#[derive(Clone, Serialize, Deserialize)]
struct FindOpen(Vec<FileId>);
call!(FindOpen => OpenHere);

/// Has a node put that question to another, which the caller cannot reach.
#[derive(Serialize, Deserialize)]
struct FindOpenAt(NodeId, FindOpen);
call!(FindOpenAt => OpenHere);

#[derive(Serialize, Deserialize)]
struct OpenHere {
    files: BTreeSet<FileId>,
    /// Whether some clients may have yet to tell it.
    #[serde(default, with = "Added::<5100>")]
    is_starting: bool,
}

/// The nodes that have not answered, each with since when it has been silent in a region that is not away.
#[derive(Default)]
pub struct Silences(Mutex<BTreeMap<NodeId, Instant>>);

impl Silences {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }
}

/// The metadata nodes of the map as it was last seen, and when one last left it.
#[derive(Default)]
pub struct Members(Mutex<(BTreeSet<NodeId>, Option<Instant>)>);

impl Members {
    /// Gives a doubt while the clients of a node that has left may have yet to tell another.
    pub fn note(&self, map: &ClusterMap) -> Option<Doubt> {
        let (known, left) = &mut *self.0.lock();
        let now = map.members().filter(|it| it.1.kind == NodeKind::Meta).map(|it| *it.0).collect();
        if !known.is_subset(&now) {
            *left = Some(Instant::now());
        }
        *known = now;
        left.filter(|it| it.elapsed() < CLIENTS_HAVE_LEFT).map(|_| Doubt::Node)
    }
}

/// What the nodes have said of some files.
pub struct Readers {
    /// Those that are known to be open.
    pub open: BTreeSet<FileId>,
    /// Why the others may be open too.
    pub doubt: Option<Doubt>,
    /// The highest tide mark of the regions that could not be asked because they are away.
    pub away_mark: Time,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// A region is away, and the others have answered.
    Region,
    /// A node has just started, left or fallen silent. That passes within seconds.
    Node,
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    let started = Instant::now();
    router.on(node, move |node: Arc<Node>, _, FindOpen(files)| async move {
        let is_starting = started.elapsed() < CLIENTS_HAVE_COME;
        Ok(OpenHere { files: node.open_files.among(&files), is_starting })
    });
    router
        .on(node, async |node: Arc<Node>, _, FindOpenAt(id, call)| node.call_node(id, &call).await);
}

/// A node that this one cannot reach may still have its clients, so then others of its region ask it.
async fn ask(
    node: &Node,
    map: &ClusterMap,
    id: NodeId,
    call: &FindOpen,
) -> Result<OpenHere, RpcError> {
    if let Ok(answer) = node.call_node(id, call).await {
        return Ok(answer);
    }
    let call = &FindOpenAt(id, call.clone());
    let is_in_touch = |it: &NodeId| {
        node.peer(*it).is_ok_and(|it| it.is_connected() && it.silence() < MAX_SILENCE)
    };
    let neighbours = map.nodes_in(map.nodes[&id].region, NodeKind::Meta).map(|it| it.0);
    let others = neighbours.filter(|it| ![id, node.id].contains(it) && is_in_touch(it));
    let answers = join_all(others.take(GO_BETWEENS).map(|it| node.call_node(it, call))).await;
    answers.into_iter().flatten().next().ok_or(RpcError::Unreachable)
}

pub async fn of(node: &Node, mut files: Vec<FileId>) -> Readers {
    files.sort_unstable();
    let (map, call) = (node.map(), FindOpen(files));
    let nodes: Vec<_> = map.members().filter(|it| it.1.kind == NodeKind::Meta).collect();
    let answers = join_all(nodes.iter().map(|it| ask(node, &map, *it.0, &call))).await;
    let doubt = node.quotas.members.note(&node.map());
    let mut readers = Readers { open: BTreeSet::new(), doubt, away_mark: Time::ZERO };
    let (marks, mut silences) = (node.marks(), node.quotas.silences.0.lock());
    let earlier = std::mem::take(&mut *silences);
    for ((&id, asked), answer) in nodes.into_iter().zip(answers) {
        let mark = marks[usize::from(asked.region.0)];
        let doubt = match answer {
            Ok(OpenHere { files, is_starting }) => {
                readers.open.extend(files);
                is_starting.then_some(Doubt::Node)
            }
            Err(_) if node.now().since(mark) > MAX_LAG => {
                readers.away_mark = readers.away_mark.max(mark);
                Some(Doubt::Region)
            }
            Err(_) => {
                let since = earlier.get(&id).copied().unwrap_or_else(Instant::now);
                silences.insert(id, since);
                (since.elapsed() < CLIENTS_HAVE_LEFT).then_some(Doubt::Node)
            }
        };
        readers.doubt = readers.doubt.max(doubt);
    }
    readers
}
