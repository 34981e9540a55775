//! All that a draft will be saved with, but for its bytes.

use tidewater_client::{
    Change, Client, FileId, FileStat, Kind, SetTime, Stat, Time, WriteKey, Writer,
};
use tidewater_protocol::permissions::{changed_access, changed_times};
use tidewater_protocol::{Access, ShardId, Times};

use crate::caller::Caller;
use crate::error::Result;
use crate::inodes::Place;

pub struct Outline {
    pub stat: Stat,
    /// Where it will be saved. Nowhere, once it has been removed or given up.
    pub place: Option<Place>,
    /// Whether it replaces a file that is there by then.
    pub replace: bool,
    /// Acts for the user who saves it: its creator, or root once root has moved or changed it.
    pub client: Client,
    pub key: WriteKey,
}

impl Outline {
    pub fn new(caller: &Caller, place: Place, access: Access, replace: bool) -> Outline {
        let (client, now) = (caller.client().clone(), caller.client().date());
        let key = client.new_key();
        let file = FileStat {
            // Only the random part, which gives the inode number, will be in the id that it is saved by.
            id: FileId::new(ShardId(0), Time::ZERO, key.id_part()),
            inherited: None,
            kind: Kind::File,
            size: 0,
            access,
            times: Times { mtime_ns: now.0, atime_ns: None },
            ctime: now,
        };
        Outline { stat: Stat::of_file(file, Time::ZERO), place: Some(place), replace, client, key }
    }

    pub fn modified(&mut self, size: u64) {
        let now = self.client.date();
        (self.stat.size, self.stat.ctime) = (size, now);
        self.stat.times.mtime_ns = now.0;
    }

    pub fn changed_by(&mut self, caller: &Caller) {
        self.stat.ctime = self.client.date();
        if caller.user().is_root() {
            self.client = caller.client().clone();
        }
    }

    pub fn change(&mut self, caller: &Caller, change: &Change) -> Result<()> {
        self.stat.access = changed_access(self.stat.access, caller.user(), change, false)?;
        self.changed_by(caller);
        self.stat.times = changed_times(self.stat.times, change, self.stat.ctime);
        Ok(())
    }

    /// Has `writer` save the file with the attributes that `fstat` has been showing.
    pub fn describe(&self, writer: &mut Writer) {
        let (Stat { access, times, .. }, user) = (self.stat, self.client.user());
        writer.set_user(user.clone()).set_replace(self.replace).set_change(Change {
            mode: Some(access.mode),
            uid: Some(access.uid),
            // Any other group came from the directory, and will again.
            gid: Some(access.gid).filter(|&gid| user.is_root() || user.is_in(gid)),
            mtime: Some(SetTime::To(times.mtime_ns)),
            atime: times.atime_ns.map(SetTime::To),
        });
    }
}
