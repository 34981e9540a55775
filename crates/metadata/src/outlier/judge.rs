//! How much work a node gives away, by how it compares with its replica set. There is no socket or clock in here.
//!
//! Readers go first, a part at a time, since a node that has lost half of its cores can still serve half of them. Its groups go
//! only if that has not helped. If all nodes of a set are slow, none is an outlier, and nothing moves.

use std::time::Duration;

use tidewater_consensus::Fitness;
use tidewater_net::datagram::LOTS;

use super::Strain;

pub const PERIOD: Duration = Duration::from_millis(200);

/// A node is slower than a peer if it takes so many times as long, and this much more. The margins are half of the bound of a
/// `stat`, and three times what a timer's grain explains.
const FACTOR: u32 = 2;
const LOOKUP_MARGIN_US: u32 = 5_000;
const LATENESS_MARGIN_US: u32 = 3_000;

/// A node whose timers are this late on average keeps *stalling*, as under a quota of processor time. No load of its own does
/// that, so it gives up its groups even if it has no readers. One that runs for 10 ms in 100 measures about 39 ms.
pub const STALLING_US: u32 = 20_000;

/// After so many periods in a row it sheds this many lots in each. One stall may reach into two periods.
const PERIODS_TO_SHED: u32 = 3;
const LOTS_PER_PERIOD: u8 = 2;

/// The clients of the last lot always stay, so that the node has lookups to measure.
const MAX_SHED_LOTS: u8 = LOTS - 1;

/// It takes a lot back after this many good periods, so all in 9 s. Clients take up to 3 s to notice, and must not overshoot far.
const PERIODS_PER_LOT: u32 = 3;

/// It takes no group for so many periods after it has had to shed more. A newcomer waits as long again as it took to catch up, up
/// to the same limit, since that is the sign of cold caches. Holding every newcomer back was worse (journal/outliers.md).
const STRAINED_PERIODS: u32 = 45;

/// It gives up its groups after this many periods in a row: of late timers, or of slow lookups although most readers have left.
const LATE_PERIODS_TO_YIELD: u32 = 5;
const SLOW_PERIODS_TO_YIELD: u32 = 12;

/// But not to peers whose own timers are later than this. In a flood all are, and a hand-over only adds to it. A guess.
const MAX_SUCCESSOR_LATENESS_US: u32 = 5_000;

/// It then leads nothing for 10 s, and twice as long after each relapse, up to 160 s. Guesses: a hand-over costs each write
/// from afar a round trip.
const YIELD_PERIODS: u32 = 50;
const MAX_DOUBLINGS: u32 = 4;

/// A relapse counts as one for this long, which is ten minutes.
const RELAPSE_PERIODS: u32 = 3000;

/// A process that has just started looks this often whether its peers are busy, since its first calls to them may fail.
const PERIODS_AS_NEWCOMER: u32 = 3;

#[derive(Default)]
pub struct Judge {
    periods: u32,
    shed_lots: u8,
    /// All four are of periods in a row.
    slow_periods: u32,
    late_periods: u32,
    good_periods: u32,
    lagging_periods: u32,
    strained_until: u32,
    /// The period until which it leads nothing, and how many times in a row that has begun.
    yields_until: u32,
    yields: u32,
}

/// Whether `own` is far above the figures of most of the set.
fn stands_out(own: Option<u32>, peers: &[Option<u32>], margin_us: u32) -> bool {
    let is_quicker = |peer: u32| own >= Some(peer.saturating_mul(FACTOR).saturating_add(margin_us));
    is_most(peers.iter().flatten().filter(|&&peer| is_quicker(peer)).count(), peers.len())
}

/// Whether a reader would wait longer at the peers, even if `own` is late for each of its reads. A starved node's timers stay late
/// however many readers leave, and it would go on to send them all to peers that cannot carry them.
fn are_slower(peers_lookup_us: &[Option<u32>], own: Strain) -> bool {
    let own_us = own.lookup_us.unwrap_or(0).saturating_add(own.lateness_us.unwrap_or(0));
    let slower = peers_lookup_us.iter().filter(|&&it| it > Some(own_us));
    2 * slower.count() >= peers_lookup_us.len()
}

fn is_most(count: usize, peers: usize) -> bool {
    2 * count > peers + 1
}

