//! Two releases whose types differ in a field, a call, a variant and an error, each calling the other.

use tidewater_net::{Frame, FrameKind};
use tidewater_protocol::codec::{self, Added, Required};

use super::*;

mod old {
    use super::*;

    #[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
    pub struct Item {
        pub kind: Kind,
        pub size: u64,
    }

    #[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
    pub enum Kind {
        File,
    }

    pub const FILE: Item = Item { kind: Kind::File, size: 7 };
}

mod new {
    use super::*;

    #[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
    pub struct Item {
        pub kind: Kind,
        #[serde(default, with = "Added::<1>")]
        pub color: u8,
        pub size: u64,
        #[serde(default, with = "Required::<2>")]
        pub is_compressed: bool,
    }

    #[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
    pub enum Kind {
        File,
        Snapshot,
    }

    pub const FILE: Item = Item { kind: Kind::File, color: 0, size: 7, is_compressed: false };
    pub const COLORED: Item = Item { color: 3, ..FILE };
    pub const COMPRESSED: Item = Item { is_compressed: true, ..FILE };
    pub const SNAPSHOT: Item = Item { kind: Kind::Snapshot, ..FILE };
}

// A swap stores its items, and returns those that were stored before.
test_call!(OldSwap(Vec<old::Item>) => Vec<old::Item>, Lookup);
test_call!(NewSwap(Vec<new::Item>) => Vec<new::Item>, Lookup);
test_call!(NewCall(()) => (), List);

type Stored<T> = Arc<parking_lot::Mutex<Vec<T>>>;

fn connect(router: Router) -> (Server, Peer) {
    let authority = Authority::generate(ClusterId(7)).unwrap();
    let env = |role| Env::real(&issue(&authority, &role)).unwrap();
    let server = serve(&env(Role::Meta(SERVER)), "127.0.0.1:0", router).unwrap();
    let peer = Peers::new(env(Role::Host)).node(SERVER, server.address());
    (server, peer)
}

#[tokio::test]
async fn an_old_server_ignores_an_added_field_and_refuses_the_rest_without_acting() {
    let (mut router, stored) = (Router::new(), Stored::default());
    router.on(&stored, async |stored: Stored<_>, _, OldSwap(items)| {
        Ok(std::mem::replace(&mut *stored.lock(), items))
    });
    let (_server, peer) = connect(router);
    assert_eq!(peer.call(&NewSwap(vec![new::COLORED, new::FILE])).await, Ok(vec![]));

    let refusals = [
        (
            peer.call(&NewSwap(vec![new::COMPRESSED])).await.unwrap_err(),
            "field 2 of a later release",
        ),
        (peer.call(&NewSwap(vec![new::SNAPSHOT])).await.unwrap_err(), "this release does not know"),
        (peer.call(&NewCall(())).await.unwrap_err(), "of an earlier release"),
    ];
    for (refusal, reason) in refusals {
        assert!(!refusal.may_have_applied() && !refusal.is_transient(), "{refusal}");
        assert!(refusal.to_string().contains(reason), "{refusal}");
    }
    assert_eq!(*stored.lock(), [old::FILE, old::FILE]);
    assert_eq!(peer.call(&NewSwap(vec![])).await, Ok(vec![new::FILE, new::FILE]));
}

#[tokio::test]
async fn an_old_client_ignores_an_added_field_and_gives_up_at_once_on_the_rest() {
    let (mut router, stored) = (Router::new(), Stored::default());
    router.on(&stored, async |stored: Stored<_>, _, NewSwap(items)| {
        Ok(std::mem::replace(&mut *stored.lock(), items))
    });
    let (_server, peer) = connect(router);
    let too_new = Err(RpcError::LaterRelease { may_have_applied: true, is_transient: false });
    for (item, expected) in [
        (new::COMPRESSED, too_new.clone()),
        (new::SNAPSHOT, too_new),
        (new::COLORED, Ok(vec![old::FILE, old::FILE])),
    ] {
        *stored.lock() = vec![new::FILE, item];
        assert_eq!(peer.call(&OldSwap(vec![old::FILE])).await, expected);
        assert_eq!(*stored.lock(), [new::FILE]);
    }
}

/// A relay gives each of the server's errors the number of a variant that does not exist yet.
#[tokio::test]
async fn an_old_client_treats_an_unknown_error_as_its_sender_would() {
    const ERRORS: [RpcError; 3] = [RpcError::Lost, RpcError::Busy, RpcError::Forbidden];
    test_call!(Fail(usize) => (), Lookup);
    let (authority, mut router) = (Authority::generate(ClusterId(7)).unwrap(), Router::new());
    router.on(&(), async |(), _, Fail(index)| Err(ERRORS[index].clone()));
    let env = Env::real(&issue(&authority, &Role::Meta(SERVER))).unwrap();
    let server = serve(&env, "127.0.0.1:0", router).unwrap();
    let mut relay = env.platform().listen("127.0.0.1:0").unwrap();
    let peer = Peers::new(env.clone()).node(SERVER, &relay.address());
    let mut far = env.platform().connect(server.address()).await.unwrap();
    let _relaying = env.spawn_owned(async move {
        let mut near = relay.accept().await;
        let rename = |frame: Frame| match frame.kind {
            FrameKind::RpcError => Frame { message: codec::encode_message(&1000_u32), ..frame },
            _ => frame,
        };
        let calls = async {
            while let Ok(frames) = near.receiver.receive().await {
                far.sender.send(frames).await.unwrap();
            }
        };
        let answers = async {
            while let Ok(frames) = far.receiver.receive().await {
                near.sender.send(frames.into_iter().map(rename).collect()).await.unwrap();
            }
        };
        tokio::join!(calls, answers)
    });
    for (index, sent) in ERRORS.iter().enumerate() {
        let (may_have_applied, is_transient) = (sent.may_have_applied(), sent.is_transient());
        let expected = RpcError::LaterRelease { may_have_applied, is_transient };
        assert_eq!(peer.call(&Fail(index)).await, Err(expected));
    }
}
