//! What happens to a directory whose files are not what was written.
//!
//! Replicas make its contents replaceable, so it is set aside, and begun again with whatever can be
//! salvaged. But one fault can strike every replica at once. So only a start that has just seen the
//! damage twice sets anything aside, and what is set aside is never deleted: it may be the last copy,
//! and no node can know that it is not.
//!
//! Damage that is found while running leaves a note, which has the next start salvage the directory.
//! An `EIO` may be a bad sector, or a disk that is away. It leaves another note, which has the next
//! start read every file, and so find out which it was.
//!
//! A failure whose cause fjall keeps to itself is taken for a full disk only if the disk is seen to be full. Otherwise it is treated as an `EIO`.
//!
//! A full disk is no damage, and strikes the replicas of a set together. So its error is held back until there is room again.
//! Meanwhile the disk seems to hang, and all that it holds can be read.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use crate::KvError;
use crate::scarcity::{is_lack_of_room, wait_for_room};
use crate::sectors::find_bad_sector;

/// The extension of what is set aside. A number follows it from the second time on.
const SET_ASIDE: &str = "set-aside";

/// Why a library could not read or write its directory.
#[derive(Debug)]
pub struct Trouble {
    blame: Blame,
    /// For the operator.
    reason: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Blame {
    Files,
    /// A lack of memory, say. That is no reason to give up any data.
    Machine,
    /// Nor is a full disk.
    Room,
    /// A bad sector under one file gives the same error as a disk that is away for a while.
    Either,
    /// fjall does not pass on the error of a background thread.
    Untold,
}

impl Trouble {
    /// The files are wrong.
    pub fn damage(reason: impl fmt::Display) -> Trouble {
        Trouble { blame: Blame::Files, reason: reason.to_string() }
    }

    /// The files may well be right.
    pub fn other(reason: impl fmt::Display) -> Trouble {
        Trouble { blame: Blame::Machine, reason: reason.to_string() }
    }

    /// The cause is not known.
    pub(crate) fn untold(reason: impl fmt::Display) -> Trouble {
        Trouble { blame: Blame::Untold, reason: reason.to_string() }
    }

    pub(crate) fn is_damage(&self) -> bool {
        self.blame == Blame::Files
    }

    /// The same, where it says nothing of the directory that is being judged.
    pub(crate) fn excused(self) -> Trouble {
        match self.blame {
            Blame::Room | Blame::Untold => self,
            Blame::Files | Blame::Machine | Blame::Either => Trouble::other(self.reason),
        }
    }
}

impl From<io::Error> for Trouble {
    fn from(error: io::Error) -> Trouble {
        use ErrorKind::{AlreadyExists, InvalidData, InvalidInput, NotFound, UnexpectedEof};
        let blame = match (error.kind(), error.raw_os_error()) {
            // A sync can fail like this.
            (_, Some(libc::EINVAL)) => Blame::Machine,
            // A file that is in the way was left by a creation that was cut short.
            (AlreadyExists | InvalidData | InvalidInput | NotFound | UnexpectedEof, _) => {
                Blame::Files
            }
            (_, Some(libc::EIO)) => Blame::Either,
            _ if is_lack_of_room(&error) => Blame::Room,
            _ => Blame::Machine,
        };
        Trouble { blame, reason: error.to_string() }
    }
}

/// Watches over one directory.
#[derive(Debug, Clone)]
pub struct CorruptionGuard(PathBuf);

impl CorruptionGuard {
    /// Watches over `directory`. Its notes, and its damaged contents, are kept beside it.
    pub fn new(directory: PathBuf) -> CorruptionGuard {
        CorruptionGuard(directory)
    }

    /// Calls `open` on the directory, or on an empty one if it is damaged.
    pub fn open<T>(&self, open: impl Fn(&Path) -> Result<T, Trouble>) -> Result<T, KvError> {
        self.open_or_salvage(open, |_| Err(Trouble::damage("it is of use only as a whole")))
    }

    /// Like [`CorruptionGuard::open`], but `salvage` may first make a successor for a damaged directory, at the
    /// path that it is given. If it reports damage, the successor is empty.
    pub(crate) fn open_or_salvage<T>(
        &self,
        open: impl Fn(&Path) -> Result<T, Trouble>,
        salvage: impl Fn(&Path) -> Result<(), Trouble>,
    ) -> Result<T, KvError> {
        let attempt = || {
            self.finish_replacing().map_err(Trouble::other)?;
            if !self.is_damaged() {
                match self.examine().and_then(|()| self.judge(&open)) {
                    Err(Trouble { blame: Blame::Files, reason }) => {
                        tracing::error!(directory = %self.0.display(), reason, "found damage");
                    }
                    outcome => return outcome,
                }
            }
            self.replace(salvage)?;
            open(&self.0)
        };
        attempt().map_err(|trouble| self.report(trouble.excused()))
    }

    /// Whether the next [`CorruptionGuard::open`] will begin again.
    pub fn is_damaged(&self) -> bool {
        self.note().exists()
    }

    /// All that has been set aside, and that no operator has removed yet.
    pub fn set_aside_so_far(&self) -> Vec<PathBuf> {
        let first = self.0.with_extension(SET_ASIDE).into_os_string();
        let entries = fs::read_dir(self.parent()).into_iter().flatten().flatten();
        let mut found: Vec<_> = entries.map(|entry| entry.path()).collect();
        found.retain(|it| it.as_os_str().as_encoded_bytes().starts_with(first.as_encoded_bytes()));
        found.sort();
        found
    }

