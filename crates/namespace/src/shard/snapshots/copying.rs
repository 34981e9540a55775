//! Reading a page of a directory with its entries whole.

use tidewater_kv::KvError;
use tidewater_protocol::read::{List, Scope, StatDir};
use tidewater_protocol::snapshot::manifest::{CopiedPage, CopyDir};
use tidewater_protocol::{FsError, codec};

use crate::shard::queries::{Query, View};
use crate::shard::{dirs, usage};

/// A page ends early once it is this long, which only extended attributes can make it.
const FULL_PAGE_BYTES: usize = 2 << 20;

impl Query for CopyDir {
    type Value = CopiedPage;
    type Progress = <List as Query>::Progress;
    const NEEDS: u16 = List::NEEDS;

    fn scope(&self) -> &Scope {
        &self.0.scope
    }

    fn may_be_slow(&self, view: &View, progress: &Self::Progress) -> bool {
        self.0.may_be_slow(view, progress)
    }

    fn read(
        &self,
        view: &View,
        progress: &mut Self::Progress,
    ) -> Result<Option<Result<CopiedPage, FsError>>, KvError> {
        let directory = StatDir { scope: self.0.scope.clone() }.read(view, &mut ())?;
        let (listed, directory) = match self.0.read(view, progress)?.zip(directory) {
            Some((Ok(listed), Ok(directory))) => (listed, directory),
            Some((Err(no), _) | (_, Err(no))) => return Ok(Some(Err(no))),
            None => return Ok(None),
        };
        let quotas = usage::account(view.state, view.id)?.quotas;
        let mut page = CopiedPage { directory, quotas, entries: Vec::new(), more: listed.more };
        // Most entries are still live, and one scan finds those sooner than a lookup of each.
        let live = dirs::entries(view.state, view.id, &self.0.after).take(listed.entries.len());
        let (mut live, mut bytes) = (live.peekable(), 0);
        for (name, _) in listed.entries {
            if bytes >= FULL_PAGE_BYTES {
                page.more = true;
                break;
            }
            let mut found = None;
            while let Some(row) = live.next_if(|row| !row.as_ref().is_ok_and(|it| it.0 > name)) {
                let (other, entry) = row?;
                found = (other == name && entry.since <= view.time).then_some(entry);
            }
            if found.is_none() {
                found = view.entry(&name)?;
            }
            let Some(found) = found else { return Ok(Some(Err(FsError::Pruned))) };
            bytes += codec::size(&found);
            page.entries.push((name, found));
        }
        Ok(Some(Ok(page)))
    }
}
