//! Writing a file, or the next version of one. Nobody sees any of the bytes until all are saved.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use bytes::Bytes;
use tidewater_protocol::lease::Lease;
use tidewater_protocol::quota::Amount;
use tidewater_protocol::read::Found;
use tidewater_protocol::slice::SliceKey;
use tidewater_protocol::write::{
    Change, Condition, Made, MoveTo, Mutate, NewContents, NewFile, Onto, Op, Opened, Receipt,
};
use tidewater_protocol::{
    DirId, Entry, FileId, FsError, MAX_INLINE_BYTES, MAX_SYMLINK_BYTES, Name, Place, Resolved,
    RpcError, ShardId, Special, Time, Timed, User, Version, Xattrs,
};
use tokio::time::Instant;

use crate::contents::{UnsavedSpans, Upload};
use crate::error::IsNo;
use crate::foresight::Prospect;
use crate::implied::Begun;
use crate::link::SourceWalk;
use crate::patch::{Base, Part, Patch};
use crate::path::Path;
use crate::read::LastLink;
use crate::retry::{Purpose, deadline_after};
use crate::{
    AsPath, Client, Error, Excerpt, FileLock, FileSecret, Guard, Premise, Quotas, Result,
    WriteOptions, Writing, implied, join,
};

const DEFAULT_MODE: u16 = 0o644;
const SYMLINK_MODE: u16 = 0o777;

/// How often a save is sent without a pause while the sites of its volumes keep changing. A guess.
const PROMPT_SAVES: usize = 4;

/// A file of up to this length is published without a question about quotas, by a client whose last save had room.
const UNASKED_BYTES: u64 = 2 << 20;

/// An id that is older than this is dated anew before its first use. A shard refuses ids by their age, after a day or so, and a
/// job may open its result days before it writes to it. Any short time will do: this one spares quick writers a request.
const FRESH_ID_AGE: Duration = Duration::from_secs(5);

/// A file that is opened in an outage, and fills a span within this long, is taken to be closed in it too. A guess.
const NEW_WRITER_AGE: Duration = Duration::from_secs(30);

/// A file that is being written. Dropping it saves nothing, and gives back the room of what it has stored.
#[must_use = "a file is saved only by `close`"]
pub struct Writer {
    client: Client,
    options: WriteOptions,
    id: FileId,
    begun: Begun,
    secret: FileSecret,
    path: Path,
    mode: u16,
    onto: Onto,
    change: Change,
    xattrs: Option<Xattrs>,
    has_own_xattrs: bool,
    only_bound_xattrs: bool,
    opened: Option<Opened>,
    continues_overwrite: bool,
    is_streaming: bool,
    lock: Option<Box<Lease>>,
    upload: Upload,
    patch: Option<Patch>,
    /// See [`NewFile::sources`].
    sources: Vec<SliceKey>,
    link_of: Option<Box<(Path, Version)>>,
    moves: Option<Box<MoveTo>>,
    /// What the upload came to, once it is finished.
    contents: Option<NewContents>,
    /// The request of a save whose outcome is unknown.
    in_doubt: Option<Box<Mutate>>,
    /// The directory whose quotas are asked as the file grows, so that one which cannot fit is not uploaded in vain.
    asks_quotas_of: Option<(DirId, Name)>,
    is_over_quota: bool,
    /// How long it waited for its turn before it stored its first block, once it has asked.
    waited_for_turn: Option<Duration>,
    /// When it was opened, unless its caller has chosen its id, and begins again by itself if that is too old.
    opened_at: Option<Instant>,
    /// Whether the region had posted then that it is cut off.
    was_opened_in_outage: bool,
}

impl Client {
    /// Begins a file. Whether its name is free is decided only when it is closed. A symbolic link
    /// of that name is an entry like any other, and is not followed.
    pub async fn create(&self, path: impl AsPath) -> Result<Writer> {
        self.plain().create(path).await
    }

    /// Like [`Client::create`], for bytes that may also be the next version of a file.
    pub async fn writer(&self, path: impl AsPath, onto: Onto) -> Result<Writer> {
        self.plain().writer(path, onto).await
    }

    /// Like [`Client::writer`], for a file that may be begun several times before it is saved. With the
    /// same secret its id has the same random part, so it keeps its inode number. It must be born later
    /// each time, for the ids to differ. No quota refuses it before the save.
    pub async fn writer_with(
        &self,
        path: impl AsPath,
        onto: Onto,
        secret: FileSecret,
        not_before: Time,
    ) -> Result<Writer> {
        let writer = self.plain().begin_writer(path, onto, secret, not_before).await?;
        Ok(Writer { asks_quotas_of: None, opened_at: None, ..writer })
    }

