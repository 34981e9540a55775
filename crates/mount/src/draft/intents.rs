//! Write intents: which version of a file lacks bytes that a writer has been told were taken.
//!
//! `job; mv tmp final` hears of no close, and would put part of a file in the place of a good one. A mount that is dead, or
//! whose spool is full, cannot record a failure afterwards. So before a change is answered the spool has either the bytes, as
//! a [pending](super::pending) stream, or an intent. A save takes the intent away. It comes into force when its mount ends,
//! and every mount with that spool then refuses to rename or link that version. After a save that has failed unheard, the
//! mounts at the same mount point do so at once, which matters while one replaces another.
//!
//! An intent is a symbolic link at a path that follows from its place. That is made in one step, and needs no free block.
//! It is not synced, since a power cut ends the job too.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_client::{Client, FsError, Version};
use tidewater_protocol::{Entry, File};
use tokio::time::timeout;

use super::prefixes::name_of;
use super::spool::KEEP_FOR;
use super::{Draft, DraftTable, Work};
use crate::error::{Error, Result};
use crate::inodes::{Ino, Place};
use crate::procfs::identity_of;

const PREFIX: &str = "tidewater-intent-";

/// How long a change waits for a spool that hangs. Later ones do not wait until it has answered. A guess.
const PATIENCE: Duration = Duration::from_secs(2);

/// How many names are remembered for longer than [`KEEP_FOR`] as holding part of an output. A guess: a few megabytes.
const MAX_LOSSES: usize = 1 << 16;

/// How many intents can be written at a time. A guess.
const STRIPES: usize = 16;

pub struct Intents {
    client: Client,
    directory: PathBuf,
    /// This process, by which other mounts tell whether it lives.
    owner: String,
    /// A short hash of its mount point.
    point: OnceLock<String>,
    places: Mutex<HashMap<Place, Intent>>,
    /// The places whose link the spool has yet to take, or to drop.
    unwritten: Mutex<HashSet<Place>>,
    writing: [Mutex<()>; STRIPES],
    /// How many writes have outlasted [`PATIENCE`], and are still under way.
    overdue: AtomicUsize,
}

/// A version's id without its key, since anybody can read a link. Nothing stands for a file that appends are to create.
type Id = Option<u128>;

#[derive(Default)]
struct Intent {
    /// The drafts that have unsaved changes, and the versions that lack those.
    drafts: Vec<(Ino, Id)>,
    lost: Option<Lost>,
    /// The link that this mount has in the spool.
    written: Option<Link>,
}

/// What a name held when a save failed to replace or complete that.
#[derive(Clone, Copy)]
struct Lost {
    version: Option<Version>,
    loss: Loss,
    since: Instant,
}

/// What is known about the bytes of a save that has failed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Loss {
    /// Their writer has been told.
    Told,
    /// The file lacks them, whatever is appended to it, and their writer may not know.
    Unheard,
    /// The same, for a stream that is no log. That is remembered for longer, since no rotation needs to rename it.
    Output,
}

/// What the spool has of an intent.
#[derive(Clone, PartialEq, Debug)]
struct Link {
    id: Id,
    /// The mount that has made it. Nothing once that is known to have ended.
    owner: Option<String>,
    /// That mount's point, if the bytes are lost already.
    lost_at: Option<String>,
}

fn id_of(version: Version) -> u128 {
    u128::from_be_bytes(version.id.redacted().0)
}

fn is_version(file: &File, id: Id) -> bool {
    match id {
        Some(id) => id_of(file.version()) == id,
        None => file.appended == file.size() && file.appended > 0 && file.moved_size == 0,
    }
}

impl Lost {
    fn includes(&self, file: &File) -> bool {
        match (self.version, self.loss) {
            (Some(version), Loss::Told) => file.version() == version,
            (None, Loss::Output) => true,
            (version, _) => is_version(file, version.map(id_of)),
        }
    }
}

impl Link {
    /// Nothing if there is none, or if another user has made it.
    fn read(path: &Path) -> Option<Link> {
        let is_own = path.symlink_metadata().ok()?.uid() == rustix::process::geteuid().as_raw();
        let text =
            fs::read_link(path).ok().filter(|_| is_own)?.into_os_string().into_string().ok()?;
        let mut fields = text.split('@').map(|it| (!it.is_empty()).then(|| it.to_owned()));
        let id = fields.next()?.and_then(|it| u128::from_str_radix(&it, 16).ok());
        Some(Link { id, owner: fields.next()?, lost_at: fields.next()? })
    }

