//! Whether the entries that are marked as hard links are just those that their lists name.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};
use tidewater_protocol::link::LinkId;

use crate::piles::{Piles, Spill};
use crate::problem::Flaw;
use crate::{MAX_SUSPECTS, Place};

#[derive(Clone, Serialize, Deserialize)]
pub enum LinkNote {
    /// An entry of the instant has the mark.
    Marked(Place),
    /// The list, unless it has changed since the instant.
    List(Option<Vec<Place>>),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Links(Piles<(LinkId, LinkNote)>);

impl Links {
    pub fn add(&mut self, spill: &mut Spill, id: LinkId, note: LinkNote) -> io::Result<()> {
        self.0.add(spill, id.0.random(), (id, note))
    }

    pub fn flush(&mut self, spill: &mut Spill) -> io::Result<()> {
        self.0.flush(spill)
    }

    /// A list that has ended since the instant seems lost. But no entry has its mark in the second round.
    pub async fn judge(&self, spill: &Spill, flaws: &mut Vec<Flaw>) -> io::Result<()> {
        for pile in self.0.all() {
            let mut sets = BTreeMap::<LinkId, (BTreeSet<Place>, BTreeSet<Place>, bool)>::new();
            let add = |(id, note)| {
                let (marked, listed, has_changed) = sets.entry(id).or_default();
                match note {
                    LinkNote::Marked(at) => _ = marked.insert(at),
                    LinkNote::List(Some(names)) => listed.extend(names),
                    LinkNote::List(None) => *has_changed = true,
                }
            };
            pile.read(spill, add).await?;
            for (id, (marked, listed, has_changed)) in sets {
                if !has_changed && marked != listed {
                    flaws.extend(marked.into_iter().map(|at| Flaw::Miscounted(at, id)));
                }
            }
            flaws.truncate(MAX_SUSPECTS);
        }
        Ok(())
    }
}
