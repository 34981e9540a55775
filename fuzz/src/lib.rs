//! What the fuzz targets share.
//!
//! Random bytes rarely get past a decoder, and what lies behind it matters more. So a target either
//! draws well-formed values from its input, with [`Dice`], or makes [`Edit`]s to genuine bytes.

mod dice;
mod edit;

pub use dice::Dice;
pub use edit::{Edit, Edits};
use tidewater_simulator::check::Violation;
use tidewater_simulator::cluster::{Cluster, Shape};
use tidewater_simulator::sim::{Detail, World};

/// Runs `scenario` on the smallest simulated cluster that stores blocks in each of its `regions`.
pub fn on_cluster(regions: usize, scenario: impl AsyncFnOnce(&Cluster) -> Result<(), Violation>) {
    let shape =
        Shape { regions, voters: 1, learners: 1, storage_nodes: 3, shards: 2, ..Shape::default() };
    let found = async |world| scenario(&Cluster::found(world, shape).await?).await;
    World::run(0, Detail::Calls, found).assert_passed();
}
