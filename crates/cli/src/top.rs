//! `top`.

use anyhow::Result;
use tidewater_client::top::{Rate, Top as Busiest};

use crate::options::Options;
use crate::output;

/// Show the users, machines and directories with the most calls and bytes in the last few seconds, in all regions
#[derive(clap::Args)]
#[command(after_help = "Example:\n  watch tidewater top")]
pub struct Top {
    /// How many of each to show
    #[arg(short = 'n', long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(1..))]
    rows: u8,
    /// Print {"users": [{"uid", "ops_per_s", "writes_per_s", "read_bytes_per_s", "write_bytes_per_s"}], "clients": [{"address", ...}], "directories": [{"path", ...}]}
    #[arg(long)]
    json: bool,
}

impl Top {
    pub async fn run(self, options: &Options) -> Result<()> {
        let top = Busiest::of(&options.reader_anywhere().await?, self.rows.into()).await?;
        if self.json {
            return output::json(&top);
        }
        let Rate { ops_per_s, writes_per_s, read_bytes_per_s, write_bytes_per_s } = top.all;
        let (read_mb, written_mb) = (read_bytes_per_s / 1e6, write_bytes_per_s / 1e6);
        output::lines([format!(
            "{ops_per_s:.0} calls a second, of which {writes_per_s:.0} write; {read_mb:.1} MB/s read and {written_mb:.1} written"
        )])?;
        if !top.silent_nodes.is_empty() {
            output::lines([format!("No answer from {}", output::some_of(&top.silent_nodes))])?;
        }
        let table = |kind, rows: Vec<(String, Rate)>| {
            let cells = |(name, rate): (String, Rate)| {
                let share =
                    format!("{:.0}%", 100.0 * rate.ops_per_s / ops_per_s.max(f64::MIN_POSITIVE));
                let rates = [
                    rate.ops_per_s,
                    rate.writes_per_s,
                    rate.read_bytes_per_s / 1e6,
                    rate.write_bytes_per_s / 1e6,
                ];
                let [calls, writes, read, written] = rates.map(|it| format!("{it:.1}"));
                [calls, writes, share, read, written, name]
            };
            output::lines([""])?;
            output::table(
                ["CALLS/S", "WRITES/S", "SHARE", "READ MB/S", "WRITTEN MB/S", kind],
                rows.into_iter().map(cells),
            )
        };
        table("UID", top.users.iter().map(|it| (it.uid.to_string(), it.rate)).collect())?;
        table("MACHINE", top.clients.into_iter().map(|it| (it.address, it.rate)).collect())?;
        let path = |path: Option<String>| path.unwrap_or("(removed)".into());
        table("DIRECTORY", top.directories.into_iter().map(|it| (path(it.path), it.rate)).collect())
    }
}
