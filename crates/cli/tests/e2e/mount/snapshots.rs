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

#[test]
fn a_mounted_snapshot_shows_its_source_and_needs_no_process_once_it_is_warm() {
    let mut machine = Machine::up(ONE_REGION, &["a"]);
    machine.bash(
        r#"
        mkdir -p env/many env/lib/empty
        (cd env/many; touch $(seq 2500))
        head -c 9000000 /dev/urandom > env/lib/long
        cp /bin/echo env/program
        ln -s lib/long env/link
        "#,
    );
    machine.cluster.ok("put -r env /env");
    machine.bash("echo one > a/env/log; echo two >> a/env/log; cp a/env/log env/");
    machine.python("\n os.setxattr('a/env/log', 'user.k', b'v')");
    machine.cluster.ok("snapshot create /env s");
    machine.bash("echo three >> a/env/log");
    machine.cluster.ok("rm -r /env");
    machine.cluster.fails("mount --snapshot missing .", 1, "no such file");
    machine.mount("s --snapshot s");
    machine
        .python("\n assert [os.getxattr('s/log', it) for it in os.listxattr('s/log')] == [b'v']");
    let pid = machine.mounts[1].process.id();
    machine.bash(&format!(
        r#"
        look() {{ diff -r --no-dereference env s && [ "$(s/program ran)" = ran ] && absent s/lib/missing; }}
        look
        flock s/log true
        fails 'Read-only' touch s/new
        fails 'Read-only' rm s/log
        look
        kill -KILL {pid}
        while stat -f s > /dev/null 2>&1; do sleep 0.01; done
        look
        "#
    ));
    machine.mount("s --snapshot s");
    machine.bash("cmp env/lib/long s/link");
}

#[test]
fn a_mounted_snapshot_lets_nobody_past_a_closed_directory_in_it_or_above_it() {
    let mut machine = Machine::up(ONE_REGION, &["a"]);
    machine.bash(
        r#"
        mkdir -p a/home/closed/env
        for file in open private closed/env/f; do echo secret > a/home/$file; done
        chown -R 1001:1001 a/home; chmod 600 a/home/private; chmod 700 a/home/closed
        "#,
    );
    for (source, name) in [("/home", "home"), ("/home/closed/env", "env")] {
        machine.cluster.ok(&format!("snapshot create {source} {name}"));
        machine.mount(&format!("{name} --snapshot {name}"));
    }
    machine.cluster.ok("issue tw user:1002:1002 bob.toml");
    machine.mount("bobs --snapshot home --cluster bob.toml");
    machine.cluster.fails("mount --snapshot env --cluster bob.toml .", 1, "permission denied");
    machine.bash(
        r#"
        as() { setpriv --reuid $1 --regid $1 --clear-groups "${@:2}"; }
        for file in home/private home/closed/env/f env/f; do
          [ "$(as 1001 cat $file)" = secret ]
          fails 'Permission denied' as 1002 cat $file
        done
        [ "$(as 1002 cat home/open)" = secret ]
        holds bobs/open secret
        fails 'Permission denied' cat bobs/private
        fails 'Permission denied' ls bobs/closed
        "#,
    );
}
