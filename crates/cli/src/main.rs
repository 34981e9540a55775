//! The `tidewater` command.
//!
//! Each command is a struct of its arguments with a `run` method, and one line in [`Command`]. Its
//! doc comment is its help. [`exit::report`] turns its error into an exit code.

mod accounts;
mod admin;
mod allocator;
mod backup;
mod bench;
mod cache;
mod change;
mod check;
mod completions;
mod console;
mod cp;
mod demo;
mod deploy;
mod dev;
mod df;
mod du;
mod exit;
mod export;
mod find;
mod get;
mod history;
mod import;
mod ls;
mod mount;
mod mount_helper;
mod mount_metrics;
mod node;
mod old_ids;
mod options;
mod output;
mod paths;
mod pattern;
mod permissions;
mod policy;
mod process;
mod put;
mod quota;
mod revoked;
mod s3;
mod snapshot;
mod stand_ins;
mod stat;
mod status;
mod sync;
mod times;
mod top;
mod transfer;
mod tree_walk;
mod version;
mod watch;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};

use crate::options::Options;

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

const AFTER_HELP: &str = "\
Example:
  tidewater dev up /tmp/tw && export TIDEWATER_CLUSTER=/tmp/tw/cluster.toml
  tidewater put notes.txt /notes.txt
  tidewater --region west get /notes.txt -

Exit codes:
   0  done
   1  a definite no: not found, exists, not empty, no space, not allowed
   2  bad usage or configuration
  69  the write was refused because the primary region is unreachable; nothing was applied
  74  the write's outcome is unknown
  75  the read cannot be served now; retry";

/// A write-once file system across regions.
#[derive(Parser)]
#[command(name = "tidewater", version, after_help = AFTER_HELP, max_term_width = 100)]
#[command(long_version = version::LONG.as_str())]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: Options,
}

#[derive(Subcommand)]
enum Command {
    Put(put::Put),
    Import(import::Import),
    Get(get::Get),
    Export(export::Export),
    Cat(get::Cat),
    Warm(cache::Warm),
    Ls(ls::Ls),
    Stat(stat::Stat),
    Du(du::Du),
    Find(find::Find),
    Watch(watch::Watch),
    Df(df::Df),
    Quota(quota::Quota),
    Policy(policy::Policy),
    Mkdir(change::Mkdir),
    Cp(cp::Cp),
    Mv(change::Mv),
    Rm(change::Rm),
    Rmdir(change::Rmdir),
    History(history::History),
    Restore(history::Restore),
    Snapshot(snapshot::Snapshot),
    Backup(backup::Backup),
    Ln(change::Ln),
    Chmod(permissions::Chmod),
    Chown(permissions::Chown),
    Touch(change::Touch),
    Mount(mount::Mount),
    Sync(sync::Sync),
    Status(status::Status),
    Top(top::Top),
    Console(console::Console),
    S3(s3::S3),
    Bench(bench::Bench),
    Demo(demo::Demo),
    Check(check::Check),
    Admin(admin::Admin),
    Dev(dev::Dev),
    Init(deploy::Init),
    Issue(deploy::Issue),
    Node(node::Node),
    Completions(completions::Completions),
}

impl Command {
    fn run(self, options: &Options) -> Result<()> {
        use process::{block_on, block_on_all_cores};
        match self {
            Command::Put(command) => block_on(command.run(options)),
            Command::Import(command) => block_on_all_cores(command.run(options)),
            Command::Get(command) => block_on(command.run(options)),
            Command::Export(command) => block_on(command.run(options)),
            Command::Ls(command) => block_on(command.run(options)),
            Command::Stat(command) => block_on(command.run(options)),
            Command::Cat(command) => block_on(command.run(options)),
            Command::Warm(command) => block_on(command.run(options)),
            Command::Du(command) => block_on(command.run(options)),
            Command::Find(command) => block_on(command.run(options)),
            Command::Watch(command) => block_on(command.run(options)),
            Command::Df(command) => block_on(command.run(options)),
            Command::Mkdir(command) => block_on(command.run(options)),
            Command::Cp(command) => block_on(command.run(options)),
            Command::Mv(command) => block_on(command.run(options)),
            Command::Rm(command) => block_on(command.run(options)),
            Command::Rmdir(command) => block_on(command.run(options)),
            Command::History(command) => block_on(command.run(options)),
            Command::Restore(command) => block_on(command.run(options)),
            Command::Policy(command) => block_on(command.run(options)),
            Command::Quota(command) => block_on(command.run(options)),
            Command::Snapshot(command) => block_on(command.run(options)),
            Command::Backup(command) => {
                process::spare_memory();
                block_on(command.run(options))
            }
            Command::Ln(command) => block_on(command.run(options)),
            Command::Chmod(command) => block_on(command.run(options)),
            Command::Chown(command) => block_on(command.run(options)),
            Command::Touch(command) => block_on(command.run(options)),
            Command::Mount(command) => command.run(options),
            Command::Sync(command) => block_on(command.run(options)),
            Command::Top(command) => block_on(command.run(options)),
            Command::Status(command) => block_on(command.run(options)),
            Command::Console(command) => block_on(command.run(options)),
            Command::S3(command) => block_on_all_cores(command.run(options)),
            Command::Bench(command) => block_on_all_cores(command.run(options)),
            Command::Demo(command) => block_on(command.run()),
            Command::Check(command) => block_on(command.run(options)),
            Command::Admin(command) => block_on(command.run(options)),
            Command::Dev(command) => block_on(command.run()),
            Command::Completions(command) => command.run(Cli::command()),
            Command::Init(command) => command.run(),
            Command::Issue(command) => command.run(),
            Command::Node(command) => command.run(),
        }
    }
}

fn main() -> ExitCode {
    let ended = mount_helper::Helper::invoked().map_or_else(run, mount_helper::Helper::run);
    ended.map_or_else(|error| exit::report(&error), |()| ExitCode::SUCCESS)
}

fn run() -> Result<()> {
    let Cli { command, options } = Cli::parse();
    process::prepare(matches!(command, Command::Node(_)));
    command.run(&options)
}

#[test]
fn every_command_has_help_with_an_example() {
    fn check(command: &clap::Command) {
        let example = command.get_after_help().map(ToString::to_string).unwrap_or_default();
        let name = command.get_name();
        assert!(command.get_about().is_some(), "{name} has no help");
        assert!(example.contains("Example") && example.contains(name), "{name} has no example");
        command.get_subcommands().for_each(check);
    }
    let cli = Cli::command();
    check(&cli);
    cli.debug_assert();
}
