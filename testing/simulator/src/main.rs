//! Sweeps seeds of the simulator, and shows what happens in one.

use std::ops::{ControlFlow, Range};
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use tidewater_simulator::sim::Detail;
use tidewater_simulator::{seed, sweep};

/// A sweep says how far it is each time it has run this many seeds.
const PROGRESS_SEEDS: u64 = 250;

/// Tidewater's deterministic simulator.
#[derive(Parser)]
enum Command {
    /// Runs a range of seeds on all cores, and lists those that fail.
    #[command(after_help = "Example: tidewater-simulator sweep 0 10000")]
    Sweep {
        /// The first seed.
        from: u64,
        /// The seed to stop before.
        to: u64,
        /// How many seeds run at once.
        #[arg(long, default_value_t = sweep::cores())]
        threads: usize,
        /// Stops after this many have failed.
        #[arg(long, default_value_t = 20)]
        max_failures: u64,
    },
    /// Runs one seed, and prints its trace.
    #[command(after_help = "Example: tidewater-simulator show 42 --detail frames")]
    Show {
        /// The seed.
        seed: u64,
        /// How much the trace tells.
        #[arg(long, value_enum, default_value_t = Detail::Calls)]
        detail: Detail,
    },
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Sweep { from, to, threads, max_failures } => {
            sweep(from..to, threads, max_failures)
        }
        Command::Show { seed, detail } => show(seed, detail),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn sweep(seeds: Range<u64>, threads: usize, max_failures: u64) -> bool {
    let (began, mut passed, mut failed) = (Instant::now(), 0, 0);
    let run = |seed| seed::run(seed, Detail::Calls).result;
    sweep::sweep(seeds, threads, run, |seed, result| {
        match result {
            Ok(()) => passed += 1,
            Err(violation) => {
                println!("seed {seed}: {violation}\n  to repeat: {}", seed::repeat_command(seed));
                failed += 1;
            }
        }
        if (passed + failed) % PROGRESS_SEEDS == 0 {
            eprintln!("{passed} passed and {failed} failed so far");
        }
        if failed < max_failures { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    println!("{passed} seeds passed and {failed} failed in {:.1?}", began.elapsed());
    failed == 0
}

fn show(seed: u64, detail: Detail) -> bool {
    let report = seed::run(seed, detail);
    println!("{}", report.trace.join("\n"));
    report.result.inspect_err(|violation| println!("FAILED: {violation}")).is_ok()
}
