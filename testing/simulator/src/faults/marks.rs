//! Faults that try the durable high-water mark, with and without the operator's trust in it.

use futures::future::{join_all, try_join, try_join_all};
use tidewater_consensus::memory::Image;
use tidewater_protocol::{NodeKind, RegionId};

use super::{Claim, Nemesis, Struck};
use crate::sim::Death;

/// What goes back in time.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Part {
    Data,
    Mark,
    Machine,
}

impl Nemesis<'_> {
    /// Turns trust in marks on or off.
    pub async fn toggle_trust(&self) -> Struck {
        let Ok(mut is_on) = self.trusts_marks.try_write() else { return Ok(()) };
        self.set_trust(!*is_on, &mut is_on).await
    }

    async fn set_trust(&self, wanted: bool, is_on: &mut bool) -> Struck {
        let _members = self.changing_map.lock().await;
        self.cluster.trust_marks(wanted).await?;
        *is_on = wanted;
        self.cluster.until_caught_up().await
    }

    /// Rolls back or empties a part of a voter, at the worst time. The operator keeps the word: trust is off
    /// before a whole machine is restored, though its image may be from when trust was on.
    pub(super) async fn roll_back(&self, part: Part) -> Struck {
        let disks = |claim: &Claim| self.cluster.meta_disks(claim.node.id);
        let mut trust = None;
        if part == Part::Machine {
            let Ok(held) = self.trusts_marks.try_write() else { return Ok(()) };
            trust = Some(held);
        }
        let Some((claim, others)) = self.claim_voter() else { return Ok(()) };
        let image = if self.world.chance(0.8) { disks(&claim).image() } else { Image::default() };
        if let Some(is_on) = trust.as_deref_mut().filter(|is_on| **is_on) {
            self.set_trust(false, is_on).await?;
        }
        let forget = async {
            let Ok(_loss) = self.losses[0].try_acquire() else { return Ok(()) };
            let Ok(_unproven) = self.unproven.try_read() else { return Ok(()) };
            // Those that were left out would get the envelopes that the cut has held up, which give an old disk away.
            for node in &others[..others.len() / 2] {
                if let Some(left_out) = self.claim(node.clone()).filter(|_| self.world.chance(0.7))
                {
                    left_out.node.machine.stop(Death::Kill);
                    left_out.node.start();
                }
            }
            let death = self.world.pick(&[Death::Kill, Death::PowerCut, Death::PowerCut]);
            self.stop_mid_stride(&claim.node.machine, death).await;
            self.world.note(format_args!("{} gets an old {part:?}", claim.node.machine));
            match part {
                Part::Data => disks(&claim).restore(image),
                Part::Mark => disks(&claim).restore_mark(&image),
                Part::Machine => disks(&claim).restore_both(image),
            }
            self.recover(claim).await
        };
        self.at_the_worst_time(&others, forget).await
    }

    /// Cuts the power of the primary's metadata nodes, and one stays down. If marks are trusted, the others
    /// must serve without it.
    pub(super) async fn blackout_with_one_away(&self) -> Struck {
        let Ok(is_trusted) = self.trusts_marks.try_read() else { return Ok(()) };
        let Ok(_members) = self.changing_map.try_lock() else { return Ok(()) };
        let Ok(_gone) = self.unproven.try_write() else { return Ok(()) };
        let Some((away, _)) = self.claim_voter() else { return Ok(()) };
        let nodes = self.cluster.nodes(RegionId::FIRST, NodeKind::Meta);
        let others: Vec<_> = nodes.into_iter().filter_map(|node| self.claim(node)).collect();
        let cuts = others
            .iter()
            .chain([&away])
            .map(|it| self.stop_mid_stride(&it.node.machine, Death::PowerCut));
        join_all(cuts).await;
        self.linger().await;
        let others = try_join_all(others.into_iter().map(|claim| self.recover(claim)));
        if *is_trusted {
            others.await?;
            return self.recover(away).await;
        }
        let late = async {
            self.linger().await;
            self.recover(away).await
        };
        try_join(others, late).await.map(drop)
    }
}
