//! What has become of a caller's connection, for a server that keeps something on the caller's behalf.
//!
//! The kernel closes the connections of a process that ends, however it ends, and keeps those of one that is
//! stopped. So only a caller that has hung up is known to be gone, or else to be able to call again.

use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tidewater_protocol::GroupId;

use crate::Origin;
use crate::datagram::Caller;

/// The connection that a call came on.
#[derive(Clone, Default)]
pub struct Line(Arc<State>);

#[derive(Default)]
struct State {
    has_hung_up: AtomicBool,
    is_over: AtomicBool,
    is_for_consensus: AtomicBool,
    origin: Option<Origin>,
    machine: Option<IpAddr>,
    is_repeat: bool,
    confirmed: Option<GroupId>,
    is_write_port: bool,
    /// The connection on which a datagram's ticket was given.
    of_ticket: Option<Line>,
}

impl Line {
    pub(super) fn new(origin: Option<Origin>) -> Line {
        Line(Arc::new(State {
            origin,
            machine: origin.map(|it| it.address.ip()),
            ..State::default()
        }))
    }

    pub(super) fn of_datagram(
        caller: &Caller,
        is_repeat: bool,
        confirmed: Option<GroupId>,
    ) -> Line {
        let (machine, of_ticket) = (Some(caller.machine()), Some(caller.line().clone()));
        Line(Arc::new(State { machine, is_repeat, confirmed, of_ticket, ..State::default() }))
    }

    pub(super) fn of_write(machine: IpAddr) -> Line {
        Line(Arc::new(State { machine: Some(machine), is_write_port: true, ..State::default() }))
    }

    /// Whether the call is a write that came as a datagram, and so has waited for its [round](crate::WriteRounds) already.
    pub fn is_write_port(&self) -> bool {
        self.0.is_write_port
    }

    /// Whether the call is a datagram that has come before, and so should not be counted again.
    pub fn is_repeat(&self) -> bool {
        self.0.is_repeat
    }

    /// The group that the read port has found to be up to date since the call arrived, if it has.
    pub fn confirmed(&self) -> Option<GroupId> {
        self.0.confirmed
    }

    /// The caller's address, unless the call was made within this process.
    pub fn machine(&self) -> Option<IpAddr> {
        self.0.machine
    }

    /// Has the connection served in [`Pool::Consensus`](crate::Pool::Consensus) from now on. It must carry only calls whose
    /// handlers are brief, and that no client can make.
    pub fn move_to_consensus(&self) {
        self.0.is_for_consensus.store(true, Ordering::Relaxed);
    }

    pub(super) fn is_for_consensus(&self) -> bool {
        self.0.is_for_consensus.load(Ordering::Relaxed)
    }

    pub(crate) fn origin(&self) -> Option<Origin> {
        self.0.origin
    }

    /// Whether the caller has closed it. One that timed out, or that this server closed for being idle, says nothing.
    pub fn has_hung_up(&self) -> bool {
        self.0.has_hung_up.load(Ordering::Relaxed)
    }

    /// The line itself, or for a read that came as a datagram the one on which its ticket was given.
    pub fn connection(&self) -> &Line {
        self.0.of_ticket.as_ref().unwrap_or(self)
    }

    /// Whether the connection still stands, and so will tell if the caller hangs up.
    pub fn is_open(&self) -> bool {
        !self.0.is_over.load(Ordering::Relaxed)
    }

    pub(super) fn close(&self) {
        self.0.is_over.store(true, Ordering::Relaxed);
    }

    pub(crate) fn handle_end(&self, error: &io::Error) {
        use ErrorKind::{HostUnreachable, NetworkDown, NetworkUnreachable, TimedOut};
        let is_out_of_reach =
            matches!(error.kind(), TimedOut | HostUnreachable | NetworkUnreachable | NetworkDown);
        self.0.has_hung_up.store(!is_out_of_reach, Ordering::Relaxed);
    }
}
