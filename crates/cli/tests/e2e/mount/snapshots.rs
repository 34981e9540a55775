//! Snapshots on a mount.

use super::{Machine, ONE_REGION};

#[test]
fn a_mount_of_the_live_tree_says_that_it_does_not_serve_snapshots() {
    let machine = Machine::up(ONE_REGION, &["a"]);
    machine.bash("mkdir a/env; echo one > a/env/f; ln -s .snapshots/s a/link");
    machine.cluster.ok("snapshot create /env s");
    machine.bash(
        r#"
        [ "$(ls -A a | xargs)" = 'env link' ]
        fails 'not supported' ls a/.snapshots
        fails 'not supported' cat a/.snapshots/s/f
        fails 'not supported' cat a/link/f
        fails 'not supported' mkdir a/.snapshots
        fails 'not supported' touch a/.snapshots/s/new
        fails 'not supported' mv a/env a/.snapshots
        "#,
    );
}