    /// Takes up a save that another client has left [in doubt](Writer::in_doubt), or has
    /// [recorded](Writer::save_recorded), for [`Writer::ask_again`] alone.
    pub fn resume(&self, request: Mutate) -> Option<Writer> {
        let Op::Save { at, file, onto } = request.op.clone() else { return None };
        Some(Writer {
            client: self.clone(),
            options: WriteOptions::default(),
            id: file.id,
            begun: Begun::at(file.id.born()),
            secret: FileSecret { key: file.key?, salt: file.salt },
            path: Path::new((at.dir.id, &at.name)).ok()?,
            mode: file.mode,
            onto,
            change: file.change,
            xattrs: file.xattrs,
            has_own_xattrs: file.has_own_xattrs,
            only_bound_xattrs: file.only_bound_xattrs,
            opened: file.opened,
            continues_overwrite: file.continues_overwrite,
            is_streaming: file.is_streaming,
            lock: request.conditions.iter().find_map(Condition::lease).cloned().map(Box::new),
            upload: Upload::new(self.clone(), file.id, file.key?),
            patch: None,
            sources: file.sources,
            link_of: None,
            moves: file.moves,
            contents: Some(file.contents),
            in_doubt: Some(Box::new(request)),
            asks_quotas_of: None,
            is_over_quota: false,
            waited_for_turn: None,
            opened_at: None,
            was_opened_in_outage: false,
        })
    }

    /// The home of the file at `path`, which a move does not change.
    async fn home_at(&self, path: &Path) -> Result<Option<ShardId>> {
        match self.find(path, LastLink::Keep).await.map(|found| found.value.entry) {
            Ok(Entry::File(file)) => Ok(Some(file.id.home())),
            Ok(Entry::Directory(_)) | Err(Error::FsError(..)) => Ok(None),
            Err(error) => Err(error.before_write()),
        }
    }

    /// Saves `contents` as a new file.
    pub async fn put(
        &self,
        path: impl AsPath,
        contents: impl Into<Bytes>,
    ) -> Result<Timed<FileId>> {
        self.plain().put(path, contents).await
    }

    /// Like [`Client::put`], but atomically replaces a file that is there.
    pub async fn replace(
        &self,
        path: impl AsPath,
        contents: impl Into<Bytes>,
    ) -> Result<Timed<FileId>> {
        self.plain().replace(path, contents).await
    }

    /// Makes a symbolic link at `path` that leads to `target`.
    pub async fn symlink(
        &self,
        target: impl AsRef<[u8]>,
        path: impl AsPath,
    ) -> Result<Timed<FileId>> {
        self.plain().symlink(target, path).await
    }

    /// Like [`Client::symlink`], but atomically replaces a file or link that is there.
    pub async fn replace_with_symlink(
        &self,
        target: impl AsRef<[u8]>,
        path: impl AsPath,
    ) -> Result<Timed<FileId>> {
        self.plain().make_node(path, link_to(target.as_ref())?, SYMLINK_MODE, Onto::Replace).await
    }

    /// Makes a pipe, socket or device node.
    pub async fn make_special(
        &self,
        path: impl AsPath,
        special: Special,
        mode: u16,
    ) -> Result<Timed<FileId>> {
        self.plain().make_special(path, special, mode).await
    }
}

