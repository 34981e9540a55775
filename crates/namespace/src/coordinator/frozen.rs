//! The layout of a decision's log entry up to format level 1. It never changes, and is converted where it is read.

use serde::{Deserialize, Serialize};
use tidewater_protocol::DirId;
use tidewater_protocol::codec::Added;
use tidewater_protocol::txn::{Lock, Vote};
use tidewater_protocol::write::frozen::Mutate;

use super::reach::Participants;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prepared {
    txn: Txn,
    reach: Participants,
    vote: Vote,
    on_dirs: Vec<Lock>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Txn {
    request: Mutate,
    new_dir: DirId,
    #[serde(default, with = "Added::<2700>")]
    vacates: bool,
    #[serde(default, with = "Added::<4102>")]
    for_links: Vec<Lock>,
}

impl From<Prepared> for super::Prepared {
    fn from(Prepared { txn, reach, vote, on_dirs }: Prepared) -> super::Prepared {
        let Txn { request, new_dir, vacates, for_links } = txn;
        let txn = super::Txn { request: request.into(), new_dir, vacates, for_links };
        super::Prepared { txn, reach, vote, on_dirs }
    }
}
