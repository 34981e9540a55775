//! A metadata node that is cut off from its leaders, and that the storage nodes still reach.

use tidewater_protocol::NodeKind;
use tidewater_simulator::cluster::Shape;
use tidewater_simulator::sim::{Route, Side, Trouble};

use crate::{EAST, WEST, check, pass_s, shape};

#[test]
fn a_learner_that_is_cut_from_the_primary_stops_no_copying() {
    check(0..2, Shape { learners: 3, ..shape(2, 8) }, async |shelf| {
        let voters = shelf.cluster.nodes(EAST, NodeKind::Meta);
        for learner in shelf.cluster.nodes(WEST, NodeKind::Meta) {
            let primary = Side::of(voters.iter().map(|it| &it.machine));
            let route = Route::between(Side::of([&learner.machine]), primary);
            let cut = shelf.world.afflict(route, Trouble::Cut);
            shelf.add(EAST, 12).await?;
            let is_copied = || shelf.blocks(WEST).len() == shelf.blocks(EAST).len();
            shelf.until("all is copied", is_copied).await?;
            shelf.world.mend(cut);
            pass_s(5).await;
        }
        Ok(())
    });
}
