//! What a running node does when it learns that its disk is old: the same as if it had found that out at its start.

use tidewater_protocol::GroupId;

use super::{Node, Serial};
use crate::Machine;
use crate::replica::Replica;

impl<M: Machine> Node<M> {
    /// Takes in the last serial that a peer has heard from this node.
    pub(super) fn hear_echo(&mut self, serial: Serial) {
        let Some(echo) = self.serials.handle_echo(serial) else { return };
        // Proofs that this process has earned hold against all processes before it.
        if echo.is_ahead || !self.has_own_lineage() {
            self.distrust_disk("another voter has heard of writes that this disk lacks");
        }
        if echo.shows_loss {
            self.cx.loss = self.cx.boot ^ serial.number;
            self.wake_all(|replica, _| replica.learn_of_loss());
        }
    }

    /// Whether all its proofs were earned under its present nonce.
    pub(super) fn has_own_lineage(&self) -> bool {
        self.cx.lineage == self.cx.boot
    }

    /// Goes on as if the machine had rebooted. Under a new nonce, no entry that is already logged proves a replica, and peers
    /// forget what this node has acknowledged.
    pub(super) fn distrust_disk(&mut self, reason: &str) {
        tracing::warn!("{reason}");
        let boot = self.cx.jitter(GroupId::Registry, u64::MAX);
        (self.cx.boot, self.cx.lineage) = (boot, boot);
        self.serials.add_boot(boot);
        self.cx.links.restart(boot);
        self.cx.after_clock_is_written.clear();
        self.schedule.is_header_stale = true;
        self.wake_all(Replica::lose_proof);
    }

    /// Must come after any loss of proofs, or readers would count those under the new generation.
    pub(super) fn show_generations(&mut self) {
        if let Some(generations) = self.serials.take_generations(self.cx.me) {
            self.cx.shared.bulletin.presence.set_generations(generations);
        }
    }

    pub(super) fn vouch(&mut self) {
        let mut has_jumped = false;
        self.wake_all(|replica, cx| has_jumped |= replica.vouch(cx));
        if has_jumped {
            self.serials.disown_earlier(self.cx.wall);
            self.show_generations();
        }
    }
}
