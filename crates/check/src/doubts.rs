//! Files that a region was once given, and may have lost since: with its disks, or by a purge in a history that was given up.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_client::{Client, Result};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::losses::{Doubts, ListDoubts, ListLosses, Suspicion};
use tidewater_protocol::registry::Heartbeat;
use tidewater_protocol::{FileId, GroupId, Layout, Time, VolumeId};

use crate::blocks::{Presence, SPANS_AT_ONCE, Visitor};
use crate::sieve::Suspects;
use crate::survey::read_rows;

/// A disk that has missed so many is doubted. A guess: too few cost only visits.
const MISSED_HEARTBEATS: u32 = 3;

/// What the registry doubts in one region.
pub struct Doubted<'a> {
    client: &'a Client,
    doubts: Doubts,
    suspect: BTreeMap<VolumeId, Suspicion>,
    visitor: Visitor<'a>,
}

impl<'a> Doubted<'a> {
    pub async fn in_region_of(client: &'a Client) -> Result<Doubted<'a>> {
        let call = ListDoubts {
            margin: 0,
            heard_within: Heartbeat::PERIOD * MISSED_HEARTBEATS,
            away: Default::default(),
        };
        let mut all = client.call_replica(GroupId::Registry, &call).await?;
        let mut doubts = all.remove(&client.region()).unwrap_or_default();
        let losses =
            client.call_replica(GroupId::Registry, &ListLosses(client.region())).await?.value;
        doubts.files.extend(losses.spans.iter().map(|it| it.file));
        let visitor = Visitor::impatient(client);
        Ok(Doubted { client, doubts, suspect: losses.suspect, visitor })
    }

    pub fn covers(&self, file: FileId, layout: &Layout) -> bool {
        self.doubts.cover(file, layout)
    }

    /// Takes those out of `files` that the region has after all.
    pub async fn acquit(&self, time: Time, files: &mut Suspects) -> Result<()> {
        let mut claimed = Vec::new();
        let take = |row| {
            if let Row::Record { file, layout, is_here: true, .. } = row
                && files.contains(&file)
            {
                claimed.push((file, layout));
            }
            Ok(())
        };
        read_rows(self.client, time, take).await?;
        let visits = stream::iter(claimed).map(|(file, layout)| self.if_kept(file, layout));
        let mut visits = visits.buffer_unordered(SPANS_AT_ONCE);
        while let Some(kept) = visits.try_next().await? {
            kept.inspect(|file| _ = files.remove(file));
        }
        Ok(())
    }

    async fn if_kept(&self, file: FileId, layout: Layout) -> Result<Option<FileId>> {
        for (number, &span) in layout.spans.iter().enumerate() {
            match self.visitor.presence(file, number, span).await? {
                Presence::Readable => {}
                Presence::Unknown if !self.is_suspected(file, span.volume) => {}
                Presence::Unknown | Presence::Gone => return Ok(None),
            }
        }
        Ok(Some(file))
    }

    /// Whether there is more against the file than that its disks are silent.
    fn is_suspected(&self, file: FileId, volume: VolumeId) -> bool {
        self.doubts.files.contains(&file)
            || self.suspect.get(&volume).is_some_and(|it| it.born_from <= Some(file.born()))
    }
}
