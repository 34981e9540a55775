//! The game in the simulator: one round after another, for as long as the faults last.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::{join, join_all, try_join, try_join_all};
use tidewater_protocol::lease::TERM;
use tidewater_protocol::{MAX_INLINE_BYTES, RegionId};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::{Ending, Line, Step, Way, add, check, read, set_up};
use crate::check::Violation;
use crate::cluster::{Caller, Cluster, TIMEOUT};

const TOP: &str = "/sharing";
const CLIENTS: usize = 4;

/// Each client's steps in a round. The files then still fit in their entries.
const STEPS: usize = 12;

/// The chance that a seed freezes one holder of a lock or claim for longer than a lease lasts.
const SLEEPER_SHARE: f64 = 0.3;

struct Game<'a> {
    cluster: &'a Cluster,
    callers: Vec<Caller<'a>>,
    timeout: Duration,
    /// What the steps' times count from.
    origin: Instant,
    lines: Cell<u32>,
    wants_sleeper: Cell<bool>,
}

/// Plays rounds until `events` are over, checks them, and leaves the tree as it was.
pub async fn during(
    cluster: &Cluster,
    events: impl Future<Output = Result<(), Violation>>,
) -> Result<(), Violation> {
    let world = &cluster.world;
    let region = |client| RegionId((client % cluster.shape.regions) as u8);
    let game = Game {
        cluster,
        callers: try_join_all((0..CLIENTS).map(|client| cluster.caller(region(client)))).await?,
        timeout: world.pick(&[Duration::from_millis(700), Duration::from_secs(3), TIMEOUT]),
        origin: Instant::now(),
        lines: Cell::new(0),
        wants_sleeper: Cell::new(world.chance(SLEEPER_SHARE)),
    };
    let is_over = Cell::new(false);
    let rounds = async {
        for round in (0..).take_while(|_| !is_over.get()) {
            game.round(&format!("{TOP}/{round}")).await?;
        }
        Ok(())
    };
    try_join(rounds, async { events.await.map(|()| is_over.set(true)) }).await?;
    // A claim or a save whose client gave up may still arrive, and fill a directory again.
    let clear = async || game.callers[0].client.remove_all(TOP).await.map_err(|it| it.to_string());
    world.until(TIMEOUT, clear).await.map(drop)
}

impl Game<'_> {
    async fn round(&self, dir: &str) -> Result<(), Violation> {
        let (world, steps) = (&self.cluster.world, RefCell::new(Vec::new()));
        if set_up(&self.callers[0].client, dir, world.chance(0.5)).await.is_err() {
            sleep(Duration::from_millis(100)).await;
            return Ok(());
        }
        let play = async |client: usize| {
            if self.callers[client].client.with_timeout(self.timeout).sync().await.is_err() {
                return;
            }
            for _ in 0..STEPS {
                let way = world.pick(&Way::ALL);
                let step = match world.chance(0.6) {
                    true => self.add(client, dir, way).await,
                    false => self.read(client, dir, way, self.timeout).await,
                };
                world.note(format_args!("{dir} {step:?}"));
                steps.borrow_mut().push(step);
                sleep(world.draw_ms(0..50)).await;
            }
        };
        join_all((0..CLIENTS).map(play)).await;
        let mut steps = steps.into_inner();
        sleep(Duration::from_millis(1)).await;
        for way in Way::ALL {
            let last = self.read(0, dir, way, TIMEOUT).await;
            // Contents that were written in another region may not have come yet.
            if last.ending == Ending::Failed && self.cluster.shape.storage_nodes == 0 {
                return Err(Violation(format!("this should have succeeded:\n  {last:?}")));
            }
            steps.push(last);
        }
        check(&steps)
    }

    async fn read(&self, client: usize, dir: &str, way: Way, timeout: Duration) -> Step {
        let (library, dir) = (self.callers[client].client.with_timeout(timeout), dir.to_owned());
        self.step(client, way, async move { (read(&library, &dir, way).await, None) }).await
    }

    async fn add(&self, client: usize, dir: &str, way: Way) -> Step {
        let (world, caller) = (&self.cluster.world, &self.callers[client]);
        let longest = if self.cluster.shape.storage_nodes == 0 { 0 } else { 2 * MAX_INLINE_BYTES };
        let line = Line {
            number: self.lines.replace(self.lines.get() + 1),
            padding: world.draw(0..=longest),
        };
        let (library, dir) = (caller.client.with_timeout(self.timeout), dir.to_owned());
        // Now and then a claim lasts long enough to be listed.
        let delay =
            world.draw_ms(1..=if way == Way::Claim { world.pick(&[10, 2_000]) } else { 10 });
        let (ready, is_ready) = oneshot::channel();
        let before_save = async move {
            _ = ready.send(());
            sleep(delay).await;
        };
        let freeze = async {
            let is_holder = way == Way::Lock || (way == Way::Claim && world.chance(0.3));
            if is_ready.await.is_ok() && is_holder && self.wants_sleeper.take() {
                caller.machine.set_paused(true);
                sleep(TERM + world.draw_ms(0..10_000)).await;
                caller.machine.set_paused(false);
            }
        };
        let adding = async move { add(&library, &dir, way, line, before_save).await };
        join(self.step(client, way, adding), freeze).await.0
    }

    /// Runs `work` on the client's machine.
    async fn step(
        &self,
        client: usize,
        way: Way,
        work: impl Future<Output = (Ending, Option<std::ops::Range<Instant>>)> + Send + 'static,
    ) -> Step {
        let (library, began) = (&self.callers[client].client, self.origin.elapsed());
        let (ending, held) = library.env().spawn_owned(work).await;
        let held = held.map(|held| held.start - self.origin..held.end - self.origin);
        let (client, region) = (client as u32, library.region());
        Step { client, region, way, during: began..self.origin.elapsed(), held, ending }
    }
}
