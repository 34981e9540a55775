//! A read whose directory is not in the cache takes its path along, to where that probably leads.

use tidewater_protocol::by_path::{ByPath, PathRead, Walked};
use tidewater_protocol::read::Scope;
use tidewater_protocol::{DirId, FsError, Resolved, Timed};

use crate::Result;
use crate::path::Path;
use crate::walk::Walk;

impl Walk<'_> {
    /// Tries to answer a `read` of the directory that the path leads to as far as `end`, in one
    /// request.
    ///
    /// It gives `None` if that directory is cached, or if one request was not enough. The caller
    /// then walks as usual, from the head start that this has left.
    pub async fn read_by_path<R: PathRead>(
        &mut self,
        end: usize,
        read: impl FnOnce(Scope, &Path) -> Result<R, FsError>,
    ) -> Result<Option<(Resolved, Timed<R::Found>)>> {
        // After a stale try the coordinator knows best, and asking it is quickest.
        if self.path.base != DirId::ROOT || self.client.past.is_some() || self.stale_tries > 0 {
            return Ok(None);
        }
        let (reached, dir) = self.longest_cached(if self.bypasses_cache { 0 } else { end });
        if reached == end {
            self.client.shared.paths.count_hit();
            self.head_start = Some((reached, dir));
            return Ok(None);
        }
        if self.path.first_dot_dot().is_some() || self.path.begins_with_snapshots() {
            return Ok(None);
        }
        let read = read(self.scope(Resolved::handle(DirId::ROOT)), &self.path)?;
        self.send_path((reached, dir.id), end, read).await
    }

    async fn send_path<R: PathRead>(
        &mut self,
        (known, known_id): (usize, DirId),
        end: usize,
        read: R,
    ) -> Result<Option<(Resolved, Timed<R::Found>)>> {
        let (shared, cluster) = (&self.client.shared, self.client.shared.routing.cluster);
        let call = ByPath { names: self.path.names(end)?, read };
        let expected = |parent: DirId, name: &[u8]| parent.child(cluster, name, 0);
        let unknown = self.path.components(known..end).map(|it| self.path.bytes(&it));
        let shard = shared.routing.shards.of(unknown.fold(known_id, expected));
        let Walked { dirs, answer } = self.send(shard.into(), &call).await?;
        shared.clock.saw(dirs.time);
        match answer {
            Some(answer) if self.bypasses_cache => {
                return Ok(Some((Resolved::along(dirs), self.take_in(answer)?)));
            }
            Some(_) => shared.paths.count_miss(),
            None => shared.paths.count_need(),
        }
        self.bypasses_cache = false;

        let (mut reached, mut dir) =
            (0, Resolved { at: dirs.time, ..Resolved::handle(DirId::ROOT) });
        dir.via.reserve_exact(dirs.value.len());
        for (component, id) in self.path.components(0..end).zip(dirs.value) {
            let has_moved = expected(dir.id, self.path.bytes(&component)).lineage() != id.lineage();
            (reached, dir.id) = (component.end, id);
            dir.via.push(id);
            // A directory on the way is worth caching only if it has moved. Otherwise the shards of
            // those below it follow from the names anyway.
            if has_moved || reached == end {
                shared.paths.insert(self.era, &self.client.user, &self.path, reached, dir.clone());
            }
        }
        match answer {
            Some(answer) => Ok(Some((dir, self.take_in(answer)?))),
            None => {
                self.head_start = Some((reached, dir));
                Ok(None)
            }
        }
    }
}
