//! Copying what only a file's home knows: its tail, a long layout, and which regions have its blocks.
//!
//! A file may be listed on any shard. So what the entries want is dealt into a pile for each home, on the local disk, and
//! each home is then read once, in the order of its keys. That is a partitioned join, and needs the memory of one shard's ids.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_check::{Piles, Spill};
use tidewater_protocol::backup::{ScanRecords, ScanTails, ScannedRecord};
use tidewater_protocol::losses::Doubts;
use tidewater_protocol::{Contents, File, FileId, RegionId, ShardId, Tail};

use crate::directory::Directory;
use crate::manifest::{self, Flaw};
use crate::source::Source;

/// How many records and tails a call names. A reply has fewer.
const RECORDS_PER_CALL: usize = 512;
const TAILS_PER_CALL: usize = 64;

/// The regions that keep erased blocks, and what each may be unable to read.
pub type KeeperDoubts = BTreeMap<RegionId, Doubts>;

#[derive(Clone, Serialize, Deserialize)]
enum Want {
    /// With whether its layout is needed.
    Record(FileId, bool),
    Tail(Tail),
}

/// What the entries need of each home.
pub struct Wants {
    piles: Piles<Want>,
    spill: Spill,
}

impl Wants {
    pub fn new(directory: &Directory) -> Wants {
        Wants { piles: Piles::default(), spill: Spill::new(directory.0.clone(), None) }
    }

    pub fn add(&mut self, file: &File) -> Result<()> {
        let mut add = |id: FileId, want| self.piles.add(&mut self.spill, id.home().0.into(), want);
        if let Contents::Stored(stored) = &file.contents {
            add(file.id, Want::Record(file.id, stored.layout.is_none()))?;
        }
        Ok(file.tail.map_or(Ok(()), |tail| add(tail.id, Want::Tail(tail)))?)
    }

    async fn of(&self, home: ShardId) -> Result<(Vec<(FileId, bool)>, Vec<Tail>)> {
        let (mut records, mut tails) = (Vec::new(), Vec::new());
        for pile in self.piles.with([home.0.into()].into_iter()) {
            let take = |want| match want {
                Want::Record(id, layout) if id.home() == home => records.push((id, layout)),
                Want::Tail(tail) if tail.id.home() == home => tails.push(tail),
                _ => {}
            };
            pile.read(&self.spill, take).await?;
        }
        // A shorter version on the same branch, as in a snapshot, is a prefix of the longest.
        tails.sort_unstable_by_key(|it| (it.id, it.branch.id, std::cmp::Reverse(it.len)));
        tails.dedup_by_key(|it| (it.id, it.branch.id));
        Ok((records, tails))
    }
}

/// Writes the tables of one home, unless an earlier run has.
pub async fn copy(
    source: &Source,
    home: ShardId,
    wants: &Wants,
    keepers: &KeeperDoubts,
) -> Result<()> {
    if source.has(&manifest::flaws(home)).await
        && source.has(&manifest::layouts(home)).await
        && source.has(&manifest::tails(home)).await
    {
        return Ok(());
    }
    let ((mut records, tails), mut flaws) = (wants.of(home).await?, BTreeMap::new());
    copy_tails(source, home, &tails, &mut records, &mut flaws).await?;
    records.sort_unstable_by_key(|&(id, needs_layout)| (id, !needs_layout));
    records.dedup_by_key(|(id, _)| *id);
    let mut layouts = source.writer(&manifest::layouts(home))?;
    let take = |id, record: Option<ScannedRecord>| {
        flaws.extend(flaw_of(&record).map(|flaw| (id, flaw)));
        record.and_then(|it| it.layout).map_or(Ok(()), |layout| layouts.push(id, layout))
    };
    read_records(source, home, &records, keepers, take).await?;
    // The flaws go with these layouts, so those of an earlier run must not outlast a crash here.
    _ = std::fs::remove_file(source.directory.0.join(manifest::flaws(home).0));
    layouts.finish(source.client.env()).await?;
    write_flaws(source, home, flaws).await
}

