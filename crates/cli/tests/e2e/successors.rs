//! A new file that takes the place of another lets in nobody whom that one shut out.

use tidewater_client::{Client, FsError, Result, User, umask};

use crate::harness::Cluster;

const USERS: u32 = 100;
const TEAM: u32 = 2000;

async fn make(root: &Client, path: &str, gid: u32, mode: u16) -> Result<()> {
    root.replace(path, "old").await?;
    root.chown(path, Some(1001), Some(gid)).await?;
    root.chmod(path, mode).await.map(drop)
}

/// Has a member of `groups` write onto a team's file in each way that makes a new one.
async fn check(root: &Client, groups: &[u32], gid: u32, mode: u16) -> Result<()> {
    let bob = root.as_user(User { uid: 1002, gid: USERS, groups: groups.into() });
    for way in ["unwritable", "link", "rewrite-of-removed", "append-to-removed"] {
        let path = &format!("/team/{way}");
        if way == "link" {
            make(root, "/team/target", TEAM, 0o640).await?;
            root.replace_with_symlink("target", path).await?;
        } else {
            make(root, path, TEAM, 0o640).await?;
        }
        let mut writer = match way {
            "append-to-removed" => bob.append_like_shell(path).await?,
            _ => bob.create_like_cp(path, None, true).await?,
        };
        writer.write("secret").await?;
        if way.ends_with("removed") {
            root.remove(path).await?;
        }
        writer.close().await?;
        let made = root.lstat(path).await?.access;
        assert_eq!((made.uid, made.gid, made.mode), (1002, gid, mode & !umask()), "{way}");
    }
    Ok(())
}

#[test]
fn a_teams_file_stays_with_the_team_or_is_closed() {
    let cluster = Cluster::up("--regions 1 --meta-nodes 1 --storage-nodes 0 --shards 4");
    let root = cluster.client("east");
    cluster.block_on(root.make_dir("/team", 0o777)).unwrap();
    cluster.block_on(check(&root, &[TEAM], TEAM, 0o640)).unwrap();
    cluster.block_on(check(&root, &[], USERS, 0o600)).unwrap();
}

#[test]
fn bytes_for_a_closed_file_stay_out_of_an_open_one_that_takes_its_name() {
    let cluster = Cluster::up("--regions 1 --meta-nodes 1 --storage-nodes 0 --shards 4");
    let root = cluster.client("east");
    let steps = async {
        make(&root, "/log", TEAM, 0o600).await?;
        let mut append = root.append_like_shell("/log").await?;
        let mut rewrite = root.create_like_cp("/log", None, true).await?;
        append.write("secret").await?;
        rewrite.write("secret").await?;
        make(&root, "/log", USERS, 0o666).await?;
        assert!(append.close().await.is_err_and(|it| it.is(FsError::AccessDenied)));
        rewrite.close().await?;
        root.stat("/log").await
    };
    assert_eq!(cluster.block_on(steps).unwrap().access.mode, 0o600);
}
