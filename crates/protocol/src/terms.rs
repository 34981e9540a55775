//! What a client says beside each call, so that an overloaded node can choose which calls to serve.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The terms on which a call is made. A node reads them without decoding the call.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// For how long after sending the call its caller will wait. The two share no clock.
    pub timeout_ms: u32,
    /// The user whose share of the node it takes. A user's own credential overrules this.
    pub uid: u32,
    /// How soon it is turned away.
    pub class: Class,
}

/// Which of clients' calls an overloaded node turns away first. Those of other nodes it never does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Class {
    /// Nothing is wasted if it is turned away, and another replica may serve it.
    New,
    /// It finishes work that has been paid for: the second request of a read, or a write, whose path has
    /// been looked up and whose blocks are on their disks.
    Begun,
}

impl Terms {
    /// Those of a call that names none, such as an operator's question to one node.
    pub const UNSTATED: Terms = Terms { timeout_ms: u32::MAX, uid: 0, class: Class::Begun };

    /// The terms of a caller who will wait for `timeout`.
    pub fn new(timeout: Duration, uid: u32, class: Class) -> Terms {
        let timeout_ms = timeout.as_micros().div_ceil(1000).try_into().unwrap_or(u32::MAX);
        Terms { timeout_ms, uid, class }
    }

    /// What a server goes by. A credential that is bound to one `uid` overrules what the call has `stated`.
    pub fn of_caller(stated: Option<Terms>, uid: Option<u32>) -> Terms {
        let stated = stated.unwrap_or(Terms::UNSTATED);
        Terms { uid: uid.unwrap_or(stated.uid), ..stated }
    }

    /// For how long after sending the call its caller will wait.
    pub fn timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms.into())
    }
}

#[cfg(test)]
tidewater_formats::pin!(Wire: |samples| _ = samples.of::<Terms>());
