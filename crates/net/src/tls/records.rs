//! The records of TLS 1.3 (RFC 8446, section 5), once the handshake is over.
//!
//! rustls copies a received byte three times, and allocates for each record. So it hands over its keys, as it would
//! to a kernel that does TLS, and keeps only the key schedule. Here a batch of records is sealed or opened in place,
//! with the same cipher from ring. The wire is unchanged, and the tests talk to rustls. See journal/tls-records.md.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::crypto::cipher::{self, Iv};
use rustls::kernel::KernelConnection;
use rustls::{AlertDescription, ConnectionTrafficSecrets, ExtractedSecrets};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::staging::{BATCH_BYTES, Staging};

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MAX_TEXT_BYTES: usize = 1 << 14;
const MAX_SEALED_BYTES: usize = MAX_TEXT_BYTES + 256;

// The types of content.
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;

/// The handshake message that announces the next key, and the one that also asks the other end for its next.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const KEY_UPDATE_REQUEST: [u8; 5] = [24, 0, 0, 1, 1];

/// The type of the handshake message that offers to resume a session.
const SESSION_TICKET: u8 = 4;

/// How many records one key seals. RFC 8446, section 5.5, allows AES-GCM 2^24.5, and rustls stops here too.
const RECORDS_PER_KEY: u64 = 1 << 24;

/// A record without data, such as a key update, costs its receiver work that no call is charged for. So a connection may have
/// this many in a row, as in rustls, and earns one more for each so many bytes of data.
const MAX_EMPTY_RECORDS: usize = 32;
const BYTES_PER_EMPTY_RECORD: usize = 1 << 10;

/// Other tasks get a turn after this many records. tokio counts only reads, and one read can bring 10,000 short records.
const RECORDS_IN_A_TURN: usize = 1024;

/// What had arrived behind the handshake when that ended, in this order.
#[derive(Default)]
pub struct Unread {
    pub opened: Vec<u8>,
    pub sealed: Vec<u8>,
}

/// A sequence number, and the key that it counts for.
type Secrets = (u64, ConnectionTrafficSecrets);

/// The key schedule of a dialer or of a server.
trait Schedule: Send {
    fn next_for_sealing(&mut self) -> Result<Secrets, rustls::Error>;
    fn next_for_opening(&mut self) -> Result<Secrets, rustls::Error>;
}

impl<D: Send> Schedule for KernelConnection<D> {
    fn next_for_sealing(&mut self) -> Result<Secrets, rustls::Error> {
        self.update_tx_secret()
    }

    fn next_for_opening(&mut self) -> Result<Secrets, rustls::Error> {
        self.update_rx_secret()
    }
}

/// The key of one direction.
struct Key {
    aead: LessSafeKey,
    iv: Iv,
    sequence: u64,
}

/// A socket whose bytes are encrypted. What is written leaves for certain only with a flush.
pub struct Records<S> {
    socket: S,
    schedule: Box<dyn Schedule>,
    sealing: Key,
    unsent: Staging,
    /// The sequence number at which `sealing` is replaced.
    update_at: u64,
    opening: Key,
    /// First `text_bytes` of text, then `trailer_bytes` that followed that in its record, and then sealed records.
    received: Staging,
    text_bytes: usize,
    trailer_bytes: usize,
    /// The bytes of data that pay for records without any.
    credit_bytes: usize,
    records_in_turn: usize,
    /// Why nothing more can be read. It is reported once the text before it has been.
    end: Option<rustls::Error>,
}

/// A failure of TLS, as a stream reports it.
pub fn invalid(error: rustls::Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}

/// Our servers send none, but other stacks do unasked, such as that of a proxy which ends TLS. No session is ever resumed.
fn are_session_tickets(mut text: &[u8]) -> bool {
    while let Some((&[SESSION_TICKET, high, middle, low], rest)) = text.split_first_chunk() {
        match rest.get(u32::from_be_bytes([0, high, middle, low]) as usize..) {
            Some([]) => return true,
            Some(next) => text = next,
            None => break,
        }
    }
    false
}

