//! Puts a cluster of real processes on trial. `testing/README.md` says how to use it.
//!
//! Three parts know each other only through files. The [`load`] makes calls and writes a
//! [`record`]. The [`faults`] strike a dev cluster, and list what they did. The [`verdict`] holds
//! records and that list against the promises. A [`run`] does all three on one machine; elsewhere
//! anything may stand in for the faults. The [`scenarios`] each look closely at one failure.
//! A run also has an [`audit`] of what no record shows.

mod audit;
mod faults;
mod load;
mod record;
mod run;
mod scenarios;
mod stage;
mod verdict;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The runner's own threads. The nodes need the cores more.
const THREADS: usize = 4;

/// Real clusters under load and faults, with every promise checked.
#[derive(Parser)]
enum Command {
    Run(run::Run),
    Load(load::Load),
    Check(verdict::Check),
    Failovers(scenarios::Failovers),
    Backlog(scenarios::Backlog),
    LostReplies(scenarios::LostReplies),
}

impl Command {
    /// Returns whether the cluster kept its promises.
    async fn run(self) -> Result<bool> {
        match self {
            Command::Run(run) => run.run().await,
            Command::Load(load) => load.run().await.map(|()| true),
            Command::Check(check) => check.run(),
            Command::Failovers(scenario) => scenario.run().await,
            Command::Backlog(scenario) => scenario.run().await,
            Command::LostReplies(scenario) => scenario.run().await,
        }
    }
}

fn main() -> Result<ExitCode> {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(THREADS).enable_all().build()?;
    let has_passed = runtime.block_on(Command::parse().run())?;
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
