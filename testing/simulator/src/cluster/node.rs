//! A server on its machine.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidewater_net::Env;
use tidewater_protocol::upgrade::Release;
use tidewater_protocol::{NodeId, Role};

use crate::sim::{Death, Machine};

/// One kind of server, with the disks that outlive its processes.
pub trait Program: Send + Sync {
    /// Serves for as long as it can, and then says what stopped it, or nothing if it is to be started again.
    fn run(&self, env: Env) -> BoxFuture<'static, Option<String>>;

    /// Loses what the disks had not made durable.
    fn power_cut(&self);
}

/// One node of a simulated cluster. Cheap to clone.
#[derive(Clone)]
pub struct Node {
    /// Its id in the map.
    pub id: NodeId,
    /// Its machine, through which it is stopped and paused.
    pub machine: Machine,
    role: Role,
    program: Arc<dyn Program>,
    may_give_up: Arc<AtomicBool>,
    release: Arc<Mutex<Release>>,
}

impl Node {
    pub(super) fn new(id: NodeId, role: Role, machine: Machine, program: Arc<dyn Program>) -> Node {
        let release = Arc::new(Release::own().into());
        Node { id, machine, role, program, may_give_up: Arc::default(), release }
    }

    /// Has its next processes be of that release.
    pub fn install(&self, release: Release) {
        *self.release.lock() = release;
    }

    /// Starts the server, unless it is running.
    pub fn start(&self) {
        if self.machine.is_running() {
            return;
        }
        let (node, program) = (self.clone(), self.program.clone());
        self.machine.world().note(format_args!("{} starts", self.machine));
        let env = self.machine.boot(self.role.clone(), move |death| match death {
            Death::PowerCut => program.power_cut(),
            Death::Kill => {}
        });
        let env = env.of_release(self.release.lock().clone());
        let serving = self.program.run(env.clone());
        env.spawn(async move {
            let Some(why) = serving.await else {
                node.machine.stop(Death::Kill);
                return node.start();
            };
            let why = format!("{} gave up: {why}", node.machine);
            match node.may_give_up.load(Ordering::Relaxed) {
                true => node.machine.world().note(why),
                false => node.machine.world().fail(why),
            }
            node.machine.stop(Death::Kill);
        });
    }

    /// A server that stops by itself fails the run, unless a fault has given it a reason to.
    pub fn allow_giving_up(&self, is_allowed: bool) {
        self.may_give_up.store(is_allowed, Ordering::Relaxed);
    }
}
