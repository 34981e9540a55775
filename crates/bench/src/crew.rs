//! The threads that make the load.
//!
//! Each has a runtime of its own, and a client with its connections lives on one of them. So a call
//! never crosses threads, and what a run measures is the cluster.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_client::{Client, ClusterFile, Env, Settings};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::{Error, Plan, tick};

/// How many clients connect at once.
const PARALLEL_CONNECTS: usize = 64;

/// How long a call before the load goes on trying, at least. Tens of thousands of clients that prepare at
/// once are a load too, and one failure would end the run.
const TIMEOUT: Duration = Duration::from_secs(300);

/// A thread with this many clients has [ticks](tick).
const CROWD: usize = 500;

/// Dropping it ends the threads, and all that runs on them.
pub(crate) struct Crew {
    threads: Vec<Thread>,
    /// One for each region that has clients, in the cluster file's order.
    settings: Vec<Arc<Settings>>,
}

struct Thread {
    runtime: Handle,
    env: Env,
    _stop: oneshot::Sender<()>,
}

/// A client, and where it lives.
#[derive(Clone)]
pub(crate) struct Hand {
    pub client: Client,
    pub home: Home,
}

/// A thread and a region.
#[derive(Clone)]
pub(crate) struct Home {
    pub thread: usize,
    pub settings: Arc<Settings>,
    env: Env,
    runtime: Handle,
}

impl Crew {
    pub fn start(cluster: &ClusterFile, plan: &Plan) -> Result<Crew, Error> {
        let names = match &plan.region {
            Some(name) => vec![name],
            None => cluster.regions.iter().map(|region| &region.name).collect(),
        };
        let settings = names.iter().map(|name| Settings::new(cluster, Some(name), plan.timeout));
        let clients = plan.part.of(plan.clients as u64).count();
        let threads =
            plan.threads.map_or_else(std::thread::available_parallelism, Ok)?.get().min(clients);
        Ok(Crew {
            settings: settings.map(|settings| settings.map(Arc::new)).collect::<Result<_, _>>()?,
            threads: (0..threads)
                .map(|_| Thread::start(cluster, clients / threads))
                .collect::<Result<_, _>>()?,
        })
    }

    /// Connects a client for each of `numbers`, which decides its region.
    pub async fn hire(&self, numbers: impl Iterator<Item = u64>) -> Result<Vec<Hand>, Error> {
        let places = numbers.zip((0..self.threads.len()).cycle());
        // The first is not patient, so that a cluster which is down is reported in the usual time.
        let least_timeouts = std::iter::once(Duration::ZERO).chain(std::iter::repeat(TIMEOUT));
        let hands: Vec<_> =
            places.zip(least_timeouts).map(|(at, it)| self.connect(at, it)).collect();
        stream::iter(hands).buffered(PARALLEL_CONNECTS).try_collect().await
    }

    async fn connect(
        &self,
        (number, thread): (u64, usize),
        least_timeout: Duration,
    ) -> Result<Hand, Error> {
        let Thread { runtime, env, .. } = &self.threads[thread];
        let settings = self.settings[number as usize % self.settings.len()].clone();
        let home = Home { thread, settings, env: env.clone(), runtime: runtime.clone() };
        let timeout = home.settings.timeout;
        let client = home.spawn(home.clone().connect(timeout.max(least_timeout))).await?;
        Ok(Hand { client: client.with_timeout(timeout.max(TIMEOUT)), home })
    }
}

impl Thread {
    fn start(cluster: &ClusterFile, clients: usize) -> Result<Thread, Error> {
        let (_stop, stopped) = oneshot::channel();
        let (sender, started) = std::sync::mpsc::channel();
        std::thread::Builder::new().name("bench".into()).spawn(move || {
            let mut builder = Builder::new_current_thread();
            if clients >= CROWD {
                tick::install(&mut builder);
            }
            match builder.enable_all().build() {
                Ok(runtime) => {
                    drop(sender.send(Ok(runtime.handle().clone())));
                    runtime.block_on(stopped).ok();
                }
                Err(error) => drop(sender.send(Err(error))),
            }
        })?;
        let runtime: Handle = started.recv().expect("the thread says how it started")?;
        let _inside = runtime.enter();
        let env = Env::real(cluster).map_err(tidewater_client::Error::from)?;
        Ok(Thread { runtime: runtime.clone(), env, _stop })
    }
}

impl Home {
    /// A new client. It must be called on this thread.
    pub async fn connect(self, timeout: Duration) -> tidewater_client::Result<Client> {
        Client::connect(self.env, Settings { timeout, ..Settings::clone(&self.settings) }).await
    }

    /// Starts `work` on this thread.
    pub fn spawn<T, F>(&self, work: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        joined(self.runtime.spawn(work))
    }
}

/// Has `hands` share out `items`, with up to `in_flight` being worked on at once.
pub(crate) async fn share_out<I, F, E>(
    hands: &[Hand],
    in_flight: usize,
    items: I,
    work: impl Fn(Client, I::Item) -> F + Clone + Send + 'static,
) -> Result<(), E>
where
    I: Iterator<Item: Send> + Send + 'static,
    F: Future<Output = Result<(), E>> + Send,
    E: Send + 'static,
{
    let workers = in_flight.min(items.size_hint().1.unwrap_or(usize::MAX));
    let items = Arc::new(parking_lot::Mutex::new(items));
    let workers = hands.iter().cycle().take(workers).map(|hand| {
        let (items, work, client) = (items.clone(), work.clone(), hand.client.clone());
        hand.home.spawn(async move {
            let next = || items.lock().next();
            while let Some(item) = next() {
                work(client.clone(), item).await?;
            }
            Ok(())
        })
    });
    try_join_all(workers.collect::<Vec<_>>()).await.map(drop)
}

async fn joined<T>(task: tokio::task::JoinHandle<T>) -> T {
    task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