impl Judge {
    /// Whether the peers' figures could change anything. So a healthy cluster makes no calls for this.
    pub fn wants_peers(&self, own: Strain) -> bool {
        self.periods < PERIODS_AS_NEWCOMER
            || own.lookup_us >= Some(LOOKUP_MARGIN_US)
            || own.lateness_us >= Some(LATENESS_MARGIN_US)
    }

    /// Clients do not come back to a node that `is_catching_up`, so it takes no lot back meanwhile.
    pub fn handle_period(
        &mut self,
        own: Strain,
        peers: &[Strain],
        is_catching_up: impl FnOnce() -> bool,
    ) {
        // Only readers load all nodes alike. In a bulk load the busiest leader is a little late from its own work.
        let (lookups, lateness): (Vec<_>, Vec<_>) =
            peers.iter().map(|it| (it.lookup_us, it.lookup_us.and(it.lateness_us))).unzip();
        // A slow start. Its caches are cold, and a full share of the readers would bury its disk.
        if self.periods < PERIODS_AS_NEWCOMER
            && own.lookup_us.is_none()
            && is_most(lookups.iter().flatten().count(), peers.len())
        {
            self.shed_lots = MAX_SHED_LOTS;
        }
        self.periods = self.periods.saturating_add(1);

        // A node behind a full link hears none of its peers in time, and must not take that for its recovery.
        if self.shed_lots > 0
            && !peers.is_empty()
            && peers.iter().all(|it| it.lateness_us.is_none())
        {
            return;
        }

        let is_late = stands_out(own.lateness_us, &lateness, LATENESS_MARGIN_US);
        let is_slow = (is_late && !are_slower(&lookups, own))
            || stands_out(own.lookup_us, &lookups, LOOKUP_MARGIN_US);
        let is_stalling = own.lateness_us >= Some(STALLING_US);
        let successors = match is_stalling {
            true => peers.iter().map(|it| it.lateness_us).collect(),
            false => lateness,
        };
        let is_late =
            is_late || is_stalling && stands_out(own.lateness_us, &successors, LATENESS_MARGIN_US);
        let in_a_row = |count: u32, goes_on| if goes_on { count.saturating_add(1) } else { 0 };
        self.late_periods = in_a_row(self.late_periods, is_late);
        self.slow_periods = in_a_row(self.slow_periods, is_slow);
        self.good_periods = in_a_row(self.good_periods, !is_slow);
        self.lagging_periods =
            in_a_row(self.lagging_periods, self.shed_lots > 0 && is_catching_up());
        let doubted_until = self.periods.saturating_add(self.lagging_periods.min(STRAINED_PERIODS));
        self.strained_until = self.strained_until.max(doubted_until);

        if self.slow_periods >= PERIODS_TO_SHED || (is_slow && self.shed_lots > 0) {
            self.shed_lots = (self.shed_lots + LOTS_PER_PERIOD).min(MAX_SHED_LOTS);
            self.strained_until = self.periods.saturating_add(STRAINED_PERIODS);
        } else if self.shed_lots > 0
            && self.good_periods >= PERIODS_PER_LOT
            && self.lagging_periods == 0
        {
            (self.shed_lots, self.good_periods) = (self.shed_lots - 1, 0);
        }
        let have_time = successors.iter().flatten().filter(|&&it| it <= MAX_SUCCESSOR_LATENESS_US);
        if (self.late_periods >= LATE_PERIODS_TO_YIELD
            || self.slow_periods >= SLOW_PERIODS_TO_YIELD)
            && is_most(have_time.count(), peers.len())
        {
            self.yield_groups();
        }
    }

    fn yield_groups(&mut self) {
        if let Some(led_for) = self.periods.checked_sub(self.yields_until) {
            self.yields = if led_for < RELAPSE_PERIODS { self.yields + 1 } else { 1 };
        }
        let doublings = (self.yields - 1).min(MAX_DOUBLINGS);
        self.yields_until = self.periods.saturating_add(YIELD_PERIODS << doublings);
    }

    pub fn shed_lots(&self) -> u8 {
        self.shed_lots
    }

    pub fn fitness(&self) -> Fitness {
        if self.periods < self.yields_until {
            Fitness::Unfit
        } else if self.periods < self.strained_until {
            Fitness::Strained
        } else {
            Fitness::Fit
        }
    }
}

#[cfg(test)]
mod tests {
    use Fitness::*;

    use super::*;

    fn strain(lookup_ms: u32, lateness_ms: u32) -> Strain {
        Strain { lookup_us: Some(1000 * lookup_ms), lateness_us: Some(1000 * lateness_ms) }
    }

