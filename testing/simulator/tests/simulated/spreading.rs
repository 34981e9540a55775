//! Which nodes clients read from.

use futures::future::try_join_all;
use tidewater_client::Client;
use tidewater_protocol::vitals::Vitals;
use tidewater_protocol::{Method, NodeKind, Role};
use tidewater_simulator::cluster::Shape;

use crate::{EAST, check};

/// How many lookups each node of the client's region has answered.
async fn lookups(client: &Client) -> Vec<u64> {
    let map = client.map();
    let nodes = map.nodes_in(EAST, NodeKind::Meta);
    let vitals = nodes.map(|(_, node)| client.peers().at(&node.address).call(&Vitals));
    let vitals = try_join_all(vitals).await.unwrap().into_iter();
    vitals.map(|it| it.calls.get(&(Method::Lookup as u8)).map_or(0, |it| it.calls())).collect()
}

#[test]
fn a_few_busy_clients_spread_evenly_over_the_nodes() {
    check(0..4, Shape::default(), async |cluster| {
        let admin = cluster.caller_as(EAST, Role::Admin).await?;
        admin.must("put /file 1").await?;
        let nodes = lookups(&admin.client).await.len();
        let callers = try_join_all((0..2 * nodes).map(|_| cluster.caller(EAST))).await?;
        let all_read = async |times| {
            let clients = callers.iter().cycle().take(times * callers.len()).map(|it| &it.client);
            try_join_all(clients.map(|client| client.lookup("/file"))).await.unwrap();
        };
        for _ in 0..12 {
            all_read(100).await;
        }
        let before = lookups(&admin.client).await;
        all_read(1).await;
        let after = lookups(&admin.client).await;
        assert!(before.iter().zip(&after).all(|(before, after)| after - before == 2), "{after:?}");
        Ok(())
    });
}
