//! Walks the local tree, depth first, in memory that does not grow with the tree.

use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, openat, statat};
use tidewater_bench::Part;
use tidewater_client::DirId;
use tokio::sync::SetOnce;
use tokio::sync::mpsc::Sender;
use xxhash_rust::xxh3::xxh3_64;

use super::source::keep_time_of_access;
use crate::transfer::attributes::Attributes;

/// A local directory, shared by the steps that write in its copy. The last of those finishes the copy.
pub struct Directory {
    pub file: File,
    /// As it was before it was listed, which may move its time of access.
    pub metadata: Metadata,
    /// Its path as the user would write it.
    pub shown: PathBuf,
    /// The copy, once it is there, or `None` if it cannot be made.
    pub copy: SetOnce<Option<DirectoryCopy>>,
    pub attributes: OnceLock<Attributes>,
    /// Whether the cluster has refused one of its entries.
    pub is_unfilled: AtomicBool,
}

#[derive(Clone, Copy)]
pub struct DirectoryCopy {
    pub id: DirId,
    /// Whether this run made it, so that nothing in it can be skipped.
    pub is_new: bool,
}

/// A name in a directory. The top of the import has none, and goes to the path that the user gave.
pub type Place = Option<(Arc<Directory>, OsString)>;

/// A step waits only for steps that came before it.
pub enum Step {
    /// Makes the copy of a directory. Only the part that `reports` it lists what it loses.
    Enter {
        place: Place,
        directory: Arc<Directory>,
        reports: bool,
    },
    /// Copies anything but a directory. It is `name` in `within`.
    File {
        within: Arc<Directory>,
        name: OsString,
        is_regular: bool,
        is_top: bool,
    },
    /// All entries of the directory have been handed out.
    Leave(Arc<Directory>),
    Failed(PathBuf, io::Error),
}

pub struct Walk {
    top: Arc<Directory>,
    /// The name in `top` of the one file to import, if it is no tree, and whether it is regular.
    only: Option<(OsString, bool)>,
    part: Part,
}

impl Walk {
    /// Only `local` itself may be a symbolic link.
    pub fn new(local: &Path, part: Part) -> io::Result<Walk> {
        let real = local.canonicalize()?;
        let metadata = real.metadata()?;
        let (top, only) = match real.parent().zip(real.file_name()) {
            Some((parent, name)) if !metadata.is_dir() => {
                let parent_file = rustix::fs::open(parent, OFlags::PATH, Mode::empty())?;
                let only = Some((name.to_owned(), metadata.is_file()));
                (Directory::new(parent_file.into(), parent.into())?, only)
            }
            _ => (Directory::new(File::open(&real)?, local.into())?, None),
        };
        Ok(Walk { top, only, part })
    }

    /// Sends all steps, or as many as are taken.
    pub fn run(self, steps: &Sender<Step>) {
        let Walk { top, only, part } = self;
        let send = |step| steps.blocking_send(step).ok();
        let top_len = top.shown.components().count();
        // Every machine must draw the same lots, wherever it has the source mounted.
        let is_own = |shown: &Path| {
            let below: PathBuf = shown.components().skip(top_len).collect();
            part.has(xxh3_64(below.as_os_str().as_bytes()))
        };
        if let Some((name, is_regular)) = only {
            if is_own(&top.shown) {
                send(Step::File { within: top, name, is_regular, is_top: true });
            }
            return;
        }
        let reports = is_own(&top.shown);
        send(Step::Enter { place: None, directory: top.clone(), reports });
        let mut open = vec![(Dir::read_from(&top.file), top)];
        while let Some((listing, directory)) = open.last_mut() {
            let next = listing.as_mut().map_or_else(|error| Some(Err(*error)), Dir::read);
            let directory = directory.clone();
            let entry = match next {
                Some(Ok(entry)) => entry,
                ended => {
                    open.pop();
                    if let Some(Err(error)) = ended {
                        send(Step::Failed(directory.shown.clone(), error.into()));
                    }
                    send(Step::Leave(directory));
                    continue;
                }
            };
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            if name == "." || name == ".." {
                continue;
            }
            let shown = directory.shown.join(name);
            let reports = is_own(&shown);
            let step = match directory.kind_of(name, entry.file_type()) {
                Ok(FileType::Directory) => directory.child(name).map(|child| {
                    open.push((Dir::read_from(&child.file), child.clone()));
                    let place = Some((directory, name.to_owned()));
                    Step::Enter { place, directory: child, reports }
                }),
                Ok(_) if !reports => continue,
                kind => kind.map(|kind| Step::File {
                    within: directory,
                    name: name.to_owned(),
                    is_regular: kind == FileType::RegularFile,
                    is_top: false,
                }),
            };
            if send(step.unwrap_or_else(|error| Step::Failed(shown, error))).is_none() {
                return;
            }
        }
    }
}

impl Directory {
    fn new(file: File, shown: PathBuf) -> io::Result<Arc<Directory>> {
        let (metadata, copy, attributes) = (file.metadata()?, SetOnce::new(), OnceLock::new());
        keep_time_of_access(&file);
        Ok(Arc::new(Directory {
            file,
            metadata,
            shown,
            copy,
            attributes,
            is_unfilled: false.into(),
        }))
    }

    fn child(&self, name: &OsStr) -> io::Result<Arc<Directory>> {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW;
        Directory::new(
            openat(&self.file, name, flags, Mode::empty())?.into(),
            self.shown.join(name),
        )
    }

    /// Whether it certainly has no entry of that name.
    pub fn lacks(&self, name: &[u8]) -> bool {
        statat(&self.file, name, AtFlags::SYMLINK_NOFOLLOW).err() == Some(rustix::io::Errno::NOENT)
    }

    /// Some file systems leave the type out of their listings.
    fn kind_of(&self, name: &OsStr, listed: FileType) -> io::Result<FileType> {
        if listed != FileType::Unknown {
            return Ok(listed);
        }
        Ok(FileType::from_raw_mode(statat(&self.file, name, AtFlags::SYMLINK_NOFOLLOW)?.st_mode))
    }
}
