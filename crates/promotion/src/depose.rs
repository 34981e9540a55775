//! Making sure that a lost region's own history has ended, before anybody takes stock of it.

use tidewater_protocol::transition::{Ballot, Conclude, EpochRecord, GetStanding, Resolution};
use tidewater_protocol::{NodeId, RegionId, Time};

use crate::{Operator, Refusal, cut};

/// What a lost region has of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OwnHistory {
    /// Nothing, since its metadata disks are empty.
    Empty,
    /// Its metadata disks are empty, but its marks show that it has had others. Those may only be unmounted.
    Missing,
    /// A tree, in which it confirms no more writes.
    Ended,
    /// A tree that has gone on from this time in an epoch of its own. It cannot rejoin.
    Rival(Time),
}

impl Operator {
    /// Tells `region` of the `record` of an epoch in which it is lost. It returns once that has been stored by every node
    /// that answers, and by most of each replica set. Any other node hears it from the survivors.
    pub async fn depose(
        &mut self,
        region: RegionId,
        record: &EpochRecord,
    ) -> Result<OwnHistory, Refusal> {
        let (nodes, name) =
            (self.map.sets(region).concat(), self.map.region_name(region).to_owned());
        let news = Conclude(Resolution { ballot: Ballot::default(), next: Some(record.clone()) });
        let attempt = async |it: &mut Operator| {
            it.ask(nodes.iter(), &news).await;
            let standings = it.ask(nodes.iter(), &GetStanding(Time::MAX)).await;
            let answers = |node: &NodeId| standings.contains_key(node);
            cut::require_most(&it.map, &[region], answers).map_err(Refusal::NoQuorum)?;
            // A founding voter has logs even on an empty disk, which end where every group begins.
            let mut logs = standings.values().flat_map(|it| it.logs.values());
            if standings.len() == nodes.len() && logs.all(|log| log.last <= (1, 1)) {
                let is_missing = standings.values().any(|it| it.is_behind_its_mark);
                return Ok(if is_missing { OwnHistory::Missing } else { OwnHistory::Empty });
            }
            let theirs = standings.values().filter_map(|it| it.record.as_ref());
            // Moves alone make no rival.
            let theirs = theirs.filter(|it| {
                it.endings.iter().any(|it| !it.lost.is_empty() && !record.endings.contains(it))
            });
            let mut endings = theirs.flat_map(|it| it.endings.iter().zip(&record.endings));
            if let Some((theirs, ours)) = endings.find(|(theirs, ours)| theirs != ours) {
                return Ok(OwnHistory::Rival(theirs.time.min(ours.time)));
            }
            let has_ended = standings.values().all(|it| it.is_deposed);
            has_ended.then_some(OwnHistory::Ended).ok_or_else(|| Refusal::NoQuorum(name.clone()))
        };
        self.insist(attempt).await
    }

    /// Makes sure that the cluster's epoch is later than that of the lost `region`, whose nodes and clients take no other.
    /// It is not if that region made moves which the survivors missed. The primary then hands on to itself.
    pub async fn outrank(&mut self, region: RegionId) -> Result<(), Refusal> {
        let theirs = self.ask(self.map.sets(region).concat().iter(), &GetStanding(Time::MAX)).await;
        while theirs.values().any(|it| it.is_deposed && it.map.epoch >= self.map.epoch) {
            let (primary, epoch) = (self.map.primary, self.map.epoch);
            self.insist(async |it| it.try_move(primary, Some(epoch)).await).await?;
            self.move_primary(primary).await?;
        }
        Ok(())
    }
}