#[allow(missing_docs, reason = "as in Client")]
impl Writing<'_> {
    pub async fn create(&self, path: impl AsPath) -> Result<Writer> {
        self.writer(path, Onto::Nothing).await
    }

    pub async fn writer(&self, path: impl AsPath, onto: Onto) -> Result<Writer> {
        self.begin_writer(path, onto, self.client.new_secret(), Time::ZERO).await
    }

    async fn begin_writer(
        &self,
        path: impl AsPath,
        onto: Onto,
        secret: FileSecret,
        not_before: Time,
    ) -> Result<Writer> {
        let path = Path::new(path)?;
        let mut walk = self.walk_to_write(&path)?;
        let place = loop {
            let place = walk.file_place(FsError::IsDirectory).await;
            if walk.stands(&place).await? {
                break place?;
            }
        };
        // An extent is kept at its file's home.
        let home = match onto {
            Onto::Extend(version) | Onto::Append(Some(version)) => Some(version.home),
            Onto::Append(None) => Box::pin(self.client.home_at(&path)).await?,
            _ => None,
        };
        let home = home.unwrap_or(self.client.shared.routing.shards.of(place.dir.id));
        let id = FileId::new(
            home,
            self.client.checked_now(walk.deadline).await?.max(not_before),
            secret.key.id_part(),
        );
        Ok(Writer {
            client: self.client.clone(),
            options: self.options.clone(),
            id,
            begun: Begun::at(id.born().max(self.client.seen())),
            secret,
            path,
            mode: DEFAULT_MODE,
            onto,
            change: Change::default(),
            xattrs: None,
            has_own_xattrs: false,
            only_bound_xattrs: false,
            opened: None,
            continues_overwrite: onto == Onto::Nothing,
            is_streaming: false,
            lock: None,
            upload: Upload::new(self.client.clone(), id, secret.key),
            patch: None,
            sources: Vec::new(),
            link_of: None,
            moves: None,
            contents: None,
            in_doubt: None,
            asks_quotas_of: Some((place.dir.id, place.name.clone())),
            is_over_quota: false,
            waited_for_turn: None,
            opened_at: Some(Instant::now()),
            was_opened_in_outage: self.client.shared.outlook.is_cut_off(),
        })
    }

    pub async fn put(
        &self,
        path: impl AsPath,
        contents: impl Into<Bytes>,
    ) -> Result<Timed<FileId>> {
        let mut writer = self.create(path).await?;
        writer.write(contents).await?;
        writer.close().await
    }

    pub async fn replace(
        &self,
        path: impl AsPath,
        contents: impl Into<Bytes>,
    ) -> Result<Timed<FileId>> {
        let mut writer = self.create(path).await?;
        writer.set_replace(true).write(contents).await?;
        writer.close().await
    }

    pub async fn symlink(
        &self,
        target: impl AsRef<[u8]>,
        path: impl AsPath,
    ) -> Result<Timed<FileId>> {
        self.make_node(path, link_to(target.as_ref())?, SYMLINK_MODE, Onto::Nothing).await
    }

    pub async fn make_special(
        &self,
        path: impl AsPath,
        special: Special,
        mode: u16,
    ) -> Result<Timed<FileId>> {
        self.make_node(path, NewContents::Special(special), mode, Onto::Nothing).await
    }

    async fn make_node(
        &self,
        path: impl AsPath,
        contents: NewContents,
        mode: u16,
        onto: Onto,
    ) -> Result<Timed<FileId>> {
        Writer { contents: Some(contents), mode, onto, ..self.create(path).await? }.close().await
    }
}

fn link_to(target: &[u8]) -> Result<NewContents, FsError> {
    match target {
        [] => Err(FsError::NotFound),
        target if target.len() > MAX_SYMLINK_BYTES => Err(FsError::NameTooLong),
        target if target.contains(&0) => Err(FsError::BadName),
        target => Ok(NewContents::Symlink(Bytes::copy_from_slice(target))),
    }
}

impl Writer {
    /// The id that the file will have. Its date may still change until the first block is sent, or the file is saved.
    pub fn id(&self) -> FileId {
        self.id
    }

    /// When and where it was begun.
    pub fn begun(&self) -> &Begun {
        &self.begun
    }

    /// For a file that may stay open for longer than the retention period: notes which directories above it an S3 delete
    /// may prune, so that [`Writer::close`] can make them again.
    pub async fn note_implied_parents(&mut self) -> Result<()> {
        self.begun.note_implied(&self.client, &self.path).await
    }

    /// The CRC32C of its bytes, once it is [finished](Writer::finish), unless it shares another file's.
    pub fn crc32c(&self) -> Option<u32> {
        match self.contents.as_ref()? {
            NewContents::Inline { crc, .. } => Some(*crc),
            NewContents::Stored(layout) => Some(layout.crc),
            _ => None,
        }
    }

    /// What the save expects of the name.
    pub fn onto(&self) -> Onto {
        self.onto
    }

    pub(crate) fn mode(&self) -> u16 {
        self.mode
    }

    /// The request of a save whose outcome is unknown.
    pub fn in_doubt(&self) -> Option<&Mutate> {
        self.in_doubt.as_deref()
    }

    /// Has the file saved at another path than it was created at.
    pub fn set_path(&mut self, path: impl AsPath) -> Result<&mut Writer> {
        self.path = Path::new(path)?;
        Ok(self)
    }

    /// Has the file saved by another user than its creator.
    pub fn set_user(&mut self, user: User) -> &mut Writer {
        self.client = self.client.as_user(user);
        self
    }

    /// Sets the permission bits, which are otherwise `0o644`.
    pub fn set_mode(&mut self, mode: u16) -> &mut Writer {
        self.mode = mode;
        self
    }

    /// Says whether to replace a file of the same name. Otherwise that is [`FsError::Exists`].
    pub fn set_replace(&mut self, replace: bool) -> &mut Writer {
        self.set_onto(if replace { Onto::Replace } else { Onto::Nothing })
    }

    /// Says what the save expects of the name.
    pub fn set_onto(&mut self, onto: Onto) -> &mut Writer {
        self.onto = onto;
        self
    }

    /// Says that the version which it follows is one by which the same writer overwrote the file. A file that
    /// is created whole counts as such unless this says otherwise.
    pub fn set_continues_overwrite(&mut self, continues: bool) -> &mut Writer {
        self.continues_overwrite = continues;
        self
    }