fn flaw_of(record: &Option<ScannedRecord>) -> Option<Flaw> {
    record.as_ref().map_or(Some(Flaw::Gone), |it| (!it.is_kept).then_some(Flaw::NotKept))
}

/// Adds the records of their extents to `records`. Those have the same home.
async fn copy_tails(
    source: &Source,
    shard: ShardId,
    mut tails: &[Tail],
    records: &mut Vec<(FileId, bool)>,
    flaws: &mut BTreeMap<FileId, Flaw>,
) -> Result<()> {
    let (mut table, mut offset) = (source.writer(&manifest::tails(shard))?, 0);
    while !tails.is_empty() {
        let mut asked = Vec::from_iter(tails.iter().take(TAILS_PER_CALL).map(|&tail| (tail, 0)));
        asked[0].1 = offset;
        let call = ScanTails { shard, at: source.plan.instant, tails: asked };
        for (page, (tail, from)) in source.ask(shard, &call).await?.into_iter().zip(call.tails) {
            let next = tail.goes_on_at(&page);
            flaws.extend((page.is_empty() && from < tail.len).then_some((tail.id, Flaw::Gone)));
            for (end, extent) in page.into_iter().filter(|(_, extent)| extent.size() > 0) {
                records.extend(extent.record().map(|(id, it)| (id, it.layout.is_none())));
                table.push((tail.id, tail.branch.id, end), extent)?;
            }
            (tails, offset) = next.map_or((&tails[1..], 0), |next| (tails, next));
        }
    }
    table.finish(source.client.env()).await
}

async fn read_records(
    source: &Source,
    shard: ShardId,
    mut wanted: &[(FileId, bool)],
    keepers: &KeeperDoubts,
    mut take: impl FnMut(FileId, Option<ScannedRecord>) -> Result<()>,
) -> Result<()> {
    let (at, keepers) = (source.plan.instant, keepers.clone());
    let mut call = ScanRecords { shard, at, records: Vec::new(), keepers };
    while !wanted.is_empty() {
        call.records = wanted[..wanted.len().min(RECORDS_PER_CALL)].to_vec();
        let answers = source.ask(shard, &call).await?;
        ensure!((1..=call.records.len()).contains(&answers.len()), "a node sent a wrong page");
        wanted = &wanted[answers.len()..];
        call.records.iter().zip(answers).try_for_each(|(&(id, _), it)| take(id, it))?;
    }
    Ok(())
}

async fn write_flaws(source: &Source, home: ShardId, flaws: BTreeMap<FileId, Flaw>) -> Result<()> {
    let mut table = source.writer(&manifest::flaws(home))?;
    flaws.into_iter().try_for_each(|(id, flaw)| table.push(id, flaw))?;
    table.finish(source.client.env()).await
}

/// How many flaws a home has.
#[derive(Default, Clone, Copy)]
pub struct FlawCount {
    pub all: u64,
    /// Those that a copy or a repair may yet end.
    pub passing: u64,
}

/// Asks again about the records that no keeper had.
pub async fn look_again(
    source: &Source,
    home: ShardId,
    keepers: &KeeperDoubts,
) -> Result<FlawCount> {
    let mut flaws = BTreeMap::new();
    for block in source.table(&manifest::flaws(home))?.blocks() {
        flaws.extend(block?);
    }
    let passing = |flaws: &BTreeMap<FileId, Flaw>| {
        Vec::from_iter(flaws.iter().filter(|it| *it.1 == Flaw::NotKept).map(|it| (*it.0, false)))
    };
    let waiting = passing(&flaws);
    let take = |id, record| {
        match flaw_of(&record) {
            Some(flaw) => flaws.insert(id, flaw),
            None => flaws.remove(&id),
        };
        Ok(())
    };
    read_records(source, home, &waiting, keepers, take).await?;
    let count = FlawCount { all: flaws.len() as u64, passing: passing(&flaws).len() as u64 };
    if count.passing < waiting.len() as u64 {
        write_flaws(source, home, flaws).await?;
    }
    Ok(count)
}
