//! How far a disk has been swept for blocks that no file has, so that a restart need not ask about all of them again.
//!
//! It is the name of an empty file beside the epochs, `swept.BORN_BEFORE.MADE_UP_TO`, so it can be written on a disk that is
//! full. It only saves questions: what a wrong mark hides from the sweep, the scrub finds.

use std::io;

use tidewater_protocol::Time;

use crate::FileSystem;
use crate::epochs::DIR;

const PREFIX: &str = "swept.";

/// How far the sweep of a disk has got.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SweepMark {
    /// Files born before this have been looked at.
    pub born_before: Time,
    /// The erasures that were dropped by this time have been made up for.
    pub made_up_to: Time,
}

fn names(files: &dyn FileSystem) -> io::Result<Vec<String>> {
    Ok(files.list(DIR)?.into_iter().filter(|name| name.starts_with(PREFIX)).collect())
}

fn parse(name: &str) -> Option<SweepMark> {
    let (born_before, made_up_to) = name.strip_prefix(PREFIX)?.split_once('.')?;
    Some(SweepMark {
        born_before: Time(born_before.parse().ok()?),
        made_up_to: Time(made_up_to.parse().ok()?),
    })
}

/// If a crash has left two marks, neither counts.
pub(crate) fn load(files: &dyn FileSystem) -> io::Result<SweepMark> {
    Ok(match &names(files)?[..] {
        [only] => parse(only).unwrap_or_default(),
        _ => SweepMark::default(),
    })
}

pub(crate) fn save(files: &dyn FileSystem, mark: SweepMark) -> io::Result<()> {
    let path = format!("{DIR}/{PREFIX}{}.{}", mark.born_before.0, mark.made_up_to.0);
    let mut old = names(files)?.into_iter().map(|name| format!("{DIR}/{name}"));
    let first = old.next();
    old.try_for_each(|other| files.remove(&other))?;
    match first {
        Some(first) if first == path => {}
        Some(first) => files.rename(&first, &path)?,
        None => files.create(&path)?.sync()?,
    }
    files.sync_dir(DIR)
}
