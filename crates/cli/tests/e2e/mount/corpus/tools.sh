# The tools of a command line.

sample() {
  mkdir -p "$1/sub/deeper"
  seq "${ROUND}00000" > "$1/large"; echo "$ROUND" > "$1/sub/small"; : > "$1/sub/empty"; ln -sfn sub "$1/link"
  setfattr -n user.round -v "$ROUND" "$1/large" "$1/sub"
  chmod 640 "$1/large"
  find "$1" -exec touch -h -d "200$ROUND-02-03 04:05:06" {} +
}

with_times() { describe "$@"; find . -mindepth 2 ! -type d -printf '%p %T@\n' | sort; getfattr -Rd -- * | sort; }

case_sort() {
  seq "${ROUND}0000" > numbers; sort -r -o numbers numbers
  mkdir -p scratch; seq 100000 | sort -S 200K -T scratch -o spilled
  sort -m -o merged spilled spilled; uniq merged unique; split -n 3 unique part-; csplit -s numbers 10
}

case_sed_awk_and_perl() {
  seq 20 >> text
  sed -i.bak s/1/one/ text; sed -n '/2/w twos' text; perl -pi -e s/3/three/ text
  awk '{ print > ("by-" NR % 3); print >> "all" } END { close("all"); while ((getline < "all") > 0) n++; print n }' text
  perl -e 'open F, "+<", "text" or die; seek F, 4, 0; print F "X"; truncate F, 30 or die; close F or die'
}

case_dd_and_truncate() {
  seq 100000 | dd of=image bs=4k conv=fsync status=none
  echo "$ROUND" | dd of=image bs=1 seek=5000 conv=notrunc status=none
  echo "$ROUND" | dd of=image oflag=append conv=notrunc status=none
  echo "$ROUND" | dd of=cut bs=1 seek=$((30 / ROUND)) status=none
  truncate -s $((3 / ROUND))M sparse; truncate -s -7 image; fallocate -l "${ROUND}M" reserved
  cp --sparse=always sparse sparse-copy; cp image doomed; shred -u doomed
}

case_compressors() {
  for tool in gzip bzip2 xz 'zstd -q --rm'; do
    seq "${ROUND}0000" > data; touch -d 2001-01-01 data
    $tool -f data; $tool -dk data.*; md5sum data; mv data.* "packed-${tool%% *}"
  done
  echo "$ROUND" | gzip >> members.gz; zcat members.gz
}

case_tar() {
  sample tree
  tar --sort=name --xattrs --pax-option=delete=atime,delete=ctime -czf tree.tgz tree
  mkdir -p out; tar --xattrs -xzf tree.tgz -C out
  tar -rf grown.tar tree/sub/small tree/large; tar --delete -f grown.tar tree/large; tar -tf grown.tar
}
look_tar() { with_times; }

case_zip() {
  sample tree
  zip -qry tree.zip tree; zip -qd tree.zip tree/sub/empty; zip -qg tree.zip tree/sub/empty
  unzip -qo tree.zip -d out
}
look_zip() { describe tree.zip; unzip -tq tree.zip; }

case_rsync() {
  sample tree
  rsync -aX tree/ copy; rsync -aX --inplace --no-whole-file tree/ in-place; rsync -a --append-verify tree/ appended
  rsync -aX --backup --delay-updates --sparse tree/ delayed
  rsync -aXni tree/ "$OTHER/copy"
}
look_rsync() { with_times; }

case_cp_mv_and_install() {
  sample tree
  cp -aT tree copy; cp -ruT --preserve=all tree updated; mkdir -p bin
  install -b -m 750 -p tree/large bin/large
  cp -a tree "$TMPDIR/away"; rm -rf back; mv "$TMPDIR/away" back
  cp -p --backup=numbered tree/sub/small bin; cp -p tree/sub/small tree/moved; mv -b tree/moved bin
}
look_cp_mv_and_install() { with_times; }

case_mktemp_and_patch() {
  seq "${ROUND}0" > old; temporary=$(mktemp -p .); sed s/5/five/ old > "$temporary"; mv "$temporary" new
  diff -u --label old --label old old new > change || true
  patch -sb old change; cmp old new
}

case_logrotate() {
  for how in create copytruncate; do
    printf '%s {\nrotate 3\ncompress\ndelaycompress\n%s\n}\n' "$PWD/$how.log" $how > "$how.conf"
    exec 3>> "$how.log"
    echo "before $ROUND" >&3
    logrotate -f -s state "$how.conf"
    echo "after $ROUND" >&3
    exec 3>&-
  done
}
look_logrotate() { describe state '*.gz'; zcat -f ./*.log*; }

case_script_and_time() {
  script -qec 'echo "round $ROUND"' typescript > /dev/null
  env time -f 'status %x' -ao times true
}
look_script_and_time() { grep -v ^Script typescript; cat times; }
