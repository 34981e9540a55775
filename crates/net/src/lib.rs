//! Calls between processes. This crate knows nothing of files or of Raft.
//!
//! * [`Env`] is all that a server or a client may ask of the machine it runs on. Behind it is a
//!   [`Platform`]: either [`Env::real`], which is tokio, TCP and TLS, or a simulator.
//! * [`Peers`] makes calls and sends notices. A [`Router`], given to [`serve`], answers them.
//! * [`Authority`] issues credentials, and a [`ClusterFile`] carries one to where it is used.
//!   [`Revocations`] are those that a process no longer accepts.
//!
//! A platform may lose, delay or repeat whole frames. A call still runs at most once, but it may
//! never be answered, so callers set their own timeouts.

mod budget;
mod cluster_file;
mod crowd;
mod env;
mod exchange;
mod lag;
mod link;
mod peer;
mod platform;
mod pulse;
mod repeats;
mod revocations;
mod router;
mod server;
mod session;
mod tls;
mod traffic;
mod turns;
mod waiting;

pub use cluster_file::{
    ClusterFile, ConfigError, Format, RegionEntry, Routes, check_address, read_toml,
};
pub use env::{Env, Task};
pub use peer::{Peer, Peers};
pub use platform::{
    Connection, Frame, FrameKind, FrameReceiver, FrameSender, Listener, MAX_MESSAGE_BYTES,
    MAX_PAYLOAD_BYTES, Platform,
};
pub use revocations::Revocations;
pub use router::{Context, Router};
pub use server::{Server, serve};
pub use tls::{Authority, WIRE_VERSION, frames_over};
pub use traffic::Traffic;
