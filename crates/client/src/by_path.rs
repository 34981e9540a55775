//! A read whose directory is not in the cache takes its path along, to where that probably leads.

use tidewater_protocol::by_path::{ByPath, PathRead, Walked};
use tidewater_protocol::read::Scope;
use tidewater_protocol::{DirId, FsError, GroupId, Resolved, Timed};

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
        let Some((shard, call)) = self.call_by_path(end, read)? else { return Ok(None) };
        let walked = self.send(shard, &call).await?;
        self.take_walked(end, walked)
    }

    /// The request of [`Walk::read_by_path`], if it makes one, and where that goes.
    pub fn call_by_path<R: PathRead>(
        &mut self,
        end: usize,
        read: impl FnOnce(Scope, &Path) -> Result<R, FsError>,
    ) -> Result<Option<(GroupId, ByPath<R>)>> {
        // After a stale try the coordinator knows best, and asking it is quickest.
        if self.path.base != DirId::ROOT || self.client.past.is_some() || self.stale_tries > 0 {
            return Ok(None);
        }
        let (known, dir) = self.longest_cached(if self.bypasses_cache { 0 } else { end });
        if known == end {
            self.client.shared.paths.count_hit();
            self.head_start = Some((known, dir));
            return Ok(None);
        }
        if self.path.first_dot_dot().is_some() || self.path.begins_with_snapshots() {
            return Ok(None);
        }
        let read = read(self.scope(Resolved::handle(DirId::ROOT)), &self.path)?;
        let routing = &self.client.shared.routing;
        let unknown = self.path.components(known..end).map(|it| self.path.bytes(&it));
        let expected = unknown.fold(dir.id, |parent, name| parent.child(routing.cluster, name, 0));
        Ok(Some((
            routing.shards.of(expected).into(),
            ByPath { names: self.path.names(end)?, read },
        )))
    }

    /// Takes in the reply to that.
    pub fn take_walked<T>(
        &mut self,
        end: usize,
        Walked { dirs, answer }: Walked<T>,
    ) -> Result<Option<(Resolved, Timed<T>)>> {
        let (shared, cluster) = (&self.client.shared, self.client.shared.routing.cluster);
        let expected = |parent: DirId, name: &[u8]| parent.child(cluster, name, 0);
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
