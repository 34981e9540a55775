//! The list of snapshots. What is in them is browsed like any directory.

use serde::Serialize;
use tidewater_client::{Client, Result, Snapshot, Snapshots};

use crate::files::Moment;
use crate::names::Label;

#[derive(Serialize)]
pub struct Row {
    name: Label,
    source: Vec<Label>,
    taken: Moment,
    owner: u32,
    files: u64,
    bytes: u64,
    damaged: bool,
}

pub async fn list(client: &Client) -> Result<Vec<Row>> {
    let row = |snapshot: &Snapshot| Row {
        name: Label::new(snapshot.name.as_bytes()),
        source: snapshot.source.iter().map(|name| Label::new(name.as_bytes())).collect(),
        taken: snapshot.date.into(),
        owner: snapshot.owner,
        files: snapshot.totals.files,
        bytes: snapshot.totals.bytes,
        damaged: snapshot.is_damaged,
    };
    Ok(Snapshots::of(client).list().await?.value.iter().map(|it| row(it)).collect())
}
