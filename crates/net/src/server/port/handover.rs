//! A call that has to wait gets a task, and the handler, budget and turns that it would have had on a connection.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tidewater_protocol::{GroupId, Method, PrimaryEpoch, RpcError};

use super::Shared;
use super::outgoing::ReplyTo;
use crate::datagram::{News, Replies};
use crate::server::session::DECODED_GROWTH;
use crate::server::traffic::{Answered, Arrival};
use crate::{Frame, FrameKind, Line};

/// Handlers share their threads with consensus, and calls pile up in them just when that is behind. So from the first figure on
/// their callers are told that the node is crowded, and from the second on calls are deferred. That is 80 ms of a crowd's calls.
pub const CROWDED_CALLS: usize = 256;
const MAX_CALLS: usize = 2048;

pub fn are_handlers_full(shared: &Shared) -> bool {
    shared.handed_over.load(Relaxed) >= MAX_CALLS
}

/// The reply goes back as a datagram. This fails if the caller's share of the server is used up.
pub fn hand_over(
    shared: &Arc<Shared>,
    to: ReplyTo,
    arrival: Arrival,
    epoch: PrimaryEpoch,
    message: &[u8],
    mut news: News,
    confirmed: Option<GroupId>,
) -> Result<(), RpcError> {
    let Arrival { id, method, .. } = arrival;
    let (budget, turns) = shared.router.shares.of(&shared.env, to.caller.role());
    let bytes = DECODED_GROWTH * message.len() + shared.router.handler_bytes(method);
    let charge = budget.admit(bytes)?;
    let turns = turns.filter(|_| Method::from_number(method).is_some_and(Method::is_costly));
    let message = Bytes::copy_from_slice(message);
    let frame = Frame { method, epoch, message, ..Frame::empty(FrameKind::Call, id) };
    let (env, shared) = (&shared.env, shared.clone());
    news.is_crowded |= shared.handed_over.fetch_add(1, Relaxed) >= CROWDED_CALLS;
    env.spawn(async move {
        let (role, _charge) = (Arc::new(to.caller.role().clone()), charge);
        let line = Line::of_datagram(&to.caller, arrival.is_repeat, confirmed);
        let handled = match (shared.router.call(&shared.env, &role, &line, &budget, frame), turns) {
            (Ok(handling), Some(turns)) => turns.pace(handling).await,
            (Ok(handling), None) => handling.await,
            (Err(failure), _) => Err(failure),
        };
        shared.handed_over.fetch_sub(1, Relaxed);
        let mut replies = Replies::default();
        match &handled {
            // A connection would have been closed meanwhile.
            _ if shared.tickets.is_revoked(&to.caller) => replies.decline(id),
            Ok((message, _)) => replies.reply(id, |bytes| bytes.extend_from_slice(message)),
            Err(failure) => replies.fail(id, failure),
        }
        shared.router.traffic.count(&mut vec![Answered::new(arrival, handled.as_ref().err())]);
        replies.seal(&to.caller, news, |packets| drop(shared.clients.send(&to.source, packets)));
    });
    Ok(())
}
