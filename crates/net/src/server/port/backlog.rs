//! The packets that wait at a port which is behind: a line for each user. There is no socket or clock in here.
//!
//! The line that has had the least work done for it is next (fair queueing), so a flood delays only its own user. Work is counted in
//! lookups. A call is charged as one when it is taken, and for the rest when its cost is known.
//!
//! A packet that has joined a line is always served: turning it away would cost about as much, and it would come again. If the
//! line is long its caller gets a receipt at once, and sends nothing more until the answer. So a crowd is a closed loop with one
//! packet for each client, and the longer the line, the more calls share a packet. See journal/receipts.md.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_protocol::HashMap;
use tokio::time::Instant;

use crate::Returns;

/// After this wait a user is told to keep only one packet under way. The queue of a few busy clients is shorter.
pub const CROWDED_WAIT: Duration = Duration::from_millis(20);

/// A packet gets a receipt if the first in its line has waited this long. Its own wait may be three times that, which is still
/// short of when a client suspects the node. In a shorter line receipts would only take a tenth off the port's capacity.
const RECEIPT_WAIT: Duration = Duration::from_millis(200);

/// A client of release 0.3.0 knows no receipt, and is less patient. Its packet is *deferred* from this wait on: the port drops it,
/// and says when to send it again.
const DEFERRAL_WAIT: Duration = Duration::from_millis(50);

/// A receipt allows twice the first packet's wait and this much more, since a line grows quickly at the onset of a flood.
const RECEIPT_SLACK: Duration = Duration::from_millis(500);

/// A client waits out a receipt even if the node dies, so none allows longer. A repeat of the call renews it.
const MAX_RECEIPT: Duration = Duration::from_secs(4);

/// A backlog of fewer packets has waited for a stall, not for a crowd, and its callers had better go elsewhere.
const CROWD_PACKETS: usize = 32;

/// Deferred packets come back this far apart, or by the second figure for each of their calls if that is more. So deferring
/// takes at most 4% of a core.
const RETURN_GAP: Duration = Duration::from_micros(200);
const RETURN_GAP_PER_CALL: Duration = Duration::from_micros(25);

/// Beyond 10,000 clients of one user, they come back closer together.
const MAX_PAUSE: Duration = Duration::from_secs(2);

/// Beyond an equal share of this many, a user's packets are deferred. Only callers who ignore their windows get there.
const MAX_PACKETS: usize = 1 << 16;

/// Whose line a packet joins. Callers who take no receipts are deferred from a long line, so they have their own.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Owner {
    pub uid: u32,
    pub takes_receipts: bool,
}

/// The ticket and the user of a packet, and the lowest id of its calls.
type Label = (u64, u32, u64);

pub struct Backlog<P> {
    /// None is empty.
    lines: HashMap<Owner, Line<P>>,
    /// The highest id in each packet that is in a line. A crowd repeats calls that are only queued, and to queue those again
    /// would lengthen the line, which would have more of them repeated.
    last_ids: BTreeMap<Label, u64>,
    turns: Turns,
    returns: Returns,
}

struct Line<P> {
    turn: Turn,
    packets: VecDeque<Entry<P>>,
}

pub struct Entry<P> {
    pub came: Instant,
    pub calls: u32,
    pub packet: P,
    label: Label,
}

/// The work that a line will have had when its turn comes, and a serial number to break ties.
type Turn = (u64, u64);

#[derive(Default)]
struct Turns {
    owners: BTreeMap<Turn, Owner>,
    /// That of the last turn. A new line begins here, so a user saves up nothing by being away.
    work: u64,
    serial: u64,
}

impl Turns {
    fn add(&mut self, owner: Owner, work: u64) -> Turn {
        self.serial += 1;
        self.owners.insert((work, self.serial), owner);
        (work, self.serial)
    }
}

/// What the caller of a packet that meets a long line is told.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Delay {
    /// It is in the line, and should be answered within this time.
    Queued(Duration),
    /// It is not, and is to be sent again after this time.
    Deferred(Duration),
}

