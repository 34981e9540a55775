//! Telling whether several saves would each have room in their quotas, if they were made one after another.
//!
//! The client adds up what the saves add and set free, and asks each quota for the most that this comes to. While history
//! counts, nothing is set free. A few saves that would just fit are refused, so that none is made unless all can be.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::quota::{Amount, Frees, GetRoom, UnsavedAmount};
use tidewater_protocol::{DirId, Entry, FileId, FsError, Name};

use crate::path::Path;
use crate::{Client, Error, Id, Quotas, Result};

/// How many names are looked up at once. A guess.
const PARALLEL_LOOKUPS: usize = 32;

/// One of several saves that are yet to be made.
pub struct PlannedSave {
    /// The path of its file.
    pub path: Vec<u8>,
    /// How many bytes it brings.
    pub bytes: u64,
    /// Whether it adds them to the file, or else replaces the file.
    pub appends: bool,
}

/// A planned save under a quota, with what is at its path now.
struct Step {
    dir: DirId,
    name: Name,
    /// From the outermost.
    quotas: Vec<DirId>,
    /// The redacted id of the file.
    listed: Option<FileId>,
    /// What replacing that file would set free, which is nothing if a snapshot keeps it.
    freed_bytes: Option<u64>,
    counts_history: bool,
    amount: Amount,
    appends: bool,
}

impl Client {
    /// Says [`FsError::QuotaExceeded`] if one of these saves may have no room after those before it.
    pub async fn check_room(&self, saves: Vec<PlannedSave>) -> Result<()> {
        if !Quotas::of(self).are_in_use() {
            return Ok(());
        }
        let fits = self.rehearse(saves).await.map_err(Error::before_write)?;
        if fits { Ok(()) } else { Err(FsError::QuotaExceeded.into()) }
    }

    async fn rehearse(&self, saves: Vec<PlannedSave>) -> Result<bool> {
        let look = |save| async move {
            match self.step(save).await {
                // Its directory may have been pruned.
                Err(Error::FsError(..)) => Ok(None),
                found => found.map(|it| Some(it).filter(|it| !it.quotas.is_empty())),
            }
        };
        let looking = stream::iter(saves).map(look).buffered(PARALLEL_LOOKUPS);
        let found: Vec<_> = looking.try_collect().await?;
        let (mut steps, mut names) = (Vec::from_iter(found.into_iter().flatten()), BTreeSet::new());
        for it in &mut steps {
            let is_first = names.insert((it.dir, it.name.clone()));
            it.amount.files = (is_first && it.listed.is_none()).into();
        }
        let quotas = Quotas::of(self);
        let calls: Vec<_> = match steps.iter().any(|it| it.counts_history) {
            true => with_history(quotas, &steps),
            false => {
                let ask = |(quota, wanted)| quotas.question(quota, None, wanted, false);
                peaks(&steps).into_iter().map(ask).collect()
            }
        };
        for call in calls {
            if !quotas.fits(call).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn step(&self, PlannedSave { path, bytes, appends }: PlannedSave) -> Result<Step> {
        let parsed = Path::new(&path[..])?;
        let Id::Directory(dir) = self.stat_above(&path[..]).await?.id else {
            return Err(FsError::NotDirectory.into());
        };
        let name = parsed.name(&parsed.last())?;
        let file = match self.lookup((dir, &name)).await.map(|it| it.value.entry) {
            Ok(Entry::File(file)) => Some(file),
            Ok(Entry::Directory(_)) | Err(Error::FsError(..)) => None,
            Err(error) => return Err(error),
        };
        let call = GetRoom { name: Some(name.clone()), ..GetRoom::of(dir) };
        let room = Quotas::of(self).ask(&call).await?;
        let size = file.as_ref().map_or(0, |it| it.size());
        Ok(Step {
            dir,
            name,
            quotas: room.quotas,
            listed: file.map(|it| it.id.redacted()),
            freed_bytes: room.freed_bytes.filter(|&freed| freed == size),
            counts_history: room.freed_bytes.is_none(),
            amount: Amount { bytes, files: 0 },
            appends,
        })
    }
}

/// The most that `steps` have added to each quota at any moment, if history does not count.
fn peaks(steps: &[Step]) -> BTreeMap<DirId, Amount> {
    let (mut freeable, mut growth, mut peaks) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    for Step { dir, name, quotas, freed_bytes, amount, appends, .. } in steps {
        let size = freeable.entry((dir, name)).or_insert(*freed_bytes);
        let freed = if *appends { 0 } else { size.replace(0).unwrap_or(0) };
        *size = size.map(|it| it.saturating_add(amount.bytes));
        for &quota in quotas {
            let (sum, peak): (&mut i128, &mut Amount) =
                (growth.entry(quota).or_default(), peaks.entry(quota).or_default());
            *sum += i128::from(amount.bytes) - i128::from(freed);
            peak.files += amount.files;
            // A quota that is exceeded shows no room, and not by how much. So any growth needs some, whatever was set free.
            if amount.bytes > freed {
                peak.bytes = (*sum).clamp(peak.bytes.max(1).into(), u64::MAX.into()) as u64;
            }
        }
    }
    peaks
}

/// One question for all `steps` that compete for the same room, each about the last of those beside all others.
fn with_history(quotas: Quotas, steps: &[Step]) -> Vec<GetRoom> {
    let kinds = steps.iter().enumerate();
    let kinds = kinds.map(|(at, it)| ((&it.quotas, it.amount.bytes > 0, it.amount.files > 0), at));
    let ask = |at: usize| {
        let (own, others) = (&steps[at], steps[..at].iter().chain(&steps[at + 1..]));
        let beside = summed(others.map(|it| (it.dir, it.listed, it.amount)), own.dir);
        let call = quotas.question(own.dir, Some(own.name.clone()), own.amount, true);
        GetRoom { beside, frees: Frees::Nothing, ..call }
    };
    BTreeMap::from_iter(kinds).into_values().map(ask).collect()
}

/// One sum for each directory and each listed file. The sums that a question has no place for count as new files in `own_dir`,
/// which is under every quota that it asks about.
fn summed(
    amounts: impl IntoIterator<Item = (DirId, Option<FileId>, Amount)>,
    own_dir: DirId,
) -> Vec<UnsavedAmount> {
    let mut sums = BTreeMap::<_, Amount>::new();
    for (dir, onto, amount) in amounts {
        let has_place = sums.len() + 1 < GetRoom::MAX_BESIDE || sums.contains_key(&(dir, onto));
        let sum = sums.entry(if has_place { (dir, onto) } else { (own_dir, None) }).or_default();
        *sum = sum.plus(amount);
    }
    let unsaved = |((dir, onto), amount)| UnsavedAmount { dir, onto, amount, replaced_bytes: 0 };
    sums.into_iter().map(unsaved).collect()
}

#[test]
fn a_question_counts_the_bytes_of_more_files_than_it_can_name() {
    let file = |number| Some(FileId::new(tidewater_protocol::ShardId(0), <_>::default(), number));
    let amounts = (0..5000).map(|it| (DirId::ROOT, file(it), Amount { bytes: 1, files: 0 }));
    let sums = summed(amounts, DirId::ROOT);
    assert_eq!(sums.len(), GetRoom::MAX_BESIDE);
    assert_eq!(sums.iter().map(|it| it.amount.bytes).sum::<u64>(), 5000);
}
