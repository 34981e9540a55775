//! A directory, and what has been removed from it.

use std::cmp::Reverse;

use serde::Serialize;
use tidewater_client::{
    Calendar, Client, Date, DirId, Kind, Listed, Name, Result, Snapshots, Time,
};

use crate::names::Label;

/// How many of the latest saves and of the latest removals are shown, and how many pages are read to find each.
const MAX_EVENTS: usize = 200;
const MAX_LISTED_PAGES: usize = 256;
const MAX_HISTORY_PAGES: usize = 32;

#[derive(Serialize)]
pub struct Directory {
    path: Vec<Label>,
    /// Nothing in a snapshot, which has no one shard and no history.
    shard: Option<u16>,
    time: Moment,
    entries: Vec<Entry>,
    /// Whether entries follow these.
    more: bool,
    /// The newest files of the whole directory, and its last removals, each the latest first.
    saved: Vec<Entry>,
    removed: Vec<Entry>,
    /// Whether some of either were left unread, which may be later than these.
    is_partial: bool,
}

#[derive(Serialize)]
struct Entry {
    name: Label,
    kind: &'static str,
    size: Option<u64>,
    /// When it came here or last changed, or else when it was removed.
    time: Option<Moment>,
}

/// A date in nanoseconds, as text: a script's numbers have too few digits.
#[derive(Serialize)]
pub struct Moment(String);

impl From<Date> for Moment {
    fn from(date: Date) -> Moment {
        Moment(date.0.to_string())
    }
}

pub async fn directory(client: &Client, path: &[u8], after: Option<Name>) -> Result<Directory> {
    let listing = client.list_page(path, after).await?;
    let calendar = client.calendar().await?;
    let is_live = !Snapshots::of(client).has_dir(listing.dir);
    let ((saved, more_saved), (removed, more_removed)) = if is_live {
        let then = client.at(listing.time);
        (saves(&then, listing.dir).await?, removals(&then, &calendar, listing.dir).await?)
    } else {
        Default::default()
    };
    Ok(Directory {
        path: Label::along(path),
        shard: is_live.then(|| client.map().shards.of(listing.dir).0),
        time: calendar.date_of(listing.time).into(),
        entries: listing.entries.iter().map(|(name, listed)| Entry::new(name, listed)).collect(),
        more: listing.more,
        saved,
        removed,
        is_partial: more_saved || more_removed,
    })
}

async fn saves(client: &Client, dir: DirId) -> Result<(Vec<Entry>, bool)> {
    let ctime = |listed: &Listed| if let Listed::File(it) = listed { Some(it.ctime) } else { None };
    let (mut latest, mut after) = (Vec::new(), None);
    for _ in 0..MAX_LISTED_PAGES {
        let page = client.list_page(dir, after).await?;
        after = page.entries.last().filter(|_| page.more).map(|(name, _)| name.clone());
        latest.extend(page.entries.into_iter().filter(|(_, listed)| ctime(listed).is_some()));
        latest.sort_by_key(|(_, listed)| Reverse(ctime(listed)));
        latest.truncate(MAX_EVENTS);
        if after.is_none() {
            break;
        }
    }
    Ok((latest.iter().map(|(name, listed)| Entry::new(name, listed)).collect(), after.is_some()))
}

async fn removals(client: &Client, calendar: &Calendar, dir: DirId) -> Result<(Vec<Entry>, bool)> {
    let (mut latest, mut after) = (Vec::new(), None);
    for _ in 0..MAX_HISTORY_PAGES {
        let page = client.list_removed(dir, after).await?;
        after = page.next();
        latest.extend(page.entries);
        latest.sort_by_key(|(until, ..)| Reverse(*until));
        latest.truncate(MAX_EVENTS);
        if after.is_none() {
            break;
        }
    }
    let entry = |(time, name, _, listed): &(Time, Name, _, Listed)| Entry {
        time: Some(calendar.date_of(*time).into()),
        ..Entry::new(name, listed)
    };
    Ok((latest.iter().map(entry).collect(), after.is_some()))
}

impl Entry {
    fn new(name: &Name, listed: &Listed) -> Entry {
        let file = if let Listed::File(file) = listed { Some(file) } else { None };
        Entry {
            name: Label::new(name.as_bytes()),
            kind: kind_name(file.map_or(Kind::Directory, |file| file.kind)),
            size: file.map(|file| file.size),
            time: file.map(|file| file.ctime.into()),
        }
    }
}

pub fn kind_name(kind: Kind) -> &'static str {
    match kind {
        Kind::Directory => "directory",
        Kind::File => "file",
        Kind::Symlink => "link",
        Kind::Special(_) => "special",
    }
}
