//! A copy of the registry's table of volumes, kept up to date from [`Changes`].
//!
//! It reads whole volumes until it has caught up, and from then on edits. Every storage node has all volumes, but
//! works with few of them, so the others are kept encoded, in a third of the memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_protocol::registry::{Changes, VolumeChanges, VolumeEdit};
use tidewater_protocol::volume::{Site, Volume};
use tidewater_protocol::{NodeId, RegionId, VolumeId, codec};

/// Every volume, as some version of the registry had it.
pub struct VolumeTable {
    node: NodeId,
    version: u64,
    /// The highest [`Changes::latest`] among replies with whole volumes. Before that version, a volume may be older
    /// than the table's version, because its replica had changed it again.
    is_exact_from: u64,
    encoded: BTreeMap<VolumeId, Box<[u8]>>,
    /// The volumes that involve a disk of this node.
    own: BTreeMap<VolumeId, Arc<Volume>>,
    /// The last [`Changes::term_jump`], and the volumes that have not been read again since it rose.
    term_jump: u64,
    unread: BTreeSet<VolumeId>,
    /// How many volumes were then found to have lost a change.
    setbacks: u64,
}

/// What came of a reply.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Learned {
    /// The replica is behind, or has diverged.
    Nothing,
    /// The replica has more.
    Some,
    /// All that the replica had has been read.
    All,
}

impl VolumeTable {
    /// An empty table, for the storage node `node`.
    pub fn new(node: NodeId) -> VolumeTable {
        let (version, is_exact_from, encoded, own, term_jump, unread, setbacks) =
            Default::default();
        VolumeTable { node, version, is_exact_from, encoded, own, term_jump, unread, setbacks }
    }

    /// The version of the last change that has been read.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Rises whenever the registry is found to have lost a change to a volume.
    pub fn setbacks(&self) -> u64 {
        self.setbacks
    }

    /// One volume.
    pub fn get(&self, id: VolumeId) -> Option<Arc<Volume>> {
        let decoded =
            || codec::decode(self.encoded.get(&id)?).map(Some).expect("it was encoded here");
        self.own.get(&id).cloned().or_else(decoded)
    }

    /// The volumes that involve a disk of this node.
    pub fn own(&self) -> impl Iterator<Item = &Arc<Volume>> {
        self.own.values()
    }

    /// What to ask a replica next.
    pub fn next_call(&self) -> VolumeChanges {
        let takes_edits = self.version >= self.is_exact_from.max(1) && self.unread.is_empty();
        VolumeChanges { after: self.version, takes_edits }
    }

    /// Takes in the reply to [`VolumeTable::next_call`].
    pub fn learn(&mut self, changes: &Changes) -> Learned {
        if changes.term_jump < self.term_jump {
            return Learned::Nothing;
        }
        let has_jumped =
            changes.term_jump > std::mem::replace(&mut self.term_jump, changes.term_jump);
        if has_jumped && self.version > 0 || changes.edits.iter().any(|it| self.edit(it).is_none())
        {
            (self.version, self.is_exact_from) = (0, 0);
            self.unread = self.encoded.keys().copied().collect();
            return Learned::Some;
        }
        for volume in &changes.volumes {
            if self.unread.remove(&volume.id) {
                self.setbacks +=
                    u64::from(self.get(volume.id).is_some_and(|it| has_fallen(&it, volume)));
            }
            self.insert(volume.clone());
            self.is_exact_from = self.is_exact_from.max(changes.latest);
        }
        self.version = changes.version;
        if !changes.is_last() {
            return Learned::Some;
        }
        for lost in std::mem::take(&mut self.unread) {
            self.encoded.remove(&lost);
            self.own.remove(&lost);
            self.setbacks += 1;
        }
        Learned::All
    }

