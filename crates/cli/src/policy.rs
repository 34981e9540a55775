//! `policy`.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::future::ready;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::Serialize;
use tidewater_client::{Client, FsError, Governed, Policies};
use tidewater_protocol::policy::{self, Expiry, InForce, PolicyChange, RegionSet};
use tidewater_protocol::{ClusterMap, DirId, Name, Time};

use crate::exit::Exit;
use crate::options::Options;
use crate::output::{self, or_dash};

/// How many files `show` names.
const NEXT_FILES: usize = 10;

/// Say which regions keep the files below a directory, and when they expire
///
/// A file is kept in the region that wrote it, and in those that its directory's policy names. With no policy that is all.
/// For each setting, the nearest directory above that has it decides.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater policy set /scratch --regions none --expire-after 14d\n  \
                        tidewater policy list"
)]
pub struct Policy {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Give a directory a policy, or change the settings that are named. Only an admin may
    ///
    /// Files that are there are copied to regions that are added, and stay in those that are taken away.
    /// The time until they expire begins again.
    #[command(after_help = "Example:\n  tidewater policy set /archive --regions east,north")]
    #[command(group = clap::ArgGroup::new("settings").required(true).multiple(true))]
    Set {
        path: PathBuf,
        /// The regions that keep a file, besides the one that wrote it
        #[arg(long, value_name = "all|none|NAME,NAME", group = "settings")]
        regions: Option<String>,
        /// Remove a file once it has been unchanged, and under this policy, for so long
        #[arg(long, value_name = "TIME|never", value_parser = parse_expiry, group = "settings")]
        expire_after: Option<Expiry>,
    },
    /// List the directories that have policies of their own, as far as you could find them
    #[command(after_help = "Example:\n  tidewater policy list")]
    List {
        /// Print [{"path", "regions", "expire_after_s"}]. A setting that the directory lacks is null
        #[arg(long)]
        json: bool,
    },
    /// Show the policy that is in force at a path, and the files there that expire next
    #[command(after_help = "Example:\n  tidewater policy show /scratch/job-7")]
    Show {
        path: PathBuf,
        /// Print {"path", "regions", "expire_after_s", "next": [{"path", "expires_in_s"}]}
        #[arg(long)]
        json: bool,
    },
    /// Take a directory's policy away, so that those above it decide. Only an admin may
    #[command(after_help = "Example:\n  tidewater policy remove /scratch")]
    Remove { path: PathBuf },
}

fn parse_expiry(text: &str) -> Result<Expiry, String> {
    if text == "never" {
        return Ok(Expiry::Never);
    }
    match crate::times::duration(text).map_err(|error| error.to_string())? {
        time if time < Expiry::SHORTEST => Err("it must be a second at least".into()),
        time => Ok(Expiry::After(time)),
    }
}

fn parse_regions(map: &ClusterMap, text: &str) -> Result<RegionSet> {
    if map.regions.len() > RegionSet::MAX_REGIONS {
        bail!(Exit::no(format!(
            "that takes a cluster of up to {} regions",
            RegionSet::MAX_REGIONS
        )));
    }
    let named = |name: &str| {
        let unknown = || Exit::usage(format!("the cluster has no region named {name:?}"));
        Ok(map.region_named(name).ok_or_else(unknown)?)
    };
    match text {
        "all" => Ok(RegionSet::ALL),
        "none" => Ok(RegionSet::NONE),
        _ => text.split(',').map(named).collect(),
    }
}

#[derive(Serialize)]
struct PolicyRow {
    path: String,
    #[serde(flatten)]
    policy: ShownPolicy,
}

/// A policy in JSON.
#[derive(Serialize)]
pub struct ShownPolicy {
    regions: Option<Vec<String>>,
    expire_after_s: Option<u64>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    never_expires: bool,
}

#[derive(Serialize)]
struct Shown {
    #[serde(flatten)]
    policy: PolicyRow,
    next: Vec<NextFile>,
}

#[derive(Serialize)]
struct NextFile {
    path: String,
    /// At the least. An outage does not count.
    expires_in_s: u64,
}

/// The files that expire first, each with the earliest time at which it can.
#[derive(Default)]
struct Soonest(BTreeSet<(Time, Vec<u8>)>);

impl Extend<Option<(Time, Vec<u8>)>> for Soonest {
    fn extend<I: IntoIterator<Item = Option<(Time, Vec<u8>)>>>(&mut self, files: I) {
        for file in files.into_iter().flatten() {
            self.0.insert(file);
            if self.0.len() > NEXT_FILES {
                self.0.pop_last();
            }
        }
    }
}

impl PolicyRow {
    fn new(map: &ClusterMap, path: String, policy: policy::Policy) -> PolicyRow {
        PolicyRow { path, policy: ShownPolicy::new(map, policy) }
    }
}

impl ShownPolicy {
    pub fn new(map: &ClusterMap, policy: policy::Policy) -> ShownPolicy {
        ShownPolicy {
            regions: policy.regions.map(|it| names(map, it)),
            expire_after_s: policy.lifetime().map(|it| it.as_secs()),
            never_expires: policy.expiry == Some(Expiry::Never),
        }
    }
}

fn names(map: &ClusterMap, regions: RegionSet) -> Vec<String> {
    let ids = map.all_region_ids().filter(|&it| regions.contains(it));
    let ids = ids.filter(|&it| regions != RegionSet::ALL || map.region_state(it).takes_part());
    ids.map(|it| map.region_name(it).into()).collect()
}

fn regions_text(map: &ClusterMap, regions: RegionSet) -> String {
    match regions {
        RegionSet::ALL => "all".into(),
        RegionSet::NONE => "none".into(),
        _ => names(map, regions).join(","),
    }
}

