//! The directories in which all gateways keep what they share.

use tidewater_client::{Change, Client, FsError, Result};

/// The metadata servers know it as [`S3_HOME`](tidewater_protocol::policy::S3_HOME), and expire nothing below it.
const HOME: &str = "/.s3";
pub const KEYS: &str = "/.s3/keys";
pub const UPLOADS: &str = "/.s3/uploads";

/// Everybody can add a key, and remove only their own.
const MODES: [(&str, u16); 3] = [(HOME, 0o755), (KEYS, 0o1777), (UPLOADS, 0o700)];

/// A view that follows no symbolic link, wherever on a path it is.
pub fn without_links(client: &Client) -> Client {
    client.without_links_in_last(usize::MAX)
}

/// Makes those that are missing. A user may have been first to make them, so root takes them over, and removes a file in their place.
/// If all is
/// in order this only reads, so a gateway can start in a region that is cut off.
pub async fn prepare(client: &Client) -> Result<()> {
    let client = &without_links(client);
    for (path, mode) in MODES {
        let stat = match client.stat(format!("{path}/")).await {
            Ok(stat) => stat,
            Err(error) => {
                if error.is(FsError::NotDirectory) && client.user().is_root() {
                    // Another gateway may be quicker. If the file stays, the next step says so.
                    _ = client.remove(path).await;
                }
                client.stat(client.make_dir_all(path, mode).await?.value).await?
            }
        };
        if client.user().is_root() && (stat.access.uid, stat.access.mode) != (0, mode) {
            let change =
                Change { mode: Some(mode), uid: Some(0), gid: Some(0), ..Change::default() };
            client.change(path, change).await?;
            // Whoever owned a directory in it could swap the parts of another user's upload.
            if path == UPLOADS && stat.access.uid != 0 {
                for (name, _) in client.list(path).await?.entries {
                    client.remove_all([path.as_bytes(), b"/", name.as_bytes()].concat()).await?;
                }
            }
        }
    }
    Ok(())
}
