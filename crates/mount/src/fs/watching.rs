//! Looking for appends to open files that nobody asks about.
//!
//! `sendfile` and `splice` go by the length that the kernel has, and send no request at the end of a file. And a file
//! that has been moved can be found only within the retention period. So the mount looks at each open file by itself,
//! less and less often while it does not grow. For those that have been quiet for a while it also keeps a call waiting
//! at a metadata node, which says when to look.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::Fuse;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewater_client::{Watched, until_changed};

use super::FileSystem;
use super::files::Open;
use crate::error::Result;
use crate::inodes::{Ino, Place};

/// How often the open files are gone through. With the time for which a length is trusted, that is under a second.
const ROUND: Duration = Duration::from_millis(250);

/// The pause between two looks is this share of the time for which the file has not grown, up to a limit. Guesses: with these,
/// 40,000 mounts that each keep 20 files open ask for 13,000 lookups a second.
const LOOKS_IN_QUIET: u32 = 16;
const LONGEST_PAUSE: Duration = Duration::from_mins(1);

/// A file that has been quiet for this long is named in that call. Until then it is looked at in each round, and most
/// files are closed sooner. A guess.
const WATCH_AFTER: Duration = Duration::from_secs(2);

/// However short the retention period, there are so many looks in it. A guess.
const LOOKS_IN_RETENTION: u32 = 4;

/// How many looks may be under way, and so how many a round can begin. A guess.
const MAX_LOOKS: usize = 64;

struct Watch {
    size: u64,
    /// When it was opened, or last seen to have grown.
    quiet_since: Instant,
    /// Nothing while a look is under way.
    looked_at: Option<Instant>,
    /// The last that a node has said to be outdated. A file that stays so cannot be followed, and is not named again.
    outdated: Option<Watched>,
}

impl FileSystem {
    pub async fn watch_open_files(self: Arc<FileSystem>) {
        let (mut watches, mut looks) = (HashMap::<Ino, Watch>::new(), FuturesUnordered::new());
        let (mut rounds, fs) = (tokio::time::interval(ROUND), &self);
        rounds.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let (mut named, mut change) = (Vec::<(Ino, Watched)>::new(), pin!(Fuse::terminated()));
        loop {
            tokio::select! {
                changed = &mut change => {
                    let changed: Vec<Watched> = changed;
                    for (ino, file) in named.drain(..).filter(|it| changed.contains(&it.1)) {
                        watches.entry(ino).and_modify(|it| {
                            (it.quiet_since, it.outdated) = (Instant::now(), Some(file));
                        });
                    }
                }
                Some(ino) = looks.next() => {
                    watches.entry(ino).and_modify(|it| it.looked_at = Some(Instant::now()));
                }
                _ = rounds.tick() => {
                    for ino in self.choose_due(&mut watches, MAX_LOOKS - looks.len()) {
                        looks.push(async move { (fs.look_at(ino).await, ino).1 });
                    }
                    let quiet = self.quiet_files(&watches);
                    if quiet != named {
                        let files = quiet.iter().map(|it| it.1.clone()).collect();
                        change.set(until_changed(&self.client, files).fuse());
                        named = quiet;
                    }
                }
            }
        }
    }

    async fn look_at(&self, ino: Ino) -> Result<()> {
        match self.inode(ino)?.draft {
            Some(draft) => self.follow_draft(&draft).await,
            None => self.follow(ino, false).await,
        }
    }

    fn quiet_files(&self, watches: &HashMap<Ino, Watch>) -> Vec<(Ino, Watched)> {
        let quiet = watches.iter().filter(|(_, it)| it.quiet_since.elapsed() >= WATCH_AFTER);
        let named = quiet.filter_map(|(&ino, watch)| {
            Some((ino, self.watched(ino).filter(|it| watch.outdated.as_ref() != Some(it))?))
        });
        let mut named: Vec<_> = named.collect();
        named.sort_unstable_by_key(|it| it.0);
        named
    }

    /// What an inode shows, and where that was last seen.
    fn watched(&self, ino: Ino) -> Option<Watched> {
        let inode = self.inode(ino).ok()?;
        if let Some(draft) = inode.draft {
            return draft.watched();
        }
        let Place { dir, name } = inode.trail.map(|it| it.place.clone()).or(inode.place)?;
        Some(Watched { dir, name, version: inode.file?.version() })
    }

    /// Brings the `watches` up to date, and takes at most `count` of those that are due: first those that a node has just
    /// said to have changed, and then those that have been due the longest.
    fn choose_due(&self, watches: &mut HashMap<Ino, Watch>, count: usize) -> Vec<Ino> {
        let (now, open) = (Instant::now(), self.files.all());
        let size = |it: &Open| match it.draft() {
            Some(draft) => it.can_read().then(|| draft.shown_size()),
            None => Some(it.reading()?.size()),
        };
        let sizes: HashMap<_, _> = open.iter().filter_map(|it| Some((it.ino, size(it)?))).collect();
        watches.retain(|ino, it| sizes.contains_key(ino) || it.looked_at.is_none());
        let longest = LONGEST_PAUSE.min(self.client.map().retention / LOOKS_IN_RETENTION);
        let mut due = Vec::new();
        for (ino, size) in sizes {
            self.caching().inspect(|it| it.note_open(ino));
            let new = Watch { size, quiet_since: now, looked_at: Some(now), outdated: None };
            let watch = watches.entry(ino).or_insert(new);
            if watch.size != size {
                (watch.size, watch.quiet_since) = (size, now);
            }
            let pause = ((now - watch.quiet_since) / LOOKS_IN_QUIET).max(ROUND).min(longest);
            let can_wait = watch.outdated.is_none() || now - watch.quiet_since >= WATCH_AFTER;
            due.extend(
                watch.looked_at.map(|it| (can_wait, it + pause, ino)).filter(|it| it.1 <= now),
            );
        }
        due.sort_unstable();
        due.truncate(count);
        for (.., ino) in &due {
            watches.entry(*ino).and_modify(|it| it.looked_at = None);
        }
        due.into_iter().map(|(.., ino)| ino).collect()
    }
}
