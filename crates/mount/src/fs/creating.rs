//! Lets creates from outside the primary wait for it side by side.
//!
//! A create must know that its path holds in the primary, and that its name is free there. Linux keeps the directory locked
//! from the name's lookup to the end of the create, so creates that ask then take turns, at a round trip each. The lookup of
//! the directory itself comes earlier in the same system call, and without that lock. So the primary is asked there.
//! That still falls between the open's call and its return, which is all that the check needs.
//!
//! The first lookup of a directory is left alone. The kernel has the directory above locked for that, and has all others who
//! want the name wait for it.

use futures::future::join;
use tidewater_client::{DirId, Id};

use super::FileSystem;
use super::files::is_database;
use crate::attributes::Attributes;
use crate::caller::Caller;
use crate::changes::Asked;
use crate::procfs::{Action, WritingCall};

impl FileSystem {
    /// Follows a lookup that has `found` this again for `call`. If that is the directory in which the call is about to create a
    /// file, this does the waiting, and notes that on the caller's trail.
    pub(super) async fn prepare_create(
        &self,
        caller: &Caller,
        call: &WritingCall,
        found: Attributes,
    ) {
        let (Action::Open(flags), Id::Directory(dir)) = (call.action, found.stat.id) else {
            return;
        };
        // The others claim their name or save an empty file, and that write checks the path by itself.
        let is_plain = flags & libc::O_CREAT != 0
            && flags & libc::O_ACCMODE != libc::O_RDONLY
            && !call.action.is_exclusive()
            && !is_database(flags);
        if is_plain
            && self.detours.of(caller.thread).is_none()
            && self.scout.ends_with_absence(caller.thread, dir)
            && self.check_and_occupy(caller, dir).await
        {
            self.scout.note_caught_up(caller.thread, Asked::now(&self.draft_table.changes));
        }
    }

    /// Has the primary check the caller's path to `dir`, after which the region shows what that has there. The lease is nearly
    /// always still there when the create comes. If not, that takes another.
    async fn check_and_occupy(&self, caller: &Caller, dir: DirId) -> bool {
        let (table, hops) = (&self.draft_table, self.walks.so_far(caller.thread).hops);
        if hops.is_empty() {
            return false;
        }
        // A lease that is there already must not be given up while the check is under way.
        let occupancy = table.occupy(caller.client(), dir);
        let occupy = async {
            if let Some(occupancy) = &occupancy {
                _ = table.until_occupied(dir, occupancy).await;
            }
        };
        let on_path = caller.client().with(Default::default()).after_hops(&hops);
        let (checked, ()) =
            join(table.unless_out_of_reach(dir, on_path.check_path(dir)), occupy).await;
        matches!(checked, Some(Ok(_)))
    }
}
