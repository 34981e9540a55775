//! A server's table of those who may send it datagrams.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tidewater_buffers::prefetch;
use tidewater_protocol::codec::Added;
use tidewater_protocol::{HashMap, Role, Serial, call};
use tokio::time::{Instant, sleep};

use super::packet::{Calls, HEADER_BYTES, Header, Key, PacketKind, Secret};
use super::replay_window::ReplayWindow;
use crate::server::USER_PARTS;
use crate::{Env, Line, Origin, Router};

/// How long a key is used. 40,000 clients then renew about 100 a second between them.
pub(super) const LIFETIME: Duration = Duration::from_secs(600);

/// How often the keys are dropped that have expired, or whose holders have hung up.
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

/// Some 90 MB. Further clients keep to their connections. One user gets only a part, and so do the nodes together.
pub(super) const MAX_TICKETS: usize = 1 << 17;

/// Asks for a ticket. The reply is empty if the caller is to keep to its connection.
#[derive(Serialize, Deserialize)]
pub struct GetTicket {
    /// If the server listens on another port, a proxy is in between, which datagrams must not go around.
    pub dialed_port: u16,
    /// Whether the caller knows [`Outcome::Queued`](super::Outcome::Queued). One of release 0.3.0 does not.
    #[serde(default, with = "Added::<970>")]
    pub takes_receipts: bool,
}
call!(GetTicket => Option<Grant>);

#[derive(Clone, Serialize, Deserialize)]
pub struct Grant {
    pub id: u64,
    pub secret: Secret,
    pub port: u16,
    pub lifetime: Duration,
}

/// The tickets that this process has issued. They are only in its memory, so a restart ends them all.
pub struct Tickets {
    env: Env,
    table: RwLock<Table>,
    /// The same again, so that a sweep keeps no packet waiting for the table.
    issued: Mutex<Vec<Caller>>,
}

#[derive(Default)]
struct Table {
    by_id: HashMap<u64, Caller>,
    counts: HashMap<Share, usize>,
}

/// Those whose tickets are counted together.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Share {
    Nodes,
    Hosts,
    User(u32),
}

/// The holder of a ticket. Cheap to clone.
#[derive(Clone)]
pub struct Caller(Arc<Holder>);

struct Holder {
    id: u64,
    role: Role,
    serial: Serial,
    /// The ticket is good from here only, so that its holder cannot aim replies at another machine.
    machine: IpAddr,
    expires: Instant,
    line: Line,
    takes_receipts: bool,
    calls: Mutex<ReplayWindow>,
    call_ids: Mutex<ReplayWindow>,
    replies: AtomicU64,
    key: Key,
}

/// What to do about a packet that was not opened.
#[derive(Debug, PartialEq, Eq)]
pub enum Rejection {
    /// It is garbled, forged or a replay.
    Ignore,
    /// Its ticket is not good. These bytes go back, and are no more than came.
    Refuse([u8; HEADER_BYTES]),
}

impl Tickets {
    /// An empty table.
    pub fn new(env: &Env) -> Arc<Tickets> {
        let tickets = Arc::new(Tickets {
            env: env.clone(),
            table: RwLock::default(),
            issued: Mutex::default(),
        });
        let weak = Arc::downgrade(&tickets);
        env.spawn(async move {
            while weak.upgrade().inspect(|it| it.sweep(Instant::now())).is_some() {
                sleep(SWEEP_INTERVAL).await;
            }
        });
        tickets
    }

    /// Issues tickets to those who ask over a connection, for the UDP port that `port_for` gives their role.
    pub fn routes(
        self: &Arc<Self>,
        router: &mut Router,
        port_for: impl Fn(&Role) -> Option<u16> + Send + Sync + 'static,
    ) {
        let traffic = router.traffic();
        router.on(self, move |tickets, context, GetTicket { dialed_port, takes_receipts }| {
            let direct = context.line.origin().filter(|origin| origin.own_port == dialed_port);
            let way = direct.zip(port_for(&context.role));
            let grant = way.and_then(|(origin, port)| {
                tickets.issue(&context.role, origin, port, context.line.clone(), takes_receipts)
            });
            traffic.set_tickets(tickets.table.read().by_id.len());
            std::future::ready(Ok(grant))
        });
    }

    pub(super) fn issue(
        &self,
        role: &Role,
        origin: Origin,
        port: u16,
        line: Line,
        takes_receipts: bool,
    ) -> Option<Grant> {
        let (now, id) = (Instant::now(), self.env.random());
        let expires = origin.expires.map_or(now + LIFETIME, |end| end.min(now + LIFETIME));
        let secret = u128::from(self.env.random()) << 64 | u128::from(self.env.random());
        let secret = secret.to_le_bytes();
        let caller = Caller(Arc::new(Holder {
            id,
            role: role.clone(),
            serial: origin.serial,
            machine: machine_of(origin.address.ip()),
            expires,
            line,
            takes_receipts,
            calls: Mutex::default(),
            call_ids: Mutex::default(),
            replies: AtomicU64::new(0),
            key: Key::new(&secret),
        }));
        self.table.write().add(caller.clone()).then(|| {
            self.issued.lock().push(caller);
            Grant { id, secret, port, lifetime: expires - now }
        })
    }

