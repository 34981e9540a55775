//! Congestion control: when each of a client's users may send the next packet. There is no socket or clock in here.
//!
//! Turning a call away costs a server half as much as answering it, so the excess of a flood has to stay in the clients.
//! A user's window is unlimited until the server says that it is crowded, or falls silent. From then on it is one packet,
//! and calls gather behind that, as in Nagle's algorithm. So a crowd has at most one packet for each client in any queue,
//! and the longer the queue, the more calls share a packet and the less each costs.

use std::time::Duration;

use tokio::time::Instant;

/// A packet that is lost, or has only slow calls, holds up the next for this long. It is well above the time that a server
/// lets a packet queue without a receipt. With 250 ms, a crowd of quiet clients sent nearly a packet for each call.
const MAX_HOLD: Duration = Duration::from_secs(1);

/// A window that has not been used for this long is forgotten. A guess.
const MEMORY: Duration = Duration::from_secs(10);

/// The windows that are narrow.
#[derive(Default)]
pub struct Windows(Vec<Window>);

struct Window {
    uid: u32,
    opens_at: Instant,
    /// Whether the server has named that time, so that no answer brings it forward.
    is_deferred: bool,
    /// A call of the packet that waits in the server's queue, and when it is due. Its answer opens the window, even if its
    /// caller has left.
    queued_call: Option<(u64, Instant)>,
    /// How long its last receipt allowed.
    queueing: Duration,
}

impl Window {
    fn new(uid: u32, opens_at: Instant) -> Window {
        Window { uid, opens_at, is_deferred: false, queued_call: None, queueing: Duration::ZERO }
    }
}

impl Windows {
    pub fn are_all_wide(&self) -> bool {
        self.0.is_empty()
    }

    /// When the user may send, if the window is narrow. That may have passed.
    pub fn opens_at(&self, uid: u32) -> Option<Instant> {
        self.0.iter().find(|it| it.uid == uid).map(|it| it.opens_at)
    }

    /// Whether the user may send a packet now. If so, it counts as sent.
    pub fn take_turn(&mut self, uid: u32, now: Instant) -> bool {
        let Some(window) = self.0.iter_mut().find(|it| it.uid == uid) else { return true };
        let is_open = window.opens_at <= now;
        if is_open {
            *window = Window { queueing: window.queueing, ..Window::new(uid, now + MAX_HOLD) };
        }
        is_open
    }

    /// How long the user's next packet may have to wait at the server.
    pub fn queueing(&self, uid: u32) -> Duration {
        self.0.iter().find(|it| it.uid == uid).map_or(Duration::ZERO, |it| it.queueing)
    }

    /// The user whose window the answer to the call `id` opens.
    pub fn user_behind(&self, id: u64) -> Option<u32> {
        self.0
            .iter()
            .find(|it| it.queued_call.is_some_and(|(queued, _)| queued == id))
            .map(|it| it.uid)
    }

    /// By when the server should have answered all that it has queued.
    pub fn queued_until(&self) -> Option<Instant> {
        self.0.iter().filter_map(|it| Some(it.queued_call?.1)).max()
    }

    pub fn handle_answer(&mut self, uid: u32, is_crowded: bool, now: Instant) {
        let queueing = self.queueing(uid);
        self.0.retain(|it| it.uid != uid || (it.is_deferred && it.opens_at > now));
        if is_crowded && self.opens_at(uid).is_none() {
            self.set(Window { queueing, ..Window::new(uid, now) });
        }
    }

    pub fn handle_deferral(&mut self, uid: u32, until: Instant) {
        self.set(Window { is_deferred: true, ..Window::new(uid, until) });
    }

    /// The call `id` should be answered `within` that time. If it is not, its repeat gets another receipt before the window opens.
    pub fn handle_receipt(&mut self, uid: u32, id: u64, within: Duration, now: Instant) {
        let window = Window::new(uid, now + within + MAX_HOLD);
        self.set(Window { queued_call: Some((id, now + within)), queueing: within, ..window });
    }

    fn set(&mut self, window: Window) {
        self.0.retain(|it| it.uid != window.uid);
        self.0.push(window);
    }

    pub fn narrow(&mut self, uid: u32, now: Instant) {
        self.0.retain(|it| now < it.opens_at + MEMORY);
        if self.opens_at(uid).is_none() {
            self.0.push(Window::new(uid, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// How many of three packets each of two users may send.
    fn packets(windows: &mut Windows, now: Instant) -> [usize; 2] {
        [1, 2].map(|uid| (0..3).filter(|_| windows.take_turn(uid, now)).count())
    }

    #[test]
    fn a_crowded_user_sends_one_packet_for_each_answer_and_holds_up_no_other() {
        let (mut windows, now) = (Windows::default(), Instant::now());
        for _ in 0..2 {
            windows.handle_answer(1, true, now);
            assert_eq!([(); 2].map(|()| packets(&mut windows, now)), [[1, 3], [0, 3]]);
        }
        assert_eq!(packets(&mut windows, now + MAX_HOLD), [1, 3]);
        windows.handle_answer(1, false, now + MAX_HOLD);
        assert!(windows.are_all_wide());
    }

    #[test]
    fn a_receipt_closes_the_window_until_the_answer_comes_or_is_overdue() {
        let (mut windows, now) = (Windows::default(), Instant::now());
        windows.handle_receipt(1, 7, 900 * MS, now);
        let open = [899, 900].map(|ms| packets(&mut windows, now + ms * MS + MAX_HOLD));
        assert_eq!(open, [[0, 3], [1, 3]]);
        windows.handle_receipt(1, 8, 2000 * MS, now);
        assert_eq!([7, 8].map(|id| windows.user_behind(id)), [None, Some(1)]);
        windows.handle_answer(1, true, now);
        assert_eq!((windows.queued_until(), windows.queueing(1)), (None, 2000 * MS));
        assert_eq!(packets(&mut windows, now), [1, 3]);
    }

    #[test]
    fn no_answer_shortens_the_pause_that_a_server_has_asked_for() {
        let (mut windows, now) = (Windows::default(), Instant::now());
        windows.handle_deferral(1, now + 900 * MS);
        windows.handle_answer(1, false, now);
        assert_eq!([899, 900].map(|ms| packets(&mut windows, now + ms * MS)), [[0, 3], [1, 3]]);
    }
}
