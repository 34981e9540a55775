//! Listing a subtree through its symbolic links, at one instant.

use std::collections::HashMap;

use tidewater_client::{
    Client, DirId, Error, FileStat, FsError, Id, Kind, Listed, ListedInode, Result, Stat,
};

/// Something in a subtree.
pub struct Found {
    /// Its path from the top.
    pub path: Vec<u8>,
    /// What it is, or for a link what that leads to, if anything.
    pub listed: Listed,
    pub is_link: bool,
}

/// Lists `levels` levels below `top`. With `follow` it enters links to directories, except those
/// that lead to a directory on their own path: all that is there is listed anyway.
pub async fn list(client: &Client, top: &[u8], levels: usize, follow: bool) -> Result<Vec<Found>> {
    let snapshot = client.snapshot().await?;
    let Id::Directory(top_id) = snapshot.stat(top).await?.id else {
        return Err(FsError::NotDirectory.into());
    };
    let whole = |below: &[u8]| [top, b"/", below].concat();
    let mut dirs: HashMap<Vec<u8>, DirId> = HashMap::from([(Vec::new(), top_id)]);
    let (mut all, mut unlisted) = (Vec::new(), vec![Vec::new()]);
    while let Some(prefix) = unlisted.pop() {
        let tree = snapshot.list_levels(whole(&prefix), levels - depth(&prefix)).await?;
        for entry in tree.value {
            let path = [&prefix, &entry.path[..]].concat();
            let is_link = matches!(entry.listed, Listed::File(file) if file.kind == Kind::Symlink);
            let would_enter = follow && depth(&path) + 1 < levels;
            let target = match is_link {
                true => match target(&snapshot, whole(&path)).await {
                    // As with a closed directory, only what lies below is missed.
                    Err(error) if error.is(FsError::AccessDenied) && !would_enter => None,
                    target => target?,
                },
                false => None,
            };
            let listed = target.unwrap_or(entry.listed);
            if let Listed::Directory(dir) = listed {
                let inside = [&path, &b"/"[..]].concat();
                let is_circle = || (0..path.len()).any(|end| dirs.get(&path[..end]) == Some(&dir));
                if is_link && would_enter && !is_circle() {
                    unlisted.push(inside.clone());
                }
                dirs.insert(inside, dir);
            }
            all.push(Found { path, listed, is_link });
        }
    }
    Ok(all)
}

fn depth(prefix: &[u8]) -> usize {
    prefix.iter().filter(|&&byte| byte == b'/').count()
}

async fn target(snapshot: &Client, link: Vec<u8>) -> Result<Option<Listed>> {
    let stat = match snapshot.stat(link).await {
        Err(Error::FsError(
            FsError::NotFound | FsError::NotDirectory | FsError::SymlinkLoop,
            _,
        )) => return Ok(None),
        stat => stat?,
    };
    let Stat { id, inherited, is_linked, kind, size, access, times, ctime, .. } = stat;
    let inherited = inherited.map(|number| ListedInode::new(number, is_linked));
    Ok(Some(match id {
        Id::Directory(dir) => Listed::Directory(dir),
        Id::File(id) => Listed::File(FileStat { id, inherited, kind, size, access, times, ctime }),
    }))
}
