//! Which volumes are on a region's flash.
//!
//! A file's layout never changes, so a file leaves the flash only with its whole volume, which moves as it
//! would off a disk that is drained. Writers fill the volumes that are on flash side by side. When those
//! take too much of it, the largest, which has been there longest, is *demoted* to spinning disks and takes no
//! more files. Its place goes to a new volume, or to a demoted one whose files have mostly been removed.
//!
//! Each region decides for its own sites, by the sizes that heartbeats report.

use std::cmp::Reverse;

use tidewater_protocol::placement::{DiskClass, Placement};
use tidewater_protocol::volume::Geometry;
use tidewater_protocol::{RegionId, VolumeId};

use super::Amendment;
use super::plan::{Plan, places_of};
use super::pool::Pool;

/// The part of the flash that volumes may take, before those of [`Placement::Auto`] are demoted. The rest is for
/// what is written while they move, and for disks that are fuller than others. A guess.
const TARGET_FILL: f64 = 0.75;

/// The same for those of [`Placement::Flash`]. Other regions go on copying files into them, so they too
/// must be able to leave before the disks refuse writes, at 95%.
const MAX_FILL: f64 = 0.9;

/// A demoted volume is used again while it has less than this part of what a volume on flash has on average. Its
/// remaining files come back with it. So the table of volumes grows with what is kept, not with what was written.
const REUSED_BELOW: f64 = 0.25;

/// Even a little flash has this many volumes of each kind, so that a demotion moves only some of it.
const MIN_VOLUMES: usize = 16;

/// A volume that is for flash, in one region.
struct Tiered {
    id: VolumeId,
    kind: Kind,
    class: DiskClass,
    /// What it takes of all its disks, if that has been heard.
    bytes: Option<f64>,
}

type Kind = (Placement, Geometry);

impl Plan<'_> {
    /// Demotes and promotes sites, and opens the volumes that regions then lack.
    pub(super) fn tier(&mut self, pools: &mut [Pool]) {
        let lacking: Vec<_> = pools.iter().map(|pool| self.tier_region(pool)).collect();
        for kind @ (placement, geometry) in self.flash_kinds() {
            let lacks = |region: &Vec<(Kind, usize)>| {
                region.iter().find(|(of, _)| *of == kind).map_or(0, |&(_, count)| count)
            };
            for number in 0..lacking.iter().map(lacks).max().unwrap_or(0) {
                let Some(id) = self.open_volume(placement, geometry) else { return };
                for (pool, region) in pools.iter_mut().zip(&lacking) {
                    if number >= lacks(region) || !self.place(pool, id, geometry, DiskClass::Flash)
                    {
                        self.place(pool, id, geometry, DiskClass::Spinning);
                    }
                }
            }
        }
    }

    fn flash_kinds(&self) -> Vec<Kind> {
        let of = |placement| self.survey.geometries().map(move |geometry| (placement, geometry));
        of(Placement::Auto).chain(of(Placement::Flash)).collect()
    }

    /// Returns how many new volumes of each kind the region wants on its flash.
    fn tier_region(&mut self, pool: &Pool) -> Vec<(Kind, usize)> {
        let mut kinds = self.flash_kinds();
        kinds.retain(|&(_, geometry)| pool.is_tiered(geometry));
        if kinds.is_empty() {
            return Vec::new();
        }
        let (mut on_flash, mut demoted): (Vec<_>, Vec<_>) =
            self.tiered(pool.region).partition(|volume| volume.class == DiskClass::Flash);
        let is_known = on_flash.iter().chain(&demoted).all(|volume| volume.bytes.is_some());
        let (disks, capacity) = pool.flash;
        let part = |volume: &Tiered| volume.bytes.unwrap_or(0.0) / capacity.max(1) as f64;
        let mut fill: f64 = on_flash.iter().map(part).sum();

        let first_to_go = |volume: &Tiered| {
            let (placement, geometry) = volume.kind;
            (placement, geometry == Geometry::Copies, Reverse(volume.bytes.unwrap_or(0.0) as u64))
        };
        on_flash.sort_by_key(first_to_go);
        on_flash.retain(|volume| {
            let limit = if volume.kind.0 == Placement::Auto { TARGET_FILL } else { MAX_FILL };
            let stays = fill <= limit || part(volume) == 0.0;
            if !stays {
                fill -= part(volume);
                self.reclass(pool.region, volume.id, DiskClass::Spinning);
            }
            stays
        });
        if !is_known || fill > TARGET_FILL {
            return Vec::new();
        }

        demoted.sort_by(|a, b| part(a).total_cmp(&part(b)));
        let mut lacking = Vec::new();
        for kind in kinds {
            let wanted = (disks * places_of(kind) / kind.1.width()).max(MIN_VOLUMES);
            let mut count =
                wanted.saturating_sub(on_flash.iter().filter(|it| it.kind == kind).count());
            let is_reused = |it: &&Tiered| {
                it.kind == kind && part(it) < REUSED_BELOW * TARGET_FILL / wanted as f64
            };
            for volume in demoted.iter().filter(is_reused).take(count) {
                count -= 1;
                // With room for it twice over, it is not demoted again at once.
                if fill + 2.0 * part(volume) <= TARGET_FILL {
                    fill += part(volume);
                    self.reclass(pool.region, volume.id, DiskClass::Flash);
                }
            }
            lacking.push((kind, count));
        }
        lacking
    }

    fn tiered(&self, region: RegionId) -> impl Iterator<Item = Tiered> {
        let (catalog, census) = (self.survey.catalog, self.survey.census);
        let kinds = [Placement::Auto, Placement::Flash].map(|it| Geometry::ALL.map(|of| (it, of)));
        kinds.into_iter().flatten().flat_map(move |kind @ (placement, geometry)| {
            catalog.volumes_for(placement, geometry).iter().filter_map(move |&id| {
                let bytes =
                    census.size_of(region, id).map(|it| it as f64 * geometry.width() as f64);
                Some(Tiered { id, kind, class: catalog.site(id, region)?.class, bytes })
            })
        })
    }

    fn reclass(&mut self, region: RegionId, volume: VolumeId, class: DiskClass) {
        if !self.is_full() {
            self.amendments.push(Amendment::Reclass { volume, region, class });
        }
    }
}