    /// Leaves a note if the trouble is damage, or may be. If it is a full disk, this blocks until there is room.
    pub fn report(&self, Trouble { blame, reason }: Trouble) -> KvError {
        let directory = self.0.display();
        if matches!(blame, Blame::Room | Blame::Untold) {
            let was_full = wait_for_room(self.parent());
            if was_full || blame == Blame::Room {
                let reason = format!("{directory}: {reason}; the disk was full, and has room now");
                return KvError::passing(reason);
            }
        }
        if matches!(blame, Blame::Either | Blame::Untold) {
            // A disk that cannot take this is out of order, and then no file is to blame.
            _ = fs::write(self.suspicion(), &reason);
        }
        if blame == Blame::Untold {
            // A failed compaction deletes what it wrote, so a disk that has room may have had none a moment ago.
            return KvError::passing(format!(
                "{directory}: {reason}, though the disk has room; the next start reads every file"
            ));
        }
        if blame != Blame::Files {
            return KvError(format!("{directory}: {reason}"));
        }
        tracing::error!(%directory, reason, "found damage");
        if let Err(error) = fs::write(self.note(), &reason) {
            tracing::error!(%directory, %error, "cannot note the damage");
        }
        KvError(format!("{directory} is damaged, and the next start will set it aside: {reason}"))
    }

    /// Calls `read`, twice if need be. The files are to blame only if it finds them wrong both times,
    /// or if it fails both before and after a bad sector was found in them.
    pub(crate) fn judge<T>(
        &self,
        read: impl Fn(&Path) -> Result<T, Trouble>,
    ) -> Result<T, Trouble> {
        let (first, bad_sector) = match read(&self.0) {
            Err(Trouble { blame: Blame::Files, .. }) => (Blame::Files, None),
            Err(Trouble { blame: Blame::Either, .. }) => (Blame::Either, self.bad_sector()?),
            outcome => return outcome,
        };
        read(&self.0).map_err(|again| match (first, again.blame, bad_sector) {
            (Blame::Files, Blame::Files, _) => again,
            (Blame::Either, Blame::Either, Some(place)) => Trouble::damage(place),
            _ => again.excused(),
        })
    }

    /// Reads every file if one is suspected, since opening reads only a few of them.
    fn examine(&self) -> Result<(), Trouble> {
        if !self.suspicion().exists() {
            return Ok(());
        }
        match self.bad_sector()? {
            Some(place) => Err(Trouble::damage(place)),
            None => fs::remove_file(self.suspicion()).map_err(Trouble::other),
        }
    }

    fn bad_sector(&self) -> Result<Option<String>, Trouble> {
        if !self.0.try_exists().map_err(Trouble::other)? {
            return Ok(None);
        }
        tracing::warn!(directory = %self.0.display(), "reading every file, after an I/O error");
        find_bad_sector(&self.0).map_err(Trouble::other)
    }

    /// Puts what can be salvaged in the place of the directory. After a crash at any step, the next
    /// start finds either the old directory with its notes, or a whole successor.
    fn replace(&self, salvage: impl Fn(&Path) -> Result<(), Trouble>) -> Result<(), Trouble> {
        let draft = self.draft();
        let discard = || unless_absent(fs::remove_dir_all(&draft)).map_err(Trouble::other);
        discard()?;
        if self.0.try_exists().map_err(Trouble::other)? {
            match salvage(&draft) {
                Ok(()) => self.rename(&draft, &self.successor()).map_err(Trouble::other)?,
                Err(Trouble { blame: Blame::Files, reason }) => {
                    tracing::error!(directory = %self.0.display(), reason, "nothing is salvaged");
                    discard()?;
                }
                Err(Trouble { reason, blame }) => {
                    let reason = format!("it is damaged, and could not be copied: {reason}");
                    return discard().and(Err(Trouble { reason, blame }.excused()));
                }
            }
        }
        self.set_aside().and_then(|()| self.finish_replacing()).map_err(Trouble::other)
    }

    /// Moves the directory out of the way, if it is there, to a name that is not in use.
    pub fn set_aside(&self) -> io::Result<()> {
        if self.0.try_exists()? {
            let mut aside = self.0.with_extension(SET_ASIDE);
            for number in 2_u64.. {
                if !aside.try_exists()? {
                    break;
                }
                aside = self.0.with_extension(format!("{SET_ASIDE}.{number}"));
            }
            tracing::warn!(to = %aside.display(), "setting a damaged directory aside");
            self.rename(&self.0, &aside)?;
        }
        unless_absent(fs::remove_file(self.suspicion()))?;
        unless_absent(fs::remove_file(self.note()))?;
        // A note that came back after a power cut would condemn the new contents too.
        fs::File::open(self.parent())?.sync_all()
    }

    fn finish_replacing(&self) -> io::Result<()> {
        match (self.successor().try_exists()?, self.0.try_exists()?) {
            (true, false) => self.rename(&self.successor(), &self.0),
            // The directory that it was copied from is still here, and will be judged again.
            (true, true) => {
                let draft = self.draft();
                unless_absent(fs::remove_dir_all(&draft))?;
                self.rename(&self.successor(), &draft).and_then(|()| fs::remove_dir_all(draft))
            }
            (false, _) => Ok(()),
        }
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)?;
        fs::File::open(self.parent())?.sync_all()
    }

    fn parent(&self) -> &Path {
        self.0.parent().unwrap_or(&self.0)
    }

    fn note(&self) -> PathBuf {
        self.0.with_extension("damage")
    }

    fn suspicion(&self) -> PathBuf {
        self.0.with_extension("suspect")
    }

    fn draft(&self) -> PathBuf {
        self.0.with_extension("salvaging")
    }

    fn successor(&self) -> PathBuf {
        self.0.with_extension("salvaged")
    }
}

fn unless_absent(removal: io::Result<()>) -> io::Result<()> {
    removal.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
