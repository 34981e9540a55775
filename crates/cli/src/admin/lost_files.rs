//! `admin lost-files`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tidewater_check::{Named, Place, SoleCopies, Survey, survey, unreadable};
use tidewater_client::{Client, Error, FsError, User};
use tidewater_protocol::inspect::Row;
use tidewater_protocol::read::{Found, GetExtents, GetTailAt};
use tidewater_protocol::{Entry, Extent, File, FileId, HashMap, HashSet, Inode, Tail, Time, Timed};

use super::Cluster;
use crate::output::{self, ExactPath, or_dash};
use crate::times::rfc3339;

/// How many files are looked into at once. A guess.
const FILES_AT_ONCE: usize = 32;

/// A version that gives no bytes for this long counts as unreadable. A guess, well above a fetch from another continent.
const READ_TIMEOUT: Duration = Duration::from_secs(3);

/// List the files whose bytes are in no region, or only in one that is lost, or that a restore has left unreadable
///
/// Every name is listed: links, copies and files in snapshots too. Each comes with its owner, and a time at which
/// `get --at` finds the last version that can be read. If it had another path then, that is given too.
/// The version before a lost append is beyond `get --at` after the retention period, but `restore --at` brings it back.
/// So is a version whose directory has been moved since, which is marked.
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin lost-files --json")]
pub struct LostFiles {
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct LostFile {
    #[serde(flatten)]
    path: ExactPath,
    uid: u32,
    size: u64,
    last_readable: Option<String>,
    /// Where it was at that time, if elsewhere.
    #[serde(skip_serializing_if = "Option::is_none")]
    then: Option<ExactPath>,
    /// Whether the path that it had then has been forgotten, so that only `restore --at` of the present one finds it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    only_restorable: bool,
}

impl LostFiles {
    pub async fn run(self, cluster: &Cluster<'_>) -> Result<()> {
        let regions = survivors(cluster).await?;
        // A region may have all of a file, and not have logged that yet. The wait fails if any file is lost.
        join_all(regions.iter().map(Client::sync_contents)).await;
        let _keeps_history = regions[0].snapshot().await?;
        let lost = unreadable(&regions).await.context("cannot ask every region")?;
        let files = describe(&regions[0].as_user(User::ROOT), &lost).await?;
        if self.json {
            return output::json(&files);
        }
        let row = |it: LostFile| {
            let then = it.then.map(|then| [b" (then ", then.bytes(), b")"].concat());
            let note = if it.only_restorable { " (only by restore --at)" } else { "" };
            let path = [it.path.bytes(), &then.unwrap_or_default(), note.as_bytes()].concat();
            [
                it.uid.to_string().into(),
                it.size.to_string().into(),
                or_dash(it.last_readable).into(),
                path,
            ]
        };
        output::table_of_bytes(["UID", "SIZE", "LAST READABLE", "PATH"], files.into_iter().map(row))
    }
}

/// A client of each region that takes part, the primary's first. A lost region's own map still counts that region.
async fn survivors(Cluster { client, options }: &Cluster<'_>) -> Result<Vec<Client>> {
    let (mut map, file) = (client.map(), options.cluster_file()?);
    loop {
        let connect = |it| Client::from_file(&file, Some(map.region_name(it)), options.timeout);
        let regions = try_join_all(map.region_ids().map(connect)).await?;
        match regions.iter().map(Client::map).find(|it| it.version > map.version) {
            Some(newer) => map = newer,
            None => return Ok(regions),
        }
    }
}

/// One row for each name. They are looked up at the instant that they were found at, so none can have gone.
async fn describe(client: &Client, lost: &SoleCopies) -> Result<Vec<LostFile>> {
    let (then, in_no_region) = (&client.at(lost.time), &lost.names());
    let look_up = |named: &'_ Named| {
        let named = named.clone();
        async move {
            let found = then.lookup((named.place.0, &named.place.1)).await;
            let shown = || String::from_utf8_lossy(&named.path).into_owned();
            let found = found.with_context(shown)?;
            // An entry may repeat all that a reader needs of a record that is missing.
            let is_lost = in_no_region.contains(&named) || !is_readable(then, found.clone()).await;
            let found = found.value;
            let Entry::File(file) = found.entry else { bail!("{} is no file", shown()) };
            Ok(is_lost.then_some((named, found.since, file)))
        }
    };
    let names = BTreeSet::from_iter(in_no_region.iter().copied().chain(&lost.broken));
    let files: Vec<_> =
        stream::iter(names).map(look_up).buffered(FILES_AT_ONCE).try_collect().await?;
    let files = Vec::from_iter(files.into_iter().flatten());
    if files.is_empty() {
        return Ok(Vec::new());
    }
    let past = &Past::read(client, lost, files.iter().map(|it| &it.2)).await?;
    let calendar = &client.calendar().await?;
    let describe = |(named, since, file): (Named, Time, File)| async move {
        let unappended = match lost.broken.contains(&named) {
            true => None,
            false => before_lost_append(client, lost, &file).await?,
        };
        let last = past.last_readable(named.place, since, &file).await?;
        let last = last.filter(|it| unappended.as_ref().is_none_or(|lived| it.time >= lived.start));
        let time = last
            .as_ref()
            .map(|it| it.time)
            .or(unappended.map(|it| Time(it.start.0.midpoint(it.end.0))));
        let then = last.as_ref().map(|it| past.survey.path(&it.value, it.time));
        let only_restorable = match last.as_ref().zip(then.as_ref()) {
            Some((last, path)) => {
                client.at(last.time).lookup(&path[..]).await.is_err_and(|it| it.is(FsError::Pruned))
            }
            None => false,
        };
        Ok(LostFile {
            only_restorable,
            path: ExactPath::new(&named.path),
            uid: file.access.uid,
            size: file.size(),
            last_readable: time.map(|it| rfc3339(calendar.date_of(it))),
            then: then.filter(|it| *it != named.path).map(|it| ExactPath::new(&it)),
        })
    };
    stream::iter(files).map(describe).buffered(FILES_AT_ONCE).try_collect().await
}

