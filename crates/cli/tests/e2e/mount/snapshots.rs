//! Snapshots on a mount.

use super::{Machine, ONE_REGION};

#[test]
fn a_mount_of_the_whole_tree_serves_snapshots_and_changes_none() {
    let machine = Machine::up(ONE_REGION, &["a", "b --cache 1s"]);
    machine.bash(
        r#"
        mkdir -p env/many; (cd env/many; touch $(seq 1200))
        echo one > env/f; cp /bin/echo env/program; ln -s f env/link; head -c 3000000 /dev/urandom > env/long
        $TIDEWATER put -r env /env; $TIDEWATER snapshot create /env s; $TIDEWATER snapshot create /env gone
        echo two > a/env/f; ln -s .snapshots/s a/link
        for m in a b; do
          [ "$(ls -A $m | xargs)" = 'env link' ]
          [ "$(ls -A $m/.snapshots | xargs)" = 'gone s' ]
          diff -r --no-dereference env $m/.snapshots/s
          holds $m/link/f one; holds $m/.snapshots/gone/f one; absent $m/.snapshots/new
          [ "$($m/link/program ran)" = ran ]
          flock -s $m/link/f true
          fails 'not permitted' flock $m/link/f true
          for write in touch rm 'chmod 0' 'truncate -s 0' "mv $m/env/f" "mv -t $m"; do fails 'not permitted' $write $m/link/f; done
          for write in touch mkdir; do fails 'not permitted' $write $m/link/new; fails 'not permitted' $write $m/.snapshots/new; done
          fails 'not permitted' rmdir $m/.snapshots
          fails 'exists' mkdir $m/.snapshots
        done
        $TIDEWATER snapshot create /env new; $TIDEWATER snapshot delete gone
        for m in a b; do
          holds $m/.snapshots/new/f two
          [ "$(ls -A $m/.snapshots | xargs)" = 'new s' ]
          while [ -e $m/.snapshots/gone ]; do sleep 0.1; done
        done
        "#,
    );
    let pid = machine.mounts[0].process.id();
    machine.python(&format!(
        r#"
        fd = os.open("a/.snapshots/s", os.O_RDONLY)
        def look() -> None:
            assert os.stat("many/7", dir_fd=fd).st_size == 0 and os.stat("link", dir_fd=fd).st_size == 4
            with raises(errno.ENOENT):
                os.stat("many/none", dir_fd=fd)
        look(), os.kill({pid}, signal.SIGKILL)
        eventually(lambda: subprocess.run(["stat", "-f", "a"], capture_output=True).returncode)
        look()
        "#
    ));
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
        mkdir -p a/home/closed/env; mkdir -m 744 a/home/unsearchable; touch a/home/unsearchable/f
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
        for file in {,a/.snapshots/}{home/private,home/closed/env/f,env/f}; do
          [ "$(as 1001 cat $file)" = secret ]
          fails 'Permission denied' as 1002 cat $file
        done
        [ "$(as 1002 cat home/open)" = secret ]
        [ "$(as 1002 cat a/.snapshots/home/open)" = secret ]
        [ "$(as 1002 ls a/.snapshots)" = home ]
        for path in home/closed/env/f home/closed/env env/f; do fails 'Permission denied' as 1002 stat a/.snapshots/$path; done
        as 1001 ls a/.snapshots/home/closed
        fails 'Permission denied' as 1002 ls a/.snapshots/home/closed
        for dir in {,a/.snapshots/}home/unsearchable; do
          [ "$(as 1001 ls $dir)" = f ]
          fails 'cannot open directory' as 1002 ls $dir
        done
        holds bobs/open secret
        fails 'Permission denied' cat bobs/private
        fails 'Permission denied' ls bobs/closed
        "#,
    );
}

#[test]
fn a_mounted_snapshot_lets_in_just_those_who_passed_every_directory_above_its_source() {
    let mut machine = Machine::up(ONE_REGION, &["a"]);
    machine.bash(
        r#"
        mkdir -p a/team/hers/sub; echo secret > a/team/hers/sub/f
        chown 0:500 a/team; chown -R 1001:600 a/team/hers; chmod 750 a/team a/team/hers
        "#,
    );
    machine.cluster.ok("snapshot create /team/hers s");
    machine.mount("s --snapshot s");
    machine.bash(
        r#"
        as() { setpriv --reuid $1 --regid $1 --groups $2 "${@:3}"; }
        for admitted in '1001 500' '1002 500,600'; do
          for stopped in '1001 600' '1002 600' '1002 500'; do
            [ "$(as $admitted ls s)" = sub ]
            [ "$(as $admitted cat s/sub/f)" = secret ]
            fails 'No such file' as $admitted stat s/absent
            for command in 'cat s/sub/f' 'ls s' 'stat s/sub' 'stat s/absent' 'env -C s true'; do
              fails 'Permission denied' as $stopped $command
            done
            as $admitted test -r s -a -x s
            as $stopped test ! -r s -a ! -x s
          done
        done
        "#,
    );
}
