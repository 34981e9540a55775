//! The stages of a check, and its checkpoints.

use std::mem::take;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_client::{Client, Name, Result, Snapshots, Time, User};
use tokio::time::{Instant, sleep};

use crate::pass::{self, Pass, Reader};
use crate::sieve::Suspects;
use crate::workspace::Workspace;
use crate::{Depth, Findings, Problem, Scope, snapshots};

/// Long enough for a transaction to settle, and for a change to reach another region.
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_secs(1);

/// A checkpoint is saved no more often than this, and takes no more than one part in so many of the time.
const CHECKPOINT_PERIOD: Duration = Duration::from_secs(2);
const WORK_PER_CHECKPOINT: u32 = 10;

/// What a check is doing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It reads the tree of one instant. The second round visits the blocks of suspects on the way.
    #[default]
    Tree,
    /// It visits all blocks. That needs no instant, so it may take longer than the retention period.
    Blocks,
    /// It walks through the snapshots.
    Snapshots,
    /// It has ended.
    Done,
}

/// How far a check has got.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Progress {
    /// What it is doing.
    pub stage: Stage,
    /// Whether it is looking again at what seemed wrong.
    pub is_second_round: bool,
    /// How many shards or snapshots the stage has finished.
    pub done: usize,
    /// How many it has in all.
    pub total: usize,
    /// How many files or blocks it has seen.
    pub seen: u64,
}

/// All that a check knows between two passes.
#[derive(Default, Serialize, Deserialize)]
pub struct State {
    stage: Stage,
    findings: Findings,
    /// The instant of the last tree that was judged.
    time: Time,
    /// Those of the first round, once that is over.
    first: Option<Findings>,
    suspects: Suspects,
    last_snapshot: Option<Name>,
}

impl State {
    /// That of a check which only takes a close look at `suspects`.
    pub fn suspecting(suspects: Suspects) -> State {
        State { first: Some(Findings::default()), suspects, ..State::default() }
    }

    /// That of a whole check, which takes a close look at `suspects` too.
    pub fn also_suspecting(suspects: Suspects) -> State {
        State { suspects, ..State::default() }
    }

    fn progress(&self, done: usize, total: usize, seen: u64) -> Progress {
        Progress { stage: self.stage, is_second_round: self.first.is_some(), done, total, seen }
    }
}

/// A check of one region.
pub struct Check<'a> {
    /// An admin's client in that region.
    pub client: &'a Client,
    /// What it looks at.
    pub scope: Scope<'a>,
    /// It is called after each page of rows, and for each snapshot.
    pub on_progress: &'a (dyn Fn(Progress) + Sync),
}