    /// Says that more bytes may follow, so that nobody moves or links the file before [`Client::end_stream`].
    pub fn set_streaming(&mut self, is_streaming: bool) -> &mut Writer {
        self.is_streaming = is_streaming;
        self
    }

    /// Has it save a link or a special file, and no bytes.
    pub fn set_contents(&mut self, contents: NewContents) {
        self.contents = Some(contents);
    }

    /// Has it save the bytes of `excerpts`, one after the other. Nothing may have been written yet. Stored bytes are shared,
    /// and last until the last file that has them is purged. Checking the right to read them is up to the caller.
    ///
    /// The new file takes the home of most of them, so [`Writer::id`] changes.
    pub async fn join(&mut self, excerpts: &[Excerpt]) -> Result<()> {
        self.set_home(join::home_of(excerpts)?.unwrap_or(self.id.home()))?;
        let joining = async {
            let (patch, sources) = Patch::join(&self.client, self.id, excerpts).await?;
            let missing = patch.missing();
            if missing.iter().map(|it| it.end - it.start).sum::<u64>() > MAX_INLINE_BYTES as u64 {
                self.upload.end_spans_at(patch.span_ends_with(&BTreeSet::new()));
            }
            (self.patch, self.sources) = (Some(patch), sources);
            join::store_again(&self.client, excerpts, &missing, &mut self.upload).await
        };
        Box::pin(joining).await.map_err(|error| error.after_lookup().before_write())
    }

    /// Has it save a hard link of that `version` of the file at `path`, whose bytes it must be given.
    pub(crate) fn set_link_of(&mut self, path: Path, version: Version) {
        self.link_of = Some(Box::new((path, version)));
    }

    /// Has the `mover`, whose client must be a view of its own, make an append and move the file in one step.
    pub fn set_move(&mut self, mover: Writing<'_>, (dir, name): (DirId, Name), replace: bool) {
        let moves = MoveTo { to: Place { dir: Resolved::handle(dir), name }, replace };
        self.moves = Some(moves.into());
        (self.client, self.options) = (mover.client.clone(), mover.options);
    }

    /// Where its save moves the file, if it does.
    pub fn moves_to(&self) -> Option<(DirId, Name)> {
        self.moves.as_ref().map(|it| (it.to.dir.id, it.to.name.clone()))
    }

    /// Has the file keep its extended attributes other than the gateway's.
    pub fn keep_other_xattrs(&mut self) {
        self.only_bound_xattrs = true;
    }

    /// Sets all the extended attributes, in the same step as the save.
    pub fn set_xattrs(&mut self, xattrs: Xattrs) -> &mut Writer {
        self.xattrs = Some(xattrs);
        self
    }

    /// The same for the attributes that the bytes had in the version which they are copied from.
    pub fn set_own_xattrs(&mut self, xattrs: Xattrs) {
        self.set_xattrs(xattrs).has_own_xattrs = true;
    }

    /// What the save will ask of its name and its quotas. The writer must be [finished](Writer::finish).
    pub fn prospect(&self) -> Prospect {
        let bytes = self.contents.as_ref().and_then(NewContents::size).unwrap_or(0);
        Prospect { bytes, opened: self.opened }
    }

    /// Says which file the bytes are meant for. If the name holds another that more users may read, the save
    /// narrows that, or else ends in [`FsError::AccessDenied`].
    pub fn set_opened(&mut self, opened: Opened) -> &mut Writer {
        self.opened = Some(opened);
        self
    }

    /// Has the save refused, with [`FsError::LeaseLost`], unless `lock` is still held.
    pub fn set_lock(&mut self, lock: &FileLock) -> &mut Writer {
        self.lock = Some(Box::new(lock.lease()));
        self
    }

    /// The same for leases on other files. See [`WriteOptions::guards`].
    pub fn set_guards(&mut self, guards: Vec<Guard>) -> &mut Writer {
        self.options.guards = guards;
        self
    }

    /// Has it saved only if the `premises` hold. See [`WriteOptions::premises`].
    pub fn set_premises(&mut self, premises: impl IntoIterator<Item = Premise>) -> &mut Writer {
        self.options.premises = Vec::from_iter(premises);
        self
    }

    /// Has the save leave a [receipt](WriteOptions::receipt).
    pub fn set_receipt(&mut self, receipt: Option<Receipt>) -> &mut Writer {
        self.options.receipt = receipt;
        self
    }

    /// Sets attributes that are changed in the same step as the save.
    pub fn set_change(&mut self, change: Change) -> &mut Writer {
        self.change = change;
        self
    }

