//! The threads behind each [`Pool`].
//!
//! tokio runs its tasks in the order in which they became ready, so a heartbeat would wait behind a task for each of a
//! crowd's connections. Each pool of a node is therefore a runtime of its own, and the kernel shares the cores among them.

use std::cell::Cell;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{BoxFuture, pending};
use tokio::runtime::{Builder, Handle, Runtime};

use super::solo::{Solo, busy_time};
use crate::Pool;

/// One for the driver, and one to go on with while that thread waits for a disk.
const CONSENSUS_THREADS: usize = 2;

/// How long a process that is ending waits for a thread that a disk holds up.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

thread_local! {
    static CURRENT: Cell<Pool> = const { Cell::new(Pool::Calls) };
}

/// The pool that this thread belongs to.
pub fn current() -> Pool {
    CURRENT.get()
}

pub struct Pools {
    calls: Threads,
    /// Those of consensus and of handshakes, each started when it is first used. Only a node has them.
    others: Option<[OnceLock<Threads>; 2]>,
}

pub struct Threads {
    pub runtime: Handle,
    pub solo: Option<Arc<Solo>>,
}

impl Pools {
    /// All tasks run on the current runtime, which a client may share with its program.
    pub fn shared() -> Pools {
        Pools { calls: Threads { runtime: Handle::current(), solo: None }, others: None }
    }

    /// The current runtime serves calls. The other pools end when it does.
    pub fn of_node() -> Pools {
        let (runtime, solo) = (Handle::current(), Solo::start(Handle::current()));
        Pools { calls: Threads { runtime, solo }, others: Some(Default::default()) }
    }

    pub fn get(&self, pool: Pool) -> &Threads {
        match (pool, &self.others) {
            (Pool::Calls, _) | (_, None) => &self.calls,
            (Pool::Consensus, Some([consensus, _])) => consensus.get_or_init(|| {
                let runtime = self.start(pool, "consensus", CONSENSUS_THREADS);
                Threads { solo: Solo::start(runtime.clone()), runtime }
            }),
            // A crowd that starts at once gets a third of the time, so that those who are connected are served meanwhile.
            (Pool::Handshakes, Some([_, handshakes])) => handshakes.get_or_init(|| {
                let threads = self.calls.runtime.metrics().num_workers().div_ceil(2);
                Threads { runtime: self.start(pool, "handshakes", threads), solo: None }
            }),
        }
    }

    /// As in [`Platform::busy_time`](crate::Platform::busy_time).
    pub fn busy_time(&self) -> Duration {
        busy_time(&self.calls.runtime)
    }

    fn start(&self, pool: Pool, name: &str, threads: usize) -> Handle {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(threads).thread_name(name).enable_all();
        let runtime = builder.on_thread_start(move || CURRENT.set(pool)).build();
        let runtime = runtime.expect("a node can start its threads");
        let (handle, owner) = (runtime.handle().clone(), Owner(Some(runtime)));
        self.calls.runtime.spawn(async move {
            let _owner = owner;
            pending::<()>().await
        });
        handle
    }
}

impl Threads {
    pub fn spawn(&self, task: BoxFuture<'static, ()>) {
        match &self.solo {
            Some(solo) => solo.spawn(task),
            None => drop(self.runtime.spawn(task)),
        }
    }
}

/// Shuts a runtime down when it is dropped, so that what its tasks own is closed before the process ends.
struct Owner(Option<Runtime>);

impl Drop for Owner {
    /// tokio forbids that wait on a thread of another runtime.
    fn drop(&mut self) {
        let shut_down = || self.0.take().map(|it| it.shutdown_timeout(SHUTDOWN_TIMEOUT));
        std::thread::scope(|scope| drop(scope.spawn(shut_down)));
    }
}
