//! Which blocks to ask for, to read part of a span. There is no clock or connection here.
//!
//! At first only the pages that hold the wanted bytes are asked for. When one of those reads fails or
//! is late, the same pages of enough other blocks are asked for as well, and whichever way to the
//! bytes is complete first is taken.
//!
//! Any blocks of a span give all of it, at the same cost in bytes. So a read of a whole span spares nodes
//! that are busy, and that is what evens out the load when files are not equally popular.

use std::ops::Range;

use bytes::Bytes;
use tidewater_blocks::{Pages, Piece, pieces, rebuild};
use tidewater_protocol::block::SpanId;
use tidewater_protocol::volume::Geometry;

/// A node is spared if it is this many times as slow as usual, and as the one that would stand in for it.
const BUSY_SLOWNESS: f32 = 2.0;

/// One read of one block.
pub(super) struct Ask {
    pub index: usize,
    pub pages: Range<u32>,
    pub state: State,
}

#[derive(PartialEq, Eq)]
pub(super) enum State {
    /// It is not to be sent, as if it were late already.
    Spared,
    Waiting,
    /// It is overdue, but only behind other bytes, and nothing is asked for in its place.
    Queued,
    Late,
    Got(Pages),
    Failed,
}

impl Ask {
    /// Whether it has been sent and not answered.
    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Waiting | State::Queued | State::Late)
    }

    fn covers(&self, pages: &Range<u32>) -> bool {
        self.pages.start <= pages.start && pages.end <= self.pages.end
    }

    fn got(&self, pages: &Range<u32>) -> Option<Bytes> {
        let State::Got(all) = &self.state else { return None };
        Some(all.slice(pages.clone()).ok()?.data().clone())
    }
}

pub(super) struct ReadPlan {
    geometry: Geometry,
    wanted: Vec<Piece>,
    /// The order in which blocks are preferred when there is a choice.
    preference: Vec<usize>,
    /// The first are for the wanted pieces, in their order.
    pub asks: Vec<Ask>,
}

impl ReadPlan {
    /// `slowness` says, for each block, how many times as long as usual its node has been taking.
    pub fn new(span: SpanId, range: Range<usize>, slowness: &[f32], random: u64) -> ReadPlan {
        let (geometry, width) = (span.geometry, span.geometry.width());
        // Among those that are not busy it is left to chance, so that readers spread over all disks.
        let mut preference: Vec<_> =
            (0..width).map(|n| (random as usize % width + n) % width).collect();
        let busyness = |index: usize| slowness[index].max(BUSY_SLOWNESS);
        preference.sort_by(|&a, &b| busyness(a).total_cmp(&busyness(b)));

        let is_whole = range.start == 0 && range.end >= span.len as usize;
        let mut wanted: Vec<_> = pieces(span, range).collect();
        if let (Geometry::Copies, [only]) = (geometry, &mut wanted[..]) {
            only.index = preference[0];
        }
        let ask =
            |piece: &Piece| Ask { index: piece.index, pages: piece.pages(), state: State::Waiting };
        let mut asks: Vec<_> = wanted.iter().map(ask).collect();
        if is_whole && geometry != Geometry::Copies && asks.len() == geometry.data() {
            let is_data = |index: &&usize| **index < geometry.data();
            let parity = preference.iter().filter(|index| !is_data(index));
            for (&busy, &other) in preference.iter().rev().filter(is_data).zip(parity) {
                if slowness[busy] > BUSY_SLOWNESS * slowness[other].max(1.0) {
                    asks[busy].state = State::Spared;
                }
            }
        }
        ReadPlan { geometry, preference, asks, wanted }
    }

