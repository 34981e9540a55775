//! Scenarios for whole nodes: in virtual time, except for those about real disks and sockets.

mod catching_up;
mod clocks;
mod cluster;
mod cold_rows;
mod divergence;
mod lasting;
mod leaders;
mod ledger;
mod marks;
mod membership;
mod old_disks;
mod random;
mod reads;
mod real_disks;
mod real_hosts;
mod real_log;
mod rounds;
mod script;
mod seals;
mod slow_disks;
mod snapshots;
mod told_disks;
mod voter_changes;
