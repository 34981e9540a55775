//! Having a storage node hear of each write before its client does.
//!
//! What the storage nodes [store](crate::vouch) is up to a second old, so voters that were restored from images could
//! lose their last second unnoticed. This fills the gap from a storage node's memory. A write waits for no disk, and not
//! at all while no storage node answers promptly.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::witness::{BriefWitness, Milestones, Testimony};
use tidewater_protocol::{GroupId, HashMap, HashSet, NodeId, NodeKind};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::node::Node;

/// How long writes wait for a call to a witness. A guess, far above a round trip within a region.
const TIMEOUT: Duration = Duration::from_millis(20);

/// How long a call may take before another node is tried, and the pause once all have failed. Guesses.
const CALL_TIMEOUT: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Witnessing {
    asked: Mutex<Asked>,
    has_news: Notify,
    /// How many of the writes that have asked have had a witness.
    heard: watch::Sender<u64>,
}

#[derive(Default)]
struct Asked {
    writes: u64,
    /// Those that decided the writes of which no call has told yet.
    groups: HashSet<GroupId>,
}

/// In `heard`, this lets all writes pass.
const NOBODY_ANSWERS: u64 = u64::MAX;

impl Witnessing {
    /// Returns once a storage node knows of all that this node has applied of `group`, unless none answers in time.
    pub async fn until_heard(&self, group: GroupId) {
        let number = {
            let asked = &mut *self.asked.lock();
            asked.groups.insert(group);
            asked.writes += 1;
            asked.writes
        };
        self.has_news.notify_one();
        _ = self.heard.subscribe().wait_for(|&heard| heard >= number).await;
    }
}

/// Makes one call at a time, for all the writes that wait. It keeps to a storage node for as long as that is prompt.
pub async fn run(node: Arc<Node>) {
    let Witnessing { asked, has_news, heard } = &node.witnessing;
    let (mut turn, mut failures) = (node.id.0 as usize, 0);
    let (mut map_version, mut witnesses) = (0, Vec::new());
    // They stay here until a witness has heard of them.
    let (mut groups, mut first_try) = (HashSet::default(), None);
    let mut told = Told::default();
    loop {
        has_news.notified().await;
        let number = {
            let asked = &mut *asked.lock();
            groups.extend(asked.groups.drain());
            asked.writes
        };
        if groups.is_empty() {
            continue;
        }
        let map = node.map();
        if std::mem::replace(&mut map_version, map.version) != map.version {
            witnesses = map.nodes_in(node.region, NodeKind::Storage).map(|(id, _)| id).collect();
        }
        let Some(&witness) = witnesses.get(turn % witnesses.len().max(1)) else {
            heard.send_replace(NOBODY_ANSWERS);
            continue;
        };
        let began = *first_try.get_or_insert_with(Instant::now);
        let news = BriefWitness(told.news_for(witness, committed(&node, &groups)));
        let mut call = pin!(node.call_node(witness, &news));
        let (has_heard, is_prompt) = match timeout(TIMEOUT, &mut call).await {
            Ok(reply) => (reply.is_ok(), reply.is_ok()),
            Err(_) => {
                heard.send_replace(NOBODY_ANSWERS);
                (timeout(CALL_TIMEOUT - TIMEOUT, call).await == Ok(Ok(())), false)
            }
        };
        (turn, failures) =
            (turn + usize::from(!is_prompt), if has_heard { 0 } else { failures + 1 });
        if is_prompt {
            told.handle_heard(witness, &news.0);
            heard.send_replace(number);
        }
        if has_heard {
            groups.clear();
            first_try = None;
        } else if failures >= witnesses.len() {
            heard.send_replace(NOBODY_ANSWERS);
            sleep(RETRY_PAUSE).await;
        } else {
            if began.elapsed() >= TIMEOUT {
                heard.send_replace(NOBODY_ANSWERS);
            }
            has_news.notify_one();
        }
    }
}

/// A transaction has entries in the logs of its shards too, and only its driver knows which those are.
fn committed(node: &Node, deciding: &HashSet<GroupId>) -> impl Iterator<Item = (GroupId, Entry)> {
    let has_transaction = deciding.contains(&GroupId::Coordinator);
    let groups = node.shards.groups().filter(move |it| has_transaction || deciding.contains(it));
    groups.filter_map(|group| Some((group, node.host.committed_in(group)?)))
}

/// A term and an index.
type Entry = (u64, u64);

/// What the witness has been told in an unbroken series of calls. Under load a transaction's call comes every few
/// milliseconds, and few of the hundreds of groups have moved since the last.
#[derive(Default)]
struct Told {
    /// Who heard the last call, and when. Nothing while a call is under way, so one that fails ends the series.
    last: Option<(NodeId, Instant)>,
    groups: HashMap<GroupId, Entry>,
}

impl Told {
    fn news_for(
        &mut self,
        witness: NodeId,
        committed: impl Iterator<Item = (GroupId, Entry)>,
    ) -> Testimony {
        // After a longer gap the witness may have restarted, with no call failing.
        if !self.last.take().is_some_and(|(node, at)| node == witness && at.elapsed() < TIMEOUT) {
            self.groups.clear();
        }
        let news = committed.filter(|(group, entry)| self.groups.get(group) != Some(entry));
        let news = news.map(|(it, committed)| (it, Milestones { committed, ..Default::default() }));
        Testimony { groups: news.collect(), ..Testimony::default() }
    }

    fn handle_heard(&mut self, witness: NodeId, news: &Testimony) {
        self.last = Some((witness, Instant::now()));
        self.groups.extend(news.groups.iter().map(|(&group, it)| (group, it.committed)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_witness_is_told_everything_again_unless_it_has_just_heard_it() {
    let mut told = Told::default();
    let mut call = async |gap, witness, index, is_heard| {
        tokio::time::advance(gap).await;
        let committed = [(GroupId::Coordinator, (1, index)), (GroupId::Registry, (1, 1))];
        let news = told.news_for(NodeId(witness), committed.into_iter());
        if is_heard {
            told.handle_heard(NodeId(witness), &news);
        }
        news.groups.len()
    };
    assert_eq!(call(Duration::ZERO, 1, 1, true).await, 2);
    assert_eq!(call(Duration::ZERO, 1, 2, true).await, 1);
    assert_eq!(call(Duration::ZERO, 2, 2, true).await, 2, "another witness");
    assert_eq!(call(TIMEOUT, 2, 2, true).await, 2, "it may have restarted");
    assert_eq!(call(Duration::ZERO, 2, 3, false).await, 1);
    assert_eq!(call(Duration::ZERO, 2, 3, true).await, 2, "the last call failed");
}
