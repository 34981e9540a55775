//! When the other end is wrong or hostile.

use std::time::SystemTime;

use rustls::client::WantsClientCert;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ConfigBuilder};
use tidewater_net::MAX_PAYLOAD_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::*;

async fn assert_untrusted(peer: &Peer, expected: &str) {
    match echo(peer).await {
        Err(RpcError::Untrusted(reason)) if reason.contains(expected) => {}
        other => panic!("expected `{expected}`, got {other:?}"),
    }
}

#[tokio::test]
async fn another_clusters_server_is_refused() {
    let fixture = Fixture::new();
    for cluster in [ClusterId(7), ClusterId(8)] {
        let foreign = issue(&Authority::generate(cluster).unwrap(), &Role::Admin);
        assert_untrusted(&fixture.peer_with(&foreign), "belongs to another cluster").await;
    }
}

#[tokio::test]
async fn a_forged_credential_is_refused() {
    let fixture = Fixture::new();
    let mut forged = issue(&Authority::generate(ClusterId(7)).unwrap(), &OTHER_NODE);
    forged.authority = fixture.file(&Role::Host).authority;
    assert_untrusted(&fixture.peer_with(&forged), "credential: it is from another authority").await;
}

#[tokio::test]
async fn an_expired_credential_is_refused() {
    let fixture = Fixture::new();
    let yesterday = SystemTime::now() - Duration::from_secs(24 * 60 * 60);
    let expired = fixture.authority.issue(&Role::Admin, Some(yesterday), Vec::new()).unwrap();
    assert_untrusted(&fixture.peer_with(&expired), "it has expired").await;
}

/// Clients never hang up.
#[tokio::test]
async fn a_connection_ends_with_its_credential() {
    let (fixture, hour) = (Fixture::new(), Duration::from_secs(60 * 60));
    let file = fixture.authority.issue(&Role::Host, Some(SystemTime::now() + hour), Vec::new());
    let mut stream = raw_with(&fixture, &file.unwrap(), tidewater_net::WIRE_VERSION).await.unwrap();
    for (id, is_answered) in [(1, true), (2, false)] {
        tokio::time::pause();
        tokio::time::advance(hour * 2 / 3).await;
        tokio::time::resume();
        drop(stream.write_all(&header(3, Method::Hello, id, 0, 0)).await);
        assert_eq!(stream.read(&mut [0; 100]).await.is_ok_and(|bytes| bytes > 0), is_answered);
    }
}

#[tokio::test]
async fn one_who_shows_no_certificate_is_refused() {
    let fixture = Fixture::new();
    let config = trusting(&fixture.file(&Role::Host)).with_no_client_auth();
    let error = shake_hands(&fixture, config, tidewater_net::WIRE_VERSION).await.unwrap_err();
    assert!(error.to_string().contains("CertificateRequired"), "{error}");
}

#[tokio::test]
async fn a_client_cannot_pose_as_a_server() {
    let fixture = Fixture::new();
    let env = Env::real(&fixture.file(&Role::Admin)).unwrap();
    let impostor = fixture.service.serve(&env, "127.0.0.1:0").unwrap();
    assert_untrusted(&Peers::new(env).at(impostor.address()), "has a bad certificate").await;
}

#[tokio::test]
async fn a_client_cannot_send_what_is_meant_for_nodes() {
    test_call!(Undecodable(()) => (), Steps);
    test_call!(Steps(u64) => (), Steps);
    let fixture = Fixture::new();
    let admin = fixture.peer(&Role::Admin);
    assert!(admin.notify(&Note(1)));
    echo(&admin).await.unwrap();
    assert!(fixture.service.notes.lock().is_empty());

    let mut router = Router::new();
    router.on(&(), async |(), _, Steps(_)| Ok(()));
    let env = Env::real(&fixture.file(&OTHER_NODE)).unwrap();
    let server = serve(&env, "127.0.0.1:0", router).unwrap();
    let admin = Peers::new(Env::real(&fixture.file(&Role::Admin)).unwrap()).at(server.address());
    let node = Peers::new(env).at(server.address());
    assert_eq!(admin.call(&Steps(1)).await, Err(RpcError::Forbidden));
    assert_eq!(admin.call(&Undecodable(())).await, Err(RpcError::Forbidden));
    assert!(matches!(node.call(&Undecodable(())).await, Err(RpcError::Malformed(_))));
    assert_eq!(node.call(&Steps(1)).await, Ok(()));
}

