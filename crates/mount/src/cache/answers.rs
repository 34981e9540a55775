//! The lookups and listings that the mount has made lately. A listing answers for all its names, the absent ones too.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tidewater_client::{DirId, Found, FsError, Kind, Listed, Listing, Stat, Time, Timed};
use tidewater_protocol::snapshot::SNAPSHOTS_NAME;
use tidewater_protocol::{Entry, codec};

use super::Asked;
use crate::inodes::{Place, is_redacted};
use crate::scout::Answer;

/// The memory for lookups, and as much again for listings. A guess.
const CAPACITY_BYTES: u64 = 48 << 20;

/// About what a lookup takes besides its entry's contents, and what a row of a listing takes.
const LOOKUP_BYTES: u64 = 512;
const ROW_BYTES: u64 = 160;

/// A directory is listed once its lookups have cost about as much as that will: so many, and one more for so many
/// rows. Guesses.
const LOOKUPS_PER_LISTING: usize = 3;
const ROWS_PER_LOOKUP: usize = 50;

pub struct Answers {
    /// How many lookups in each directory have gone to the cluster, and since when.
    misses: Cache<DirId, Arc<Mutex<(usize, Instant)>>>,
    lookups: Cache<Place, (Asked, Arc<Answer>), Size>,
    /// The first page of each.
    listings: Cache<DirId, (Asked, Arc<Listing>), Size>,
}

pub enum Recalled {
    Answer(Box<Answer>),
    /// A regular file of which only a listing has told.
    Listed(Stat),
}

#[derive(Clone)]
struct Size;

impl Weighter<Place, (Asked, Arc<Answer>)> for Size {
    fn weight(&self, _: &Place, (_, answer): &(Asked, Arc<Answer>)) -> u64 {
        LOOKUP_BYTES + (**answer).as_ref().map_or(0, |it| codec::size(&it.value) as u64)
    }
}

impl Weighter<DirId, (Asked, Arc<Listing>)> for Size {
    fn weight(&self, _: &DirId, (_, listing): &(Asked, Arc<Listing>)) -> u64 {
        LOOKUP_BYTES + ROW_BYTES * listing.entries.len() as u64
    }
}

impl Default for Answers {
    fn default() -> Answers {
        let items = (CAPACITY_BYTES / LOOKUP_BYTES) as usize;
        Answers {
            misses: Cache::new(items / 10),
            lookups: Cache::with_weighter(items, CAPACITY_BYTES, Size),
            listings: Cache::with_weighter(items / 100, CAPACITY_BYTES, Size),
        }
    }
}

impl Answers {
    pub fn note_lookup(&self, place: &Place, asked: Asked, answer: Answer) {
        self.lookups.insert(place.clone(), (asked, answer.into()));
    }

    pub fn note_listing(&self, asked: Asked, listing: Arc<Listing>) {
        self.listings.insert(listing.dir, (asked, listing));
    }

    pub fn listing(&self, dir: DirId) -> Option<(Asked, Arc<Listing>)> {
        self.listings.get(&dir)
    }

    /// Counts a lookup in `dir` that has no answer here. True for the one in each `period` that should list it instead.
    pub fn note_miss(&self, dir: DirId, period: Duration) -> bool {
        let new = || Ok::<_, Infallible>(Arc::new((0, Instant::now()).into()));
        let Ok(misses) = self.misses.get_or_insert_with(&dir, new);
        let (mut misses, rows) =
            (misses.lock(), self.listing(dir).map_or(0, |it| it.1.entries.len()));
        *misses = if misses.1.elapsed() < period {
            (misses.0 + 1, misses.1)
        } else {
            (1, Instant::now())
        };
        misses.0 == LOOKUPS_PER_LISTING + rows / ROWS_PER_LOOKUP
    }

    /// The latest that is known of `place`, if that would do for any user.
    pub fn recall(&self, place: &Place) -> Option<(Asked, Recalled)> {
        let listing = self.listing(place.dir);
        if let Some((asked, answer)) = self.lookups.get(place) {
            let later = listing.as_ref().filter(|it| it.0.at > asked.at);
            let recalled = later.and_then(|(asked, it)| Some((*asked, from_listing(it, place)?)));
            return recalled.or_else(|| match &*answer {
                Ok(Timed { value: Found { entry: Entry::File(it), .. }, .. })
                    if is_redacted(it) =>
                {
                    None
                }
                answer => Some((asked, Recalled::Answer(answer.clone().into()))),
            });
        }
        listing.and_then(|(asked, it)| Some((asked, from_listing(&it, place)?)))
    }
}

fn from_listing(Listing { entries, more, time, .. }: &Listing, place: &Place) -> Option<Recalled> {
    let answer = match entries.binary_search_by(|it| it.0.cmp(&place.name)).map(|at| entries[at].1)
    {
        Err(at) if at == entries.len() && *more => return None,
        // No listing shows that name.
        Err(_) if place.dir == DirId::ROOT && place.name.as_bytes() == SNAPSHOTS_NAME => {
            return None;
        }
        Err(_) => Err(FsError::NotFound),
        Ok(Listed::File(file)) => {
            return (file.kind == Kind::File).then(|| Recalled::Listed(Stat::of_file(file, *time)));
        }
        Ok(Listed::Directory(dir)) => {
            let (since, ctime) = (Time::ZERO, Default::default());
            Ok(Timed { time: *time, value: Found { since, ctime, entry: Entry::Directory(dir) } })
        }
    };
    Some(Recalled::Answer(answer.into()))
}