/// When `file` had all that comes before its first lost append, unless more than appends is lost. Its tail knows that
/// however old it is.
async fn before_lost_append(
    client: &Client,
    lost: &SoleCopies,
    file: &File,
) -> Result<Option<Range<Time>>> {
    let is_gone = |id: FileId| lost.records.contains_key(&id);
    let Some(tail) = file.tail.filter(|_| !file.whole_record().is_some_and(is_gone)) else {
        return Ok(None);
    };
    let (home, seen) = (tail.id.home().into(), lost.time);
    let readable = whole_len(client, lost, tail).await?;
    let first_time_with = async |len: u64| {
        let mut times = file.id.born().0..seen.0;
        while !times.is_empty() {
            let time = Time(times.start.midpoint(times.end));
            let then = client
                .call_replica(home, &GetTailAt { tail, time, max_len: tail.len, seen })
                .await?;
            match then.unwrap_or_default().map_or(0, |it| it.len) >= len {
                true => times.end = time.0,
                false => times.start = time.0 + 1,
            }
        }
        Ok::<_, Error>(Time(times.start))
    };
    let lived = first_time_with(readable).await?..first_time_with(readable + 1).await?;
    Ok((readable < tail.len && !lived.is_empty()).then_some(lived))
}

/// How many bytes of `tail` come before the first that is lost.
async fn whole_len(client: &Client, lost: &SoleCopies, tail: Tail) -> Result<u64> {
    let is_gone = |id: FileId| lost.records.contains_key(&id);
    let (home, seen) = (tail.id.home().into(), lost.time);
    let (mut readable, mut next) = (0, Some(0));
    while let Some(offset) = next {
        let page = client
            .call_replica(home, &GetExtents { tail, offset, seen })
            .await?
            .unwrap_or_default();
        let is_whole = |(_, extent): &&(u64, Extent)| match extent {
            Extent::Slice { id, .. } => lost.records.keys().all(|it| it.alias() != *id),
            _ => extent.record().is_none_or(|(id, _)| !is_gone(id)),
        };
        readable = page.iter().take_while(is_whole).last().map_or(readable, |(end, _)| *end);
        next = tail.goes_on_at(&page).filter(|&next| next == readable);
    }
    Ok(readable)
}

/// The way back from the lost files. A name's history says where a file went, but not where it came from.
struct Past<'a> {
    client: &'a Client,
    lost: &'a SoleCopies,
    survey: Survey,
    /// The name that a file left at some time.
    left: HashMap<(Inode, Time), Place>,
    /// For a file, when and where its own earlier versions ended, and the version that it replaced. That one is held
    /// after those between have been pruned.
    earlier: HashMap<FileId, BTreeMap<Time, Place>>,
}

