//! Both ends, with packets passed by hand.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tidewater_protocol::{Date, NodeId, PrimaryEpoch, Role, RpcError, Serial, User};
use tokio::time::Instant;

use super::packet::{Header, Key, NEWS_BYTES, Record, RecordKind, TAG_BYTES};
use super::tickets::{LIFETIME, MAX_TICKETS};
use super::*;
use crate::{Connection, Env, Line, Listener, Origin, Platform};

const HOME: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));
const CLIENT: Serial = Serial(1);
const SERVER: Serial = Serial(2);
const NEWS: News =
    News { map_version: 7, term_jump: 8, is_crowded: true, gathers_writes: true, shed_lots: 0 };

tidewater_formats::pin!(Wire: |samples| {
    let mut news = Vec::new();
    NEWS.write(&mut news);
    assert_eq!(news.len(), NEWS_BYTES);
    samples.bytes("news in a datagram", news);
    for kind in [RecordKind::Call, RecordKind::Reply, RecordKind::Failure, RecordKind::Declined, RecordKind::Deferred, RecordKind::Queued] {
        samples.bytes(&format!("record of kind {}", kind as u8), Record::head(1, kind, 2, 3));
    }
    for kind in [PacketKind::Call, PacketKind::Reply] {
        let mut packet = vec![5; packet::HEADER_BYTES + 3 + TAG_BYTES];
        Key::new(&[1; 16]).seal(Header { kind, index: 1, count: 2, ticket: 3, number: 4 }, &mut packet);
        samples.bytes(&format!("datagram of {kind:?}"), packet);
    }
});

struct Offline;

impl Platform for Offline {
    fn spawn(&self, _: crate::Pool, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }

    fn wall_time(&self) -> Date {
        Date(0)
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn listen(&self, _: &str) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn connect<'a>(&'a self, _: &'a str) -> BoxFuture<'a, Result<Connection, RpcError>> {
        Box::pin(async { Err(RpcError::Unreachable) })
    }
}

struct Pair {
    env: Env,
    tickets: Arc<Tickets>,
    session: Session,
}

fn origin(serial: Serial, expires: Option<Instant>) -> Origin {
    Origin { address: (HOME, 1).into(), own_port: 1, serial, expires }
}

fn call(id: u64) -> CallRef<'static> {
    CallRef { id, method: 11, epoch: PrimaryEpoch(3), message: b"a secret name" }
}

impl Pair {
    fn new(credential_expires: Option<Instant>) -> Pair {
        let env = Env::new(Arc::new(Offline));
        let tickets = Tickets::new(&env);
        let grant = tickets
            .issue(&Role::Host, origin(CLIENT, credential_expires), 1, Line::default(), true)
            .unwrap();
        let session = Session::new(&env, Ticket::new(&env, grant, origin(SERVER, None)));
        Pair { env, tickets, session }
    }

    fn seal(&mut self, ids: &[u64]) -> Vec<u8> {
        let mut packet = CallPacket::default();
        assert!(ids.iter().all(|&id| packet.push(call(id))));
        self.session.seal(&mut packet).to_vec()
    }

    fn receive(&self, packet: &[u8]) -> Result<Caller, Rejection> {
        self.tickets.open(&mut packet.to_vec(), HOME, Instant::now()).map(|(caller, _)| caller)
    }

    /// The packets that answer a new call with these replies.
    fn answer(&mut self, messages: &[Vec<u8>]) -> Vec<Vec<u8>> {
        let (call, mut replies, mut packets) = (self.seal(&[1]), Replies::default(), Vec::new());
        (0..).zip(messages).for_each(|(id, it)| replies.reply(id, |bytes| bytes.extend(it)));
        let send = |train: &[u8]| packets.extend(train.chunks(PACKET_BYTES).map(<[u8]>::to_vec));
        replies.seal(&self.receive(&call).unwrap(), NEWS, send);
        packets
    }

    /// Each reply that the packets complete. One that was declined is `None`.
    fn hear(&mut self, packets: impl IntoIterator<Item = Vec<u8>>) -> Vec<Option<Vec<u8>>> {
        let mut heard = Vec::new();
        for mut packet in packets {
            self.session.open(&mut packet, |answer| match answer.outcome {
                Outcome::Reply(message) => heard.push(Some(message.to_vec())),
                _ => heard.push(None),
            });
        }
        heard
    }

    fn is_refused(&mut self) -> bool {
        let packet = self.seal(&[1]);
        let Err(Rejection::Refuse(mut refusal)) = self.receive(&packet) else { return false };
        assert!(refusal.len() <= packet.len());
        self.session.open(&mut refusal, |_| panic!("a refusal answers nothing")) == Opened::Refused
    }
}

/// The packet with each bit flipped, and cut at each length.
fn damaged(packet: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let flip = |bit: usize| {
        let mut packet = packet.to_vec();
        packet[bit / 8] ^= 1 << (bit % 8);
        packet
    };
    (0..8 * packet.len()).map(flip).chain((0..packet.len()).map(|len| packet[..len].to_vec()))
}

#[tokio::test]
async fn a_packet_holds_several_calls_and_hides_them() {
    let mut pair = Pair::new(None);
    let mut packet = pair.seal(&[4, 5]);
    assert!(!packet.windows(6).any(|bytes| bytes == b"secret"));
    let (caller, calls) = pair.tickets.open(&mut packet, HOME, Instant::now()).unwrap();
    assert_eq!((caller.role(), calls.collect()), (&Role::Host, vec![call(4), call(5)]));
    let fits = |len| CallPacket::default().push(CallRef { message: &vec![0; len], ..call(1) });
    assert!(fits(CallPacket::MAX_MESSAGE_BYTES) && !fits(CallPacket::MAX_MESSAGE_BYTES + 1));
}