    /// If the tickets of short-lived clients stayed, they would fill the table and send the long-lived to their connections.
    fn sweep(&self, now: Instant) {
        let mut issued = std::mem::take(&mut *self.issued.lock());
        for ended in issued.extract_if(.., |it| it.0.expires <= now || it.0.line.has_hung_up()) {
            self.table.write().remove(&ended);
        }
        self.issued.lock().append(&mut issued);
        self.table.write().counts.retain(|_, count| *count > 0);
    }

    /// Starts to load the keys of a batch of packets into the processor's cache, so that those waits overlap.
    pub fn prefetch<'a>(&self, packets: impl Iterator<Item = &'a [u8]>) {
        let (table, headers) = (self.table.read(), packets.filter_map(Header::read));
        headers.filter_map(|it| table.by_id.get(&it.ticket)).for_each(Caller::prefetch);
    }

    /// Decrypts a packet where it lies. Each packet is opened at most once.
    pub fn open<'a>(
        &self,
        packet: &'a mut [u8],
        from: IpAddr,
        now: Instant,
    ) -> Result<(Caller, Calls<'a>), Rejection> {
        let header = Header::read(packet).filter(|header| header.kind == PacketKind::Call);
        let header = header.ok_or(Rejection::Ignore)?;
        let caller = self.table.read().by_id.get(&header.ticket).cloned();
        let is_good = |it: &Caller| {
            it.0.machine == machine_of(from) && now < it.0.expires && !self.is_revoked(it)
        };
        let Some(caller) = caller.filter(is_good) else {
            let mut refusal = [0; HEADER_BYTES];
            Header::single(PacketKind::Refusal, header.ticket, header.number).write(&mut refusal);
            return Err(Rejection::Refuse(refusal));
        };
        let records = caller.0.key.open(header, packet);
        let records = records.filter(|_| caller.0.calls.lock().is_new(header.number));
        Ok((caller, records.and_then(Calls::read).ok_or(Rejection::Ignore)?))
    }

    /// Whether the caller's credential has been revoked. Ask again before answering a call that has waited.
    pub fn is_revoked(&self, caller: &Caller) -> bool {
        self.env.revocations().contains(caller.0.serial)
    }
}

impl Table {
    fn add(&mut self, caller: Caller) -> bool {
        let share = caller.share();
        let fits = self.counts.get(&share).is_none_or(|&count| count < MAX_TICKETS / USER_PARTS)
            && (share == Share::Nodes || self.by_id.len() < MAX_TICKETS)
            && !self.by_id.contains_key(&caller.0.id);
        if fits {
            *self.counts.entry(share).or_default() += 1;
            self.by_id.insert(caller.0.id, caller);
        }
        fits
    }

    fn remove(&mut self, caller: &Caller) {
        self.by_id.remove(&caller.0.id);
        self.counts.entry(caller.share()).and_modify(|count| *count -= 1);
    }
}

impl Caller {
    /// The address that its ticket was given to.
    pub fn machine(&self) -> IpAddr {
        self.0.machine
    }

    /// What it has proven itself to be.
    pub fn role(&self) -> &Role {
        &self.0.role
    }

    /// The connection on which it got its ticket.
    pub fn line(&self) -> &Line {
        &self.0.line
    }

    /// The id of its ticket.
    pub fn ticket(&self) -> u64 {
        self.0.id
    }

    pub(crate) fn takes_receipts(&self) -> bool {
        self.0.takes_receipts
    }

    pub(crate) fn prefetch(&self) {
        prefetch(&*self.0);
    }

    /// Notes that the call `id` is being served, and says whether it has been before.
    pub(crate) fn is_repeat(&self, id: u64) -> bool {
        !self.0.call_ids.lock().is_new(id)
    }

    fn share(&self) -> Share {
        match (self.role().node(), self.role().user()) {
            (Some(_), _) => Share::Nodes,
            (None, user) => user.map_or(Share::Hosts, |user| Share::User(user.uid)),
        }
    }

    pub(super) fn key(&self) -> &Key {
        &self.0.key
    }

    /// The first of `count` numbers for packets to it.
    pub(super) fn reserve(&self, count: u8) -> u64 {
        self.0.replies.fetch_add(count.into(), Ordering::Relaxed)
    }
}

/// All of loopback is one machine.
fn machine_of(address: IpAddr) -> IpAddr {
    let address = address.to_canonical();
    if address.is_loopback() { Ipv4Addr::LOCALHOST.into() } else { address }
}
