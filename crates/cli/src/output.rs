//! Printing. Unlike `println!`, these return an error if stdout is closed.

use std::io::{self, BufWriter, Write};

use anyhow::Result;
use serde::Serialize;

/// Prints one JSON value.
pub fn json(value: &impl Serialize) -> Result<()> {
    lines([serde_json::to_vec_pretty(value)?])
}

/// Prints lines, which need not be UTF-8.
pub fn lines(lines: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<()> {
    let mut stdout = BufWriter::new(io::stdout().lock());
    for line in lines {
        stdout.write_all(line.as_ref())?;
        stdout.write_all(b"\n")?;
    }
    Ok(stdout.flush()?)
}

/// Prints rows with their columns lined up.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> Result<()> {
    let rows: Vec<_> = rows.into_iter().collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    lines(rows.iter().map(|row| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    }))
}

/// A cell for something that may be unknown.
pub fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}
