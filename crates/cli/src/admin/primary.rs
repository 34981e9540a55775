//! `admin move-primary`, `promote` and `go-alone`. The crate `promotion` does the work.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::{join_all, select_ok};
use tidewater_client::Client;
use tidewater_net::{Env, Peers};
use tidewater_promotion::{Operator, Promotion, Refusal};
use tidewater_protocol::node::Hello;
use tidewater_protocol::transition::{self, EpochRecord};
use tidewater_protocol::{Call, DateOffset};
use tokio::time::{Instant, sleep};

use super::{CALL_TIMEOUT, Cluster, POLL_PERIOD, region_named, update_files};
use crate::exit::Exit;
use crate::options::Options;
use crate::output;
use crate::times::rfc3339;

/// For how long a promotion that is not possible may yet become so. Nodes notice a lost primary in under a second.
const FORESIGHT_TIMEOUT: Duration = Duration::from_secs(10);

/// Make another region the primary, losing nothing
///
/// Calls wait while all metadata nodes restart, and locks are kept. If this is interrupted, writes may wait until it is
/// run again. To stay with the present primary then, name that.
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater admin move-primary west")]
pub struct MovePrimary {
    /// The new primary
    #[arg(value_name = "REGION")]
    name: String,
}

impl MovePrimary {
    pub async fn run(self, options: &Options) -> Result<()> {
        let (mut operator, _) = operator_in(options, &self.name).await?;
        operator.move_primary(region_named(operator.map(), &self.name)?).await.map_err(exit)?;
        output::lines([format!("{} is the primary.", self.name)])
    }
}

/// Make another region the primary, when the primary is gone for good
///
/// All that a surviving region has shown or acknowledged is kept. What only the lost regions have is given up.
/// Without --yes, this only says from when that is. If it is interrupted, run it again.
///
/// The old primary must have stopped first. If most regions survive, this waits until its lease has run out, up to 33
/// seconds after they last heard from it. Otherwise all metadata nodes of each other region must answer, or be switched off.
#[derive(Clone, clap::Args)]
#[command(
    after_help = "Example:\n  tidewater admin promote west --lost east --switched-off east --yes"
)]
pub struct Promote {
    /// The new primary
    #[arg(value_name = "REGION")]
    name: String,
    /// The primary, and once more for each other region that is gone. Never name one in which somebody else may promote
    #[arg(long, value_name = "REGION", required = true)]
    lost: Vec<String>,
    /// Your word that this region's metadata nodes are off, and stay off until they can reach the survivors. If one runs on, the writes that it confirms are lost
    #[arg(long, value_name = "REGION")]
    switched_off: Vec<String>,
    /// Do it
    #[arg(long)]
    yes: bool,
    /// Go on even if the survivors have no consistent tree with all that they showed. Run `check` afterwards
    #[arg(long)]
    accept_damage: bool,
}

impl Promote {
    pub async fn run(self, options: &Options) -> Result<()> {
        let (mut operator, offset) = operator_in(options, &self.name).await?;
        let named = |name: &String| region_named(operator.map(), name);
        let all_named = |names: &[String]| names.iter().map(named).collect::<Result<_, _>>();
        let promotion = Promotion {
            region: named(&self.name)?,
            lost: all_named(&self.lost)?,
            switched_off: all_named(&self.switched_off)?,
            accepts_damage: self.accept_damage,
        };
        let before = operator.map().clone();
        let timeout = FORESIGHT_TIMEOUT.min(options.timeout);
        let foreseen = operator.foresee(&promotion, timeout).await.map_err(Exit::no)?;
        if let Some(EpochRecord { endings, map }) = foreseen
            && let Some(ending) = endings.last()
        {
            let (lost, date) = (self.lost.join(" or "), rfc3339(offset.date_of(ending.time)));
            output::lines([
                format!(
                    "The tree is kept as it was at {date}, with all that any surviving region has shown."
                ),
                format!("Later writes, which only clients in {lost} can have seen, will be lost."),
                format!(
                    "So will the bytes of listed files that have not been copied out of {lost}."
                ),
            ])?;
            let stays =
                map.region_ids().filter(|&it| map.region_state(it) != before.region_state(it));
            output::lines(
                stays.map(|it| format!("The retirement of {} is called off.", map.region_name(it))),
            )?;
        }
        if !self.yes {
            bail!(Exit::no("nothing was changed; add --yes to go on"));
        }
        operator.promote(&promotion).await.map_err(exit)?;
        update_files(options, operator.map())?;
        output::lines([format!(
            "{} is the primary. `tidewater admin lost-files` lists the files that cannot be read.",
            self.name
        )])
    }
}