impl<P> Default for Backlog<P> {
    fn default() -> Backlog<P> {
        let (lines, last_ids, turns) = Default::default();
        Backlog { lines, last_ids, turns, returns: Returns::new(DEFERRAL_WAIT..=MAX_PAUSE) }
    }
}

impl<P> Backlog<P> {
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    /// Takes in a packet that has just come, with the calls `ids`. It is made only if it joins its line.
    pub fn push(
        &mut self,
        owner: Owner,
        ticket: u64,
        ids: &[u64],
        now: Instant,
        packet: impl FnOnce() -> P,
    ) -> Option<Delay> {
        let (&first, &last, calls) = (ids.iter().min()?, ids.iter().max()?, ids.len() as u32);
        let packets = self.lines.get(&owner).map(|it| &it.packets);
        let is_full = packets.map_or(1, VecDeque::len) * self.lines.len() >= MAX_PACKETS;
        let wait = packets.and_then(VecDeque::front).map_or(Duration::ZERO, |it| now - it.came);
        if is_full || (wait >= DEFERRAL_WAIT && !owner.takes_receipts) {
            return Some(Delay::Deferred(self.book_return(owner.uid, calls, now)));
        }
        if !ids.iter().all(|&id| self.has((ticket, owner.uid, id))) {
            let label = (ticket, owner.uid, first);
            self.last_ids.insert(label, last);
            let entry = Entry { came: now, calls, packet: packet(), label };
            let new =
                || Line { turn: self.turns.add(owner, self.turns.work), packets: VecDeque::new() };
            self.lines.entry(owner).or_insert_with(new).packets.push_back(entry);
        }
        let is_long = wait >= RECEIPT_WAIT && self.last_ids.len() >= CROWD_PACKETS;
        is_long.then(|| Delay::Queued(MAX_RECEIPT.min(2 * wait + RECEIPT_SLACK)))
    }

    /// Whether the call lies among those of a queued packet. One that is not really in it is repeated once its receipt runs out.
    fn has(&self, (ticket, uid, id): Label) -> bool {
        let mut earlier = self.last_ids.range((ticket, uid, 0)..=(ticket, uid, id));
        earlier.next_back().is_some_and(|(_, &last)| id <= last)
    }

    /// A call of that owner has taken this much more `work` than a lookup.
    pub fn charge(&mut self, owner: Owner, work: u64) {
        if let Some(line) = self.lines.get_mut(&owner) {
            self.turns.owners.remove(&line.turn);
            line.turn = self.turns.add(owner, line.turn.0 + work);
        }
    }

    /// The next packet to serve.
    pub fn pop(&mut self) -> Option<Entry<P>> {
        let ((work, _), owner) = self.turns.owners.pop_first()?;
        self.turns.work = work;
        let line = self.lines.get_mut(&owner).expect("each turn is a line's");
        let entry = line.packets.pop_front().expect("no line is empty");
        match line.packets.is_empty() {
            true => drop(self.lines.remove(&owner)),
            false => line.turn = self.turns.add(owner, work + u64::from(entry.calls)),
        }
        self.last_ids.remove(&entry.label);
        Some(entry)
    }

