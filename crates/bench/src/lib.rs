//! Load for a cluster, through the public client or through system calls (`posix/`), with every answer checked.
//!
//! A run has four phases. It *sets up* a tree that never changes again, and which any machine can
//! derive from the seed. It *prepares* its jobs, one to a client, each with a few files of its own.
//! The jobs make their *calls*. Then it *audits* every directory that they wrote to.
//!
//! An answer is *wrong* only if no correct cluster could have given it, whatever failed meanwhile.
//! A call that is refused or gets no answer is an *error*, and what it may have done is allowed for.
//!
//! `workloads/README.md` says what each figure means. That meaning must not change, since versions
//! are compared by it.

mod arrivals;
mod audit;
mod blueprint;
mod changes;
mod crew;
mod fault;
mod job;
mod ledger;
mod meter;
mod micro;
mod open_loop;
mod pattern;
mod plan;
mod posix;
mod progress;
mod reads;
mod report;
mod roaming;
mod run;
mod set_up;
mod shape;
mod start;
mod tick;
mod tree;
mod workload;
mod world;

pub use arrivals::Flood;
pub use blueprint::Blueprint;
pub use fault::Error;
pub use micro::Micro;
pub use plan::{Part, Plan, Stage};
pub use posix::{Mounts, Program, run_on_mounts};
pub use progress::{Phase, Progress, Snapshot};
pub use report::{Longest, OpReport, Report, Second};
pub use run::run;
pub use start::Start;
pub use workload::Workload;
