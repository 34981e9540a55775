# Programs that make hard links.
use_own_tools
export DO_NOT_TRACK=1 AWS_EC2_METADATA_DISABLED=true

# Each file with how many names it has, and the first of those.
links() {
  find "$@" ! -type d -printf '%p %n %i\n' | sort | awk '!($3 in first) { first[$3] = $1 } { print $1, $2, first[$3] }'
}

a_tree_with_links() {
  rm -rf tree; mkdir -p tree/below
  seq 3 > tree/short; seq 100000 > tree/long; seq $ROUND > tree/changing; ln -s long tree/symbolic
  ln tree/short tree/below/short; ln tree/long tree/below/long; ln tree/long tree/third
  touch -d 2001-01-01 tree/short tree/long
}

case_delta_lake() {
  python3 - <<'END'
import deltalake, os, pyarrow, pyarrow.parquet
for number, top in enumerate([".", os.environ["OTHER"], "."]):
    deltalake.write_deltalake(f"{top}/table", pyarrow.table({"x": [number]}), mode="append")
table = deltalake.DeltaTable("table")
print(table.version(), sum(pyarrow.parquet.read_metadata(it).num_rows for it in table.file_uris()))
END
}
look_delta_lake() { links table/_delta_log; }

case_object_store() {
  python3 - <<'END'
import obstore, obstore.store, os
store = obstore.store.LocalStore(os.environ["ROUND"], mkdir=True)
obstore.put(store, "a", b"1" * 5000), obstore.put(store, "b", b"2", mode="create")
try:
    obstore.put(store, "b", b"3", mode="create")
except obstore.exceptions.AlreadyExistsError:
    print("b exists")
obstore.copy(store, "a", "below/c"), obstore.rename(store, "a", "d", overwrite=False), obstore.put(store, "d", b"4")
END
}

case_nested_zarr() {
  python3 - <<'END'
import os, zarr
zarr.open_group("g.zarr", mode="w").create_array("day/price", shape=(10,), dtype="f8")[:] = int(os.environ["ROUND"])
print(zarr.open_group(os.environ["OTHER"] + "/g.zarr", mode="r")["day/price"][:].sum())
END
}

case_tar_and_cp() {
  a_tree_with_links
  tar cf tree.tar --sort=name -C "$OTHER" tree; tar tvf tree.tar | grep -o '[^ ]* link to .*'
  mkdir -p unpacked; tar xf tree.tar -C unpacked; rm tree.tar
  cp -al tree linked-$ROUND; cp -a tree copied-$ROUND
}
look_tar_and_cp() { describe; links .; }

case_rsync_backups() {
  a_tree_with_links; mkdir -p backup-0
  rsync -aH --link-dest=../backup-$((ROUND - 1)) --exclude symbolic tree/ backup-$ROUND
}
look_rsync_backups() { describe; links .; }

case_local_git_clone() {
  git() { command git -c user.name=A -c user.email=a@example.com -c init.defaultBranch=main "$@"; }
  git init -q origin; seq $((ROUND * 10000)) > origin/numbers; git -C origin add .; git -C origin commit -qm $ROUND
  git clone -q --local origin clone-$ROUND; find clone-$ROUND/.git/objects -type f -links +1 | grep -c '/objects/../'
  git -C origin gc -q; git -C "$OTHER/clone-$ROUND" fsck --no-progress
}
look_local_git_clone() { cksum clone-*/numbers; }

# As procmail and shadow's tools lock on NFS.
case_lock_by_link() {
  count() {
    echo $1 > "$2/own-$1"
    for _ in 1 2 3 4 5; do
      await ln "$2/own-$1" "$2/lock"
      [ "$(stat -c %h "$2/own-$1")" = 2 ] && [ "$2/own-$1" -ef "$2/lock" ] && echo $(($(< "$2/count") + 1)) > "$2/next"
      mv "$2/next" "$2/count"; rm "$2/lock"
    done
  }
  echo 0 > count; count 1 . & count 2 "$OTHER"; wait $!; cat count
}
