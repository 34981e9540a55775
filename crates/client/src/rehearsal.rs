//! Telling whether several saves would each have room in their quotas, if they were made one after another.
//!
//! Their order matters, since the last earlier version of a listed file gives way only to a save onto that file. So the
//! client works out what the saves up to one of them add and set free, and the ledger says whether that fits. Where it
//! cannot be known whether a version will give way, that version counts as staying: a few saves that would just fit
//! are refused, so that none is made unless all can be.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::quota::{Amount, GetRoom, UnsavedAmount};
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

/// A planned save, with what is at its path now.
struct Step {
    dir: DirId,
    name: Name,
    /// From the outermost.
    quotas: Vec<DirId>,
    /// The redacted id of the file.
    listed: Option<FileId>,
    /// Whether the file is the user's, or will be. No write purges another user's history.
    is_own: bool,
    amount: Amount,
    appends: bool,
}

/// What some steps have made of one name.
#[derive(Default)]
struct Played {
    /// The size of the present version, if that will surely give way once it is old enough. Of a version that the steps
    /// have not made this is not known, since a reader or a snapshot may keep it.
    size: Option<u64>,
    /// The size of the last such version that they have replaced, while that has to stay.
    earlier_size: u64,
    added: Amount,
    /// The sizes of the other such versions that they have replaced.
    freed_bytes: u64,
    /// The file that is listed now, if its last earlier version counts as room.
    released: Option<FileId>,
}

impl Client {
    /// Says [`FsError::QuotaExceeded`] if one of these saves would have no room after those before it.
    pub async fn check_room(&self, saves: Vec<PlannedSave>) -> Result<()> {
        if !Quotas::of(self).are_in_use() {
            return Ok(());
        }
        let fits = self.rehearse(saves).await.map_err(Error::before_write)?;
        if fits { Ok(()) } else { Err(FsError::QuotaExceeded.into()) }
    }

    async fn rehearse(&self, saves: Vec<PlannedSave>) -> Result<bool> {
        let (quotas, steps) = (Quotas::of(self), self.steps(saves).await?);
        // Saves that compete for the same room.
        let mut groups = BTreeMap::<_, Vec<usize>>::new();
        for (at, it) in steps.iter().enumerate() {
            let kind = (it.quotas.clone(), it.amount.bytes > 0, it.amount.files > 0);
            groups.entry(kind).or_default().push(at);
        }
        let mut tight = Vec::new();
        for group in groups.into_values() {
            if !self.fits_without_history(&steps[..=group[group.len() - 1]]).await? {
                tight.push(group);
            }
        }
        // The questions share one time, so the ledger waits only once for a reader or a region.
        let mut asked = None;
        for group in &tight {
            let mut runs = vec![&group[..]];
            while let Some(run) = runs.pop() {
                let (first, last) = (run[0], run[run.len() - 1]);
                let Step { dir, name, appends, .. } = &steps[first];
                // The room that only the first has says nothing about the rest.
                if first == last || !appends {
                    let (wanted, beside) = demand(&steps[..=last], first);
                    let call = quotas.question(*dir, Some(name.clone()), wanted, true);
                    let asked = *asked.get_or_insert(call.asked);
                    if quotas.fits(GetRoom { asked, beside, is_in_turn: true, ..call }).await? {
                        continue;
                    } else if first == last {
                        return Ok(false);
                    }
                }
                let (earlier, later) = run.split_at(run.len() / 2);
                runs.extend([earlier, later]);
            }
        }
        Ok(true)
    }

    /// Whether the last of the `steps` would purge nothing.
    async fn fits_without_history(&self, steps: &[Step]) -> Result<bool> {
        let (own, before) = steps.split_last().expect("there is a step");
        let amounts = before.iter().map(|it| (it.dir, None, it.amount));
        let call = Quotas::of(self).question(own.dir, Some(own.name.clone()), own.amount, false);
        Quotas::of(self).fits(GetRoom { beside: summed(amounts, own.dir), ..call }).await
    }