impl<'a> Past<'a> {
    async fn read(
        client: &'a Client,
        lost: &'a SoleCopies,
        files: impl Iterator<Item = &File>,
    ) -> Result<Past<'a>> {
        let (inodes, ids): (HashSet<_>, HashSet<_>) = files.map(|it| (it.inode(), it.id)).unzip();
        let is_wanted = |row: &Row| {
            ended(row)
                .is_some_and(|(file, ..)| inodes.contains(&file.inode()) || is_lost(lost, file))
                || replacement(row)
                    .is_some_and(|id| ids.contains(&id) || lost.records.contains_key(&id))
        };
        let survey = survey(client, lost.time, is_wanted).await?;
        let left = survey.rows.iter().filter_map(ended);
        let left = left.map(|(file, place, until)| ((file.inode(), until), place)).collect();
        let mut earlier = HashMap::<_, BTreeMap<_, _>>::default();
        for row in &survey.rows {
            let Some((file, place, until)) = ended(row) else { continue };
            for id in replacement(row).into_iter().chain([file.id]) {
                earlier.entry(id).or_default().insert(until, place.clone());
            }
        }
        Ok(Past { client, lost, survey, left, earlier })
    }

    /// The newest version that can be read through, before the `file` that has been at `place` from `since` on. It gives
    /// a time in the middle of its life, and its place then.
    async fn last_readable(
        &self,
        place: Place,
        since: Time,
        file: &File,
    ) -> Result<Option<Timed<Place>>> {
        // By when they ended. A move ends two: the file under its old name, and the one that it replaces.
        let mut earlier = BTreeSet::from_iter(self.before(place, since, file));
        // A read that fails takes its whole timeout, so none is tried that is known to fail.
        let (mut measured, mut readable) = (None, 0);
        while let Some((until, place)) = earlier.pop_last() {
            let past = self.client.at(until.previous());
            let found = match past.lookup((place.0, &place.1)).await {
                Err(Error::FsError(..)) => continue,
                found => found?,
            };
            let (Entry::File(file), since) = (&found.value.entry, found.value.since) else {
                continue;
            };
            // A snapshot shows the same version at every time.
            if since >= until {
                continue;
            }
            let mut is_whole = !is_lost(self.lost, file);
            if let Some(tail) = file.tail.filter(|_| is_whole) {
                let branch = (tail.id, tail.branch);
                if measured.replace(branch) != Some(branch) {
                    readable = whole_len(self.client, self.lost, tail).await?;
                }
                is_whole = tail.len <= readable;
            }
            if is_whole && is_readable(&past, found.clone()).await {
                return Ok(Some(Timed { time: Time(since.0.midpoint(until.0)), value: place }));
            }
            earlier.extend(self.before(place, since, file));
        }
        Ok(None)
    }

    fn before(
        &self,
        place: Place,
        since: Time,
        file: &File,
    ) -> impl Iterator<Item = (Time, Place)> {
        let moved_from = self.left.get(&(file.inode(), since)).cloned();
        let kept = self.earlier.get(&file.id).into_iter().flat_map(move |it| it.range(..=since));
        // Under a policy, a version that wanted two regions waits for the newest of its replacements.
        let kept = Vec::from_iter(kept.map(|(until, place)| (*until, place.clone())));
        moved_from.into_iter().chain([place]).map(move |it| (since, it)).chain(kept)
    }
}

async fn is_readable(client: &Client, found: Timed<Found>) -> bool {
    let read = async {
        let mut reader = client.with_timeout(READ_TIMEOUT).open_found(found).await?;
        while reader.read().await?.is_some() {}
        Ok::<_, Error>(())
    };
    read.await.is_ok()
}

fn is_lost(lost: &SoleCopies, file: &File) -> bool {
    file.records().any(|it| lost.records.contains_key(&it))
}

fn replacement(row: &Row) -> Option<FileId> {
    if let Row::Entry { replaced_by, .. } = row { *replaced_by } else { None }
}

/// The file of a row, its place, and until when it had that.
fn ended(row: &Row) -> Option<(&File, Place, Time)> {
    let Row::Entry { dir, name, found, until, .. } = row else { return None };
    let Entry::File(file) = &found.entry else { return None };
    Some((file, (*dir, name.clone()), *until))
}
