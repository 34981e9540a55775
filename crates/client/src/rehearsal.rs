//! Telling whether several saves would each have room in their quotas, if they were made one after another.
//!
//! Their order matters, since the last earlier version of a listed file gives way only to a save onto that file. So the
//! client works out what the saves up to one of them add and set free, and the ledger says whether that fits. Where it
//! cannot be known whether a version will give way, that version counts as room: saves that fit must not be refused.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_protocol::quota::{Amount, GetRoom, UnsavedAmount};
use tidewater_protocol::{DirId, Entry, FileId, FsError, Name};

use crate::path::Path;
use crate::{Client, Error, Id, Quotas, Result};

/// How many names are looked up at once. A guess.
const PARALLEL_LOOKUPS: usize = 32;

/// How often the ledger is asked about the saves under one set of quotas, at most. A guess: it is enough for 128 saves
/// that each need the room of their own file's history.
const MAX_QUESTIONS: usize = 256;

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
    /// The veiled id and the size of the file.
    listed: Option<(FileId, u64)>,
    amount: Amount,
    appends: bool,
    /// Whether the file's last earlier version may be gone after this save, or free for others to take.
    releases: bool,
}

/// What some steps have made of one name.
#[derive(Default)]
struct Played {
    size: u64,
    /// The size of the last version that they have replaced, while that has to stay.
    earlier_size: u64,
    added: Amount,
    /// The sizes of the other versions that they have replaced.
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
        let (quotas, mut steps) = (Quotas::of(self), self.steps(saves).await?);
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
        for &at in tight.iter().flatten() {
            if steps[at].appends && steps[at].amount.bytes > 0 {
                steps[at].releases = !self.fits_without_history(&steps[..=at]).await?;
            }
        }
        // The questions share one time, so the ledger waits only once for a reader or a region.
        let mut asked = None;
        for group in &tight {
            let mut runs = vec![&group[..]];
            for _ in 0..MAX_QUESTIONS {
                let Some(run) = runs.pop() else { break };
                let (first, last) = (run[0], run[run.len() - 1]);
                let Step { dir, name, appends, releases, .. } = &steps[first];
                // The room that only the first has says nothing about the rest.
                if first == last || !appends || *releases {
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
        Quotas::of(self).fits(GetRoom { beside: summed(amounts), ..call }).await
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
        let listed = match self.lookup((dir, &name)).await.map(|it| it.value.entry) {
            Ok(Entry::File(file)) => Some((file.id.veiled(), file.size())),
            Ok(Entry::Directory(_)) | Err(Error::FsError(..)) => None,
            Err(error) => return Err(error),
        };
        let (quotas, amount) =
            (Quotas::of(self).room(dir).await?.quotas, Amount { bytes, files: 0 });
        Ok(Step { dir, name, quotas, listed, amount, appends, releases: !appends })
    }
}

/// What the step `own` wants, and what the other `steps` take beside it. The later ones set nothing free, so if this fits,
/// they all do.
fn demand(steps: &[Step], own: usize) -> (Amount, Vec<UnsavedAmount>) {
    let mut names = BTreeMap::new();
    for (at, step) in steps.iter().enumerate() {
        let unplayed = Played { size: step.listed.map_or(0, |it| it.1), ..Played::default() };
        let (_, played) = names.entry((step.dir, &step.name)).or_insert((step, unplayed));
        played.play(step, at == own || (at < own && step.releases));
    }
    let own = &steps[own];
    let is_own = |it: &Step| (it.dir, &it.name) == (own.dir, &own.name);
    let shared = |it: &Step| it.quotas.iter().filter(|it| own.quotas.contains(it)).count();
    let mut names = Vec::from_iter(names.into_values().filter(|it| shared(it.0) > 0));
    // An amount cannot be negative. So what one name frees beyond its own bytes comes off the others, from the innermost
    // quota outwards, which leaves no quota with too much.
    names.sort_by_key(|it| (Reverse(shared(it.0)), is_own(it.0)));
    let surplus = names.iter().map(|(_, it)| it.freed_bytes.saturating_sub(it.added.bytes));
    let mut surplus = surplus.fold(0, u64::saturating_add);
    let (mut wanted, mut beside) = (Amount::default(), Vec::new());
    for (step, Played { added, freed_bytes, released, .. }) in names {
        let bytes = added.bytes.saturating_sub(freed_bytes);
        let mut amount = Amount { bytes: bytes.saturating_sub(surplus), ..added };
        surplus = surplus.saturating_sub(bytes);
        if is_own(step) {
            wanted = amount.least(own.amount);
            amount = amount.less(wanted);
        }
        beside.push((step.dir, released, amount));
    }
    // The ledger looks at the others' bytes only if a byte is wanted.
    let lender = beside.iter_mut().find(|it| it.0 == own.dir && it.2.bytes > 0);
    if let Some((.., amount)) = lender.filter(|_| wanted.bytes == 0 && own.amount.bytes > 0) {
        (wanted.bytes, amount.bytes) = (1, amount.bytes - 1);
    }
    (wanted, summed(beside))
}

impl Played {
    fn play(&mut self, step: &Step, releases: bool) {
        if releases {
            self.freed_bytes = self.freed_bytes.saturating_add(take(&mut self.earlier_size));
            self.released = step.listed.map(|it| it.0);
        }
        if !step.appends {
            self.earlier_size = take(&mut self.size);
        }
        self.size = self.size.saturating_add(step.amount.bytes);
        self.added = self.added.plus(step.amount);
    }
}

/// One sum for each directory and each file whose last earlier version counts as room.
fn summed(
    amounts: impl IntoIterator<Item = (DirId, Option<FileId>, Amount)>,
) -> Vec<UnsavedAmount> {
    let mut sums = BTreeMap::<_, Amount>::new();
    for (dir, onto, amount) in amounts {
        let sum = sums.entry((dir, onto)).or_default();
        *sum = sum.plus(amount);
    }
    let sums = sums.into_iter().map(|((dir, onto), amount)| UnsavedAmount { dir, onto, amount });
    sums.take(GetRoom::MAX_BESIDE).collect()
}
