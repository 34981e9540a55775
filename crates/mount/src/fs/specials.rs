//! Permissions of pipes and sockets.
//!
//! The kernel opens a named pipe and connects to a socket without asking the mount, so rights must be judged at the lookup.
//! It keeps the pipe or the listener by inode. A user without the rights is therefore given a *decoy*: another inode, which
//! `stat`, `chmod`, `rename` and `unlink` cannot tell from the real one. A look at the caller's system call supplies the
//! right error.
//!
//! A pipe that is open one way can be opened again the other way, through `/proc/self/fd`, and that takes no lookup either. So only
//! its owner and those who may both read and write it get to it.

use tidewater_client::{FsError, Kind, Special, Stat};
use tidewater_protocol::Access;

use crate::caller::Caller;
use crate::error::Result;

/// Whether the caller's lookup may lead to the real inode. That is always so for other kinds of entry.
pub async fn may_reach_special(caller: &Caller, stat: &Stat) -> Result<bool> {
    let rights: &[u16] = match stat.kind {
        Kind::Special(Special::Fifo) => &[Access::READ, Access::WRITE],
        Kind::Special(Special::Socket) => &[Access::WRITE],
        _ => return Ok(true),
    };
    let allows = |&wanted: &u16| stat.access.allows(caller.user(), wanted);
    if rights.iter().all(allows) {
        return Ok(true);
    }
    let (is_owner, has_any) = (stat.access.is_owned_by(caller.user()), rights.iter().any(allows));
    let wanted = match caller.window() {
        Some(window) => window.rights_for_special().await,
        None => None,
    };
    match wanted {
        Some(wanted) if !allows(&wanted) => Err(FsError::AccessDenied.into()),
        // An owner could change the mode anyway.
        _ if is_owner => Ok(true),
        // A decoy would leave an open waiting for ever.
        _ if has_any && wanted != Some(0) => Err(FsError::AccessDenied.into()),
        _ => Ok(false),
    }
}
