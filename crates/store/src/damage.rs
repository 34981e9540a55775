//! What happens to a directory whose files are not what was written.
//!
//! Replicas make its contents replaceable, so it is set aside and begun again. Damage that is found
//! while running leaves a note for the next start, which therefore cannot fail in the same way.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use crate::Fault;

/// Why a library could not read or write its directory.
#[derive(Debug)]
pub struct Trouble {
    /// Whether the files are wrong. If not, the machine is: a full disk, say. That is no reason to
    /// give up any data.
    pub is_damage: bool,
    /// For the operator.
    pub reason: String,
}

impl Trouble {
    /// The files are wrong.
    pub fn damage(reason: impl fmt::Display) -> Trouble {
        Trouble { is_damage: true, reason: reason.to_string() }
    }

    /// The files may well be right.
    pub fn other(reason: impl fmt::Display) -> Trouble {
        Trouble { is_damage: false, reason: reason.to_string() }
    }
}

impl From<io::Error> for Trouble {
    fn from(error: io::Error) -> Trouble {
        use ErrorKind::{AlreadyExists, InvalidData, InvalidInput, NotFound, UnexpectedEof};
        // A file that is in the way was left by a creation that was cut short.
        let is_damage = matches!(
            error.kind(),
            AlreadyExists | InvalidData | InvalidInput | NotFound | UnexpectedEof
        );
        Trouble { is_damage, reason: error.to_string() }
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
            match open(&self.0).map_err(|trouble| (trouble.is_damage, self.report(trouble))) {
                Ok(opened) => return Ok(opened),
                Err((false, fault)) => return Err(fault),
                Err((true, _)) => {}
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

    /// Leaves a note if the trouble is damage.
    pub fn report(&self, Trouble { is_damage, reason }: Trouble) -> Fault {
        let directory = self.0.display();
        if !is_damage {
            return Fault(format!("{directory}: {reason}"));
        }
        tracing::error!(%directory, reason, "found damage");
        if let Err(error) = fs::write(self.note(), &reason) {
            tracing::error!(%directory, %error, "cannot note the damage");
        }
        Fault(format!("{directory} is damaged, and the next start will set it aside: {reason}"))
    }

    fn note(&self) -> PathBuf {
        self.0.with_extension("damage")
    }

    fn set_aside(&self) -> io::Result<()> {
        let aside = self.0.with_extension("set-aside");
        tracing::warn!(to = %aside.display(), "setting a damaged directory aside");
        if self.exists() {
            unless_absent(fs::remove_dir_all(&aside))?;
            fs::rename(&self.0, &aside)?;
        }
        unless_absent(fs::remove_file(self.note()))?;
        // A note that came back after a power cut would condemn the new contents too.
        fs::File::open(self.0.parent().unwrap_or(&self.0))?.sync_all()
    }
}

fn unless_absent(removal: io::Result<()>) -> io::Result<()> {
    removal.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