    /// Those of the `saves` that are under a quota.
    async fn steps(&self, saves: Vec<PlannedSave>) -> Result<Vec<Step>> {
        let look = |save| async move {
            match self.step(save).await {
                // Its directory may have been pruned.
                Err(Error::FsError(..)) => Ok(None),
                found => found.map(Some),
            }
        };
        let looking = stream::iter(saves).map(look).buffered(PARALLEL_LOOKUPS);
        let found: Vec<_> = looking.try_collect().await?;
        let mut steps =
            Vec::from_iter(found.into_iter().flatten().filter(|it| !it.quotas.is_empty()));
        let mut names = BTreeSet::new();
        for it in &mut steps {
            let is_first = names.insert((it.dir, it.name.clone()));
            it.amount.files = (is_first && it.listed.is_none()).into();
        }
        Ok(steps)
    }

    async fn step(&self, PlannedSave { path, bytes, appends }: PlannedSave) -> Result<Step> {
        let parsed = Path::new(&path[..])?;
        let Id::Directory(dir) = self.stat_above(&path[..]).await?.id else {
            return Err(FsError::NotDirectory.into());
        };
        let name = parsed.name(&parsed.last())?;
        let (listed, is_own) = match self.lookup((dir, &name)).await.map(|it| it.value.entry) {
            Ok(Entry::File(file)) => (Some(file.id.redacted()), file.access.uid == self.user().uid),
            Ok(Entry::Directory(_)) | Err(Error::FsError(..)) => (None, true),
            Err(error) => return Err(error),
        };
        let (quotas, amount) =
            (Quotas::of(self).room(dir).await?.quotas, Amount { bytes, files: 0 });
        Ok(Step { dir, name, quotas, listed, is_own, amount, appends })
    }
}

/// What the step `own` wants, and what the other `steps` take beside it. The later ones set nothing free, so if this fits,
/// they all do.
fn demand(steps: &[Step], own: usize) -> (Amount, Vec<UnsavedAmount>) {
    let mut names = BTreeMap::new();
    for (at, step) in steps.iter().enumerate() {
        let unplayed = Played { size: step.listed.is_none().then_some(0), ..Played::default() };
        let (_, played) = names.entry((step.dir, &step.name)).or_insert((step, unplayed));
        // The ledger may have made room for an earlier append with other history than its own file's.
        played.play(step, at == own || (at < own && !step.appends));
    }
    let (own, mut beside) = (&steps[own], Vec::new());
    for (step, Played { added, freed_bytes, released, .. }) in names.into_values() {
        let amount = Amount { bytes: added.bytes.saturating_sub(freed_bytes), ..added };
        let is_wanted = (step.dir, &step.name) == (own.dir, &own.name);
        if step.quotas.iter().any(|it| own.quotas.contains(it)) {
            let wanted = if is_wanted { own.amount } else { Amount::default() };
            beside.push((step.dir, released, amount.less(wanted)));
        }
    }
    (own.amount, summed(beside, own.dir))
}

impl Played {
    /// If the step `releases` its file's last earlier version, that counts as room from then on.
    fn play(&mut self, step: &Step, releases: bool) {
        if releases {
            self.freed_bytes = self.freed_bytes.saturating_add(take(&mut self.earlier_size));
            self.released = step.listed;
        }
        if !step.appends {
            self.earlier_size = self.size.unwrap_or(0);
            self.size = step.is_own.then_some(0);
        }
        self.size = self.size.map(|it| it.saturating_add(step.amount.bytes));
        self.added = self.added.plus(step.amount);
    }
}

/// One sum for each directory and each file whose last earlier version counts as room. The sums that a question has no
/// place for count as new files in `own_dir`, which is under every quota that it asks about.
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
    sums.into_iter().map(|((dir, onto), amount)| UnsavedAmount { dir, onto, amount }).collect()
}

#[test]
fn a_question_counts_the_bytes_of_more_files_than_it_can_name() {
    let file = |number| Some(FileId::new(tidewater_protocol::ShardId(0), <_>::default(), number));
    let amounts = (0..5000).map(|it| (DirId::ROOT, file(it), Amount { bytes: 1, files: 0 }));
    let sums = summed(amounts, DirId::ROOT);
    assert_eq!(sums.len(), GetRoom::MAX_BESIDE);
    assert_eq!(sums.iter().map(|it| it.amount.bytes).sum::<u64>(), 5000);
}
