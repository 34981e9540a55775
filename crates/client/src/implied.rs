//! The directories that an S3 key has implied. The gateway removes one with its last object, whoever else is writing a
//! file there, so a writer makes it again.

use tidewater_protocol::permissions::of_new_dir;
use tidewater_protocol::{Access, FsError, XattrChange, Xattrs};

use crate::error::IsNo;
use crate::path::Path;
use crate::{AsPath, Client, Error, History, Result};

/// The extended attribute in which the gateway says why a directory is there.
pub const MARK: &str = "user.s3.directory";

/// How often the directories above a file are made, while deletes of its neighbours keep pruning them. A guess.
pub const MAX_TRIES: usize = 8;

/// The mark of an implied directory with these permissions.
pub fn mark(Access { mode, uid, gid }: Access) -> String {
    format!("implied {mode:o} {uid}:{gid}")
}

/// Whether a directory is implied, and has been given no other permissions or attributes since.
pub fn is_only_implied(xattrs: &Xattrs, access: Access) -> bool {
    xattrs.get(MARK.as_bytes()).is_some_and(|it| it == mark(access)) && xattrs.names().count() == 1
}

/// Makes an implied directory, unless the name is taken or its parent has gone.
pub async fn make_dir(client: &Client, path: impl AsPath, mode: u16) -> Result<()> {
    let parsed = Path::new(&path)?;
    let above = [parsed.prefix(parsed.before(parsed.end())), b"."].concat();
    let making = async {
        let parent = client.stat((parsed.base, &above[..])).await?.access;
        let value = Some(mark(of_new_dir(parent, client.user(), mode)).into());
        client
            .make_dir_with(
                &path,
                mode,
                XattrChange { name: MARK.into(), value, expect: Some(false) },
            )
            .await
    };
    match making.await {
        Err(Error::FsError(FsError::Exists | FsError::NotFound, _)) => Ok(()),
        made => made,
    }
}

/// Makes the missing directories above `path` again, with the modes that they had. It says [`FsError::NotFound`] unless
/// all of them were only implied.
pub async fn remake_parents(client: &Client, path: impl AsPath) -> Result<()> {
    let (path, mut missing) = (Path::new(path)?, Vec::new());
    for component in path.components(0..path.last().start) {
        let dir = (path.base, path.prefix(component.end - 1));
        if client.lookup(dir).await.is_no(FsError::NotFound) {
            let last = History::of(client, dir).await?.last_directory().await?;
            let then = client.at(last.time);
            let access = then.stat(last.value).await?.access;
            if !is_only_implied(&then.xattrs(last.value).await?.value, access) {
                return Err(FsError::NotFound.into());
            }
            missing.push((dir, access.mode));
        }
    }
    for (dir, mode) in missing {
        make_dir(client, dir, mode).await?;
    }
    Ok(())
}
