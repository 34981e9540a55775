//! The leases that a client holds. It asks for one, in the background, on a step that it takes often.
//! Only the primary region has any: elsewhere a lease would have run out before it arrived.

use parking_lot::Mutex;
use tidewater_protocol::lease::{Lease, Step, TERM};
use tidewater_protocol::{DirId, GroupId, HashMap, RegionId};
use tokio::time::Instant;

use crate::Client;

const MAX_STEPS: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Leases(Mutex<HashMap<Step, Use>>);

struct Use {
    taken_at: Instant,
    asked_at: Option<Instant>,
    lease: Option<(DirId, Instant)>,
}

impl Client {
    /// Until when each of these steps is sure to lead to the directory beside it, if all are leased.
    pub fn leased_until(&self, steps: impl Iterator<Item = (Step, DirId)>) -> Option<Instant> {
        if self.region() != RegionId::PRIMARY || self.past.is_some() {
            return None;
        }
        let (now, mut known) = (Instant::now(), self.shared.leases.0.lock());
        if known.len() >= MAX_STEPS {
            known.retain(|_, it| now - it.taken_at < 2 * TERM);
        }
        let (mut until, mut wanted) = (Some(now + TERM), Vec::new());
        for (step, to) in steps {
            let Some(it) = known.get_mut(&step) else {
                known.insert(step, Use { taken_at: now, asked_at: None, lease: None });
                until = None;
                continue;
            };
            let is_hot = now - std::mem::replace(&mut it.taken_at, now) < 2 * TERM;
            if is_hot && it.asked_at.is_none_or(|asked| now - asked > TERM / 2) {
                it.asked_at = Some(now);
                wanted.push(step);
            }
            let end = it.lease.filter(|&(dir, end)| dir == to && end > now).map(|(_, end)| end);
            until = until.min(end);
        }
        drop(known);
        if !wanted.is_empty() {
            self.env().spawn(self.with_timeout(TERM).ask_for(Lease(wanted)));
        }
        until
    }

    async fn ask_for(self, call: Lease) {
        let end = Instant::now() + TERM;
        let Ok(dirs) = self.call_leader(GroupId::Coordinator, &call).await else { return };
        let mut known = self.shared.leases.0.lock();
        for (step, dir) in call.0.iter().zip(dirs) {
            if let Some((it, dir)) = known.get_mut(step).zip(dir) {
                it.lease = Some((dir, end));
            }
        }
    }
}
