//! Whether what a client has read is still true.

use tidewater_kv::{KvError, State};
use tidewater_protocol::write::DirCondition;

use super::policies::Policies;
use super::{dirs, history, usage};

/// It is false too if the history no longer tells.
pub fn holds(
    state: &dyn State,
    policies: &Policies,
    condition: &DirCondition,
) -> Result<bool, KvError> {
    Ok(match condition {
        DirCondition::Vacant(dir, name, since) => {
            // A change of any name moves the directory's time, so most saves are spared a search of the history.
            let is_idle =
                dirs::get(state, *dir)?.is_some_and(|it| it.version.value.changed <= *since);
            let first_ended = || {
                history::versions(state, *dir, Some(name), Some((name.clone(), *since)))
                    .next()
                    .transpose()
            };
            dirs::entry(state, *dir, name)?.is_none()
                && (is_idle || (history::begins(state)? <= *since && first_ended()?.is_none()))
        }
        DirCondition::Untouched(dir, since) => {
            dirs::get(state, *dir)?.is_some_and(|it| it.version.time <= *since)
        }
        DirCondition::NoQuota(dir) => {
            !usage::account(state, *dir)?.quotas.contains(dir)
                && policies.of(state, *dir)?.is_none_or(|it| it.own == Default::default())
        }
    })
}