    fn after(judge: &mut Judge, periods: u32, own: Strain, peers: &[Strain]) -> (u8, Fitness) {
        (0..periods).for_each(|_| judge.handle_period(own, peers, || false));
        (judge.shed_lots(), judge.fitness())
    }

    #[test]
    fn nothing_moves_unless_most_of_the_set_are_known_to_be_much_quicker() {
        let (slow, well, unknown) = (strain(150, 20), strain(25, 1), Strain::default());
        for peers in [&[][..], &[well], &[well, slow], &[well, unknown], &[well, well, slow, slow]]
        {
            assert_eq!(after(&mut Judge::default(), 100, slow, peers), (0, Fit));
        }
        assert_eq!(after(&mut Judge::default(), 2, slow, &[well; 2]), (0, Fit));
        assert_eq!(after(&mut Judge::default(), 100, strain(4, 2), &[strain(0, 0); 2]), (0, Fit));
        assert_eq!(after(&mut Judge::default(), 100, slow, &[strain(25, 6); 2]), (15, Strained));
    }

    #[test]
    fn the_busiest_leader_of_a_bulk_load_keeps_its_groups() {
        let [busy, peer] = [19, 1].map(|ms| Strain { lookup_us: None, ..strain(0, ms) });
        assert_eq!(after(&mut Judge::default(), 100, busy, &[peer; 2]), (0, Fit));
    }

    #[test]
    fn a_node_that_keeps_stalling_gives_up_its_groups_unless_its_peers_do_too() {
        let [stalling, idle] = [39, 1].map(|ms| Strain { lookup_us: None, ..strain(0, ms) });
        assert_eq!(after(&mut Judge::default(), 5, stalling, &[idle; 2]), (0, Unfit));
        assert_eq!(after(&mut Judge::default(), 100, stalling, &[idle, stalling]), (0, Fit));
    }

    #[test]
    fn readers_go_first_and_groups_only_if_that_does_not_help() {
        let (judge, slow, well) = (&mut Judge::default(), strain(151, 1), strain(25, 1));
        assert_eq!(after(judge, 5, slow, &[well; 2]), (6, Strained));
        assert_eq!(after(judge, 17, well, &[]), (1, Strained));
        assert_eq!(after(judge, 28, well, &[]), (0, Fit));
        assert_eq!(after(judge, 12, slow, &[well; 2]), (15, Unfit));
    }

    #[test]
    fn a_starved_node_takes_readers_back_from_peers_that_are_full() {
        let (judge, starved) = (&mut Judge::default(), strain(4, 8));
        assert_eq!(after(judge, 10, starved, &[strain(2, 1); 2]), (15, Unfit));
        assert_eq!(after(judge, 21, starved, &[strain(40, 1); 2]), (8, Unfit));
    }

    #[test]
    fn a_node_that_hears_none_of_its_peers_takes_no_readers_back() {
        let (judge, slow) = (&mut Judge::default(), strain(151, 1));
        assert_eq!(after(judge, 5, slow, &[strain(25, 1); 2]).0, 6);
        assert_eq!(after(judge, 30, slow, &[Strain::default(); 2]).0, 6);
        assert_eq!(after(judge, 30, slow, &[Strain::default(), slow]).0, 0);
    }

    #[test]
    fn a_node_that_relapses_leads_nothing_for_twice_as_long() {
        let (judge, starved, well) = (&mut Judge::default(), strain(1, 8), strain(1, 1));
        for periods in [50, 100, 200, 400, 800, 800] {
            assert_eq!(after(judge, 5, starved, &[well; 2]).1, Unfit);
            assert_eq!(after(judge, periods - 1, well, &[]), (0, Unfit));
            assert_eq!(after(judge, 1, well, &[]), (0, Fit));
        }
    }

    #[test]
    fn a_node_that_starts_beside_busy_peers_takes_its_readers_slowly_once_it_has_caught_up() {
        let (judge, idle, well) = (&mut Judge::default(), Strain::default(), strain(1, 1));
        assert_eq!(after(&mut Judge::default(), 3, idle, &[idle; 2]), (0, Fit));
        (0..100).for_each(|_| judge.handle_period(idle, &[well; 2], || true));
        assert_eq!(after(judge, 22, well, &[]), (7, Strained));
        assert_eq!(after(judge, 23, well, &[]), (0, Fit));
        assert_eq!(after(&mut Judge::default(), 3, idle, &[well; 2]), (14, Fit));
    }
}
