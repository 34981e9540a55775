//! Linearizable reads in one round trip, with no clock.
//!
//! A replica in the primary normally asks a majority of the voters before it answers, which is a second
//! round trip. Here the client asks them itself, at the same moment as it sends a [tentative](When::Tentative)
//! read to one of them. The answer stands if a majority have applied all that is in their logs, and
//! nothing that is later than the answer: a write that ended before the call is in one of those logs.
//! Otherwise, as when a write is in flight on the shard, the read is made again in the usual way.
//!
//! These are the quorum reads of Charapko and others (HotStorage 2019). See journal/quorum-reads.md.

use futures::future::try_join_all;
use tidewater_protocol::by_path::{ByPath, PathRead};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::read::{
    GetReadVote, List, ListRemoved, Locate, Lookup, ReadVote, StatDir, When,
};
use tidewater_protocol::{Call, DirId, Failure, NodeId, RegionId, ShardId, Time};

use crate::Result;
use crate::attempt::Target;
use crate::retry::{Purpose, Retry};
use crate::walk::Walk;

/// A read of one shard.
pub(crate) trait ShardRead: Call + Clone {
    fn when(&mut self) -> &mut When;

    /// The directory that was read and its shard's time, unless the reply says nothing of any shard.
    fn source_of(&self, reply: &Self::Reply) -> Option<(DirId, Time)>;
}

macro_rules! shard_reads {
    ($($call:ty),*) => {$(
        impl ShardRead for $call {
            fn when(&mut self) -> &mut When {
                &mut self.scope.when
            }

            fn source_of(&self, reply: &Self::Reply) -> Option<(DirId, Time)> {
                Some((self.scope.dir.id, reply.time))
            }
        }
    )*};
}
shard_reads!(Lookup, Locate, StatDir, List, ListRemoved);

impl<R: PathRead> ShardRead for ByPath<R> {
    fn when(&mut self) -> &mut When {
        &mut self.read.scope_mut().when
    }

    fn source_of(&self, reply: &Self::Reply) -> Option<(DirId, Time)> {
        let dir = reply.dirs.value.last().copied().unwrap_or(DirId::ROOT);
        reply.answer.as_ref().map(|answer| (dir, answer.time))
    }
}

impl Walk<'_> {
    /// Sends a read to a replica of `shard`.
    pub async fn read_shard<C: ShardRead>(&self, shard: ShardId, call: &C) -> Result<C::Reply> {
        if self.client.reads_by_quorum
            && self.client.region() == RegionId::PRIMARY
            && let Some(reply) = Box::pin(self.try_quorum_read(shard, call.clone())).await
        {
            return Ok(reply);
        }
        self.send(shard.into(), call).await
    }

    async fn try_quorum_read<C: ShardRead>(&self, shard: ShardId, mut call: C) -> Option<C::Reply> {
        let When::Latest { seen } = *call.when() else { return None };
        *call.when() = When::Tentative { seen };
        let retry = self.client.retry(Purpose::Read, self.deadline);
        let quorum =
            self.client.shared.routing.quorum(self.client.peers(), shard.into(), &retry)?;
        let ask = GetReadVote(shard);
        let votes = try_join_all(quorum.iter().map(|voter| self.ask_voter(&retry, voter, &ask)));
        let (reply, votes) =
            tokio::try_join!(self.ask_voter(&retry, &quorum[0], &call), votes).ok()?;
        let votes = Vec::from_iter(quorum.iter().map(|voter| voter.node).zip(votes));
        // For a read by path `shard` is a guess, and its votes say nothing of any other.
        let is_confirmed = |(dir, time)| {
            self.client.shared.routing.shards.of(dir) == shard && confirm(&votes, time)
                || planted::is(Bug::TrustTentativeRead)
        };
        call.source_of(&reply).is_none_or(is_confirmed).then_some(reply)
    }

    /// A voter that fails becomes a suspect, and is in no quorum until it has answered a probe.
    async fn ask_voter<C: Call>(
        &self,
        retry: &Retry<'_>,
        voter: &Target,
        call: &C,
    ) -> Result<C::Reply, Failure> {
        self.client.count_request();
        let answer = retry.attempt(voter, call).await;
        if answer.is_err() {
            retry.attempts.detector.lock().handle_failure(voter.node, tokio::time::Instant::now());
        }
        answer
    }
}

/// Whether the `votes` show that a state at `time` has all that was committed before they were asked for.
///
/// The client's map may be old, so the votes themselves say who the voters are. Had those changed since,
/// one of this majority would hold the entry that changed them, and would give no vote or another one.
fn confirm(votes: &[(NodeId, Option<ReadVote>)], time: Time) -> bool {
    let Some((_, Some(first))) = votes.first() else { return false };
    let upholds = |(node, vote): &&(NodeId, Option<ReadVote>)| {
        let is_alike = |it: &ReadVote| it.members_index == first.members_index && it.time <= time;
        first.voters.contains(node) && vote.as_ref().is_some_and(is_alike)
    };
    votes.iter().filter(upholds).count() > first.voters.len() / 2
}

#[test]
fn an_answer_stands_only_if_most_of_the_same_voters_have_nothing_later() {
    let vote = |node, members_index, time| {
        let voters = [1, 2, 3].map(NodeId).into();
        (NodeId(node), Some(ReadVote { time: Time(time), members_index, voters }))
    };
    let stands_with = |other| confirm(&[vote(1, 7, 10), other], Time(10));
    assert!(stands_with(vote(2, 7, 10)) && stands_with(vote(3, 7, 9)));
    for other in [vote(2, 7, 11), vote(2, 8, 10), vote(4, 7, 10), (NodeId(2), None)] {
        assert!(!stands_with(other.clone()), "{other:?}");
    }
}
