//! Short leases on the names of hot directories, which a move of one waits out.
//!
//! They assume that the holder's monotonic clock and the leader's run at the same rate to within a
//! tenth, and that the holder's never stands still while the leader's runs. No wall clock plays a part.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{DirId, Name, call};

/// For how long a lease may be used, from when it was asked for.
pub const TERM: Duration = Duration::from_millis(30);

/// For how long it is honoured, from when it was granted.
pub const HONOURED_FOR: Duration = Duration::from_millis(33);

/// A name in a directory.
pub type Step = (DirId, Name);

/// Asks the coordinator's leader to promise that these names keep leading to the directories in the
/// reply, and that anyone may go on taking those steps.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease(pub Vec<Step>);
call!(Lease => Vec<Option<DirId>>);
