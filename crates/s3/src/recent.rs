//! What a key has held lately, in every directory that has lately had its path.

use std::cmp::Reverse;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_client::{
    Client, DirId, Entry, Error, Found, FsError, Listed, Name, Result, Time, Timed,
};

use crate::address::Address;

/// How far back the search goes. A guess: an SDK waits a minute for each answer.
const SEARCHED_TIME: Duration = Duration::from_mins(10);

/// The most directories of one path, versions and appends that are searched. A guess: each is a read or two.
const MAX_SEARCHED: usize = 1024;

/// How many of those are read at once. A guess.
const PARALLEL_READS: usize = 16;

/// What is listed under one name in several directories, and what has left it.
#[derive(Default)]
struct Held {
    present: Vec<(DirId, Timed<Found>)>,
    /// With when each left, newest first.
    departed: Vec<(DirId, Time, Listed)>,
}

pub struct Recent<'a> {
    client: &'a Client,
    after: Time,
    /// The last part of the key, and the directories in which it may have been meant.
    name: Name,
    dirs: Vec<DirId>,
    /// Whether the search has had to leave something out.
    pub has_gaps: bool,
}

impl<'a> Recent<'a> {
    pub async fn of(client: &'a Client, address: &Address) -> Result<Recent<'a>> {
        let mut names = address.entry_path().split('/').skip(1).map(Name::new);
        let name = names.next().expect("a path begins with its bucket")?;
        let after = client.seen() - SEARCHED_TIME;
        let mut recent = Recent { client, after, name, dirs: vec![DirId::ROOT], has_gaps: false };
        for name in names {
            let Held { present, departed } = recent.held(true).await?;
            let listed = present.iter().map(|it| Listed::from(&it.1.value));
            recent.dirs.clear();
            for listed in listed.chain(departed.into_iter().map(|it| it.2)) {
                if let Listed::Directory(dir) = listed
                    && !recent.dirs.contains(&dir)
                {
                    recent.dirs.push(dir);
                }
            }
            recent.name = name?;
        }
        Ok(recent)
    }

    async fn held(&mut self, with_moved: bool) -> Result<Held> {
        let (client, name, after) = (self.client, &self.name, self.after);
        // The present is read first, so what leaves meanwhile is found by one of the two reads.
        let read = |dir: DirId| async move {
            let present = unless_no(client.lookup((dir, name)).await)?;
            Ok::<_, Error>((dir, present, client.departures((dir, name), after, with_moved).await?))
        };
        let reads = stream::iter(self.dirs.clone()).map(read).buffered(PARALLEL_READS);
        let mut held = Held::default();
        for (dir, present, departed) in reads.try_collect::<Vec<_>>().await? {
            held.present.extend(present.map(|it| (dir, it)));
            held.departed.extend(departed.into_iter().map(|(until, it)| (dir, until, it)));
        }
        held.departed.sort_by_key(|it| Reverse(it.1));
        self.has_gaps |= held.departed.len() > MAX_SEARCHED;
        held.departed.truncate(MAX_SEARCHED);
        Ok(held)
    }

    /// The answer to a lookup of the name in each of those directories, at its time.
    async fn look(&self, at: Vec<(DirId, Time)>) -> Vec<(DirId, Result<Timed<Found>>)> {
        let look = |(dir, time): (DirId, Time)| async move {
            (dir, self.client.at(time).lookup((dir, &self.name)).await)
        };
        stream::iter(at).map(look).buffered(PARALLEL_READS).collect().await
    }

    /// The files that are there or have been, also as they were before their appends. One that was purged is a gap.
    pub async fn files(&mut self) -> Result<Vec<Timed<Found>>> {
        let Held { present: mut all, mut departed } = self.held(true).await?;
        departed.retain(|it| matches!(it.2, Listed::File(_)));
        let last_moments = departed.iter().map(|it| (it.0, it.1.previous())).collect();
        for (dir, answer) in self.look(last_moments).await {
            match unless_no(answer)? {
                Some(found) => all.push((dir, found)),
                None => self.has_gaps = true,
            }
        }
        // An append makes no version of its own, so each is undone by a read of the moment before.
        let (mut next, at_most) = (0, all.len() + MAX_SEARCHED);
        while let Some((dir, found)) = all.get(next).filter(|_| all.len() < at_most) {
            next += 1;
            if let Found { entry: Entry::File(file), since, .. } = &found.value
                && file.tail.is_some()
                && *since > self.after
            {
                let (dir, id, before) = (*dir, file.id, self.client.at(since.previous()));
                let earlier = unless_no(before.lookup((dir, &self.name)).await)?;
                let is_same =
                    |it: &Timed<Found>| matches!(&it.value.entry, Entry::File(it) if it.id == id);
                all.extend(earlier.filter(is_same).map(|it| (dir, it)));
            }
        }
        self.has_gaps |= next < all.len();
        Ok(all.into_iter().map(|it| it.1).collect())
    }

    /// Whether a file, or else a directory, may have been removed from the key. To replace or move one is not to remove it.
    pub async fn may_have_lost(mut self, directory: bool) -> Result<bool> {
        let Held { mut departed, .. } = self.held(false).await?;
        departed.retain(|it| matches!(it.2, Listed::Directory(_)) == directory);
        for (_, answer) in self.look(departed.iter().map(|it| (it.0, it.1)).collect()).await {
            let is_purged = answer.as_ref().is_err_and(|it| it.is(FsError::Purged));
            if !is_purged && unless_no(answer)?.is_none() {
                return Ok(true);
            }
        }
        Ok(self.has_gaps)
    }
}

fn unless_no<T>(answer: Result<T>) -> Result<Option<T>> {
    match answer {
        Err(Error::FsError(..)) => Ok(None),
        answer => answer.map(Some),
    }
}
