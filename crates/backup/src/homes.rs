//! Copying what only a file's home knows: its tail, a long layout, and which regions have its blocks.
//!
//! A file may be listed on any shard. So what the entries want is dealt into a pile for each home, on the local disk, and
//! each home is then read once, in the order of its keys. That is a partitioned join, and needs the memory of one shard's ids.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_check::{Piles, Spill};
use tidewater_protocol::backup::{ScanRecords, ScanTails, ScannedRecord};
use tidewater_protocol::losses::Doubts;
use tidewater_protocol::policy::RegionSet;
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
        && source.has(&manifest::gaps(home)).await
        && source.has(&manifest::layouts(home)).await
        && source.has(&manifest::tails(home)).await
    {
        return Ok(());
    }
    let ((mut records, tails), mut found) = (wants.of(home).await?, Findings::default());
    copy_tails(source, home, &tails, &mut records, &mut found.flaws).await?;
    records.sort_unstable_by_key(|&(id, needs_layout)| (id, !needs_layout));
    records.dedup_by_key(|(id, _)| *id);
    let mut layouts = source.writer(&manifest::layouts(home))?;
    let take = |id, record: Option<ScannedRecord>| {
        // A tail that is gone can have the id of its first record.
        if !found.flaws.contains_key(&id) {
            found.note(id, record.as_ref(), source.plan.keeper_set());
        }
        record.and_then(|it| it.layout).map_or(Ok(()), |layout| layouts.push(id, layout))
    };
    read_records(source, home, &records, keepers, take).await?;
    // The flaws go with these layouts, so those of an earlier run must not outlast a crash here.
    _ = std::fs::remove_file(source.directory.0.join(manifest::flaws(home).0));
    layouts.finish(source.client.env()).await?;
    found.save(source, home).await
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

/// What one home's records lack.
#[derive(Default)]
struct Findings {
    flaws: BTreeMap<FileId, Flaw>,
    gaps: BTreeMap<FileId, RegionSet>,
}

impl Findings {
    fn load(source: &Source, home: ShardId) -> Result<Findings> {
        let mut found = Findings::default();
        for block in source.table(&manifest::flaws(home))?.blocks() {
            found.flaws.extend(block?);
        }
        for block in source.table(&manifest::gaps(home))?.blocks() {
            found.gaps.extend(block?);
        }
        Ok(found)
    }

    /// The flaws come last, since a run takes their table for the sign that the home is done.
    async fn save(self, source: &Source, home: ShardId) -> Result<()> {
        let mut gaps = source.writer(&manifest::gaps(home))?;
        self.gaps.into_iter().try_for_each(|(id, regions)| gaps.push(id, regions))?;
        gaps.finish(source.client.env()).await?;
        let mut flaws = source.writer(&manifest::flaws(home))?;
        self.flaws.into_iter().try_for_each(|(id, flaw)| flaws.push(id, flaw))?;
        flaws.finish(source.client.env()).await
    }

    /// Takes in what the home says of the record `id`, and returns whether that is news. A keeper that has had a record
    /// keeps its blocks from then on.
    fn note(&mut self, id: FileId, record: Option<&ScannedRecord>, keepers: RegionSet) -> bool {
        let (flaw, gap) = (self.flaws.remove(&id), self.gaps.remove(&id));
        // An earlier release says only that some keeper has it.
        let kept_by = |it: &ScannedRecord| {
            if it.is_kept && keepers.count() == 1 { keepers } else { it.kept_by }
        };
        let lacking = gap.unwrap_or(keepers) - record.map(kept_by).unwrap_or_default();
        if gap.is_some() || record.is_some_and(|it| it.is_kept) {
            self.gaps.extend((lacking.count() > 0).then_some((id, lacking)));
        } else {
            self.flaws.insert(id, if record.is_some() { Flaw::NotKept } else { Flaw::Gone });
        }
        (flaw.as_ref(), gap.as_ref()) != (self.flaws.get(&id), self.gaps.get(&id))
    }

    /// The records that a copy or a repair may yet bring to a first keeper.
    fn passing(&self) -> impl Iterator<Item = FileId> {
        self.flaws.iter().filter(|it| *it.1 == Flaw::NotKept).map(|it| *it.0)
    }
}

/// How many flaws a home has.
#[derive(Default, Clone, Copy)]
pub struct FlawCount {
    pub all: u64,
    /// Those that a copy or a repair may yet end.
    pub passing: u64,
    /// The keepers that lack some record which has no flaw.
    pub lacking: RegionSet,
}

/// Asks again about the records that some keeper lacked.
pub async fn look_again(
    source: &Source,
    home: ShardId,
    keepers: &KeeperDoubts,
) -> Result<FlawCount> {
    let (mut found, mut has_news) = (Findings::load(source, home)?, false);
    let waiting = BTreeSet::from_iter(found.passing().chain(found.gaps.keys().copied()));
    let waiting = Vec::from_iter(waiting.into_iter().map(|id| (id, false)));
    let take = |id, record: Option<ScannedRecord>| {
        has_news |= found.note(id, record.as_ref(), source.plan.keeper_set());
        Ok(())
    };
    read_records(source, home, &waiting, keepers, take).await?;
    let count = FlawCount {
        all: found.flaws.len() as u64,
        passing: found.passing().count() as u64,
        lacking: found.gaps.values().fold(RegionSet::default(), |all, &it| all | it),
    };
    if has_news {
        found.save(source, home).await?;
    }
    Ok(count)
}