impl Check<'_> {
    /// Runs to the end, from the last checkpoint in `workspace` if there is one.
    pub async fn run(&self, workspace: &mut Workspace) -> Result<Findings> {
        let (state, mut pass): (State, Option<Pass>) = workspace.load().unwrap_or_default();
        if let Some(Pass { time, tree: Some(_), .. }) = pass {
            // The rest of the tree must be read before its instant is pruned.
            let now = pass::instant(self.client).await?;
            pass.take_if(|_| now < time || now.since(time) > self.client.map().retention / 2);
        }
        Ok(self.run_from(state, pass, workspace).await?.1)
    }

    /// Also returns the instant of the tree that the findings are of.
    pub(crate) async fn run_from(
        &self,
        mut state: State,
        mut pass: Option<Pass>,
        workspace: &mut Workspace,
    ) -> Result<(Time, Findings)> {
        loop {
            let has_blocks_ahead = state.first.is_none() && self.scope.depth != Depth::Tree;
            state.stage = match state.stage {
                stage @ (Stage::Tree | Stage::Blocks) => {
                    self.read_rows(&mut state, pass.take(), workspace).await?;
                    if stage == Stage::Tree && has_blocks_ahead {
                        Stage::Blocks
                    } else {
                        Stage::Snapshots
                    }
                }
                Stage::Snapshots => {
                    self.walk_snapshots(&mut state, workspace).await?;
                    self.end_round(&mut state).await?
                }
                Stage::Done => return Ok((state.time, state.findings)),
            };
            workspace.save(&(&state, None::<Pass>))?;
        }
    }

    async fn read_rows(
        &self,
        state: &mut State,
        begun: Option<Pass>,
        workspace: &mut Workspace,
    ) -> Result<()> {
        let is_of_tree = state.stage == Stage::Tree;
        let mut pass = match begun {
            Some(pass) => pass,
            None => {
                workspace.save(&(&*state, None::<Pass>))?;
                workspace.spill.clear().map_err(|it| workspace.failure(it))?;
                Pass::begin(self.client, is_of_tree).await?
            }
        };
        for problem in &state.findings.problems {
            if let &Problem::StrandedIntent { shard } = problem {
                pass.unread.remove(&shard.into());
            }
        }
        let suspects = state.first.as_ref().map(|_| &state.suspects);
        let depth = if is_of_tree && suspects.is_none() { Depth::Tree } else { self.scope.depth };
        let total = self.client.map().shards.all().len();
        let mut checkpoint_due = Instant::now() + CHECKPOINT_PERIOD;
        let after_page = |pass: &mut Pass, workspace: &mut Workspace| {
            let now = Instant::now();
            if workspace.is_lasting() && now >= checkpoint_due {
                let flush = |tree: &mut crate::tree::Tree| tree.flush(&mut workspace.spill);
                pass.tree.iter_mut().try_for_each(flush).map_err(|it| workspace.failure(it))?;
                workspace.save(&(&*state, Some(&*pass)))?;
                checkpoint_due = now + CHECKPOINT_PERIOD.max(now.elapsed() * WORK_PER_CHECKPOINT);
            }
            let seen = pass.tree.as_ref().map_or(pass.blocks, |tree| tree.files());
            (self.on_progress)(state.progress(
                total.saturating_sub(pass.unread.len()),
                total,
                seen,
            ));
            Ok(())
        };
        let reader = Reader::new(self.client, Scope { depth, ..self.scope }, suspects);
        reader.finish(&mut pass, workspace, after_page).await?;

        let State { findings, suspects, first, time, .. } = state;
        if let Some(tree) = &pass.tree {
            *time = pass.time;
            let judged = tree.judge(&workspace.spill, &pass.stranded, findings).await;
            suspects.extend(judged.map_err(|it| workspace.failure(it))?);
            findings
                .problems
                .retain(|it| pass.has_coordinator || !matches!(it, Problem::Disagreement { .. }));
        }
        suspects.extend(pass.damage.iter().filter_map(Problem::damaged_file));
        findings.blocks = first.as_ref().map_or(pass.blocks, |first| first.blocks);
        findings.problems.append(&mut pass.damage);
        findings
            .problems
            .extend(pass.stranded.iter().map(|&shard| Problem::StrandedIntent { shard }));
        Ok(())
    }

    async fn walk_snapshots(&self, state: &mut State, workspace: &Workspace) -> Result<()> {
        let client = &self.client.as_user(User::ROOT);
        let all = Snapshots::of(client).list().await?.value;
        for (done, snapshot) in all.iter().enumerate() {
            if Some(&snapshot.name) > state.last_snapshot.as_ref() {
                (self.on_progress)(state.progress(done, all.len(), 0));
                snapshots::check(client, snapshot, &state.suspects, &mut state.findings).await?;
                state.last_snapshot = Some(snapshot.name.clone());
                workspace.save(&(&*state, None::<Pass>))?;
            }
        }
        (state.findings.snapshots, state.last_snapshot) = (all.len() as u64, None);
        Ok(())
    }

    async fn end_round(&self, state: &mut State) -> Result<Stage> {
        let problems = &mut state.findings.problems;
        problems.extend(diverged(self.client).await?);
        problems.extend(crate::usage::miscounted(self.client, state.time).await?);
        if let Some(first) = &mut state.first {
            problems.retain(|it| it.follows_suspicion() || it.was_among(&first.problems));
            problems.extend(first.problems.take(&Problem::TooMany));
        } else if !problems.is_empty() || !state.suspects.is_empty() {
            state.first = Some(take(&mut state.findings));
            sleep(PAUSE_BETWEEN_ROUNDS).await;
            return Ok(Stage::Tree);
        }
        Ok(Stage::Done)
    }
}

async fn diverged(client: &Client) -> Result<Vec<Problem>> {
    let status = client.status().await?;
    let diverged = status.diverged.keys().map(|id| &status.map.nodes[id]);
    let here = diverged.filter(|node| node.region == client.region());
    Ok(here.map(|node| Problem::Diverged { node: node.name.clone() }).collect())
}
