//! Who is making a system call.

use tidewater_client::{Client, No, User};
use tidewater_protocol::Access;

use crate::error::Result;
use crate::process::{Pid, Thread};
use crate::sightings::Sighting;

/// The thread behind a request, and a client that acts for its user.
pub struct Caller {
    pub thread: Pid,
    pub client: Client,
    /// What its last request found, if that was a lookup.
    pub last_found: Option<Sighting>,
}

impl Caller {
    /// A request names only one of the user's groups. The others are looked up every time, since a
    /// process can drop them.
    pub fn into_user(self, uid: u32, gid: u32) -> Caller {
        let found = if uid == 0 { None } else { Thread::find(self.thread) };
        let mut groups = found.map(|thread| thread.groups).unwrap_or_default();
        groups.truncate(User::MAX_GROUPS);
        Caller { client: self.client.as_user(User { uid, gid, groups }), ..self }
    }

    pub fn user(&self) -> &User {
        self.client.user()
    }

    pub fn require(&self, access: Access, wanted: u16) -> Result<()> {
        if access.allows(self.user(), wanted) { Ok(()) } else { Err(No::AccessDenied.into()) }
    }
}
