//! `check --old-ids`.

use std::cell::Cell;

use anyhow::{Result, bail};
use tidewater_check::{Named, Reached, walk};
use tidewater_client::old_ids::{OldIds, Renewal};
use tidewater_client::{Client, DirId, Error, FsError};
use tidewater_protocol::read::Listed;

use crate::exit::Exit;
use crate::output;

const ALL_READ: u16 = 0o044;

/// An access key is valid only in the file that it was first saved as.
const GATEWAYS_OWN: &[u8] = b"/.s3/";

const OF_THE_GATEWAY: &str =
    "it belongs to the S3 gateway: put the object again, or replace the key";

/// Names each closed file that has old ids. With `rewrites`, it names those that it could not give new ones.
pub async fn run(client: &Client, rewrites: bool) -> Result<()> {
    client.sync().await?;
    client.refresh_map().await?;
    let Some(old_ids) = OldIds::of(client)? else {
        return output::lines(["No file has old ids: the cluster was never at a level below 2."]);
    };
    let search = &Search { client, old_ids, rewrites, renewed: Cell::new(0), left: Cell::new(0) };
    let top = Reached { dir: DirId::ROOT, path: Vec::new(), inherited: () };
    walk(top, |here| search.directory(here)).await?;
    if rewrites {
        output::lines([format!("rewrote {}", output::count(search.renewed.get(), "file"))])?;
    }
    eprintln!("tidewater: history and snapshots keep their old ids, and were not looked at");
    match search.left.get() {
        0 => Ok(()),
        left => bail!(Exit::no(format!("closed files that may have old ids: {left}"))),
    }
}

struct Search<'a> {
    client: &'a Client,
    old_ids: OldIds<'a>,
    rewrites: bool,
    renewed: Cell<usize>,
    left: Cell<usize>,
}

impl Search<'_> {
    async fn directory(&self, here: Reached<()>) -> Result<Vec<Reached<()>>> {
        let entries = match self.client.list(here.dir).await {
            Err(error) if error.is(FsError::NotFound) => Vec::new(),
            listing => listing?.entries,
        };
        let mut below = Vec::new();
        for (name, listed) in entries {
            let named = here.entry(&name);
            match listed {
                Listed::Directory(dir) => below.push(Reached { dir, path: named.path, ..here }),
                Listed::File(file) if file.access.mode & ALL_READ == ALL_READ => {}
                Listed::File(_) => {
                    let complaint = match self.complaint(&named).await {
                        Err(no @ Error::FsError(..)) => Some(no.to_string()),
                        complaint => complaint?.map(String::from),
                    };
                    if let Some(why) = complaint {
                        self.left.set(self.left.get() + 1);
                        output::lines([[&named.path, &b": "[..], why.as_bytes()].concat()])?;
                    }
                }
            }
        }
        Ok(below)
    }

    async fn complaint(&self, named: &Named) -> Result<Option<&'static str>, Error> {
        let place = (named.place.0, &named.place.1);
        if !self.old_ids.are_in(&self.client.lookup(place).await?).await? {
            return Ok(None);
        } else if !self.rewrites {
            return Ok(Some("its bytes may have an id from before the upgrade"));
        } else if named.path.starts_with(GATEWAYS_OWN) {
            return Ok(Some(OF_THE_GATEWAY));
        }
        let renewal = self.old_ids.renew(place).await?;
        self.renewed.set(self.renewed.get() + usize::from(renewal == Renewal::Done));
        Ok((renewal == Renewal::IsObject).then_some(OF_THE_GATEWAY))
    }
}