fn expiry_text(expiry: Expiry) -> String {
    match expiry {
        Expiry::Never => "never".into(),
        Expiry::After(time) => time_text(time),
    }
}

/// In its two largest units.
fn time_text(time: Duration) -> String {
    let (mut left, mut parts) = (time.as_secs(), Vec::new());
    for (unit, seconds) in [("d", 86_400), ("h", 3600), ("m", 60), ("s", 1)] {
        parts.extend((left >= seconds).then(|| format!("{}{unit}", left / seconds)));
        left %= seconds;
    }
    parts.truncate(2);
    if parts.is_empty() { "0s".into() } else { parts.join(" ") }
}

impl Policy {
    pub async fn run(self, options: &Options) -> Result<()> {
        let named = |path: &Path| path.display().to_string();
        match self.action {
            Action::Set { path, regions, expire_after: expiry } => {
                let client = options.writer().await?;
                let regions = regions.map(|it| parse_regions(&client.map(), &it)).transpose()?;
                let set = PolicyChange::Set(policy::Policy { regions, expiry });
                change(&client, &path, set).await.with_context(|| named(&path))
            }
            Action::Remove { path } => {
                let client = options.writer().await?;
                change(&client, &path, PolicyChange::Remove).await.with_context(|| named(&path))
            }
            Action::List { json } => list(&options.reader().await?, json).await,
            Action::Show { path, json } => {
                show(&options.reader().await?, &path, json).await.with_context(|| named(&path))
            }
        }
    }
}

async fn change(client: &Client, path: &Path, change: PolicyChange) -> Result<()> {
    let time = Policies::of(client).change(path, change).await?;
    if let Err(error) = Policies::of(client).until_spread(time).await {
        eprintln!("It is changed, but may not have reached every directory below yet: {error}");
    }
    Ok(())
}

async fn list(client: &Client, json: bool) -> Result<()> {
    let (map, policies) = (client.map(), Policies::of(client).list().await?);
    let path = |names: &[Name]| {
        format!("/{}", Vec::from_iter(names.iter().map(Name::to_string)).join("/"))
    };
    if json {
        let rows =
            policies.iter().map(|(names, policy)| PolicyRow::new(&map, path(names), *policy));
        return output::json(&Vec::from_iter(rows));
    }
    let rows = policies.iter().map(|(names, policy)| {
        let regions = policy.regions.map(|it| regions_text(&map, it));
        [or_dash(regions), or_dash(policy.expiry.map(expiry_text)), path(names)]
    });
    output::table(["REGIONS", "EXPIRE AFTER", "PATH"], rows)
}

async fn show(client: &Client, path: &Path, json: bool) -> Result<()> {
    let (map, policies) = (client.map(), Policies::of(client));
    let (dirs, InForce { policy, .. }) = policies.in_force(path).await?;
    let mut next = Vec::new();
    if policy.lifetime().is_some() || has_expiry_below(client, &dirs).await? {
        match next_files(client, path).await {
            Err(no) if no.is(FsError::AccessDenied) => {
                eprintln!("What expires next is left out: {no}")
            }
            found => next = found?,
        }
    }
    if json {
        let policy = policy::Policy { regions: Some(policy.wanted()), ..policy };
        let policy = PolicyRow::new(&map, path.display().to_string(), policy);
        return output::json(&Shown { policy, next });
    }
    let settings = [
        format!("path          {}", path.display()),
        format!("regions       {}", regions_text(&map, policy.wanted())),
        format!("expire after  {}", expiry_text(policy.expiry.unwrap_or(Expiry::Never))),
    ];
    let next = next.iter().map(|it| {
        let time = time_text(Duration::from_secs(it.expires_in_s));
        format!("next          {} (in {time} at the earliest)", it.path)
    });
    output::lines(settings.into_iter().chain(next))
}

/// Whether a directory below the last of `dirs` has an expiry. If none has, the tree need not be walked.
async fn has_expiry_below(client: &Client, dirs: &[DirId]) -> Result<bool> {
    let (listed, depth) = (Policies::of(client).list().await?, dirs.len().saturating_sub(1));
    let expiring = listed.iter().filter(|(_, policy)| policy.lifetime().is_some());
    for names in BTreeSet::from_iter(expiring.filter_map(|(names, _)| names.get(..depth))) {
        let steps = names.iter().map(|name| [name.as_bytes(), b"/"].concat());
        let path = Vec::from_iter(b"/".iter().copied().chain(steps.flatten()));
        let found = client.directories_to(&path[..]).await;
        if found.is_ok_and(|ids| ids == dirs[1..]) {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn next_files(client: &Client, top: &Path) -> tidewater_client::Result<Vec<NextFile>> {
    let snapshot = client.snapshot().await?;
    let time = snapshot.lookup(top).await?.time;
    let expiry = |Governed { path, found, in_force, .. }| {
        let InForce { policy, since, .. } = in_force?;
        Some((since.max(found.value.ages_from()) + policy.lifetime()?, path))
    };
    let visit = Policies::of(&snapshot).visit((top, time), |_| true, |it| ready(Ok(expiry(it))));
    let Soonest(files) = visit.await?;
    let describe = |(expires, path): (Time, Vec<u8>)| {
        let path = if path.is_empty() { top.into() } else { top.join(OsStr::from_bytes(&path)) };
        let expires_in_s = expires.since(client.now()).as_secs();
        NextFile { path: path.display().to_string(), expires_in_s }
    };
    Ok(files.into_iter().map(describe).collect())
}
