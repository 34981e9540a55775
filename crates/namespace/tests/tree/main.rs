//! The state machines together, with every message delivered by hand.

mod ageing;
mod bounded;
mod branches;
mod cold;
mod conditions;
mod differences;
mod history;
mod joins;
mod leases;
mod links;
mod lost_writes;
mod old_logs;
mod reaping;
mod reconciling;
mod streams;
mod transactions;
mod usage;
mod world;