#[tokio::test]
async fn replies_of_any_size_arrive_whole_or_are_declined() {
    let mut pair = Pair::new(None);
    let sizes = [0, 1, 1122, 1134, 1135, 5000, 5000, MAX_REPLY_BYTES, MAX_REPLY_BYTES + 1, 9];
    let messages = sizes.map(|len| Vec::from_iter((0..len).map(|_| rand::random::<u8>())));
    let packets = pair.answer(&messages);
    assert_eq!(pair.hear(packets), messages.map(|it| (it.len() <= MAX_REPLY_BYTES).then_some(it)));
}

#[tokio::test]
async fn two_replies_to_a_repeated_call_share_no_nonce_and_do_not_mix() {
    let mut pair = Pair::new(None);
    let [old, new] = [1, 2].map(|byte| pair.answer(&[vec![byte; 3000]]));
    let numbers = old.iter().chain(&new).map(|packet| Header::read(packet).unwrap().number);
    assert_eq!(BTreeSet::from_iter(numbers).len(), 6);
    let order = [&new[2], &old[0], &new[1], &new[1], &old[2]];
    assert_eq!(pair.hear(order.map(Vec::clone)), []);
    assert_eq!(pair.hear(new), [Some(vec![2; 3000])]);
}

#[tokio::test]
async fn a_packet_may_be_overtaken_but_not_replayed_or_reflected() {
    let mut pair = Pair::new(None);
    let mut packets = Vec::from_iter((0..200).map(|_| pair.seal(&[1])));
    let opened = [0, 0, 199, 150, 150, 199, 0, 1].map(|at| pair.receive(&packets[at]).is_ok());
    assert_eq!(opened, [true, false, true, true, false, false, false, false]);
    assert_eq!(pair.session.open(&mut packets[2], |_| ()), Opened::Ignored);
    let reply = pair.answer(&[vec![1]]).remove(0);
    assert_eq!(pair.receive(&reply).err(), Some(Rejection::Ignore));
    let twice = [(); 2].map(|()| pair.session.open(&mut reply.clone(), |_| ()));
    assert_eq!(twice, [Opened::Heard(NEWS), Opened::Ignored]);
}

#[tokio::test]
async fn no_damaged_packet_is_believed_or_keeps_the_real_one_out() {
    let mut pair = Pair::new(None);
    let call = pair.seal(&[1]);
    assert!(damaged(&call).all(|packet| pair.receive(&packet).is_err()));
    assert!(pair.receive(&call).is_ok());
    let reply = pair.answer(&[vec![1; 1500]]);
    assert_eq!(pair.hear(reply.iter().flat_map(|packet| damaged(packet))), []);
    assert_eq!(pair.hear(reply), [Some(vec![1; 1500])]);
}

#[tokio::test]
async fn a_ticket_is_good_from_one_machine_and_at_one_process() {
    let mut pair = Pair::new(None);
    let (mut packet, elsewhere) = (pair.seal(&[1]), Ipv4Addr::new(192, 0, 2, 2).into());
    let opened = pair.tickets.open(&mut packet, elsewhere, Instant::now());
    assert!(matches!(opened, Err(Rejection::Refuse(_))));
    assert!(!pair.is_refused());
    pair.tickets = Tickets::new(&pair.env);
    assert!(pair.is_refused());
}

#[tokio::test(start_paused = true)]
async fn a_ticket_expires_and_does_not_outlast_its_credential() {
    let minute = Duration::from_secs(60);
    for (credential_lasts, lasts) in [(minute, minute), (100 * minute, LIFETIME)] {
        let mut pair = Pair::new(Some(Instant::now() + credential_lasts));
        tokio::time::advance(lasts - Duration::from_millis(1)).await;
        assert!(!pair.is_refused());
        tokio::time::advance(Duration::from_millis(1)).await;
        assert!(pair.is_refused());
    }
}

#[tokio::test]
async fn revoking_either_end_takes_effect_at_once() {
    let mut pair = Pair::new(None);
    pair.env.revocations().add(&[CLIENT].into());
    assert!(pair.is_refused());
    let mut pair = Pair::new(None);
    let reply = pair.answer(&[vec![1]]);
    pair.env.revocations().add(&[SERVER].into());
    assert_eq!(pair.hear(reply), []);
}

#[tokio::test(start_paused = true)]
async fn one_user_cannot_take_all_tickets_nor_all_users_those_of_nodes() {
    let Pair { tickets, .. } = Pair::new(None);
    let user = |uid| Role::User(User { uid, ..User::ROOT });
    let issue = |role: Role| tickets.issue(&role, origin(CLIENT, None), 1, Line::default(), true);
    let take_all = |uid| std::iter::from_fn(|| issue(user(uid))).count();
    assert_eq!([1, 2, 3].map(take_all), [MAX_TICKETS / 2, MAX_TICKETS / 2 - 1, 0]);
    assert!(issue(Role::Meta(NodeId(1))).is_some());
    tokio::time::sleep(2 * LIFETIME).await;
    assert!(issue(user(1)).is_some());
}

#[tokio::test(start_paused = true)]
async fn clients_that_have_hung_up_leave_their_tickets_to_others() {
    let (Pair { tickets, .. }, line) = (Pair::new(None), Line::default());
    let issue = || tickets.issue(&Role::Host, origin(CLIENT, None), 1, line.clone(), true);
    let taken = std::iter::from_fn(issue).count();
    line.handle_end(&std::io::ErrorKind::ConnectionReset.into());
    tokio::time::sleep(LIFETIME / 30).await;
    assert_eq!([taken, std::iter::from_fn(issue).count()], [MAX_TICKETS / 2 - 1; 2]);
}
