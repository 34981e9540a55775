//! Runs rustls's handshake on a socket, up to the point where the [records](super::records) take over.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::ServerName;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, UnbufferedConnectionCommon, UnbufferedStatus,
};
use rustls::{ClientConfig, CommonState, ServerConfig};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::records::{Records, Unread, invalid};

const READ_BYTES: usize = 4 << 10;

/// rustls takes no longer message, and it leaves the parts of one in our buffer.
const MAX_PENDING_BYTES: usize = 64 << 10;

type Process<D> = for<'c, 'i> fn(
    &'c mut UnbufferedConnectionCommon<D>,
    &'i mut [u8],
) -> UnbufferedStatus<'c, 'i, D>;

/// The dialer's side. It returns what `judge` makes of the server too.
pub async fn connect<S: AsyncRead + AsyncWrite + Unpin, T>(
    config: Arc<ClientConfig>,
    name: ServerName<'static>,
    mut socket: S,
    judge: impl FnOnce(&CommonState) -> io::Result<T>,
) -> io::Result<(Records<S>, T)> {
    let mut tls = UnbufferedClientConnection::new(config, name).map_err(invalid)?;
    let unread = run(&mut tls, |tls, bytes| tls.process_tls_records(bytes), &mut socket).await?;
    let server = judge(&tls)?;
    let (secrets, schedule) = tls.dangerous_into_kernel_connection().map_err(invalid)?;
    Ok((Records::new(socket, secrets, schedule, unread)?, server))
}

/// The server's side. It returns what `judge` makes of the dialer too.
pub async fn accept<S: AsyncRead + AsyncWrite + Unpin, T>(
    config: Arc<ServerConfig>,
    mut socket: S,
    judge: impl FnOnce(&CommonState) -> io::Result<T>,
) -> io::Result<(Records<S>, T)> {
    let mut tls = UnbufferedServerConnection::new(config).map_err(invalid)?;
    let unread = run(&mut tls, |tls, bytes| tls.process_tls_records(bytes), &mut socket).await?;
    let dialer = judge(&tls)?;
    let (secrets, schedule) = tls.dangerous_into_kernel_connection().map_err(invalid)?;
    Ok((Records::new(socket, secrets, schedule, unread)?, dialer))
}

/// What rustls waits for.
enum Need {
    Nothing,
    Sending,
    /// More bytes, or if the handshake is over, its caller.
    Receiving,
}

async fn run<D>(
    tls: &mut UnbufferedConnectionCommon<D>,
    process: Process<D>,
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<Unread> {
    let (mut unread, mut unsent) = (Unread::default(), Vec::new());
    loop {
        match step(tls, process, &mut unread, &mut unsent) {
            Ok(Need::Nothing) => {}
            Ok(Need::Sending) => socket.write_all(&std::mem::take(&mut unsent)).await?,
            Ok(Need::Receiving) if !tls.is_handshaking() => return Ok(unread),
            Ok(Need::Receiving) if unread.sealed.len() > MAX_PENDING_BYTES => {
                return Err(io::Error::new(ErrorKind::InvalidData, "the handshake is too long"));
            }
            Ok(Need::Receiving) => {
                unread.sealed.reserve_exact(READ_BYTES);
                if socket.read_buf(&mut unread.sealed).await? == 0 {
                    return Err(ErrorKind::UnexpectedEof.into());
                }
            }
            Err(error) => {
                // The alert tells the other end why, which it passes on to its user.
                while tls.wants_write()
                    && let Ok(ConnectionState::EncodeTlsData(alert)) = process(tls, &mut []).state
                {
                    encode(alert, &mut unsent)?;
                }
                _ = socket.write_all(&unsent).await;
                return Err(error);
            }
        }
    }
}

fn step<D>(
    tls: &mut UnbufferedConnectionCommon<D>,
    process: Process<D>,
    unread: &mut Unread,
    unsent: &mut Vec<u8>,
) -> io::Result<Need> {
    let UnbufferedStatus { mut discard, state } = process(tls, &mut unread.sealed);
    let need = match state.map_err(invalid)? {
        ConnectionState::EncodeTlsData(data) => encode(data, unsent).map(|()| Need::Nothing)?,
        ConnectionState::TransmitTlsData(data) => {
            data.done();
            Need::Sending
        }
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record().transpose().map_err(invalid)? {
                unread.opened.extend_from_slice(record.payload);
                discard += record.discard;
            }
            Need::Nothing
        }
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => Need::Receiving,
        _ => return Err(ErrorKind::UnexpectedEof.into()),
    };
    unread.sealed.drain(..discard);
    Ok(need)
}

fn encode<D>(mut data: EncodeTlsData<'_, D>, unsent: &mut Vec<u8>) -> io::Result<()> {
    let start = unsent.len();
    if let Err(EncodeError::InsufficientSize(needed)) = data.encode(&mut []) {
        unsent.resize(start + needed.required_size, 0);
        data.encode(&mut unsent[start..]).map_err(io::Error::other)?;
    }
    Ok(())
}
