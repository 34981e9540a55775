//! What happens to a directory whose files are not what was written.
//!
//! Replicas make its contents replaceable, so it is set aside and begun again. Damage that is found
//! while running leaves a note for the next start, which therefore cannot fail in the same way.
//!
//! An `EIO` while running may be a bad sector, or a disk that is away. It leaves another note, which
//! has the next start read every file, and so find out which it was.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use crate::Fault;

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
    /// A full disk, say. That is no reason to give up any data.
    Machine,
    /// A bad sector under one file gives the same error as a disk that is away for a while.
    Either,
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
}

impl From<io::Error> for Trouble {
    fn from(error: io::Error) -> Trouble {
        use ErrorKind::{AlreadyExists, InvalidData, InvalidInput, NotFound, UnexpectedEof};
        let blame = match (error.kind(), error.raw_os_error()) {
            // A file that is in the way was left by a creation that was cut short.
            (AlreadyExists | InvalidData | InvalidInput | NotFound | UnexpectedEof, _) => {
                Blame::Files
            }
            (_, Some(libc::EIO)) => Blame::Either,
            _ => Blame::Machine,
        };
        Trouble { blame, reason: error.to_string() }
    }
}

/// Watches over one directory.
#[derive(Debug, Clone)]
pub struct Ward(PathBuf);

impl Ward {
    /// Watches over `directory`. Its note, and its last damaged contents, are kept beside it.
    pub fn new(directory: PathBuf) -> Ward {
        Ward(directory)
    }

    /// Calls `open` on the directory, or on an empty one if it is damaged.
    pub fn open<T>(&self, open: impl Fn(&Path) -> Result<T, Trouble>) -> Result<T, Fault> {
        if !self.is_damaged() {
            match self.try_twice(|path| self.examine().and_then(|()| open(path))) {
                Err(damage @ Trouble { blame: Blame::Files, .. }) => drop(self.report(damage)),
                outcome => return outcome.map_err(|trouble| self.report(trouble)),
            }
        }
        self.set_aside().map_err(|error| self.report(Trouble::other(error)))?;
        open(&self.0).map_err(|trouble| self.report(trouble))
    }

    /// Whether the directory is there.
    pub fn exists(&self) -> bool {
        self.0.exists()
    }

    /// Whether the next [`Ward::open`] will begin again.
    pub fn is_damaged(&self) -> bool {
        self.note().exists()
    }

    /// Leaves a note if the trouble is damage, or may be.
    pub fn report(&self, Trouble { blame, reason }: Trouble) -> Fault {
        let directory = self.0.display();
        if blame == Blame::Either {
            // A disk that cannot take this is out of order, and then no file is to blame.
            _ = fs::write(self.suspicion(), &reason);
        }
        if blame != Blame::Files {
            return Fault(format!("{directory}: {reason}"));
        }
        tracing::error!(%directory, reason, "found damage");
        if let Err(error) = fs::write(self.note(), &reason) {
            tracing::error!(%directory, %error, "cannot note the damage");
        }
        Fault(format!("{directory} is damaged, and the next start will set it aside: {reason}"))
    }

    /// The files are to blame if they cannot be read, both before and after the disk has shown that it works.
    fn try_twice<T>(&self, open: impl Fn(&Path) -> Result<T, Trouble>) -> Result<T, Trouble> {
        let is_unclear = |trouble: &Trouble| trouble.blame == Blame::Either;
        match open(&self.0) {
            Err(trouble) if is_unclear(&trouble) && self.probe_disk().is_ok() => open(&self.0)
                .map_err(
                    |again| if is_unclear(&again) { Trouble::damage(again.reason) } else { again },
                ),
            outcome => outcome,
        }
    }

    /// Reads every file if one is suspected, since opening reads only a few of them.
    fn examine(&self) -> Result<(), Trouble> {
        if self.suspicion().exists() && self.exists() {
            tracing::warn!(directory = %self.0.display(), "reading every file, after an I/O error");
            read_through(&self.0)?;
            fs::remove_file(self.suspicion()).map_err(Trouble::other)?;
        }
        Ok(())
    }

    fn probe_disk(&self) -> io::Result<()> {
        let path = self.0.with_extension("probe");
        fs::write(&path, "This shows that the disk takes writes.")?;
        fs::File::open(&path)?.sync_all()?;
        fs::remove_file(path)
    }

    fn note(&self) -> PathBuf {
        self.0.with_extension("damage")
    }

    fn suspicion(&self) -> PathBuf {
        self.0.with_extension("suspect")
    }

    fn set_aside(&self) -> io::Result<()> {
        let aside = self.0.with_extension("set-aside");
        tracing::warn!(to = %aside.display(), "setting a damaged directory aside");
        if self.exists() {
            unless_absent(fs::remove_dir_all(&aside))?;
            fs::rename(&self.0, &aside)?;
        }
        unless_absent(fs::remove_file(self.suspicion()))?;
        unless_absent(fs::remove_file(self.note()))?;
        // A note that came back after a power cut would condemn the new contents too.
        fs::File::open(self.0.parent().unwrap_or(&self.0))?.sync_all()
    }
}

fn read_through(path: &Path) -> io::Result<()> {
    match path.is_dir() {
        true => fs::read_dir(path)?.try_for_each(|entry| read_through(&entry?.path())),
        false => io::copy(&mut fs::File::open(path)?, &mut io::sink()).map(drop),
    }
}

fn unless_absent(removal: io::Result<()>) -> io::Result<()> {
    removal.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
