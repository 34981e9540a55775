//! Whether any client has a file open. Each names its open files to one metadata node of its region, so all are asked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_net::Router;
use tidewater_protocol::codec::Added;
use tidewater_protocol::{FileId, NodeId, NodeKind, call};
use tokio::time::Instant;

use crate::node::Node;

/// By this long after a version's end, the nodes know who has it open: another region lags by a quarter of a second, and a
/// client names its files within half a second. The rest is slack.
pub const OPEN_IS_KNOWN: Duration = Duration::from_millis(1300);

/// By this long after a node has fallen silent, its clients have turned to another. They hang up after 6 s.
const CLIENTS_HAVE_LEFT: Duration = Duration::from_secs(9);

/// By this long after a node has started, the clients that had nobody to tell have told it. They try every 2 s.
const CLIENTS_HAVE_COME: Duration = Duration::from_secs(5);

/// A region whose tide mark is further behind is away, and its clients may have no other node to turn to. A guess.
pub const MAX_LAG: Duration = Duration::from_secs(5);

/// Asks a metadata node which of these files, in order, its clients have open.
#[derive(Serialize, Deserialize)]
struct FindOpen(Vec<FileId>);
call!(FindOpen => OpenHere);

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

/// What the nodes have said of some files.
pub struct Readers {
    /// Those that are known to be open.
    pub open: BTreeSet<FileId>,
    /// Why the others may be open too.
    pub doubt: Option<Doubt>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// A region is away, and the others have answered.
    Region,
    /// A node has just started or fallen silent. That passes within seconds.
    Node,
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    let started = Instant::now();
    router.on(node, move |node: Arc<Node>, _, FindOpen(files)| async move {
        let is_starting = started.elapsed() < CLIENTS_HAVE_COME;
        Ok(OpenHere { files: node.open_files.among(&files), is_starting })
    });
}

pub async fn of(node: &Node, mut files: Vec<FileId>) -> Readers {
    files.sort_unstable();
    let (map, call) = (node.map(), FindOpen(files));
    let nodes: Vec<_> = map.members().filter(|it| it.1.kind == NodeKind::Meta).collect();
    let answers = join_all(nodes.iter().map(|it| node.call_node(*it.0, &call))).await;
    let mut readers = Readers { open: BTreeSet::new(), doubt: None };
    let (marks, mut silences) = (node.marks(), node.quotas.silences.0.lock());
    let earlier = std::mem::take(&mut *silences);
    for ((&id, asked), answer) in nodes.into_iter().zip(answers) {
        let doubt = match answer {
            Ok(OpenHere { files, is_starting }) => {
                readers.open.extend(files);
                is_starting.then_some(Doubt::Node)
            }
            Err(_) if node.now().since(marks[usize::from(asked.region.0)]) > MAX_LAG => {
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