    /// Fails if a file of `len` bytes is known not to fit in its quotas or in the region, or the primary to be out of reach, so that
    /// none of it is stored in vain. Nothing is reserved.
    pub async fn expect(&mut self, len: u64) -> Result<()> {
        if len <= UNASKED_BYTES {
            return Ok(());
        }
        if let Some((dir, name)) = self.asks_quotas_of.clone() {
            Box::pin(crate::outlook::require_primary(&self.client, dir)).await?;
            Box::pin(self.require_room(dir, name, Amount { bytes: len, files: 0 })).await?;
        }
        Box::pin(crate::outlook::require_room_in_region(&self.client, len)).await
    }

    /// Appends `bytes`, which are stored in the background. After an error, or if the future is
    /// dropped, the file can no longer be saved. Pieces of 4 MiB are never copied.
    pub async fn write(&mut self, bytes: impl Into<Bytes>) -> Result<()> {
        let bytes = bytes.into();
        let wanted = Amount { bytes: self.upload.len() + bytes.len() as u64, files: 0 };
        let has_had_room = self.client.shared.rooms.has_had_room.load(Relaxed);
        if let Some((dir, name)) = self.asks_quotas_of.clone()
            && !self.is_over_quota
            && wanted.bytes > if has_had_room { UNASKED_BYTES } else { MAX_INLINE_BYTES as u64 }
        {
            // It stays so if this future is dropped.
            self.is_over_quota = true;
            Box::pin(self.require_room(dir, name, wanted)).await?;
            self.is_over_quota = false;
        }
        self.require_whole()?;
        if self.waited_for_turn.is_none() && wanted.bytes > MAX_INLINE_BYTES as u64 {
            self.upload.begin_step()?;
            let turn = Box::pin(self.client.await_turn(self.id.home())).await;
            self.upload.end_step(turn.map(|waited| self.waited_for_turn = Some(waited)))?;
        }
        if self.upload.is_unsent() {
            // A job that began before the outage, or has been at work for long, may well close its file after it.
            let is_new = self.was_opened_in_outage
                && self.opened_at.is_some_and(|it| it.elapsed() < NEW_WRITER_AGE);
            self.upload.begin_step()?;
            let ready = match self.upload.stays_unsent(bytes.len()).await {
                Ok(false) => Box::pin(self.before_first_block(is_new)).await,
                stays => stays.map(drop),
            };
            self.upload.end_step(ready)?;
        }
        self.upload.write(bytes).await
    }

    /// Dates the id. If the save `is_near`, it first fails in an outage, since giving blocks up needs the primary too: a
    /// script that repeats a refused `put` would fill the region.
    async fn before_first_block(&mut self, is_near: bool) -> Result<()> {
        if let Some((dir, _)) = self.asks_quotas_of.as_ref().filter(|_| is_near) {
            crate::outlook::require_primary(&self.client, *dir).await?;
        }
        self.date_id().await;
        Ok(())
    }

    /// Gives an old id the present date, unless a block or a save has used it.
    async fn date_id(&mut self) {
        let is_used = !self.upload.is_unsent() || self.upload.tenure.may_be_saved.load(SeqCst);
        if !is_used && self.opened_at.is_some_and(|it| it.elapsed() >= FRESH_ID_AGE) {
            // Without an answer the client's own reckoning does, and the save meets the trouble.
            _ = self.client.with_timeout(FRESH_ID_AGE.min(self.client.timeout)).refresh_map().await;
            let born = self.client.now().max(self.id.born());
            self.id = FileId::new(self.id.home(), born, self.secret.key.id_part());
            self.upload.set_file(self.id, self.secret.key);
        }
    }

    /// Fails if the save would not fit in the quotas of `dir`, even with the history that would give way to it.
    async fn require_room(&mut self, dir: DirId, name: Name, wanted: Amount) -> Result<()> {
        let (client, may_purge) = (&self.client, self.onto != Onto::Unfinished);
        // The S3 gateway saves a part as root, and then it is the history of the part's owner that gives way.
        let owner = self.change.uid.filter(|_| client.user().is_root());
        let owner = owner.map(|uid| client.as_user(User { uid, ..client.user().clone() }));
        for user in [client].into_iter().chain(&owner) {
            let name = Some(name.clone());
            if Quotas::of(user).require_room_for(dir, name, wanted, may_purge).await.is_ok() {
                return Ok(());
            }
        }
        // If the save has another reason to fail, it is left to say so.
        let path = (self.path.base, self.path.prefix(self.path.end().saturating_sub(1)));
        match may_purge && client.check_save(path, self.onto != Onto::Nothing).await.is_err() {
            true => Ok(()),
            false => Err(FsError::QuotaExceeded.into()),
        }
    }

    fn require_whole(&self) -> Result<()> {
        if self.is_over_quota { Err(FsError::QuotaExceeded.into()) } else { Ok(()) }
    }

