//! What is taken over from a damaged store: every group whose checkpoint and state can be read whole.
//!
//! Any other group is left with nothing, as if the store had been emptied, and pulls a snapshot.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidewater_kv::{Salvage, Trouble, successor};
use tidewater_protocol::GroupId;

use crate::SERVER_KEY;
use crate::layout::{CHECKPOINT_KEYS, Checkpoint, checkpoint_key, group_in, state_keys};

/// `logged` are the groups that the log knows. Damage to an old checkpoint can end a scan of them all,
/// while each newest one can still be found by its key.
pub fn sound_groups(store: &Salvage, logged: &[GroupId]) -> Result<(), Trouble> {
    let mut groups: BTreeSet<_> = logged.iter().copied().collect();
    groups.extend(store.keys(CHECKPOINT_KEYS).iter().filter_map(|key| group_in(key)));
    for group in groups {
        let Some(stored) = store.get(&checkpoint_key(group))? else { continue };
        let Ok(Checkpoint { generation, .. }) = Checkpoint::decode(&stored) else { continue };
        match store.copy(state_keys(group, generation))? {
            true => store.put(checkpoint_key(group), stored)?,
            false => tracing::error!(%group, "its state is damaged, and must come from a peer"),
        }
    }
    store.copy(Bytes::from_static(SERVER_KEY)..successor(SERVER_KEY).into()).map(drop)
}