    /// It is under 60 bytes, which ext4 keeps in the inode.
    fn text(&self) -> String {
        let id = self.id.map(|it| format!("{it:x}")).unwrap_or_default();
        let [owner, lost_at] =
            [&self.owner, &self.lost_at].map(|it| it.as_deref().unwrap_or_default());
        format!("{id}@{owner}@{lost_at}")
    }

    fn is_abandoned(&self) -> bool {
        let lives = |owner: &String| {
            let process = owner.split('-').next().and_then(|it| it.parse().ok());
            process.and_then(identity_of).as_ref() == Some(owner)
        };
        !self.owner.as_ref().is_some_and(lives)
    }
}

impl Intents {
    pub fn new(client: Client, directory: PathBuf) -> Intents {
        let owner = identity_of(std::process::id()).unwrap_or_default();
        let (point, places, unwritten, writing, overdue) = Default::default();
        Intents { client, directory, owner, point, places, unwritten, writing, overdue }
    }

    pub fn set_mount_point(&self, point: &Path) {
        self.point.get_or_init(|| {
            blake3::hash(point.as_os_str().as_encoded_bytes()).to_hex()[..6].into()
        });
    }

    /// Refuses to publish a version that a failed save, or a mount that has ended, was to replace or complete.
    pub async fn require_none_in_force(&self, place: &Place) -> Result<()> {
        let (own, written) = self
            .places
            .lock()
            .get(place)
            .map(|it| (it.lost, it.written.clone()))
            .unwrap_or_default();
        let (path, point) = (self.path(place), self.point.get().cloned());
        let is_in_force = move |it: &Link| {
            Some(it) != written.as_ref() && (it.lost_at == point || it.is_abandoned())
        };
        let read = move || Link::read(&path).filter(is_in_force);
        let left = timeout(self.client.timeout(), self.client.env().blocking(read)).await;
        let left = left.map_err(io::Error::from)?;
        if own.is_none() && left.is_none() {
            return Ok(());
        }
        let found = self.client.lookup(place).await.map_err(|error| error.before_write())?;
        let Entry::File(file) = &found.value.entry else { return Ok(()) };
        match own.is_some_and(|it| it.includes(file))
            || left.is_some_and(|it| is_version(file, it.id))
        {
            true => Err(Error::NOT_SAVED),
            false => Ok(()),
        }
    }

    /// Changes what is known of `place`. The spool gets that at the next [`Intents::write`].
    fn change(&self, place: &Place, change: impl FnOnce(&mut Intent)) {
        change(self.places.lock().entry(place.clone()).or_default());
        self.unwritten.lock().insert(place.clone());
    }

    /// Returns once the spool has what is known of `place`, has refused it, or is found to hang.
    pub(super) async fn write(self: &Arc<Self>, place: &Place) {
        if self.overdue.load(SeqCst) > 0 {
            return;
        }
        let (own, at) = (self.clone(), place.clone());
        let mut writing = self.client.env().blocking(move || own.write_now(&at));
        if timeout(PATIENCE, &mut writing).await.is_err() {
            tracing::warn!(
                "the spool does not answer, so it cannot note which files are unfinished"
            );
            let own = self.clone();
            own.overdue.fetch_add(1, SeqCst);
            self.client.env().spawn(async move {
                writing.await;
                own.overdue.fetch_sub(1, SeqCst);
            });
        }
    }

    fn write_soon(self: &Arc<Self>, place: &Place) {
        let (own, place) = (self.clone(), place.clone());
        self.client.env().spawn(async move { own.write(&place).await });
    }

    /// Tries those again that the spool has refused.
    pub async fn write_unwritten(self: Arc<Self>) {
        let places: Vec<_> = self.unwritten.lock().iter().cloned().collect();
        for place in places {
            self.write(&place).await;
        }
    }

