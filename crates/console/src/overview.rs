//! All that the first page shows.

use serde::Serialize;
use tidewater_protocol::GroupId;

use crate::region::Region;
use crate::sample::Window;
use crate::traffic::{self, Shard};
use crate::verdict::{self, Verdict};

#[derive(Serialize)]
pub struct Overview {
    cluster: String,
    safety: Verdict,
    speed: Verdict,
    regions: Vec<Region>,
    shards: Vec<Shard>,
    coordinator: Option<String>,
}

impl Overview {
    pub fn new(window: &Window) -> Overview {
        let status = &window.now.status;
        let regions: Vec<_> = status.map.region_ids().map(|id| Region::new(window, id)).collect();
        Overview {
            cluster: status.map.cluster.to_string(),
            safety: verdict::safety(&window.now.troubles),
            speed: verdict::speed(&window.now, &regions),
            regions,
            shards: traffic::shards(window),
            coordinator: window.now.leader(GroupId::Coordinator).map(|id| window.now.name(id)),
        }
    }
}
