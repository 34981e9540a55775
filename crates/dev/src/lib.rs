//! A cluster of real processes on one machine, for trying Tidewater and for testing it.
//!
//! Its nodes are started as on any other machine, and hold no test switches. Distance and cuts
//! between regions come from a relay process, to which their routes send that traffic.

mod cluster;
mod plan;
mod process;
mod ready;
mod relay;

pub use cluster::{DevCluster, DevNode};
pub use plan::{REGIONS, Shape};
pub use rustix::process::Signal;