    /// How many bytes are sent at a time. Fewer wait in memory for the rest.
    pub async fn span_bytes(&self) -> Result<u64> {
        self.upload.span_bytes().await
    }

    /// Waits until all that has been written is stored. More can be written, but each call ends a span, and a file can
    /// have only [`MAX_SPANS`](tidewater_protocol::MAX_SPANS).
    pub async fn flush(&mut self) -> Result<()> {
        Box::pin(self.date_id()).await;
        self.upload.flush().await
    }

    /// How many of the first bytes are stored by now, so that [`Writer::spans`] can read them.
    pub fn stored_len(&mut self) -> Result<u64> {
        self.upload.stored_len()
    }

    /// A way to read back what is stored.
    pub fn spans(&self) -> UnsavedSpans {
        self.upload.stored.clone()
    }

    /// Which of the written bytes are stored together with the one at `offset`.
    pub async fn span_at(&mut self, offset: u64) -> Result<Range<u64>> {
        self.upload.span_at(offset).await
    }

    /// Replaces all the bytes of the [span](Writer::span_at) that begins at `start`, in the background.
    pub async fn rewrite_span(&mut self, start: u64, stretches: Vec<Bytes>) -> Result<()> {
        self.upload.rewrite_span(start, stretches).await
    }

    /// Gives the file the home of a version that it is to [patch](Writer::patch), so [`Writer::id`] changes. Nothing may
    /// have been written yet.
    pub fn set_home(&mut self, home: ShardId) -> Result<&mut Writer> {
        if self.upload.len() > 0 {
            return Err(FsError::Invalid.into());
        }
        self.id = FileId::new(home, self.id.born(), self.secret.key.id_part());
        self.upload = Upload::new(self.client.clone(), self.id, self.secret.key);
        Ok(self)
    }

    /// Has the file consist of these `parts`, which follow one another from offset 0 on. Returns the ranges of it that
    /// the caller must now write, in that order. Those include the kept bytes of each span of the `base` that is not
    /// kept whole, and others that are not worth sharing. At most one part may be written already.
    /// Checking the right to read that is up to the caller.
    ///
    /// If the base has been purged meanwhile, the save ends in [`FsError::Fenced`].
    pub async fn patch(
        &mut self,
        base: Option<&Timed<Found>>,
        parts: &[(Range<u64>, Part)],
    ) -> Result<Vec<Range<u64>>> {
        let follow =
            |end, (it, _): &(Range<u64>, _)| (it.start == end && end <= it.end).then_some(it.end);
        let written = parts.iter().filter(|it| it.1 == Part::Written && !it.0.is_empty());
        let written = written.map(|(it, _)| it.end - it.start);
        if parts.iter().try_fold(0, follow).is_none()
            || written.ne(Some(self.upload.len()).filter(|&len| len > 0))
        {
            return Err(FsError::Invalid.into());
        }
        let base = match base {
            Some(found) => Base::read(&self.client, found, parts).await,
            None => Ok(Base::default()),
        };
        let base = base.map_err(Error::before_write)?;
        let patch = self.patch.insert(Patch::plan(self.id, &base, parts));
        self.sources = Vec::from_iter(base.source);
        self.upload.end_spans_at(patch.span_ends(parts));
        Ok(patch.missing())
    }

    async fn finish_upload(&mut self) -> Result<NewContents> {
        if self.upload.is_unsent() {
            let has_blocks = self.upload.len() > MAX_INLINE_BYTES as u64;
            Box::pin(self.before_first_block(has_blocks)).await?;
        }
        let own = self.upload.finish().await?;
        match &self.patch {
            Some(patch) => Ok(patch.apply(self.id, own).ok_or(FsError::Invalid)?),
            None => Ok(own),
        }
    }

    /// Waits until all the bytes are stored, and saves nothing yet. No more can be written.
    pub async fn finish(&mut self) -> Result<()> {
        if self.contents.is_none() {
            self.contents = Some(self.finish_upload().await?);
        }
        Ok(())
    }

    /// Saves the file. Once this succeeds the file is durable, and visible in the whole region.
    pub async fn close(mut self) -> Result<Timed<FileId>> {
        let (mut saved, mut reprieve) = (self.commit().await, implied::Reprieve::default());
        for _ in 0..implied::MAX_TRIES {
            let Err(Error::FsError(no, _)) = saved else { break };
            if !Box::pin(self.get_round(no, &mut reprieve)).await? {
                break;
            }
            saved = self.commit().await;
        }
        Box::pin(reprieve.end()).await;
        Ok(Timed { time: saved?.time, value: self.id })
    }

