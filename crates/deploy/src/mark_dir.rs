//! Keeping a node's high-water mark away from its data. The mark shows that the data disk is old only if
//! whatever rolls that disk back leaves the mark alone.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use tidewater_net::ConfigError;

use crate::Hosts;

impl Hosts {
    /// Refuses a metadata node without a `mark_dir`. After a reboot it would take a restored data disk for the current one.
    pub fn require_mark_dirs(&self) -> Result<(), ConfigError> {
        let mut nodes = self.regions.iter().flat_map(|region| &region.nodes);
        let Some(bare) = nodes.find(|it| it.data_dir.is_some() && it.mark_dir.is_none()) else {
            return Ok(());
        };
        let problem = format!(
            "{} has none, and could not tell after a reboot that its disk is old; name a directory on another device than `data_dir`",
            bare.name
        );
        Err(ConfigError::key("mark_dir", problem))
    }
}

/// Checks what can be told from any machine.
pub fn check_paths(
    node: &str,
    data_dir: Option<&Path>,
    mark_dir: Option<&Path>,
) -> Result<(), ConfigError> {
    let problem = match (data_dir, mark_dir) {
        (None, Some(_)) => format!("{node} is no metadata node, and so has none; remove it"),
        (Some(data), Some(mark)) if mark.starts_with(data) => {
            format!("{node} has it within `data_dir`; name a directory on another device")
        }
        _ => return Ok(()),
    };
    Err(ConfigError::key("mark_dir", problem))
}

/// Checks the directories on the node's own machine. They need not exist yet.
pub fn check_devices(data_dir: &Path, mark_dir: &Path) -> Result<(), ConfigError> {
    let device = |path: &Path| {
        let path = std::path::absolute(path).ok()?;
        path.ancestors().find_map(|it| Some(it.metadata().ok()?.dev()))
    };
    if device(data_dir) != device(mark_dir) {
        return Ok(());
    }
    let problem = format!(
        "{} is on the same device as `data_dir`, so both would be rolled back together; name a directory on another",
        mark_dir.display()
    );
    Err(ConfigError::key("mark_dir", problem))
}