    fn write_now(&self, place: &Place) {
        let path = self.path(place);
        let _turn = self.stripe(&path).lock();
        self.unwritten.lock().remove(place);
        let Some((wanted, written)) =
            self.places.lock().get(place).map(|it| (self.link_for(it), it.written.clone()))
        else {
            return;
        };
        let outcome =
            if wanted == written { Ok(written) } else { self.replace(&path, written, wanted) };
        let mut places = self.places.lock();
        let intent = places.get_mut(place).expect("it is removed only in this turn");
        match outcome {
            Ok(link) => intent.written = link,
            Err(error) => {
                tracing::debug!(%error, "the spool has not taken a write intent");
                drop(places);
                self.unwritten.lock().insert(place.clone());
                return;
            }
        }
        if intent.drafts.is_empty() && intent.lost.is_none() && intent.written.is_none() {
            places.remove(place);
        }
    }

    fn link_for(&self, intent: &Intent) -> Option<Link> {
        let (id, lost_at) = match intent.lost.filter(|it| it.loss > Loss::Told) {
            Some(lost) => (lost.version.map(id_of), self.point.get().cloned()),
            None => (intent.drafts.last()?.1, None),
        };
        Some(Link { id, owner: Some(self.owner.clone()), lost_at })
    }

    /// Has the spool's link go from the one that was `written` to that which is `wanted`, and returns this mount's.
    fn replace(
        &self,
        path: &Path,
        written: Option<Link>,
        wanted: Option<Link>,
    ) -> io::Result<Option<Link>> {
        let found = Link::read(path);
        let Some(wanted) = wanted else {
            return if found == written { fs::remove_file(path).map(|()| None) } else { Ok(None) };
        };
        match found {
            // Another mount has lost bytes of this version, and a save of these must not take that away.
            Some(other)
                if Some(&other) != written.as_ref()
                    && other.id == wanted.id
                    && (other.lost_at.is_some() || other.is_abandoned()) =>
            {
                return Ok(None);
            }
            Some(_) => self.overwrite(path, &wanted)?,
            None => symlink(wanted.text(), path).or_else(|_| self.overwrite(path, &wanted))?,
        }
        Ok(Some(wanted))
    }

    fn overwrite(&self, path: &Path, link: &Link) -> io::Result<()> {
        let make = |at: &Path| symlink(link.text(), at);
        Ok(tempfile::Builder::new().prefix(PREFIX).make_in(&self.directory, make)?.persist(path)?)
    }

    /// Ends the intents that have been in force for [`KEEP_FOR`]. That counts from when their mount is found to have ended.
    pub async fn drop_old(self: &Arc<Self>) {
        let own = self.clone();
        let tend = move |entry: fs::DirEntry| {
            let path = entry.file_name().to_str()?.starts_with(PREFIX).then(|| entry.path())?;
            let _turn = own.stripe(&path).lock();
            let link = Link::read(&path).filter(Link::is_abandoned)?;
            if link.owner.is_some() {
                return own.overwrite(&path, &Link { owner: None, ..link }).ok();
            }
            let age = entry.metadata().ok()?.modified().ok()?.elapsed().ok()?;
            (age >= KEEP_FOR).then(|| drop(fs::remove_file(path)))
        };
        let directory = self.directory.clone();
        let entries = move || directory.read_dir().into_iter().flatten().flatten();
        self.client.env().blocking(move || entries().filter_map(tend).count()).await;
    }

    /// Forgets this mount's own losses after the same time.
    pub fn forget_old(&self) {
        let mut places = self.places.lock();
        let (has_room, mut forgotten) = (places.len() <= MAX_LOSSES, Vec::new());
        let is_old = |it: &mut Lost| {
            it.since.elapsed() >= KEEP_FOR && !(it.loss == Loss::Output && has_room)
        };
        for (place, intent) in places.iter_mut() {
            forgotten.extend(intent.lost.take_if(is_old).map(|_| place.clone()));
        }
        drop(places);
        self.unwritten.lock().extend(forgotten);
    }

    fn path(&self, place: &Place) -> PathBuf {
        self.directory.join(format!("{PREFIX}{}", name_of(&self.client, place)))
    }

    fn stripe(&self, path: &Path) -> &Mutex<()> {
        let sum: usize =
            path.as_os_str().as_encoded_bytes().iter().map(|&it| usize::from(it)).sum();
        &self.writing[sum % STRIPES]
    }
}

impl DraftTable {
    /// A save at `place` has failed to replace or complete that `version`.
    pub(super) fn note_lost(&self, place: &Place, version: Option<Version>, loss: Loss) {
        self.intents.change(place, |intent| {
            if loss > Loss::Told || intent.lost.is_none_or(|it| it.loss == Loss::Told) {
                intent.lost = Some(Lost { version, loss, since: Instant::now() });
            }
        });
        self.intents.write_soon(place);
    }