impl Key {
    fn new((sequence, secrets): Secrets) -> Result<Key, rustls::Error> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(rustls::Error::General("only AES-128-GCM was offered".into()));
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref());
        Ok(Key { aead: LessSafeKey::new(key.or(Err(rustls::Error::EncryptError))?), iv, sequence })
    }

    /// Each call takes the next sequence number, so no nonce is given twice.
    fn next_nonce(&mut self) -> Nonce {
        let nonce = cipher::Nonce::new(&self.iv, self.sequence);
        self.sequence = self.sequence.strict_add(1);
        Nonce::assume_unique_for_key(nonce.0)
    }

    /// Appends a record with the text that `fill` appends.
    fn seal(&mut self, kind: u8, into: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
        let start = into.len();
        into.extend_from_slice(&[DATA, 3, 3, 0, 0]);
        fill(into);
        into.push(kind);
        let (header, text) = into[start..].split_at_mut(HEADER_BYTES);
        assert!(text.len() <= MAX_TEXT_BYTES + 1);
        header[3..].copy_from_slice(&((text.len() + TAG_BYTES) as u16).to_be_bytes());
        let nonce = self.next_nonce();
        let tag = self.aead.seal_in_place_separate_tag(nonce, Aad::from(header), text);
        into.extend_from_slice(tag.expect("a record is far shorter than AES-GCM allows").as_ref());
    }

    /// Opens a whole record in place. Returns its type of content, and the length of the text behind its header.
    fn open(&mut self, record: &mut [u8]) -> Result<(u8, usize), rustls::Error> {
        let ((header, sealed), nonce) = (record.split_at_mut(HEADER_BYTES), self.next_nonce());
        let opened = self.aead.open_in_place(nonce, Aad::from(header), sealed);
        let padded = opened.or(Err(rustls::Error::DecryptError))?;
        match padded.iter().rposition(|&byte| byte != 0) {
            Some(len) if padded.len() <= MAX_TEXT_BYTES + 1 => Ok((padded[len], len)),
            Some(_) => Err(rustls::Error::PeerSentOversizedRecord),
            None => Err(rustls::PeerMisbehaved::IllegalTlsInnerPlaintext.into()),
        }
    }
}

