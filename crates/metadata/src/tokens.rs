//! Issuing and checking [tokens](tidewater_protocol::token) for the ids that were born before the upgrade to level 2.
//!
//! Each node issues them under a key of its own, and accepts those of every key that it has heard of. The keys are a set
//! that only grows, which nodes store and gossip. So nothing has to be agreed on: a region that is cut off can issue tokens,
//! and a token outlives its node. A cluster that was founded at level 2 has no key.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::RwLock;
use tidewater_consensus::SERVER_KEY;
use tidewater_kv::{KvError, Store};
use tidewater_net::{Context, Router};
use tidewater_protocol::codec::{self, Since};
use tidewater_protocol::planted::{self, Bug};
use tidewater_protocol::read::Found;
use tidewater_protocol::token::{ExchangeTokenKeys, TokenKey};
use tidewater_protocol::write::{Mutate, NewContents, Op};
use tidewater_protocol::{
    Contents, Entry, Extent, FileId, FsError, IdToken, NodeId, NodeKind, Role, RpcError, Tail, Time,
};
use tokio::time::{sleep, timeout};

use crate::ancestry::checked_user_of;
use crate::node::Node;

/// How often a node tries those that may lack one of its keys. A guess: a user of a new key may wait that long, once.
const GOSSIP_PERIOD: Duration = Duration::from_millis(100);

/// It outlasts a handshake with any region.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(2);

/// The first is this node's own.
type StoredKeys = Since<2, Vec<TokenKey>>;

fn row_key() -> Vec<u8> {
    [SERVER_KEY, b"token keys"].concat()
}

/// The keys that this node has stored.
pub struct TokenKeys {
    store: Arc<dyn Store>,
    keys: RwLock<Vec<TokenKey>>,
    /// Held while more are being stored.
    storing: tokio::sync::Mutex<()>,
}

impl TokenKeys {
    pub fn load(store: Arc<dyn Store>) -> Result<TokenKeys, KvError> {
        let stored = store.get(&row_key())?.map(|bytes| codec::decode::<StoredKeys>(&bytes));
        let stored = stored.transpose().map_err(|error| KvError(error.to_string()))?;
        let keys = RwLock::new(stored.map_or_else(Vec::new, Since::into_inner));
        Ok(TokenKeys { store, keys, storing: Default::default() })
    }

    /// Returns all keys, once those that were `heard` of are stored. A node that has none draws its own.
    async fn add(&self, node: &Node, heard: &[TokenKey]) -> Result<Vec<TokenKey>, RpcError> {
        let _storing = self.storing.lock().await;
        let mut keys = self.keys.read().clone();
        let stored = keys.len();
        if keys.is_empty() {
            keys.push(TokenKey([node.env.random(), node.env.random()]));
        }
        keys.extend(Vec::from_iter(heard.iter().filter(|it| !keys.contains(it))));
        if keys.len() > stored {
            let (store, row) = (self.store.clone(), StoredKeys::in_base(keys.clone()));
            let row = (row_key().into(), Some(codec::encode(&row).into()));
            let write = move || store.write(vec![row], true);
            node.env.blocking(write).await.map_err(|fault| node.stop(fault))?;
            self.keys.write().clone_from(&keys);
        }
        Ok(keys)
    }
}

pub fn routes(node: &Arc<Node>, router: &mut Router) {
    router.on(node, async |node, _: Context, ExchangeTokenKeys(heard)| {
        node.token_keys.add(&node, &heard).await
    });
}

/// Exchanges keys with every metadata node that is not known to have all of this one's.
pub async fn gossip(node: Arc<Node>) {
    let mut maps = node.news.subscribe();
    while upgraded_at(&node).is_none() {
        _ = maps.changed().await;
    }
    let (node, mut counts) = (&*node, BTreeMap::<NodeId, usize>::new());
    while let Ok(keys) = node.token_keys.add(node, &[]).await {
        let (map, call) = (node.map(), &ExchangeTokenKeys(keys));
        let others = map.members().filter(|(id, it)| it.kind == NodeKind::Meta && **id != node.id);
        let behind = others.map(|(id, _)| *id).filter(|id| counts.get(id) != Some(&call.0.len()));
        let exchange = |id| async move {
            let heard = timeout(EXCHANGE_TIMEOUT, node.call_node(id, call)).await.ok()?.ok()?;
            node.token_keys.add(node, &heard).await.ok()?;
            Some((id, heard.len()))
        };
        let exchanged = join_all(behind.map(exchange)).await;
        // Each has told all its keys, so it has all of this node's if it has as many.
        counts.extend(exchanged.into_iter().flatten());
        sleep(GOSSIP_PERIOD).await;
    }
}