    pub fn book_return(&mut self, uid: u32, calls: u32, now: Instant) -> Duration {
        self.returns.book(uid, RETURN_GAP.max(calls * RETURN_GAP_PER_CALL), now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn user(uid: u32) -> Owner {
        Owner { uid, takes_receipts: true }
    }

    /// A packet from a caller who has sent no other.
    fn push(
        backlog: &mut Backlog<u32>,
        owner: Owner,
        now: Instant,
        calls: u32,
        name: u32,
    ) -> Option<Delay> {
        backlog.push(owner, rand::random(), &Vec::from_iter(0..calls.into()), now, || name)
    }

    fn order(backlog: &mut Backlog<u32>) -> Vec<u32> {
        Vec::from_iter(std::iter::from_fn(|| Some(backlog.pop()?.packet)))
    }

    #[test]
    fn a_packet_waits_behind_at_most_one_of_each_other_user() {
        let (mut backlog, now) = (Backlog::default(), Instant::now());
        for uid in [1, 1, 1, 1, 2, 2, 3] {
            push(&mut backlog, user(uid), now, 1, uid);
        }
        assert_eq!(order(&mut backlog), [1, 2, 3, 1, 2, 1, 1]);
        assert!(backlog.is_empty() && backlog.turns.owners.is_empty());
    }

    #[test]
    fn full_packets_get_their_user_no_more_calls() {
        let (mut backlog, now) = (Backlog::default(), Instant::now());
        for calls in [3, 3, 1, 1, 1, 1] {
            push(&mut backlog, user(calls), now, calls, calls);
        }
        assert_eq!(order(&mut backlog), [3, 1, 1, 1, 3, 1]);
    }

    #[test]
    fn a_user_whose_calls_cost_ten_lookups_gets_a_tenth_as_many() {
        let (mut backlog, now, mut served) = (Backlog::default(), Instant::now(), [0; 2]);
        (0..400).for_each(|number| _ = push(&mut backlog, user(number % 2), now, 1, number % 2));
        for _ in 0..110 {
            let uid = backlog.pop().unwrap().packet;
            served[uid as usize] += 1;
            backlog.charge(user(uid), 9 * u64::from(uid));
        }
        assert_eq!(served, [100, 10]);
    }

    #[test]
    fn a_long_line_loses_no_packet_and_its_receipts_grow_with_the_wait() {
        let (mut backlog, start) = (Backlog::default(), Instant::now());
        (0..CROWD_PACKETS).for_each(|_| _ = push(&mut backlog, user(1), start, 1, 0));
        let times = [199, 200, 3000];
        let delays = times.map(|ms| push(&mut backlog, user(1), start + ms * MS, 1, ms));
        let receipt = |ms| Some(Delay::Queued(ms * MS));
        assert_eq!(delays, [None, receipt(900), receipt(4000)]);
        assert_eq!(push(&mut backlog, user(2), start + 3000 * MS, 1, 7), None);
        let order = order(&mut backlog);
        assert_eq!((order[1], &order[CROWD_PACKETS + 1..]), (7, &times[..]));
    }

    #[test]
    fn a_stall_with_few_packets_gets_nobody_a_receipt() {
        let (mut backlog, start) = (Backlog::default(), Instant::now());
        let delays = [0, 10_000].map(|ms| push(&mut backlog, user(1), start + ms * MS, 1, ms));
        assert_eq!(delays, [None; 2]);
    }

    #[test]
    fn a_repeat_is_queued_only_once_the_first_copy_has_left_the_line() {
        let (mut backlog, now) = (Backlog::default(), Instant::now());
        for _ in 0..2 {
            for (name, ids) in (0..).zip([&[1, 2][..], &[3], &[2], &[3, 1], &[3, 4]]) {
                backlog.push(user(1), 7, ids, now, || name);
            }
            assert_eq!(order(&mut backlog), [0, 1, 4]);
        }
    }

    #[test]
    fn callers_who_take_no_receipts_are_deferred_by_their_own_line_and_come_back_one_by_one() {
        let (mut backlog, start) = (Backlog::default(), Instant::now());
        let old = Owner { uid: 1, takes_receipts: false };
        push(&mut backlog, user(1), start, 1, 1);
        assert_eq!(push(&mut backlog, old, start + DEFERRAL_WAIT, 1, 2), None);
        let late = |_| push(&mut backlog, old, start + 2 * DEFERRAL_WAIT, 1, 3);
        let delays = Vec::from_iter((0..20_000).map(late));
        let pauses = [50, 51, 250, 2000].map(|ms| Some(Delay::Deferred(ms * MS)));
        assert_eq!([0, 5, 1000, 19_999].map(|at| delays[at]), pauses);
        assert_eq!(order(&mut backlog), [1, 2]);
    }
}
