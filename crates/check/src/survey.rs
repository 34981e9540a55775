//! Finding versions that no listing shows, such as those that were moved away or never finished, and their paths.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_client::{Client, Error, Result};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::{DirId, Entry, HashMap, HashSet, RpcError, ShardId, Time};

use crate::dirs::{path_to, random};
use crate::pass::GROUPS_AT_ONCE;
use crate::piles::Piles;
use crate::rows::{Page, Pages};
use crate::{Place, Workspace};

/// Some of a region's rows.
pub struct Survey {
    /// Those that were wanted. A version that ended meanwhile may be there twice.
    pub rows: Vec<Row>,
    /// Where their directories, and all above those, have been listed, and when.
    places: HashMap<DirId, Vec<(Place, Range<Time>)>>,
}

/// Shows `take` every row that the shards have once they are final at `time`.
pub(crate) async fn read_rows(
    client: &Client,
    time: Time,
    take: impl FnMut(Row) -> Result<()>,
) -> Result<()> {
    let take = &Mutex::new(take);
    let read = |shard: ShardId| async move {
        let mut pages = Pages::of(client, shard.into(), time);
        loop {
            match pages.next().await? {
                Page::Rows(rows) => rows.into_iter().try_for_each(&mut *take.lock())?,
                Page::Stranded => return Err(Error::RetryLater(RpcError::Behind)),
                Page::End => return Ok(()),
            }
        }
    };
    stream::iter(client.map().shards.all())
        .map(read)
        .buffer_unordered(GROUPS_AT_ONCE)
        .try_collect()
        .await
}

/// Reads all rows of the client's region, at `time` or later, and keeps those that are wanted.
pub async fn survey(
    client: &Client,
    time: Time,
    is_wanted: impl Fn(&Row) -> bool,
) -> Result<Survey> {
    let mut workspace = Workspace::temporary(std::env::temp_dir());
    let (mut rows, mut all_places) = (Vec::new(), Piles::default());
    let take = |row| {
        if let Row::Entry { dir, name, found, until, .. } = &row
            && let Entry::Directory(id) = found.entry
        {
            let note = (id, ((*dir, name.clone()), found.since..*until));
            let added = all_places.add(&mut workspace.spill, random(id), note);
            added.map_err(|it| workspace.failure(it))?;
        }
        rows.extend(is_wanted(&row).then_some(row));
        Ok(())
    };
    read_rows(client, time, take).await?;

    let dirs = rows.iter().filter_map(|row| match *row {
        Row::Entry { dir, .. } | Row::Dir { id: dir, .. } => Some(dir),
        _ => None,
    });
    let (mut wanted, mut places) = (HashSet::from_iter(dirs), HashMap::<_, Vec<_>>::default());
    while !wanted.is_empty() {
        let mut above = HashSet::default();
        for pile in all_places.with(wanted.iter().copied().map(random)) {
            let take = |(id, (place, life)): (DirId, (Place, _))| {
                if wanted.contains(&id) {
                    above.insert(place.0);
                    places.entry(id).or_default().push((place, life));
                }
            };
            pile.read(&workspace.spill, take).await.map_err(|it| workspace.failure(it))?;
        }
        above.retain(|dir| !places.contains_key(dir));
        wanted = above;
    }
    Ok(Survey { rows, places })
}

impl Survey {
    /// Where the directory of one of the rows, or one above that, was listed at `time`, or else nearest to it.
    pub fn place_of(&self, dir: DirId, time: Time) -> Option<&Place> {
        let distance =
            |life: &Range<Time>| life.start.since(time).max(time.since(life.end.previous()));
        self.places.get(&dir)?.iter().min_by_key(|it| distance(&it.1)).map(|it| &it.0)
    }

    /// The path that the place of one of the rows had at `time`.
    pub fn path(&self, place: &Place, time: Time) -> Vec<u8> {
        path_to(place, |dir| self.place_of(dir, time))
    }
}
