//! Restoring from a directory that has been removed since, and perhaps made again. The S3 gateway does that to a prefix
//! whenever its last object goes.

use tidewater_protocol::read::Listed;
use tidewater_protocol::{DirId, Timed};

use super::Restored;
use super::version::file_of;
use crate::{Client, Error, History, Onto, Result};

impl Client {
    /// Brings back the last version that `history` finds for the path, if there is one. This view must count its steps.
    pub(super) async fn restore_from_former_dir(
        &self,
        (base, mut path): (DirId, &[u8]),
    ) -> Result<Option<Restored>> {
        let wants_dir = path.ends_with(b"/");
        while let Some(shorter) = path.strip_suffix(b"/") {
            path = shorter;
        }
        let (path, looked_at) = ((base, path), self.seen());
        let history = match History::whole(self, path).await {
            Err(Error::FsError(..)) => return Ok(None),
            history => history?,
        };
        let mut all = history.restorable().await?;
        // What has gone since the caller found nothing may be in the present directory, where only one step may restore it.
        all.retain(|(version, _)| version.until <= looked_at);
        match all.last() {
            Some((from, Listed::File(stat))) if !wants_dir => {
                let old = self.just_before(from).await?;
                let (present, owner) = (self.present_file(path).await?, stat.access.uid);
                let present = present.as_ref().map(file_of).transpose()?;
                let onto = present.map_or(Onto::Nothing, |_| Onto::Replace);
                let displaces = present.is_some_and(|it| it.access.uid != owner);
                self.require_restorable(&old, Some(from), path).await?;
                // Only its owner may take a file to another directory.
                let own = stat.access.is_owned_by(self.user()).then(|| (from.clone(), *stat));
                let steps = async {
                    self.remake_way(path, history.way_to(from.dir), owner, displaces).await?;
                    self.put_back((from.clone(), old), own.as_slice(), path, onto, None).await
                };
                let time = steps.await.map_err(|error| self.after_steps_of_one_write(error))?;
                let value = Listed::from(&self.at(time).lookup(path).await?.value);
                Ok(Some((Timed { time, value }, None)))
            }
            Some((from, Listed::Directory(_))) => {
                let dirs = all.iter().filter_map(|(version, listed)| match *listed {
                    Listed::Directory(value) => Some(Timed { time: version.until, value }),
                    Listed::File(_) => None,
                });
                let survey = self.survey_last(dirs.collect()).await?;
                self.require_room_with_parents(path, 0, None).await?;
                self.remake_way(path, history.way_to(from.dir), survey.access.uid, false).await?;
                Ok(Some(self.restore_dir(path, survey).await?.into_restored()))
            }
            _ => Ok(None),
        }
    }
}
