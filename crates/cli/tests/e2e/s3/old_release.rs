//! What a gateway of 0.2.0 has stored: keys whose records name no file, and digests with no stamp.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;
use tidewater_client::{ClusterFile, Excerpt, FileSecret, Onto, Time, User, XattrChange};
use tidewater_net::Signed;
use tidewater_s3::Keys;

use super::check_in;
use crate::harness::Cluster;

const SHAPE: &str = "--regions 1 --meta-nodes 1 --storage-nodes 6 --shards 4";

#[test]
fn a_revoked_key_stays_so_when_its_bytes_are_saved_again() {
    let (cluster, name) = (Cluster::up(SHAPE), "TW000000000000000001");
    let (client, path) = (cluster.client("east"), format!("/.s3/keys/{name}"));
    let file = ClusterFile::load(&cluster.local("tw/cluster.toml")).unwrap();
    let key = json!({"access_key": name, "secret_key": "s", "user": User::ROOT, "read_only": false, "created": 1});
    let signed = Signed::new(&file, key.to_string().as_bytes()).unwrap();
    let [certificate, signature] =
        [&signed.certificate[..], &signed.signature[..]].map(|it| BASE64_STANDARD.encode(it));
    let record =
        json!({"key": key.to_string(), "certificate": certificate, "signature": signature});
    let keys = Keys::new(&client, file);
    let save_unsalted = async |onto| {
        let secret = FileSecret { salt: None, ..client.new_secret() };
        let mut writer = client.writer_with(&path, onto, secret, Time::ZERO).await?;
        writer.write(record.to_string()).await?;
        writer.close().await
    };
    let steps = async {
        client.make_dir_all("/.s3/keys", 0o755).await?;
        save_unsalted(Onto::Nothing).await?;
        assert_eq!(keys.list().await?.len(), 1);
        keys.revoke(name).await?;
        save_unsalted(Onto::Replace).await?;
        keys.list().await
    };
    assert!(cluster.block_on(steps).unwrap().is_empty());
}

#[test]
fn links_and_copies_of_an_old_object_have_its_metadata_and_later_versions_do_not() {
    check_old_objects(Changed::BeforeTheUpgrade, false, false);
    check_old_objects(Changed::BeforeTheUpgrade, false, true);
}

#[test]
fn nor_does_a_version_that_was_copied_onto_it_before_the_upgrade() {
    check_old_objects(Changed::BeforeTheUpgrade, true, false);
}

#[test]
fn nor_does_one_that_is_copied_onto_an_object_of_several_parts() {
    check_old_objects(Changed::AfterTheUpgrade, true, true);
}

/// Release 0.2.0 left an object's digests as they were at any write.
#[derive(PartialEq)]
enum Changed {
    BeforeTheUpgrade,
    AfterTheUpgrade,
}

fn check_old_objects(changed: Changed, rewrites_by_a_copy: bool, has_parts: bool) {
    let cluster = Cluster::up(SHAPE);
    let client = cluster.client("east");
    check_in(&cluster, "old_objects.Before");
    let derive = async |size: usize| {
        for how in ["link", "copy", "rewritten", "appended"] {
            let (path, beside) = (format!("/old/{size}/{how}"), format!("/old/{size}/beside"));
            let mut xattrs = client.xattrs(&path).await?.value;
            let name = tidewater_protocol::DIGESTS_XATTR;
            let new: serde_json::Value =
                serde_json::from_slice(&xattrs.get(name.as_bytes()).unwrap()).unwrap();
            let parts = if has_parts && size > 10 { "-2" } else { "" };
            let etag = format!("{}{parts}", new["etag"].as_str().unwrap());
            let old = json!({"version": new["version"], "etag": etag}).to_string();
            let old = XattrChange { name: name.into(), value: Some(old.into()), expect: None };
            xattrs.apply(&old)?;
            client.change_xattr(&path, None, old.clone()).await?;
            match how {
                "link" => _ = client.link(&path, &beside).await?,
                "copy" => {
                    let mut writer = client.create(&beside).await?;
                    writer
                        .set_xattrs(xattrs)
                        .join(&[Excerpt::whole(client.lookup(&path).await?)])
                        .await?;
                    writer.close().await?;
                }
                "rewritten" if rewrites_by_a_copy => {
                    client.replace("/other", vec![1; size]).await?;
                    let mut writer = client.writer(&path, Onto::Overwrite).await?;
                    writer.join(&[Excerpt::whole(client.lookup("/other").await?)]).await?;
                    writer.close().await?;
                }
                _ => {
                    let onto = if how == "appended" { Onto::Append(None) } else { Onto::Overwrite };
                    let mut writer = client.writer(&path, onto).await?;
                    writer.write(vec![1; size]).await?;
                    writer.close().await?;
                }
            }
            if client.lookup(&beside).await.is_ok() {
                client.remove(&path).await?;
                client.rename(&beside, &path).await?;
            }
            if changed == Changed::BeforeTheUpgrade {
                let value = Some("7".into());
                let run = XattrChange { name: "user.s3.meta.run".into(), value, expect: None };
                client.change_xattr(&path, None, old).await?;
                client.change_xattr(&path, None, run).await?;
            }
        }
        tidewater_client::Result::<_>::Ok(())
    };
    [10, 5000].into_iter().for_each(|size| cluster.block_on(derive(size)).unwrap());
    check_in(&cluster, "old_objects.After");
}