    /// Removes the reason for a `no` that is none of the caller's business, and returns whether it has.
    async fn get_round(&mut self, no: FsError, reprieve: &mut implied::Reprieve) -> Result<bool> {
        match no {
            FsError::NotFound if self.onto.version().is_none() && self.link_of.is_none() => {
                let path = (self.path.base, self.path.prefix(self.path.end() - 1));
                reprieve.missed(&self.client, path).await;
                let writing = self.client.with(self.options.clone());
                Ok(implied::remake_parents_by(&writing, path, &self.begun).await.is_ok())
            }
            FsError::Outdated if self.onto == Onto::Append(None) => self.store_at_new_home().await,
            _ => Ok(false),
        }
    }

    /// Stores an append's bytes again if its name has been given a file of another home, and returns whether it has.
    async fn store_at_new_home(&mut self) -> Result<bool> {
        let home = self.client.home_at(&self.path).await?;
        let Some(home) = home.filter(|home| *home != self.id.home()) else { return Ok(false) };
        let born = self.client.checked_now(deadline_after(self.client.timeout)).await?;
        let (contents, spans, len) = (self.contents.take(), self.spans(), self.upload.len());
        self.secret = self.client.new_secret();
        self.id = FileId::new(home, born, self.secret.key.id_part());
        self.upload = Upload::new(self.client.clone(), self.id, self.secret.key);
        if let Some(NewContents::Inline { bytes, .. }) = contents {
            return self.upload.write(bytes).await.map(|()| true);
        }
        for start in (0..len).step_by(join::PIECE_BYTES as usize) {
            let (range, mut stretches) = (start..len.min(start + join::PIECE_BYTES), Vec::new());
            spans
                .read(&self.client, range, |it| stretches.push(it))
                .await
                .map_err(Error::before_write)?;
            self.upload.write(stretches.concat().into()).await?;
        }
        Ok(true)
    }

    /// Like [`Writer::close`], and returns the version that it made.
    ///
    /// After an error it may be called again, and the bytes are saved at most once. If the outcome
    /// was unknown, that asks what became of the same request. The cluster can tell for
    /// [`HORIZON`](tidewater_protocol::write::HORIZON), and after that never applies it.
    pub async fn save(&mut self) -> Result<Timed<Version>> {
        let size = self.contents.as_ref().and_then(NewContents::size);
        let is_joined =
            self.patch.is_some() || matches!(self.contents, Some(NewContents::Joined(_)));
        let made = self.commit().await?;
        let shared = self.patch.as_ref().map_or(0, Patch::shared_bytes);
        self.version_of(made, size.unwrap_or(self.upload.len() + shared), is_joined).await
    }

    /// Like [`Writer::save`], for a caller that keeps a write-ahead log. Each new request is sent only if `record` has
    /// taken it and returned true, and the one before has then done nothing. So if this process dies, [`Client::resume`]
    /// of the last tells whether the bytes were saved.
    pub async fn save_recorded<F: Future<Output = bool>>(
        &mut self,
        record: impl Fn(Mutate) -> F,
    ) -> Result<Timed<Version>> {
        let (recorder, mut requests) = tokio::sync::mpsc::channel(1);
        self.options.recorder = Some(recorder);
        let saving = async {
            let saved = self.save().await;
            self.options.recorder = None;
            saved
        };
        let mut saving = std::pin::pin!(saving);
        loop {
            tokio::select! {
                biased;
                saved = &mut saving => return saved,
                Some((request, answer)) = requests.recv() => {
                    _ = answer.send(!matches!(request.op, Op::Save { .. }) || record(*request).await);
                }
            }
        }
    }

    /// Asks what became of the save that is in doubt, and cancels it if it has not run. After a definite no nothing
    /// has been saved, or ever will be.
    pub async fn ask_again(&self) -> Result<Timed<Version>> {
        let (request, contents) =
            self.in_doubt.as_ref().zip(self.contents.as_ref()).ok_or(FsError::Invalid)?;
        let spent = Mutate { not_after: Time::ZERO, ..Mutate::clone(request) };
        let made = self.client.resend(&spent, deadline_after(self.client.timeout)).await?;
        let is_joined = matches!(contents, NewContents::Joined(_) | NewContents::Patched(..));
        self.version_of(made, contents.size().unwrap_or_default(), is_joined).await
    }

    /// The version that it makes with so many bytes, if it is saved as a new file.
    pub fn first_version(&self, size: u64) -> Version {
        Version::first(self.id, self.secret.salt, size)
    }

    async fn version_of(
        &self,
        made: Timed<Option<Made>>,
        size: u64,
        is_joined: bool,
    ) -> Result<Timed<Version>> {
        let Timed { time, value } = made;
        let value = match value {
            Some(Made::Version(version)) => version,
            None if self.onto.is_new_file() => self.first_version(size),
            _ => {
                let unreadable = RpcError::Malformed("a save came without its version".into());
                return Err(Error::OutcomeUnknown(unreadable));
            }
        };
        let has_tail = is_joined || (size > 0 && value.id != self.id.redacted());
        let mut made = Timed { time, value };
        if has_tail && value.fork.is_none() && !self.onto.is_new_file() {
            Box::pin(self.client.find_fork(&self.path, &mut made)).await;
        }
        Ok(made)
    }

