use super::*;
use crate::FrameKind;
use crate::datagram::MAX_REPLY_BYTES;

const HOME: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 1));
const HOUR: Duration = Duration::from_secs(60 * 60);

fn introduced() -> (Issuer, Session) {
    let issuer = Issuer::new(Arc::default());
    let grant = issuer.grant((Role::Host, Serial(5)), HOME, Some(HOUR)).unwrap();
    (issuer, Session::new(grant))
}

fn frame(kind: FrameKind, byte: u8, bytes: usize) -> Frame {
    Frame { message: vec![byte; bytes].into(), ..Frame::empty(kind, 9) }
}

fn received<'a>(session: &Session, segments: impl Iterator<Item = &'a [u8]>) -> Vec<Frame> {
    let mut reassembly = Reassembly::default();
    let open = |it: &[u8]| session.open_segment(&mut it.to_vec(), &mut reassembly, |id| id == 9);
    segments.map(open).filter_map(|opened| opened.ok()?).collect()
}

#[test]
fn a_call_opens_only_if_no_byte_has_changed() {
    let ((issuer, session), call) = (introduced(), frame(FrameKind::Call, 1, MAX_CALL_BYTES));
    let sealed = session.seal_call(&call);
    assert!(sealed.len() <= PACKET_BYTES);
    let open = |mut bytes: Vec<u8>| issuer.open_call(&mut bytes, HOME, Instant::now());
    let (opened, role, _) = open(sealed.clone()).unwrap();
    assert_eq!((opened, role), (call, Role::Host));
    for at in 0..sealed.len() {
        let mut changed = sealed.clone();
        changed[at] ^= 1;
        assert!(open(changed).is_err() && open(sealed[..at].to_vec()).is_err(), "byte {at}");
    }
}

#[test]
fn a_ticket_is_good_at_one_server_from_one_machine_while_its_credential_is() {
    let (issuer, session) = introduced();
    let sealed = session.seal_call(&frame(FrameKind::Call, 1, 10));
    let rejection = |at: &Issuer, from, after| {
        at.open_call(&mut sealed.clone(), from, Instant::now() + after).err()
    };
    let (refused, elsewhere) = (Some(Rejection::BadTicket(9)), Ipv4Addr::new(10, 0, 0, 2).into());
    assert_eq!(rejection(&issuer, HOME, HOUR / 2), None);
    assert_eq!(rejection(&issuer, HOME, HOUR), refused);
    assert_eq!(rejection(&issuer, elsewhere, HOUR / 2), refused);
    assert_eq!(rejection(&introduced().0, HOME, HOUR / 2), refused);
    issuer.revocations.add(&[Serial(5)].into());
    assert_eq!(rejection(&issuer, HOME, HOUR / 2), refused);
}

#[test]
fn a_reply_arrives_whole_or_not_at_all() {
    let (_, session) = introduced();
    let replies = [1, 2].map(|it| frame(FrameKind::Reply, it, MAX_REPLY_BYTES));
    let [first, second] =
        [0, 1].map(|it| session.key.seal_reply(nonce(1, it as u64), &replies[it]));
    let segments = |sealed| <[u8]>::chunks(sealed, PACKET_BYTES);
    assert_eq!(received(&session, segments(&first).rev()), replies[..1]);
    assert_eq!(received(&session, segments(&first).skip(1)), []);
    assert_eq!(received(&session, segments(&first).take(3).chain(segments(&second).skip(3))), []);
}

#[test]
fn a_client_believes_neither_its_own_call_nor_a_strangers_refusal() {
    let (_, session) = introduced();
    let echo = session.key.seal_reply(nonce(0, 9), &frame(FrameKind::Reply, 1, 10));
    assert_eq!(received(&session, [&echo[..]].into_iter()), []);
    let is_refused =
        |id| session.open_segment(&mut refusal(id), &mut Default::default(), |it| it == 9).is_err();
    assert_eq!([8, 9].map(is_refused), [false, true]);
}