impl<S> Records<S> {
    pub fn new<D: Send + 'static>(
        socket: S,
        ExtractedSecrets { tx, rx }: ExtractedSecrets,
        schedule: KernelConnection<D>,
        Unread { opened, sealed }: Unread,
    ) -> io::Result<Records<S>> {
        Ok(Records {
            socket,
            schedule: Box::new(schedule),
            sealing: Key::new(tx).map_err(invalid)?,
            unsent: Staging::default(),
            update_at: RECORDS_PER_KEY,
            opening: Key::new(rx).map_err(invalid)?,
            text_bytes: opened.len(),
            received: Staging { bytes: [opened, sealed].concat(), start: 0 },
            trailer_bytes: 0,
            credit_bytes: MAX_EMPTY_RECORDS * BYTES_PER_EMPTY_RECORD,
            records_in_turn: 0,
            end: None,
        })
    }

    /// Seals up to a batch of the bytes in `slices`, and says how many.
    fn seal(&mut self, slices: &[IoSlice<'_>]) -> Result<usize, rustls::Error> {
        let total = slices.iter().map(|it| it.len()).sum::<usize>().min(BATCH_BYTES);
        let (mut slices, mut slice) = (slices.iter(), &[][..]);
        for start in (0..total).step_by(MAX_TEXT_BYTES) {
            if self.sealing.sequence >= self.update_at {
                let next = Key::new(self.schedule.next_for_sealing()?)?;
                self.sealing.seal(HANDSHAKE, &mut self.unsent.bytes, |it| it.extend(KEY_UPDATE));
                (self.sealing, self.update_at) = (next, RECORDS_PER_KEY);
            }
            self.sealing.seal(DATA, &mut self.unsent.bytes, |into| {
                let end = into.len() + MAX_TEXT_BYTES.min(total - start);
                while into.len() < end {
                    if slice.is_empty() {
                        slice = slices.next().expect("they were counted");
                    }
                    let (part, later) = slice.split_at(slice.len().min(end - into.len()));
                    into.extend_from_slice(part);
                    slice = later;
                }
            });
        }
        Ok(total)
    }

    /// Opens the next record, and says whether all of it had arrived.
    fn open(&mut self) -> Result<bool, rustls::Error> {
        self.received.start += std::mem::take(&mut self.trailer_bytes);
        let rest = &mut self.received.bytes[self.received.start..];
        let Some(&[outer_kind, _, _, high, low]) = rest.first_chunk() else { return Ok(false) };
        let sealed_bytes = usize::from(u16::from_be_bytes([high, low]));
        if outer_kind != DATA {
            return Err(rustls::InvalidMessage::InvalidContentType.into());
        } else if sealed_bytes > MAX_SEALED_BYTES {
            return Err(rustls::Error::PeerSentOversizedRecord);
        }
        let Some(record) = rest.get_mut(..HEADER_BYTES + sealed_bytes) else { return Ok(false) };
        let (kind, len) = self.opening.open(record)?;
        self.records_in_turn += 1;
        self.credit_bytes = match (kind, len) {
            (DATA, 1..) | (ALERT, _) => {
                (self.credit_bytes + len).min(MAX_EMPTY_RECORDS * BYTES_PER_EMPTY_RECORD)
            }
            _ => (self.credit_bytes.checked_sub(BYTES_PER_EMPTY_RECORD))
                .ok_or(rustls::PeerMisbehaved::TooManyEmptyFragments)?,
        };
        match (kind, &record[HEADER_BYTES..][..len]) {
            (DATA, _) => self.text_bytes = len,
            (HANDSHAKE, text) if text == KEY_UPDATE || text == KEY_UPDATE_REQUEST => {
                self.opening = Key::new(self.schedule.next_for_opening()?)?;
                if text == KEY_UPDATE_REQUEST {
                    self.update_at = 0;
                }
            }
            (HANDSHAKE, text) if are_session_tickets(text) => {}
            (ALERT, &[_, alert]) => return Err(rustls::Error::AlertReceived(alert.into())),
            _ => {
                return Err(rustls::InvalidMessage::UnexpectedMessage("after the handshake").into());
            }
        }
        self.received.start += HEADER_BYTES;
        self.trailer_bytes = sealed_bytes - self.text_bytes;
        Ok(true)
    }

    /// Moves text to `into` until that is full, or no whole record is left.
    fn deliver(&mut self, into: &mut ReadBuf<'_>) {
        while self.end.is_none() {
            let len = self.text_bytes.min(into.remaining());
            into.put_slice(&self.received.rest()[..len]);
            self.received.start += len;
            self.text_bytes -= len;
            if into.remaining() == 0 {
                break;
            }
            match self.open() {
                Ok(true) => {}
                Ok(false) => break,
                Err(end) => self.end = Some(end),
            }
        }
    }
}

