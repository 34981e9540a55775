//! Memory that the users of a gateway share.
//!
//! A user may hold no more than is then left. So one gets half, the next half of the rest, and a newcomer finds room.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

pub struct Pool {
    state: Mutex<State>,
    freed: Notify,
}

struct State {
    free_bytes: u64,
    users: HashMap<u32, Account>,
}

#[derive(Default)]
struct Account {
    held_bytes: u64,
    /// A user's requests get their room in order.
    queue: Arc<tokio::sync::Mutex<()>>,
}

/// A part of a pool, which goes back when this is dropped.
pub struct Room {
    pool: Arc<Pool>,
    uid: u32,
    bytes: u64,
}

impl Pool {
    pub fn new(free_bytes: u64) -> Arc<Pool> {
        let state = Mutex::new(State { free_bytes, users: HashMap::new() });
        Arc::new(Pool { state, freed: Notify::new() })
    }

    pub fn held_by(&self, uid: u32) -> u64 {
        self.state.lock().users.get(&uid).map_or(0, |it| it.held_bytes)
    }

    pub async fn take(self: &Arc<Pool>, uid: u32, bytes: u64) -> Room {
        let queue = self.state.lock().users.entry(uid).or_default().queue.clone();
        let _turn = queue.lock().await;
        loop {
            let freed = self.freed.notified();
            if self.state.lock().try_take(uid, bytes) {
                return Room { pool: self.clone(), uid, bytes };
            }
            freed.await;
        }
    }
}

impl State {
    fn try_take(&mut self, uid: u32, bytes: u64) -> bool {
        let account = self.users.entry(uid).or_default();
        let fits = account.held_bytes + 2 * bytes <= self.free_bytes;
        if fits {
            account.held_bytes += bytes;
            self.free_bytes -= bytes;
        }
        fits
    }
}

impl Room {
    /// The same bytes, which keep the room for as long as any part of them is in memory.
    pub fn tie_to(self: &Arc<Room>, bytes: Bytes) -> Bytes {
        struct Tied {
            bytes: Bytes,
            _room: Arc<Room>,
        }
        impl AsRef<[u8]> for Tied {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }
        Bytes::from_owner(Tied { bytes, _room: self.clone() })
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        let mut state = self.pool.state.lock();
        state.free_bytes += self.bytes;
        state.users.entry(self.uid).or_default().held_bytes -= self.bytes;
        self.pool.freed.notify_waiters();
    }
}

#[test]
fn each_user_leaves_room_for_the_next_and_bytes_keep_theirs() {
    use futures::FutureExt;
    let pool = Pool::new(16);
    let all = |uid| Vec::from_iter(std::iter::from_fn(|| pool.take(uid, 1).now_or_never()));
    let held = [1, 2, 3].map(all);
    assert_eq!(held.map(|rooms| rooms.len()), [8, 4, 2]);
    let unsent =
        Arc::new(pool.take(1, 8).now_or_never().unwrap()).tie_to("bytes".into()).slice(4..);
    let mut waiting = Box::pin(pool.take(1, 1));
    assert!(waiting.as_mut().now_or_never().is_none());
    drop(unsent);
    assert!(waiting.now_or_never().is_some());
}