/// It is [`Time::MAX`] until the node has heard the true time.
pub fn upgraded_at(node: &Node) -> Option<Time> {
    node.map.read().upgraded_at.map(Since::into_inner)
}

fn is_old(id: FileId, upgraded_at: Time) -> bool {
    id.born() <= upgraded_at && id != id.redacted()
}

/// Whether some user is owed a token with `found`, so that its bytes cannot be sent as they are stored.
pub fn has_old_id(found: &Found, upgraded_at: Option<Time>) -> bool {
    let (Some(time), Entry::File(file)) = (upgraded_at, &found.entry) else { return false };
    file.records().any(|id| is_old(id, time))
}

/// Issues and checks the tokens of one caller.
pub struct Tokens<'a> {
    keys: &'a TokenKeys,
    upgraded_at: Time,
}

impl<'a> Tokens<'a> {
    /// Only a user other than root needs any, since all others may read every file.
    pub fn of(node: &'a Node, role: &Role) -> Option<Tokens<'a>> {
        checked_user_of(role)?;
        Some(Tokens { keys: &node.token_keys, upgraded_at: upgraded_at(node)? })
    }

    fn issue(&self, id: FileId) -> Result<IdToken, RpcError> {
        match is_old(id, self.upgraded_at) {
            true => self.keys.keys.read().first().map(|key| key.token(id)).ok_or(RpcError::Behind),
            false => Ok(IdToken::NONE),
        }
    }

    /// `found` must have been redacted for the caller.
    pub fn stamp(&self, found: &mut Found) -> Result<(), RpcError> {
        let Entry::File(file) = &mut found.entry else { return Ok(()) };
        if let Contents::Stored(stored) = &mut file.contents {
            stored.token = self.issue(file.id)?;
        }
        match &mut file.tail {
            Some(tail) if file.id != file.id.redacted() => self.stamp_tail(tail),
            _ => Ok(()),
        }
    }

    pub fn stamp_tail(&self, tail: &mut Tail) -> Result<(), RpcError> {
        self.issue(tail.id).map(|token| tail.token = token)
    }

    /// A slice gets none, since its reader may not have the rest of its record.
    pub fn stamp_extent(&self, extent: &mut Extent) -> Result<(), RpcError> {
        match extent {
            Extent::Stored(id, stored) => self.issue(*id).map(|token| stored.token = token),
            _ => Ok(()),
        }
    }

    /// A token that no key has made may be of one that is still on its way here, so its caller is told to try again.
    fn check(&self, id: FileId, token: IdToken) -> Result<Result<(), FsError>, RpcError> {
        let is_made = || self.keys.keys.read().iter().any(|key| key.has_made(token, id));
        if !is_old(id, self.upgraded_at) || is_made() || planted::is(Bug::TrustOldIds) {
            Ok(Ok(()))
        } else if token == IdToken::NONE && self.upgraded_at != Time::MAX {
            Ok(Err(FsError::AccessDenied))
        } else {
            Err(RpcError::Behind)
        }
    }
}

/// Says no if the holder of `role` may have guessed `id`.
pub fn check(
    node: &Node,
    role: &Role,
    id: FileId,
    token: IdToken,
) -> Result<Result<(), FsError>, RpcError> {
    Tokens::of(node, role).map_or(Ok(Ok(())), |tokens| tokens.check(id, token))
}

/// The same for every record and tail that a save shares, but for the record that it has stored itself.
pub fn check_join(
    node: &Node,
    role: &Role,
    request: &Mutate,
) -> Result<Result<(), FsError>, RpcError> {
    let (Op::Save { file, .. } | Op::Claim { file, .. }) = &request.op else { return Ok(Ok(())) };
    let Some((extents, tokens)) = file.joined().and_then(|it| Some((it, Tokens::of(node, role)?)))
    else {
        return Ok(Ok(()));
    };
    let is_own = |id| id == file.id && matches!(file.contents, NewContents::Patched(..));
    let records = extents.iter().filter_map(Extent::record).filter(|(id, _)| !is_own(*id));
    let tails = file.sources.iter().map(|it| (it.tail.id, it.tail.token));
    let shown = records.map(|(id, it)| (id, it.token)).chain(tails);
    match shown.map(|(id, token)| tokens.check(id, token)).collect() {
        // An earlier release has left this request in a mount's spool. It may have been applied, which the mount will find out.
        Ok(Err(_)) if request.id.first_sent <= tokens.upgraded_at => Err(RpcError::Expired),
        checked => checked,
    }
}

#[cfg(test)]
tidewater_formats::pin!(Metadata: |samples| _ = samples.after::<StoredKeys>("token keys", &row_key()));