impl<S: AsyncRead + Unpin> Records<S> {
    fn poll_text(
        &mut self,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.records_in_turn >= RECORDS_IN_A_TURN {
            self.records_in_turn = 0;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let filled = into.filled().len();
        loop {
            self.deliver(into);
            match &self.end {
                _ if into.filled().len() > filled || into.remaining() == 0 => break,
                Some(rustls::Error::AlertReceived(AlertDescription::CloseNotify)) => break,
                Some(error) => return Poll::Ready(Err(invalid(error.clone()))),
                None => {}
            }
            self.received.enlarge();
            let (socket, space) = (Pin::new(&mut self.socket), &mut self.received.bytes);
            if ready!(tokio_util::io::poll_read_buf(socket, context, space))? == 0 {
                return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Records<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = self.poll_text(context, into);
        self.received.shrink();
        read
    }
}

impl<S: AsyncWrite + Unpin> Records<S> {
    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let sent = loop {
            if self.unsent.rest().is_empty() {
                break Poll::Ready(Ok(()));
            }
            match Pin::new(&mut self.socket).poll_write(context, self.unsent.rest())? {
                Poll::Ready(0) => break Poll::Ready(Err(ErrorKind::WriteZero.into())),
                Poll::Ready(len) => self.unsent.start += len,
                Poll::Pending => break Poll::Pending,
            }
        };
        self.unsent.shrink();
        sent
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Records<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_send(context))?;
        self.unsent.enlarge();
        let len = self.seal(slices).map_err(invalid)?;
        _ = self.poll_send(context)?;
        Poll::Ready(Ok(len))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::FutureExt;
    use rustls::pki_types::{PrivatePkcs8KeyDer, ServerName};
    use rustls::{ClientConfig, RootCertStore, ServerConfig};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
    use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

    use super::*;
    use crate::tls::{handshake, identity};

    /// Our records, and rustls at the other end of a pipe that holds so many bytes.
    async fn pair(we_dial: bool, bytes: usize) -> (Records<DuplexStream>, TlsStream<DuplexStream>) {
        let made = rcgen::generate_simple_self_signed(["node".into()]).unwrap();
        let (mut roots, name) = (RootCertStore::empty(), ServerName::try_from("node").unwrap());
        roots.add(made.cert.der().clone()).unwrap();
        let client = ClientConfig::builder_with_provider(identity::provider());
        let client = client.with_safe_default_protocol_versions().unwrap();
        let mut client = client.with_root_certificates(roots).with_no_client_auth();
        let server = ServerConfig::builder_with_provider(identity::provider());
        let server = server.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let key = PrivatePkcs8KeyDer::from(made.signing_key.serialize_der());
        let mut server =
            server.with_single_cert(vec![made.cert.der().clone()], key.into()).unwrap();
        (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
        server.send_tls13_tickets = 0;
        let ((near, far), client, server) = (duplex(bytes), Arc::new(client), Arc::new(server));
        if we_dial {
            let ours = handshake::connect(client, name, near, |_| Ok(()));
            let (ours, theirs) = tokio::join!(ours, TlsAcceptor::from(server).accept(far));
            (ours.unwrap().0, theirs.unwrap().into())
        } else {
            let ours = handshake::accept(server, near, |_| Ok(()));
            let (ours, theirs) = tokio::join!(ours, TlsConnector::from(client).connect(name, far));
            (ours.unwrap().0, theirs.unwrap().into())
        }
    }

    async fn pass(
        from: &mut (impl AsyncWrite + Unpin),
        to: &mut (impl AsyncRead + Unpin),
        len: usize,
    ) {
        let text = Vec::from_iter((0..len).map(|at| (at * at / 7) as u8));
        let (mut received, (head, tail)) = (vec![0; len], text.split_at(len / 3));
        let send = async {
            from.write_all_buf(&mut bytes::Buf::chain(head, tail)).await.unwrap();
            from.flush().await.unwrap();
        };
        let receive = async {
            let (first, second) = received.split_at_mut(len / 5);
            to.read_exact(first).await.unwrap();
            to.read_exact(second).await.unwrap();
        };
        tokio::join!(send, receive);
        assert!(received == text, "{len} bytes");
    }

    #[tokio::test]
    async fn rustls_is_understood_both_ways_through_changes_of_keys() {
        for (we_dial, pipe_bytes) in [(true, 1000), (false, 1000), (true, 1 << 20), (false, 70_001)]
        {
            let (mut ours, mut theirs) = pair(we_dial, pipe_bytes).await;
            for len in [1, 100, MAX_TEXT_BYTES, MAX_TEXT_BYTES + 1, BATCH_BYTES + 1, 700_000] {
                pass(&mut theirs, &mut ours, len).await;
                ours.update_at = ours.sealing.sequence + 1;
                pass(&mut ours, &mut theirs, len).await;
                assert!(len <= MAX_TEXT_BYTES || ours.update_at == RECORDS_PER_KEY);

                match &mut theirs {
                    TlsStream::Client(it) => it.get_mut().1.refresh_traffic_keys().unwrap(),
                    TlsStream::Server(it) => it.get_mut().1.refresh_traffic_keys().unwrap(),
                }
                pass(&mut theirs, &mut ours, len).await;
                pass(&mut ours, &mut theirs, 1).await;
                assert_eq!(ours.sealing.sequence, 1, "a request for a new key is met");
                assert!(ours.read(&mut [0]).now_or_never().is_none());
                assert_eq!(ours.received.bytes.capacity() + ours.unsent.bytes.capacity(), 0);
            }
            theirs.shutdown().await.unwrap();
            assert_eq!(ours.read(&mut [0]).await.unwrap(), 0);
        }
    }

    #[tokio::test]
    async fn session_tickets_are_passed_over_and_no_other_message_is() {
        let ticket = &[SESSION_TICKET, 0, 0, 2, 7, 7][..];
        let good = [ticket.to_vec(), ticket.repeat(2)];
        let bad = [Vec::new(), ticket[..5].to_vec(), [ticket, &[13, 0, 0, 0]].concat()];
        for message in good.iter().chain(&bad) {
            let ((mut ours, _theirs), mut wire) = (pair(true, 1 << 20).await, Vec::new());
            let Key { aead, iv, sequence } = &ours.opening;
            let iv = Iv::copy(iv.as_ref());
            let mut key = Key { aead: aead.clone(), iv, sequence: *sequence };
            key.seal(HANDSHAKE, &mut wire, |it| it.extend(message));
            key.seal(DATA, &mut wire, |it| it.push(9));
            ours.received.bytes.extend(wire);
            assert_eq!(ours.read_u8().await.ok(), good.contains(message).then_some(9));
        }
    }

    #[tokio::test]
    async fn key_updates_end_the_connection_unless_data_pays_for_them() {
        for (data_bytes, lasts) in [(0, false), (1, false), (BYTES_PER_EMPTY_RECORD, true)] {
            let (mut ours, TlsStream::Server(mut theirs)) = pair(true, 1 << 20).await else {
                unreachable!("we have dialed")
            };
            for _ in 0..2 * MAX_EMPTY_RECORDS {
                theirs.get_mut().1.refresh_traffic_keys().unwrap();
                theirs.write_all(&vec![7; data_bytes]).await.unwrap();
            }
            theirs.shutdown().await.unwrap();
            assert_eq!(ours.read_to_end(&mut Vec::new()).await.is_ok(), lasts, "{data_bytes}");
        }
    }

    #[tokio::test]
    async fn no_text_comes_of_a_record_that_is_changed_repeated_dropped_or_cut_short() {
        const RECORD_BYTES: usize = HEADER_BYTES + 4 + 1 + TAG_BYTES;
        for fault in 0..RECORD_BYTES + 3 {
            let (mut ours, mut theirs) = pair(true, 1 << 20).await;
            let mut wire = vec![0; 3 * RECORD_BYTES];
            for text in [b"good", b"evil", b"more"] {
                theirs.write_all(text).await.unwrap();
            }
            ours.socket.read_exact(&mut wire).await.unwrap();
            match fault.checked_sub(RECORD_BYTES) {
                None => wire[RECORD_BYTES + fault] ^= 1,
                Some(0) => wire.copy_within(..RECORD_BYTES, RECORD_BYTES),
                Some(1) => drop(wire.drain(RECORD_BYTES..2 * RECORD_BYTES)),
                Some(_) => wire.truncate(2 * RECORD_BYTES - 1),
            }
            theirs.get_mut().0.write_all(&wire).await.unwrap();
            drop(theirs);
            let mut text = Vec::new();
            assert!(ours.read_to_end(&mut text).await.is_err(), "{fault}");
            assert!(ours.read(&mut [0]).await.is_err(), "{fault}");
            assert_eq!(text, b"good", "{fault}");
        }
    }
}
