//! Readers find a file's disks in the mirror of a storage node.

use tidewater_protocol::vitals::Vitals;
use tidewater_protocol::{Method, NodeKind, RegionId, Role};
use tidewater_simulator::check::Violation;
use tidewater_simulator::sim::{Route, Side, Trouble};

use crate::shelf::{Shelf, contents, violation};
use crate::{EAST, WEST, check, pass_s, shape};

/// How often the region's metadata nodes have been asked where a volume is.
async fn questions_to_registry(shelf: &Shelf<'_>, region: RegionId) -> Result<u64, Violation> {
    let (admin, mut count) = (shelf.cluster.caller_as(region, Role::Admin).await?.client, 0);
    for (id, node) in admin.map().nodes_in(region, NodeKind::Meta) {
        let vitals =
            admin.peers().node(id, &node.address).call(&Vitals).await.map_err(violation)?;
        for method in [Method::GetVolume, Method::GetVolumes] {
            count += vitals.calls.get(&(method as u8)).map_or(0, |tally| tally.calls());
        }
    }
    Ok(count)
}

#[test]
fn reading_asks_nothing_of_the_registry_even_before_the_file_is_copied() {
    check(0..2, shape(2, 6), async |shelf| {
        pass_s(2).await;
        let no_copying =
            shelf.world.afflict(Route::everywhere(), Trouble::Censorship(Method::Chores));
        shelf.add(EAST, 30).await?;
        for region in [EAST, WEST] {
            shelf.read_all(region).await?;
            assert_eq!(questions_to_registry(shelf, region).await?, 0);
        }
        shelf.world.mend(no_copying);
        Ok(())
    });
}

#[test]
fn a_mirror_that_is_cut_off_from_the_registry_costs_its_readers_no_file() {
    check(0..2, shape(1, 10), async |shelf| {
        shelf.add(EAST, 45).await?;
        let (nodes, voters) = (shelf.nodes(EAST), shelf.cluster.nodes(EAST, NodeKind::Meta));
        let voters = Side::of(voters.iter().map(|node| &node.machine));
        let route = Route::between(Side::of([&nodes[0].machine]), voters);
        let cut = shelf.world.afflict(route, Trouble::Cut);
        for doomed in [&nodes[1..2], &nodes[2..4]] {
            doomed.iter().for_each(|node| shelf.destroy(node));
            shelf.until_repaired(EAST).await?;
        }
        // Only the stale mirror can be asked.
        let fresh = Side::of(nodes[1..].iter().map(|node| &node.machine));
        shelf.world.afflict(Route::around(fresh), Trouble::Censorship(Method::GetVolume));
        let files = shelf.files.borrow().clone();
        for _ in 0..3 {
            let client = shelf.cluster.caller(EAST).await?.client;
            for (&number, path) in &files {
                assert!(client.get(path.as_str()).await.map_err(violation)? == contents(number));
            }
        }
        shelf.world.mend(cut);
        Ok(())
    });
}
