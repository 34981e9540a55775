//! Mounts stay attached while another region becomes the primary.

use super::{Machine, can_mount};

const THREE_REGIONS: &str = "--storage-nodes 3 --shards 4 --rtt 10";
const MOUNTS: [&str; 2] = ["a --region east", "b --region north"];

#[test]
fn locks_and_open_files_outlast_a_move_of_the_primary_and_no_write_fails() {
    if !can_mount() {
        return;
    }
    Machine::up(THREE_REGIONS, &MOUNTS).bash(
        r#"
        touch a/lock; mkdir b/in b/out
        exec 3<a/lock 4>>b/log; flock 3; echo before >&4
        publish() { n=0; until [ -e stop ]; do echo $((n += 1)) > $1/in/$1$n; mv $1/in/$1$n $1/out/; done; echo $n > count-$1; }
        publish a & first=$!
        publish b & second=$!
        for region in west east; do
          $TIDEWATER admin move-primary $region
          if flock -n b/lock true; then echo "the lock was lost"; exit 1; fi
          echo $region >&4
        done
        touch stop; wait $first; wait $second
        exec 3<&- 4>&-
        holds a/log 'before\nwest\neast'
        [ -z "$(ls a/in)" ]
        [ $(ls a/out | wc -l) = $(($(cat count-a) + $(cat count-b))) ]
        $TIDEWATER check
        "#,
    );
}

#[test]
fn a_mount_writes_again_after_a_promotion_and_so_does_one_of_the_lost_region_once_that_rejoins() {
    if !can_mount() {
        return;
    }
    Machine::up(THREE_REGIONS, &MOUNTS).bash(
        r#"
        mkdir b/d; echo kept > b/d/f
        $TIDEWATER dev cut tw east
        mv a/d a/given-up
        $TIDEWATER admin promote west --lost east --yes
        mv b/d/f b/d/g
        holds b/d/g kept
        fails "" timeout 3 $TIDEWATER admin rejoin east --export only-in-east --yes
        $TIDEWATER dev heal tw
        $TIDEWATER admin rejoin east --export only-in-east --yes
        echo again > a/d/h
        holds a/d/g kept
        absent a/given-up
        $TIDEWATER check
        "#,
    );
}
