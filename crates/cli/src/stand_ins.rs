//! `dev stand-ins`, which `scripts/bench-fleet` runs.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::Result;
use tidewater_deploy::Deployment;
use tidewater_stand_ins::{self as stand_ins, Behaviour};
use tokio::sync::watch;

use crate::output;
use crate::times::duration;

#[derive(clap::Subcommand)]
pub enum StandIns {
    /// Add stand-ins to the map of each region, in new racks, and print them as JSON
    #[command(after_help = "Example:\n  tidewater dev stand-ins /tmp/tw add 500")]
    Add {
        count: usize,
        /// Nodes in a rack
        #[arg(long, value_name = "N", default_value = "20")]
        rack_size: NonZeroUsize,
    },
    /// Run some of them, until standard input ends
    #[command(
        after_help = "Example:\n  tidewater dev stand-ins /tmp/tw run stand-in-9 stand-in-10"
    )]
    Run {
        #[arg(required = true)]
        names: Vec<String>,
        /// Disks in each
        #[arg(long, value_name = "N", default_value_t = 40, value_parser = clap::value_parser!(u64).range(1..=1024))]
        disks: u64,
        /// Report no writes to the disks
        #[arg(long)]
        unwritten: bool,
        /// The longest that filling a successor takes
        #[arg(long, value_name = "DURATION", value_parser = duration, default_value = "10m")]
        move_time: Duration,
        /// Read the volumes only once for the whole process, until a line comes on standard input
        #[arg(long)]
        founding: bool,
    },
}

impl StandIns {
    pub async fn run(self, deployment: &Deployment) -> Result<()> {
        match self {
            StandIns::Add { count, rack_size } => {
                output::json(&stand_ins::add(deployment, count, rack_size.get()).await?)
            }
            StandIns::Run { names, disks, unwritten, move_time, founding } => {
                let (follow, mut follows) = watch::channel(!founding);
                std::thread::spawn(move || {
                    std::io::stdin()
                        .lines()
                        .map_while(Result::ok)
                        .for_each(|_| _ = follow.send_replace(true));
                });
                let (is_written, follows_changes) = (!unwritten, follows.clone());
                let behaviour = Behaviour { disks, is_written, move_time, follows_changes };
                tokio::select! {
                    failure = stand_ins::run(deployment, &names, behaviour) => failure,
                    _ = follows.wait_for(|_| false) => Ok(()),
                }
            }
        }
    }
}