/// Let the primary take writes while no other region is in its reach
///
/// With three regions or more, a primary that is cut off stops after 30 seconds, since another may be promoted. So does
/// a primary of two regions that has restarted in a cut. This is
/// your word that none will be. If one is, the writes of this one are lost. It holds until another region is back.
#[derive(Clone, clap::Args)]
#[command(after_help = "Example:\n  tidewater --region east admin go-alone")]
pub struct GoAlone {}

impl GoAlone {
    pub async fn run(self, Cluster { client, .. }: &Cluster<'_>) -> Result<()> {
        let map = client.map();
        let name = map.region_name(map.primary);
        if client.status().await?.nodes.values().any(|it| it.is_fenced) {
            bail!(Exit::no(
                "a change of the primary has begun, and may have been decided; run `admin promote` or `move-primary` again"
            ));
        }
        // Nothing takes the word back, and a node of 0.3.0 hands it to its neighbours. So none is told before all are counted.
        if !most_of_each_set_answer(client, &Hello { map_version: map.version }).await {
            bail!(Exit::no(format!(
                "too few metadata nodes of {name} answer; see `tidewater status`"
            )));
        } else if !most_of_each_set_answer(client, &transition::GoAlone).await {
            bail!(Exit::unknown(format!(
                "too few metadata nodes of {name} have agreed, but some may have. Promote no other region, and run this again"
            )));
        }
        output::lines([format!(
            "{name} takes writes alone. Promote no other region until one is back in touch with it."
        )])
    }
}

/// Makes `call` to every metadata node of the primary.
async fn most_of_each_set_answer(client: &Client, call: &impl Call) -> bool {
    let map = client.map();
    let ask =
        |&id| client.peers().node(id, &map.nodes[&id].address).call_within(CALL_TIMEOUT, call);
    let answers = map.sets(map.primary).iter().map(|set| join_all(set.iter().map(ask)));
    join_all(answers).await.iter().all(|set| set.iter().flatten().count() > set.len() / 2)
}

fn exit(refusal: Refusal) -> Exit {
    match refusal {
        Refusal::Invalid(_)
        | Refusal::PrimaryIsAlive(_)
        | Refusal::WouldDamage(_)
        | Refusal::MayRunOn(_) => Exit::no(refusal),
        _ => Exit::no(format!("{refusal}. Mend that, and run this again")),
    }
}

/// Starts from the map of any node of `region`. Unlike a client, this needs no region to serve.
async fn operator_in(options: &Options, region: &str) -> Result<(Operator, DateOffset)> {
    let file = options.cluster_file()?;
    let (env, hello) = (Env::real(&file)?, Hello { map_version: 0 });
    let (peers, addresses) = (Peers::new(env.clone()), &file.region(Some(region))?.metadata);
    if addresses.is_empty() {
        bail!(Exit::usage(format!("the cluster file has no address in {region}")));
    }
    let deadline = Instant::now() + options.timeout;
    // All nodes restart together in a change of the primary, which an earlier run may have begun.
    let greet = async |address: &String| loop {
        let left = deadline.saturating_duration_since(Instant::now());
        match peers.metadata_at(address).call_within(left, &hello).await {
            Err(failure) if failure.is_transient() && left > 2 * POLL_PERIOD => {
                sleep(POLL_PERIOD / 5).await
            }
            answer => return answer,
        }
    };
    let silent = |error| Exit::no(format!("no metadata node of {region} answers: {error}"));
    let (welcome, _) =
        select_ok(addresses.iter().map(|it| Box::pin(greet(it)))).await.map_err(silent)?;
    let map = welcome.map.context("the node sent no map")?;
    Ok((Operator::new(env, map, options.timeout), welcome.clock.offset))
}