    /// If this future is dropped the contents go with it, so they cannot be saved a second time.
    async fn commit(&mut self) -> Result<Timed<Option<Made>>> {
        self.require_whole()?;
        let began = Instant::now();
        let mut contents = match self.contents.take() {
            Some(contents @ NewContents::Inline { .. }) => {
                Box::pin(self.date_id()).await;
                contents
            }
            Some(contents) => contents,
            None => self.finish_upload().await?,
        };
        let outcome = self.confirm_and_send(&mut contents, began).await;
        self.client.shared.rooms.note_save(contents.size().unwrap_or(0), &outcome);
        if outcome.is_err() {
            self.contents = Some(contents);
        }
        outcome
    }

    /// Saves the contents once all their blocks have been found, `since` the close began.
    async fn confirm_and_send(
        &mut self,
        contents: &mut NewContents,
        mut since: Instant,
    ) -> Result<Timed<Option<Made>>> {
        let (client, mut retry) = (self.client.clone(), None);
        if let Some(request) = &self.in_doubt {
            let outcome = client.resend(request, deadline_after(client.timeout)).await;
            self.in_doubt.take_if(|_| matches!(outcome, Err(Error::FsError(..))));
            // These did nothing, and a new request knows what to do about them.
            let is_void = [
                FsError::StalePath,
                FsError::Claimed,
                FsError::TooLate,
                FsError::NeedsCoordinator,
                FsError::SiteChanged,
            ];
            if !is_void.into_iter().any(|no| outcome.is_no(no)) {
                return outcome;
            }
        }
        loop {
            if let NewContents::Stored(layout) | NewContents::Patched(layout, _) = &mut *contents {
                layout.spans = Box::pin(self.upload.confirm(since)).await?;
            }
            // It stays so if this future is dropped.
            let was_in_doubt = self.upload.tenure.may_be_saved.swap(true, SeqCst);
            let outcome = self.send(contents).await;
            if !was_in_doubt && outcome.as_ref().is_err_and(|it| !it.may_have_applied()) {
                self.upload.tenure.may_be_saved.store(false, SeqCst);
            }
            if !outcome.is_no(FsError::SiteChanged) {
                return outcome;
            }
            let retry = retry
                .get_or_insert_with(|| client.retry(Purpose::Read, deadline_after(client.timeout)));
            retry.recover(RpcError::NoVolume, PROMPT_SAVES).await.map_err(Error::before_write)?;
            let epochs = self.upload.whereabouts.epochs();
            Box::pin(self.upload.whereabouts.refresh()).await?;
            // If no site has changed, the node that took the save has missed a block.
            if self.upload.whereabouts.epochs() == epochs {
                since = Instant::now();
            }
        }
    }

    async fn send(&mut self, contents: &NewContents) -> Result<Timed<Option<Made>>> {
        let mut walk = self.client.walk_to_write(&self.path)?;
        walk.options = &self.options;
        walk.waited_for_turn = self.waited_for_turn.unwrap_or_default();
        let source = self
            .link_of
            .as_deref()
            .map(|(path, version)| SourceWalk::new(&self.client, path, *version));
        let mut source = source.transpose()?;
        let Writer { id, secret, mode, change, onto, opened, continues_overwrite, .. } = *self;
        loop {
            let (xattrs, contents) = (self.xattrs.clone(), contents.clone());
            let epochs = self.upload.whereabouts.epochs();
            let mut file = NewFile {
                id,
                key: Some(secret.key),
                salt: secret.salt,
                mode,
                change,
                xattrs,
                has_own_xattrs: self.has_own_xattrs,
                only_bound_xattrs: self.only_bound_xattrs,
                opened,
                continues_overwrite,
                remembers_branch: onto.appends(),
                contents,
                sources: self.sources.clone(),
                link_of: None,
                moves: self.moves.clone(),
                epochs,
                is_streaming: self.is_streaming,
                abandoned: self.upload.whereabouts.abandoned(),
            };
            let place = match &mut source {
                Some(source) => Box::pin(source.with_target(&mut walk, &mut file)).await,
                None => walk.file_place(FsError::IsDirectory).await,
            };
            let outcome = match place {
                Ok(at) => {
                    let held = self.lock.clone().map(|lease| Condition::Holds(*lease));
                    walk.mutate_if(Op::Save { at, file, onto }, held).await
                }
                Err(error) => Err(error),
            };
            self.in_doubt = walk.in_doubt.take();
            if walk.stands(&outcome).await? {
                return outcome;
            }
        }
    }
}
