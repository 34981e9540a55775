//! Choosing the numbers of new volumes, so that each has [the geometry of its number](Geometry::of).
//!
//! The catalog has no gaps. So the numbers that are passed over are opened too, and stay without disks until they are wanted.

use imbl::OrdSet;
use tidewater_protocol::VolumeId;
use tidewater_protocol::format::Level;
use tidewater_protocol::volume::Geometry;

use super::{Catalog, CatalogChange, ForgottenVolumes};

/// Below this level a leader of the release before may take over, which would give disks to every number.
pub(super) const GEOMETRY_BY_NUMBER: Level = Level(3);

/// The numbers that one plan may give out.
pub(super) struct Numbers {
    level: Level,
    next: VolumeId,
    unused: [OrdSet<VolumeId>; Geometry::ALL.len()],
}

impl Numbers {
    /// Unused volumes in which blocks have been found are left out, since the same plan places those.
    pub fn new(catalog: &Catalog, level: Level, forgotten: &ForgottenVolumes) -> Numbers {
        let unused = Geometry::ALL.map(|geometry| {
            let mut unused = catalog.unused(geometry).clone();
            forgotten.unused(catalog, geometry).for_each(|id| _ = unused.remove(&id));
            unused
        });
        Numbers { level, next: catalog.next_id(), unused }
    }

    /// A volume of `geometry` that has no site. What opens it is added to `changes`.
    pub fn take(&mut self, geometry: Geometry, changes: &mut Vec<CatalogChange>) -> VolumeId {
        loop {
            if let Some(id) = self.unused[geometry as usize].remove_min() {
                return id;
            }
            let id = self.next;
            let opened = if self.level >= GEOMETRY_BY_NUMBER { Geometry::of(id) } else { geometry };
            changes.push(CatalogChange::Open { id, geometry: opened });
            self.unused[opened as usize].insert(id);
            self.next.0 += 1;
        }
    }
}
