//! Cluster files, and the authority that writes them.

use super::*;

/// Loads a good file after replacing some of its text.
fn load_with(from: &str, to: &str) -> Result<ClusterFile, String> {
    let file = issue(&Authority::generate(ClusterId(7)).unwrap(), &Role::Admin);
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.toml");
    std::fs::write(&path, toml::to_string(&file).unwrap().replacen(from, to, 1)).unwrap();
    ClusterFile::load(&path).map_err(|error| error.to_string())
}

#[test]
fn a_file_comes_back_as_it_was_written() {
    let file = load_with("", "").unwrap();
    assert_eq!((file.id, file.role().unwrap()), (ClusterId(7), Role::Admin));
    assert_eq!(file.region(None).unwrap().name, "east");
    assert!(file.region(Some("mars")).unwrap_err().to_string().contains("`mars` among [\"east\"]"));
}

#[test]
fn an_error_names_the_file_and_the_bad_key() {
    for (from, to, expected) in [
        ("0000000000000007", "seven", "id = \"seven\""),
        ("0000000000000007", "8", "`credential`: it was not issued for cluster"),
        ("regions", "regoins", "unknown field `regoins`"),
        ("localhost:1", "localhost", "`metadata`: `localhost` is not of the form host:port"),
        ("BEGIN CERTIFICATE", "", "`authority`"),
        ("BEGIN PRIVATE KEY", "", "`credential`"),
    ] {
        let error = load_with(from, to).err().unwrap();
        assert!(error.contains("cluster.toml") && error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn an_authority_is_taken_up_again_only_with_its_own_key() {
    let fixture = Fixture::new();
    let admin = fixture.file(&Role::Admin);
    let again = Authority::with_key(&admin, &fixture.authority.key()).unwrap();
    echo(&fixture.peer_with(&issue(&again, &Role::Host))).await.unwrap();

    let other = Authority::generate(admin.id).unwrap();
    assert!(Authority::with_key(&admin, &other.key()).is_err());
}