#[tokio::test]
async fn unknown_and_oversized_calls_fail_alone() {
    test_call!(Unknown(()) => (), List);
    let fixture = Fixture::new();
    let peer = fixture.peer(&Role::Host);
    let huge = Bytes::from(vec![0; MAX_PAYLOAD_BYTES + 1]);
    assert!(matches!(peer.call(&Unknown(())).await, Err(RpcError::Malformed(_))));
    assert!(matches!(peer.call(&Fetch(huge.len())).await, Err(RpcError::Malformed(_))));
    assert!(matches!(peer.call_with(&Wait(()), huge).await, Err(RpcError::Malformed(_))));
    echo(&peer).await.unwrap();
}

#[tokio::test]
async fn only_nodes_and_operators_may_make_very_long_calls() {
    let (fixture, long) = (Fixture::new(), Echo("x".repeat(3 << 20)));
    assert!(matches!(fixture.peer(&Role::Host).call(&long).await, Err(RpcError::Malformed(_))));
    fixture.peer(&Role::Admin).call(&long).await.unwrap();
}

/// Connects with a good credential, to then write whatever it likes.
async fn raw(fixture: &Fixture, version: &str) -> std::io::Result<TlsStream<TcpStream>> {
    raw_with(fixture, &fixture.file(&Role::Host), version).await
}

pub async fn raw_with(
    fixture: &Fixture,
    file: &ClusterFile,
    version: &str,
) -> std::io::Result<TlsStream<TcpStream>> {
    let certificate = CertificateDer::from_pem_slice(file.credential.as_bytes()).unwrap();
    let key = PrivateKeyDer::from_pem_slice(file.credential.as_bytes()).unwrap();
    let config = trusting(file).with_client_auth_cert(vec![certificate], key).unwrap();
    shake_hands(fixture, config, version).await
}

fn trusting(file: &ClusterFile) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(file.authority.as_bytes()).unwrap()).unwrap();
    #[allow(deprecated, reason = "ring is the only provider")]
    ClientConfig::builder().with_root_certificates(roots)
}

async fn shake_hands(
    fixture: &Fixture,
    mut config: ClientConfig,
    version: &str,
) -> std::io::Result<TlsStream<TcpStream>> {
    config.alpn_protocols = vec![version.into()];
    let tcp = TcpStream::connect(fixture.server.address()).await?;
    let name = "node.tidewater.invalid".try_into().unwrap();
    let mut stream = TlsConnector::from(Arc::new(config)).connect(name, tcp).await?;
    stream.read_u8().await?;
    Ok(stream)
}

pub fn header(
    kind: u8,
    method: Method,
    id: u64,
    message_bytes: u32,
    payload_bytes: u32,
) -> Vec<u8> {
    let sizes = [message_bytes.to_le_bytes(), payload_bytes.to_le_bytes()].concat();
    [&[kind, method as u8][..], &id.to_le_bytes(), &sizes].concat()
}

async fn until_closed(mut stream: impl AsyncRead + Unpin) {
    let mut rest = Vec::new();
    let closed = tokio::time::timeout(Duration::from_secs(60), stream.read_to_end(&mut rest));
    drop(closed.await.expect("the server keeps the connection open"));
}

#[tokio::test]
async fn an_unknown_wire_version_is_refused() {
    let error = raw(&Fixture::new(), "tidewater/99").await.unwrap_err();
    assert!(error.to_string().contains("NoApplicationProtocol"), "{error}");
}

#[tokio::test]
async fn garbage_and_oversized_frames_close_only_their_own_connection() {
    let fixture = Fixture::new();
    let peer = fixture.peer(&Role::Host);
    let bystander = peer.call(&Wait(()));
    for bytes in [
        vec![0xEE; 100],
        header(1, Method::Hello, 1, u32::MAX, 0),
        header(1, Method::Hello, 1, 0, MAX_PAYLOAD_BYTES as u32 + 1),
    ] {
        let mut stream = raw(&fixture, tidewater_net::WIRE_VERSION).await.unwrap();
        stream.write_all(&bytes).await.unwrap();
        until_closed(stream).await;
    }
    fixture.service.gate.send_replace(true);
    assert_eq!(bystander.await, Ok(()));
}