    /// Fails if the edit was made to another history than the table's.
    fn edit(&mut self, edit: &VolumeEdit) -> Option<()> {
        let volume = match *edit {
            VolumeEdit::Opened(id, _) if self.encoded.contains_key(&id) => return None,
            VolumeEdit::Opened(id, geometry) => Volume { id, geometry, sites: BTreeMap::new() },
            VolumeEdit::Site(id, region, ref edit) => {
                let mut volume = Arc::unwrap_or_clone(self.get(id)?);
                volume.sites.insert(region, edit.apply(volume.sites.get(&region))?);
                volume
            }
        };
        self.insert(Arc::new(volume));
        Some(())
    }

    fn insert(&mut self, volume: Arc<Volume>) {
        self.encoded.insert(volume.id, codec::encode(&volume)[..].into());
        if volume.sites.values().flat_map(Site::holders).any(|(_, at)| at.node == self.node) {
            self.own.insert(volume.id, volume);
        } else {
            self.own.remove(&volume.id);
        }
    }
}

/// Whether `new` lacks a change that `old` had.
fn has_fallen(old: &Volume, new: &Volume) -> bool {
    let has_fallen = |(region, old): (&RegionId, &Site)| {
        new.sites.get(region).is_none_or(|site| site != old && site.epoch <= old.epoch)
    };
    old.sites.iter().any(has_fallen)
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::DiskId;
    use tidewater_protocol::registry::SiteEdit;
    use tidewater_protocol::volume::{DiskAt, Epoch, Geometry};

    use super::*;

    const ID: VolumeId = VolumeId(0);

    fn site(epoch: u32, nodes: [u32; 3]) -> Site {
        let disks = nodes.map(|node| DiskAt { node: NodeId(node), disk: DiskId(node.into()) });
        Site { epoch: Epoch(epoch), disks: disks.into(), successors: Vec::new() }
    }

    fn reply(version: u64, latest: u64) -> Changes {
        let (volumes, edits, term_jump, silent) = Default::default();
        Changes { volumes, edits, version, latest, term_jump, silent }
    }

    fn volume(site: Site) -> Arc<Volume> {
        Arc::new(Volume { id: ID, geometry: Geometry::Copies, sites: [(RegionId(0), site)].into() })
    }

    fn edit(old: &Site, new: &Site) -> Vec<Arc<VolumeEdit>> {
        vec![VolumeEdit::Site(ID, RegionId(0), SiteEdit::between(Some(old), new)).into()]
    }

    #[test]
    fn edits_are_not_taken_while_a_replica_may_have_kept_a_volume_for_later() {
        let mut table = VolumeTable::new(NodeId(1));
        assert!(!table.next_call().takes_edits);
        for (version, latest, takes_edits) in [(5, 9, false), (7, 7, false), (9, 9, true)] {
            let volumes = vec![volume(site(1, [1, 2, 3]))];
            table.learn(&Changes { volumes, ..reply(version, latest) });
            assert_eq!(table.next_call(), VolumeChanges { after: version, takes_edits });
        }
    }

    #[test]
    fn an_edit_moves_a_volume_and_one_of_another_history_has_all_read_again() {
        let (mut table, first, second) =
            (VolumeTable::new(NodeId(1)), site(1, [1, 2, 3]), site(2, [4, 2, 3]));
        table.learn(&Changes { volumes: vec![volume(first.clone())], ..reply(2, 2) });
        assert_eq!(table.own().count(), 1);
        assert_eq!(
            table.learn(&Changes { edits: edit(&first, &second), ..reply(3, 3) }),
            Learned::All
        );
        assert_eq!((table.get(ID), table.own().count()), (Some(volume(second.clone())), 0));

        assert_eq!(
            table.learn(&Changes { edits: edit(&first, &second), ..reply(4, 4) }),
            Learned::Some
        );
        assert_eq!(table.next_call(), VolumeChanges { after: 0, takes_edits: false });
        table.learn(&Changes { volumes: vec![volume(first.clone())], ..reply(4, 4) });
        assert_eq!((table.get(ID), table.setbacks()), (Some(volume(first)), 1));
    }
}