    /// A stream that is no log has failed at `place`. Another machine may have changed the file, so no version there
    /// is renamed until a lookup has shown which one the stream has left behind.
    pub(super) fn note_cut_short(self: &Arc<DraftTable>, place: Place) {
        self.note_lost(&place, None, Loss::Output);
        self.prefixes.mark_cut_short(&place, None);
        let table = self.clone();
        self.runtime.spawn(async move {
            match table.client.lookup(&place).await.map(|found| found.value.entry) {
                Ok(Entry::File(file)) => {
                    table.intents.change(&place, |intent| {
                        if let Some(lost) = &mut intent.lost {
                            let left = *lost.version.get_or_insert(file.version());
                            table.prefixes.mark_cut_short(&place, Some(left));
                        }
                    });
                    table.intents.write(&place).await;
                }
                Err(error) if !error.is(FsError::NotFound) => {}
                _ => table.forget_loss(&place, |_| true),
            }
        });
    }

    fn forget_loss(&self, place: &Place, is_over: impl FnOnce(&mut Lost) -> bool) {
        let mut places = self.intents.places.lock();
        let Some(lost) = places.get_mut(place).and_then(|it| it.lost.take_if(is_over)) else {
            return;
        };
        if lost.loss == Loss::Output {
            self.prefixes.unmark(place);
        }
        drop(places);
        self.intents.unwritten.lock().insert(place.clone());
        self.intents.write_soon(place);
    }

    pub(super) fn note_saved(&self, place: &Place, is_append: bool) {
        self.forget_loss(place, |it| it.loss == Loss::Told || !is_append);
        self.note_change(place);
    }

    /// What appends create there from now on does not follow the bytes that a new file has lost.
    pub fn note_removed(&self, place: &Place) {
        self.forget_loss(place, |it| it.version.is_none());
    }
}

/// The intent that a draft has.
#[derive(PartialEq)]
pub struct Declared(Place, Id);

impl Draft {
    /// Follows each change before it is answered, and each save, move and end.
    pub(super) async fn declare_intent(&self, work: &mut Work) {
        let wanted = self.intent_needed(work);
        if wanted == work.intent {
            return;
        }
        let (intents, old) =
            (&self.draft_table.intents, std::mem::replace(&mut work.intent, wanted));
        if let Some(Declared(place, _)) = &old {
            intents.change(place, |it| it.drafts.retain(|draft| draft.0 != self.ino));
        }
        if let Some(Declared(place, id)) = &work.intent {
            intents.change(place, |it| it.drafts.push((self.ino, *id)));
            intents.write(place).await;
        }
        if let Some(Declared(place, id)) = old {
            // A link that is left behind for a version that has been replaced does no harm.
            let is_current = self.outline.lock().version().map(id_of) == id || id.is_none();
            if is_current { intents.write(&place).await } else { intents.write_soon(&place) }
        }
    }

    /// A new file needs none, unless others' appends can create it without these lines.
    fn intent_needed(&self, work: &Work) -> Option<Declared> {
        let is_stream = self.is_stream();
        if !self.is_dirty()
            || work.fate.is_finished()
            || (is_stream && work.body.spool.is_all_noted())
        {
            return None;
        }
        let outline = self.outline.lock();
        let version = if outline.overwrites() { outline.seen } else { outline.version() };
        let is_needed = outline.is_listed() || (is_stream && outline.appends);
        Some(Declared(outline.place.clone().filter(|_| is_needed)?, version.map(id_of)))
    }
}

#[test]
fn a_link_is_abandoned_unless_its_mount_lives() {
    let directory = tempfile::tempdir().unwrap();
    let own = identity_of(std::process::id()).unwrap();
    let owners = [(Some(own.clone()), false), (Some(format!("{own}0")), true), (None, true)];
    for (number, (owner, is_abandoned)) in owners.into_iter().enumerate() {
        let (id, lost_at) =
            ((number < 2).then_some(u128::MAX), (number > 0).then(|| "abcdef".into()));
        let (link, path) = (Link { id, owner, lost_at }, directory.path().join(number.to_string()));
        symlink(link.text(), &path).unwrap();
        assert_eq!((link.is_abandoned(), Link::read(&path)), (is_abandoned, Some(link)));
    }
}