    /// Adds a further read to [`ReadPlan::asks`], if one would help.
    pub fn ask_more(&mut self) {
        let is_prompt =
            |state: &State| matches!(state, State::Waiting | State::Queued | State::Got(_));
        let Some(pages) = self.pages_unless(is_prompt) else { return };
        let count = |is_in: fn(&State) -> bool| {
            let helps =
                |index| self.asks_of(index).any(|ask| ask.covers(&pages) && is_in(&ask.state));
            (0..self.geometry.width()).filter(|&index| helps(index)).count()
        };
        let prompt = count(is_prompt);
        let possible = count(|state| *state != State::Failed);
        let is_spare = |&index: &usize| {
            let rules_out = |ask: &Ask| ask.covers(&pages) || ask.state == State::Failed;
            !self.asks_of(index).any(rules_out)
        };
        let spares: Vec<_> = self.preference.iter().copied().filter(is_spare).collect();
        // When more are late than the spares could stand in for, everything is slow, and asking for
        // more would make it slower. Then only those that have failed are replaced.
        let needed = self.geometry.data();
        let expected = if prompt + spares.len() >= needed { prompt } else { possible };
        if expected < needed
            && let Some(&index) = spares.first()
        {
            self.asks.push(Ask { index, pages, state: State::Waiting });
        }
    }

    /// Whether so many blocks have failed that no answer can help.
    pub fn is_hopeless(&self) -> bool {
        let has_failed = |ask: &Ask| ask.state == State::Failed;
        let failed =
            (0..self.geometry.width()).filter(|&index| self.asks_of(index).any(has_failed));
        failed.count() > self.geometry.parity() && self.direct().any(has_failed)
    }

    /// If enough has arrived, the work that makes the wanted bytes of it, a stretch for each block.
    pub fn assembly(&self) -> Option<impl FnOnce() -> Vec<Bytes> + use<>> {
        if self.direct().any(|ask| ask.state == State::Waiting) {
            return None;
        }
        let pages = self.pages_unless(|state| matches!(state, State::Got(_))).unwrap_or_default();
        let known = |index| self.asks_of(index).find_map(|ask| ask.got(&pages));
        let known: Vec<_> = (0..self.geometry.width()).map(known).collect();
        if !pages.is_empty() && known.iter().flatten().count() < self.geometry.data() {
            return None;
        }
        let arrived =
            |direct: &Ask| self.asks_of(direct.index).find_map(|ask| ask.got(&direct.pages));
        let arrived: Vec<_> = self.direct().map(arrived).collect();
        let (geometry, wanted) = (self.geometry, self.wanted.clone());
        Some(move || {
            let absent = wanted.iter().zip(&arrived).filter(|(_, bytes)| bytes.is_none());
            let absent: Vec<_> = absent.map(|(piece, _)| piece.index).collect();
            let mut rebuilt = rebuild(geometry, &known, &absent).into_iter().flatten();
            let cut = |(piece, arrived): (&Piece, Option<Bytes>)| match arrived {
                Some(bytes) => piece.cut(piece.pages().start, &bytes),
                None => piece.cut(pages.start, &rebuilt.next().expect("enough blocks are known")),
            };
            wanted.iter().zip(arrived).map(cut).collect()
        })
    }

    /// The CRC32C of a whole span's wanted bytes, from the checksums that their pages have matched. Nothing if some have
    /// to be rebuilt.
    pub fn crc32c(&self) -> Option<u32> {
        self.direct().zip(&self.wanted).try_fold(0, |head, (ask, piece)| match &ask.state {
            State::Got(pages) if piece.bytes.start == 0 => {
                Some(pages.crc32c_after(head, piece.bytes.end))
            }
            _ => None,
        })
    }

    /// The pages that cover every wanted piece but those whose own read is in such a state.
    fn pages_unless(&self, is_in: fn(&State) -> bool) -> Option<Range<u32>> {
        let troubled = self.direct().filter(|ask| !is_in(&ask.state));
        troubled.map(|ask| ask.pages.clone()).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
    }

    fn direct(&self) -> impl Iterator<Item = &Ask> {
        self.asks[..self.wanted.len()].iter()
    }

    /// The reads of a block that are sent.
    fn asks_of(&self, index: usize) -> impl Iterator<Item = &Ask> {
        self.asks.iter().filter(move |ask| ask.index == index && ask.state != State::Spared)
    }
}
