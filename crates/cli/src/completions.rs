//! `completions`.

use anyhow::Result;
use clap::{Command, ValueHint};
use clap_complete::Shell;

use crate::output;

const EXAMPLES: &str = "\
Examples:
  tidewater completions bash > /etc/bash_completion.d/tidewater
  tidewater completions zsh > /usr/local/share/zsh/site-functions/_tidewater
  tidewater completions fish > ~/.config/fish/completions/tidewater.fish";

/// The arguments that are paths in the cluster, for which local files would be wrong offers.
const REMOTE: [&str; 2] = ["path", "paths"];

/// Print the script with which a shell completes commands and options
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Completions {
    shell: Shell,
}

impl Completions {
    pub fn run(self, command: Command) -> Result<()> {
        let mut command = command.mut_subcommands(|command| {
            command.mut_args(|arg| match REMOTE.contains(&arg.get_id().as_str()) {
                true => arg.value_hint(ValueHint::Other),
                false => arg,
            })
        });
        // The generator panics if its reader goes away.
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut command, "tidewater", &mut script);
        output::lines([script])
    }
}
