//! Access keys that 0.2.0 made, whose records name no file.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;
use tidewater_client::{ClusterFile, User};
use tidewater_net::Signed;
use tidewater_s3::Keys;

use super::ONE_REGION;
use crate::harness::Cluster;

#[test]
fn a_revoked_key_stays_so_when_its_bytes_are_saved_again() {
    let (cluster, name) = (Cluster::up(ONE_REGION), "TW000000000000000001");
    let (client, path) = (cluster.client("east"), format!("/.s3/keys/{name}"));
    let file = ClusterFile::load(&cluster.local("tw/cluster.toml")).unwrap();
    let key = json!({"access_key": name, "secret_key": "s", "user": User::ROOT, "read_only": false, "created": 1});
    let signed = Signed::new(&file, key.to_string().as_bytes()).unwrap();
    let [certificate, signature] =
        [&signed.certificate[..], &signed.signature[..]].map(|it| BASE64_STANDARD.encode(it));
    let record =
        json!({"key": key.to_string(), "certificate": certificate, "signature": signature});
    let keys = Keys::new(&client, file);
    let steps = async {
        client.make_dir_all("/.s3/keys", 0o755).await?;
        client.put(&path, record.to_string()).await?;
        assert_eq!(keys.list().await?.len(), 1);
        keys.revoke(name).await?;
        client.replace(&path, record.to_string()).await?;
        keys.list().await
    };
    assert!(cluster.block_on(steps).unwrap().is_empty());
}
