//! Flash and spinning disks, and which of them a directory wants for its new files.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{No, XattrChange, Xattrs};

/// What kind of device a disk is, as its node's configuration says.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskClass {
    /// A hard disk, on which each read costs a seek.
    #[default]
    Spinning,
    /// A solid-state one.
    Flash,
}

/// Where files are to be kept, in a region that has both classes of disk. A directory has one for the
/// files that are written in it, and each volume takes the files of one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Placement {
    /// On flash at first. They leave when newer files need the room, the large ones first.
    #[default]
    Auto,
    /// On flash, unless files of this kind alone would fill it.
    Flash,
    /// On spinning disks. These volumes also take what there is no flash for.
    Spinning,
}

impl Placement {
    /// Every placement, in the order of their numbers.
    pub const ALL: [Placement; 3] = [Placement::Auto, Placement::Flash, Placement::Spinning];

    /// The extended attribute that holds a directory's placement. A new directory inherits it.
    pub const XATTR: &str = "user.tidewater.placement";

    /// That of a directory with these attributes.
    pub fn of(xattrs: &Xattrs) -> Placement {
        let value = xattrs.get(Placement::XATTR.as_bytes());
        value.and_then(|value| Placement::parse(value).ok()).unwrap_or_default()
    }

    pub(crate) fn parse(value: &[u8]) -> Result<Placement, No> {
        let is_named = |it: &Placement| it.name().as_bytes() == value;
        Placement::ALL.into_iter().find(is_named).ok_or(No::Invalid)
    }

    /// The change that gives it to a directory.
    pub fn as_change(self) -> XattrChange {
        XattrChange { name: Placement::XATTR.into(), value: Some(self.name().into()), expect: None }
    }

    /// The attributes of a new directory whose parent has it.
    pub fn inherited(self) -> Xattrs {
        let mut xattrs = Xattrs::default();
        if self != Placement::default() {
            xattrs.apply(&self.as_change()).expect("one short attribute fits");
        }
        xattrs
    }

    fn name(self) -> &'static str {
        match self {
            Placement::Auto => "auto",
            Placement::Flash => "flash",
            Placement::Spinning => "spinning",
        }
    }
}

impl fmt::Display for Placement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for Placement {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Placement, Self::Err> {
        Placement::parse(text.as_bytes()).map_err(|_| "a placement is auto, flash or spinning")
    }
}

impl fmt::Display for DiskClass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            DiskClass::Spinning => "spinning",
            DiskClass::Flash => "flash",
        })
    }
}