#[tokio::test]
async fn strangers_and_stallers_are_dropped_while_others_are_served() {
    let fixture = Fixture::new();
    let mute = TcpStream::connect(fixture.server.address()).await.unwrap();
    let mut browser = TcpStream::connect(fixture.server.address()).await.unwrap();
    browser.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    let mut staller = raw(&fixture, tidewater_net::WIRE_VERSION).await.unwrap();
    staller.write_all(&header(1, Method::Hello, 1, 0, 1 << 20)).await.unwrap();

    echo(&fixture.peer(&Role::Host)).await.unwrap();
    tokio::join!(until_closed(mute), until_closed(browser), until_closed(staller));
}

#[tokio::test]
async fn a_repeated_frame_runs_once() {
    let fixture = Fixture::new();
    let mut stream = raw(&fixture, tidewater_net::WIRE_VERSION).await.unwrap();
    let (call, ping) = (header(1, Method::Status, 1, 0, 0), header(3, Method::Hello, 2, 0, 0));
    stream.write_all(&[call.clone(), call, ping].concat()).await.unwrap();
    stream.read_u8().await.unwrap();
    assert_eq!(fixture.service.waits.load(SeqCst), 1);
}

#[tokio::test]
async fn a_caller_that_never_reads_is_no_longer_read() {
    let fixture = Fixture::new();
    let mut stream = raw(&fixture, tidewater_net::WIRE_VERSION).await.unwrap();
    let mut ids = 1..;
    let flood = async {
        for _ in 0..2000 {
            let pings = ids.by_ref().take(10_000).flat_map(|id| header(3, Method::Hello, id, 0, 0));
            let pings: Vec<u8> = pings.collect();
            tokio::time::timeout(Duration::from_secs(2), stream.write_all(&pings)).await?.unwrap();
        }
        Ok::<(), tokio::time::error::Elapsed>(())
    };
    assert!(flood.await.is_err(), "the server took 360 MB of pings whose answers nobody read");
    echo(&fixture.peer(&Role::Host)).await.unwrap();
}

#[tokio::test]
async fn a_dialer_is_told_that_the_server_speaks_another_wire_version() {
    /// All that a server of another release sends: the TLS alert `no_application_protocol`.
    const ALERT: [u8; 7] = [21, 3, 3, 0, 2, 2, 120];
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let env = Env::real(&Fixture::new().file(&Role::Host)).unwrap();
    let peer = Peers::new(env).at(&listener.local_addr().unwrap().to_string());
    let refuse = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        stream.write_all(&ALERT).await.unwrap();
        stream
    };
    let (answer, _stream) = tokio::join!(echo(&peer), refuse);
    let expected = format!("wire version {}; run the same release", tidewater_net::WIRE_VERSION);
    assert!(
        matches!(&answer, Err(RpcError::Untrusted(why)) if why.contains(&expected)),
        "{answer:?}"
    );
}

/// News is a map, which could revoke every node or send a client anywhere.
#[tokio::test]
async fn only_a_metadata_node_is_believed_when_it_sends_news() {
    let fixture = Fixture::new();
    for (role, is_believed) in [(Role::Storage(SERVER, RegionId(0)), false), (OTHER_NODE, true)] {
        let (news, heard) = (watch::Sender::new(Bytes::new()), Arc::new(AtomicUsize::new(0)));
        let mut router = Router::new();
        router.announce(news.subscribe()).on(&news, async |news, _, Wait(())| {
            drop(news.send_replace("news".into()));
            Ok(())
        });
        let env = Env::real(&fixture.file(&role)).unwrap();
        let server = serve(&env, "127.0.0.1:0", router).unwrap();
        let peers = Peers::new(Env::real(&fixture.file(&Role::Host)).unwrap());
        let counter = heard.clone();
        peers.on_news(move |_| _ = counter.fetch_add(1, SeqCst));
        let peer = peers.at(server.address());
        for _ in 0..10 {
            peer.call(&Wait(())).await.unwrap();
        }
        assert_eq!(heard.load(SeqCst) > 0, is_believed);
    }
}
