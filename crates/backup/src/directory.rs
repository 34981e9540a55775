//! The local directory of a backup. Each file in it gets its name only once it is whole and on the disk.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_protocol::codec;
use xxhash_rust::xxh3::xxh3_128;

/// What an unfinished backup is of, and what a finished one holds.
pub const PLAN: &str = "plan";
pub const MANIFEST: &str = "manifest";

/// Those two begin with a line of this and the version, and end with a checksum.
const MAGIC: &str = "tidewater backup, format ";

/// The layout of all files. Their rows are types that clusters store, which every later release reads.
const FORMAT: u32 = 1;

/// Ends the name of a file that is still being written.
const UNFINISHED: &str = ".part";

/// Ends the name of a [table](crate::table).
pub const TABLE: &str = ".table";

#[derive(Clone)]
pub struct Directory(pub PathBuf);

/// A file that has yet to get its name.
pub struct Draft {
    pub file: File,
    path: PathBuf,
}

pub fn damaged(path: &Path) -> anyhow::Error {
    anyhow!("{} is damaged", path.display())
}

impl Directory {
    /// Makes or takes a directory for a backup that is not finished. No other process can have it until the lock is dropped.
    pub fn lock(path: &Path) -> Result<(Directory, File)> {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        match DirBuilder::new().mode(0o700).create(path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            made => made?,
        }
        File::open(path.join(".."))?.sync_all()?;
        let (directory, lock) = (Directory(path.into()), File::open(path)?);
        lock.try_lock().or(Err(anyhow!("another backup is being written there")))?;
        let names = directory.names()?;
        let has = |name: &str| names.iter().any(|it| it == name);
        if has(MANIFEST) {
            bail!("it holds a finished backup; name a new directory");
        }
        let is_own = |name: &&String| match name.strip_suffix(UNFINISHED).unwrap_or(name) {
            PLAN | "lost+found" => true,
            name => has(PLAN) && (name == MANIFEST || name.ends_with(TABLE)),
        };
        if let Some(stray) = names.iter().find(|name| !is_own(name)) {
            bail!("it holds `{stray}`; name a new directory");
        }
        // To know a file's id is to be allowed to read its blocks.
        fs::set_permissions(path, Permissions::from_mode(0o700))?;
        Ok((directory, lock))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.0)?.map(|it| Ok(it?.file_name().to_string_lossy().into())).collect()
    }

    /// Removes the files that an unfinished backup has left, but for its plan and those that are to `stay`.
    pub fn tidy(&self, stays: impl Fn(&str) -> bool) -> io::Result<()> {
        let is_left = |it: &String| (it.ends_with(TABLE) || it.ends_with(UNFINISHED)) && !stays(it);
        self.names()?
            .into_iter()
            .filter(is_left)
            .try_for_each(|it| fs::remove_file(self.0.join(it)))
    }

    pub fn draft(&self, name: &str) -> io::Result<Draft> {
        let (path, mut options) = (self.0.join(name), File::options());
        let options = options.write(true).create(true).truncate(true).mode(0o600);
        Ok(Draft { file: options.open(unfinished(&path))?, path })
    }

    /// Durably writes the plan or the manifest, once all other names are durable.
    pub fn save(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        let mut bytes = format!("{MAGIC}{FORMAT}\n").into_bytes();
        codec::encode_into(value, &mut bytes);
        bytes.extend(xxh3_128(&bytes).to_le_bytes());
        let (mut draft, directory) = (self.draft(name)?, File::open(&self.0)?);
        draft.file.write_all(&bytes)?;
        directory.sync_all().and_then(|()| draft.publish()).and_then(|()| directory.sync_all())
    }

    /// What was saved under that name, if anything was.
    pub fn load<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let path = self.0.join(name);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.with_context(|| path.display().to_string())?,
        };
        let sound =
            bytes.split_last_chunk().filter(|(it, sum)| xxh3_128(it).to_le_bytes() == **sum);
        let versioned = sound.and_then(|(it, _)| it.strip_prefix(MAGIC.as_bytes()));
        let later = || format!("{} is of a later release; upgrade this program", path.display());
        let line = format!("{FORMAT}\n");
        let value = versioned.ok_or_else(|| damaged(&path))?.strip_prefix(line.as_bytes());
        codec::decode(value.with_context(later)?).map(Some).with_context(later)
    }
}

fn unfinished(path: &Path) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(UNFINISHED);
    name.into()
}

impl Draft {
    pub fn publish(self) -> io::Result<()> {
        self.file.sync_data().and_then(|()| fs::rename(unfinished(&self.path), &self.path))
    }
}
