//! The simulator: the real servers and clients, on machines and a network that a seed controls.

mod connection;
mod datagrams;
mod files;
mod machine;
mod network;
mod process;
mod trace;
mod world;

pub use files::{Files, Harm};
pub use machine::{Death, Machine};
pub use network::{ABOVE_IT_ALL, Route, Side, Trouble, TroubleId};
pub use trace::Detail;
pub use world::{Report, World};
