//! Faults of the metadata nodes' disks.

use futures::future::join;
use tidewater_consensus::memory::{Image, MemoryDisks};
use tidewater_protocol::{GroupId, NodeKind};
use tokio::time::sleep;

use super::processes::LAST_MOMENTS;
use super::{Claim, Nemesis, Struck};
use crate::cluster::Node;
use crate::sim::{Death, Route, Side, Trouble};

impl Nemesis<'_> {
    /// Makes a disk take up to two seconds for each sync.
    pub(super) async fn slow_disk(&self) {
        let machine = self.victim().await.machine;
        self.world.note_delay();
        machine.set_disk_latency(1..=self.world.pick(&[30, 300, 2_000]));
        self.linger().await;
        machine.set_disk_latency(self.cluster.shape.disk_latency_ms.clone());
    }

    /// Fails every write. The server may stop, and is started again when there is room.
    pub(super) async fn full_disk(&self) -> Struck {
        let Some(claim) = self.claim_meta(self.victim().await) else { return Ok(()) };
        let Ok(_unproven) = self.unproven.try_read() else { return Ok(()) };
        let (node, disks) = (&claim.node, self.cluster.meta_disks(claim.node.id));
        self.world.note(format_args!("{}'s disk is full", node.machine));
        node.allow_giving_up(true);
        disks.set_full(true);
        self.linger().await;
        node.machine.stop(Death::Kill);
        disks.set_full(false);
        node.allow_giving_up(false);
        self.recover(claim).await
    }

    /// Brings a node back with its disk as it was a while ago.
    pub(super) async fn old_disk(&self) -> Struck {
        let Some(claim) = self.claim_meta(self.victim().await) else { return Ok(()) };
        let image = self.cluster.meta_disks(claim.node.id).image();
        self.linger().await;
        self.swap_disk(claim, image, "old").await
    }

    /// Brings a voter back with an old disk, when it is one of few that have the latest writes.
    pub(super) async fn old_disk_at_the_worst_time(&self) -> Struck {
        let Some((claim, others)) = self.claim_voter() else { return Ok(()) };
        let image = self.cluster.meta_disks(claim.node.id).image();
        self.at_the_worst_time(&others, self.swap_disk(claim, image, "old")).await
    }

    /// A voter of the coordinator, and the other voters.
    pub(super) fn claim_voter(&self) -> Option<(Claim<'_>, Vec<Node>)> {
        let mut voters = self.cluster.voters(GroupId::Coordinator);
        let first = self.world.draw(0..voters.len());
        voters.rotate_left(first);
        Some((self.claim(voters.remove(0))?, voters))
    }

    /// A bare majority commits for a while. Then one of them comes to `forget` that, just as the rest of them
    /// are cut off. Chance alone would hardly ever line this up. `voters` are all but that one.
    pub(super) async fn at_the_worst_time(
        &self,
        voters: &[Node],
        forget: impl Future<Output = Struck>,
    ) -> Struck {
        let (left_out, holders) = voters.split_at(voters.len() / 2);
        let cut_off = |nodes: &[Node]| {
            let side = Side::of(nodes.iter().map(|node| &node.machine));
            self.world.afflict(Route::around(side), Trouble::Cut)
        };
        let first_cut = cut_off(left_out);
        self.linger().await;
        let second_cut = cut_off(holders);
        let healing = async {
            sleep(LAST_MOMENTS).await;
            self.world.mend(first_cut);
            sleep(self.world.draw_ms(1_000..6_000)).await;
            self.world.mend(second_cut);
        };
        join(forget, healing).await.0
    }

    /// Brings a node back with nothing.
    pub(super) async fn empty_disk(&self) -> Struck {
        let Some(claim) = self.claim_meta(self.victim().await) else { return Ok(()) };
        self.swap_disk(claim, Image::default(), "empty").await
    }

    /// The durable mark goes back too. A killed process leaves its volatile mark behind, and a power cut does not.
    async fn swap_disk(&self, claim: Claim<'_>, image: Image, age: &str) -> Struck {
        let machine = &claim.node.machine;
        let Ok(_loss) = self.losses[usize::from(machine.region().0)].try_acquire() else {
            return Ok(());
        };
        let Ok(_unproven) = self.unproven.try_read() else { return Ok(()) };
        self.stop_mid_stride(machine, self.any_death()).await;
        let whole = ("disk", MemoryDisks::restore as fn(&MemoryDisks, Image));
        let parts = [
            whole,
            whole,
            ("log", MemoryDisks::restore_log),
            ("store", MemoryDisks::restore_store),
        ];
        let (part, restore) = self.world.pick(&parts);
        self.world.note(format_args!("{machine} gets an {age} {part}"));
        let disks = self.cluster.meta_disks(claim.node.id);
        // To trust marks is to promise that a log and its mark never go back together.
        let is_trusted = self.trusts_marks.try_read().is_ok_and(|is_on| *is_on);
        if !(is_trusted && age == "old" && part != "store") {
            disks.restore_mark(&image);
        }
        restore(&disks, image);
        self.linger().await;
        self.recover(claim).await
    }

    pub(super) fn claim_meta(&self, node: Node) -> Option<Claim<'_>> {
        let is_meta = self.cluster.map().nodes.get(&node.id)?.kind == NodeKind::Meta;
        self.claim(is_meta.then_some(node)?)
    }
}
