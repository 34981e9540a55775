//! What an export's copies do not show: owners, modes, times, extended attributes, removals, quotas and policies.
//!
//! The copies get none of that. It would take root and a file system that has it all, and would put
//! users' set-id programs on the operator's machine.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use rustix::fs::OFlags;
use serde::Serialize;
use tidewater_protocol::quota::Amount;
use tidewater_protocol::{Access, ClusterMap, Entry, Time, Times, Xattrs};

use super::changes::{Change, ChangeKind, Subject};
use crate::output::ExactPath;
use crate::policy::ShownPolicy;

/// A file with a line of JSON for each change. A later run adds to it, since that may be able to read less.
pub struct Manifest(File, Arc<ClusterMap>);

#[derive(Serialize)]
struct Line {
    #[serde(skip_serializing_if = "Option::is_none")]
    change: Option<String>,
    #[serde(flatten)]
    path: ExactPath,
    #[serde(flatten)]
    attributes: Option<Attributes>,
    #[serde(skip_serializing_if = "Option::is_none")]
    limits: Option<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    policy: Option<ShownPolicy>,
}

#[derive(Serialize)]
struct Attributes {
    mode: String,
    uid: u32,
    gid: u32,
    mtime_ns: i64,
    /// Each name, with `\xNN` for what is not ASCII, and its value in Base64.
    xattrs: serde_json::Value,
}

impl Manifest {
    pub fn path(dir: &Path, cut: Time) -> PathBuf {
        dir.join(format!(".changes-{}.jsonl", cut.0))
    }

    pub fn open(dir: &Path, cut: Time, map: Arc<ClusterMap>) -> Result<Manifest> {
        let mut options = File::options();
        options.append(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        Ok(Manifest(options.open(Manifest::path(dir, cut))?, map))
    }

    pub async fn add(&self, change: &Change) -> Result<()> {
        let attributes = match &change.subject {
            Some((client, Subject::Directory(dir))) => {
                let (stat, xattrs) = tokio::try_join!(client.stat(dir), client.xattrs(dir))?;
                Some(Attributes::new(stat.access, stat.times, &xattrs.value))
            }
            Some((_, Subject::File(found))) => match &found.value.entry {
                Entry::File(file) => Some(Attributes::new(file.access, file.times, &file.xattrs)),
                Entry::Directory(_) => None,
            },
            None => None,
        };
        let (limits, policy) = match change.kind {
            ChangeKind::Quota(limits) => (limits, None),
            ChangeKind::Policy(policy) => (None, policy.map(|it| ShownPolicy::new(&self.1, it))),
            _ => (None, None),
        };
        let path = ExactPath::new(&change.path);
        let line = serde_json::to_string(&Line {
            change: change.label(),
            path,
            attributes,
            limits,
            policy,
        })?;
        Ok((&self.0).write_all((line + "\n").as_bytes())?)
    }
}

impl Attributes {
    fn new(Access { mode, uid, gid }: Access, times: Times, xattrs: &Xattrs) -> Attributes {
        let xattrs = xattrs.names().filter_map(|name| {
            Some((name.escape_ascii().to_string(), BASE64_STANDARD.encode(xattrs.get(&name)?)))
        });
        let mode = format!("{mode:04o}");
        Attributes { mode, uid, gid, mtime_ns: times.mtime_ns, xattrs: xattrs.collect() }
    }
}
