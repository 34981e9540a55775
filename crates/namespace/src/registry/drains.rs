//! Whether a drain can end.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::registry::Drain;
use tidewater_protocol::volume::Geometry;
use tidewater_protocol::{NodeId, RegionId, VolumeId};

use super::StorageView;
use super::disks::Disk;

impl StorageView<'_> {
    /// Says why the disks that answer now could not take over from those that `call` would drain.
    pub fn check_drain(&self, call: &Drain) -> Result<(), String> {
        let drained = call.disks.iter().filter(|_| call.draining);
        let regions = drained.filter_map(|&id| Some(self.catalog.disk(id)?.region));
        for region in regions.collect::<BTreeSet<_>>() {
            let kept =
                |disk: &Disk| !call.disks.contains(&disk.at.disk) && self.is_in_service(disk.at);
            self.catalog.check_machines(region, kept)?;
            let (kept, left): (Vec<&Disk>, Vec<&Disk>) =
                self.catalog.disks_in(region).partition(|disk| kept(disk));
            // The racks must suffice both if the silent disks stay away and if they return.
            let disks = || self.catalog.disks_in(region);
            let answering = machines(disks().filter(|it| self.is_in_service(it.at)));
            let staying =
                machines(disks().filter(|it| !it.draining && !call.disks.contains(&it.at.disk)));
            self.check_racks(region, &answering, &machines(kept.iter().copied()))?;
            self.check_racks(region, &(&answering | &staying), &staying)?;
            let moved =
                left.iter().map(|disk| self.report(disk).live_bytes()).fold(0, u64::saturating_add);
            let room =
                kept.iter().map(|disk| self.report(disk).room_bytes).fold(0, u64::saturating_add);
            if moved > room {
                return Err(format!("{moved} bytes would have to fit in {room}"));
            }
            self.check_places(region, &kept, &left, &staying)?;
        }
        Ok(())
    }

    /// A drain may not take the racks that the volumes need, if the machines `before` it have them.
    fn check_racks(
        &self,
        region: RegionId,
        before: &BTreeSet<NodeId>,
        after: &BTreeSet<NodeId>,
    ) -> Result<(), String> {
        for geometry in Geometry::ALL.into_iter().rev() {
            if self.catalog.sites(region, geometry) > 0
                && self.racks.suffice(geometry, before.iter().copied())
                && !self.racks.suffice(geometry, after.iter().copied())
            {
                return Err(format!(
                    "{geometry} volumes need {} machines with at most {} in a rack, and would no longer outlast the loss of one",
                    geometry.width(),
                    geometry.parity()
                ));
            }
        }
        Ok(())
    }

    /// Tries out where the places of the disks that are `left` would go. The region's room is not all theirs:
    /// a place can go only to a machine that has no other block of its volume, in a rack that has few enough of them.
    fn check_places(
        &self,
        region: RegionId,
        kept: &[&Disk],
        left: &[&Disk],
        machines: &BTreeSet<NodeId>,
    ) -> Result<(), String> {
        let mut rooms = BTreeMap::<NodeId, u64>::new();
        for disk in kept {
            let room = rooms.entry(disk.at.node).or_default();
            *room = room.saturating_add(self.report(disk).room_bytes);
        }
        let mut rooms: BTreeSet<_> = rooms.into_iter().map(|(node, room)| (room, node)).collect();
        let spreads = Geometry::ALL.map(|it| self.racks.suffice(it, machines.iter().copied()));
        let kept: BTreeSet<_> = kept.iter().map(|disk| disk.at).collect();
        for ((Reverse(geometry), id), places) in self.bytes_of_places(region, left) {
            let disks = self.catalog.site(id, region).into_iter().flat_map(|site| &site.disks);
            let mut taken: Vec<_> =
                disks.filter(|at| kept.contains(at)).map(|at| at.node).collect();
            for bytes in places {
                let fits = |node: NodeId| {
                    let rack = self.racks.of(node);
                    let beside = taken.iter().filter(|&&other| self.racks.of(other) == rack);
                    !taken.contains(&node)
                        && (!spreads[geometry as usize] || beside.count() < geometry.parity())
                };
                let roomiest = rooms.iter().rev().find(|&&(_, node)| fits(node));
                let Some(&(room, node)) = roomiest.filter(|&&(room, _)| room >= bytes.max(1))
                else {
                    return Err(format!(
                        "the blocks of a {geometry} volume must be on different machines, and those that could take them have too little room"
                    ));
                };
                rooms.remove(&(room, node));
                rooms.insert((room - bytes, node));
                taken.push(node);
            }
        }
        Ok(())
    }

    /// About how much `disks` hold of each volume that lists them. The widest come first, since they have
    /// the least choice. Writers pick among the copies, and among the coded volumes, at random.
    fn bytes_of_places(
        &self,
        region: RegionId,
        disks: &[&Disk],
    ) -> BTreeMap<(Reverse<Geometry>, VolumeId), Vec<u64>> {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for disk in disks {
            let volumes = self.catalog.load_of(disk.at.disk).volumes.iter();
            let (copies, coded): (Vec<_>, Vec<_>) = volumes
                .filter_map(|&id| self.catalog.volume(id))
                .filter(|it| it.sites.get(&region).is_some_and(|it| it.disks.contains(&disk.at)))
                .partition(|volume| volume.geometry == Geometry::Copies);
            let report = self.report(disk);
            let coded_bytes = report.live_bytes().saturating_sub(report.copies_bytes);
            for (volumes, bytes) in [(copies, report.copies_bytes), (coded, coded_bytes)] {
                for volume in &volumes {
                    let place = (Reverse(volume.geometry), volume.id);
                    places.entry(place).or_default().push(bytes / volumes.len() as u64);
                }
            }
        }
        places
    }
}

fn machines<'a>(disks: impl Iterator<Item = &'a Disk>) -> BTreeSet<NodeId> {
    disks.map(|disk| disk.at.node).collect()
}
