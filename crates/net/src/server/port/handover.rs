//! A call that has to wait gets a task, and the handler, budget and turns that it would have had on a connection.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_protocol::{Method, PrimaryEpoch, RpcError};

use super::Shared;
use super::outgoing::ReplyTo;
use crate::datagram::{News, Replies};
use crate::server::session::DECODED_GROWTH;
use crate::server::traffic::{Answered, Arrival};
use crate::{Frame, FrameKind, Line};

/// The reply goes back as a datagram. This fails if the caller's share of the server is used up.
pub fn hand_over(
    shared: &Arc<Shared>,
    to: ReplyTo,
    arrival: Arrival,
    epoch: PrimaryEpoch,
    message: &[u8],
    news: News,
) -> Result<(), RpcError> {
    let Arrival { id, method, .. } = arrival;
    let (budget, turns) = shared.router.shares.of(&shared.env, to.caller.role());
    let bytes = DECODED_GROWTH * message.len();
    let charge = budget.has_room(bytes).then(|| budget.charge(1, bytes)).ok_or(RpcError::Busy)?;
    let turns = turns.filter(|_| Method::from_number(method).is_some_and(Method::is_costly));
    let message = Bytes::copy_from_slice(message);
    let frame = Frame { method, epoch, message, ..Frame::empty(FrameKind::Call, id) };
    let (env, shared) = (&shared.env, shared.clone());
    env.spawn(async move {
        let (role, _charge) = (Arc::new(to.caller.role().clone()), charge);
        let line = Line::of_datagram(to.caller.machine(), arrival.is_repeat);
        let handled = match (shared.router.call(&role, &line, &budget, frame), turns) {
            (Ok(handling), Some(turns)) => turns.pace(handling).await,
            (Ok(handling), None) => handling.await,
            (Err(failure), _) => Err(failure),
        };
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
