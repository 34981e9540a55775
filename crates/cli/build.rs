//! Finds the commit for `--version`. A build without git can name it in `TIDEWATER_COMMIT`.

use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-env-changed=TIDEWATER_COMMIT");
    let commit = std::env::var("TIDEWATER_COMMIT").ok().or_else(checked_out_commit);
    println!("cargo::rustc-env=TIDEWATER_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}

fn checked_out_commit() -> Option<String> {
    let branch = git(&["symbolic-ref", "--quiet", "HEAD"]).unwrap_or("HEAD".into());
    // A branch that has been packed has no file, but its next commit shows in the log of HEAD.
    for name in ["HEAD", "logs/HEAD", &branch] {
        let path = git(&["rev-parse", "--git-path", name])?;
        if Path::new(&path).exists() {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    git(&["rev-parse", "--short=12", "HEAD"])
}

/// Names the repository, so that sources unpacked inside another do not get its commit.
fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").arg("--git-dir=../../.git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
