# Readers whose file goes out of reach after they have opened it, for longer than the mount's timeout.
# Each takes an error such as EAGAIN for the end of the file, or waits for an event that never comes.

use_own_tools

# Starts a program that opens the file NAME, prints a line, and reads on once it is sent a line.
reader() {
  local name=$1
  shift
  seq 2000000 > "$OTHER/$name"
  { await test -e "$TMPDIR/go"; echo; } | "$@" "$name" > "$TMPDIR/$name.out" 2>&1 &
  readers+=($!)
  await test -s "$TMPDIR/$name.out"
}

case_readers() {
  rm -f "$TMPDIR"/{go,*.out}
  cat > "$TMPDIR/count.go" <<'END'
package main
import ("bufio"; "fmt"; "os")
func main() {
    file, _ := os.Open(os.Args[1])
    file.Seek(5000000, 0); fmt.Println("open"); fmt.Scanln()
    count, lines := 0, bufio.NewScanner(file)
    for lines.Scan() { count++ }
    fmt.Println(count, lines.Err())
}
END
  go build -o "$TMPDIR/count" "$TMPDIR/count.go"
  opened='import mmap, numpy, sys; file = open(sys.argv[1], "rb"); file.seek(5_000_000); print("open"); input()'
  readers=()
  reader lines python3 -uc "$opened; print(sum(1 for line in file))"
  reader numpy python3 -uc "$opened; print(numpy.fromfile(file, numpy.uint8).sum())"
  reader mapped python3 -uc "$opened; print(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)[5_000_000:].count(10))"
  reader perl perl -e '$| = 1; open F, shift; seek F, 5e6, 0; print "open\n"; <STDIN>; $n++ while <F>; print "$n\n"'
  reader go "$TMPDIR/count"
  reader wc sh -c 'exec 3< "$0"; echo open; read -r _; wc -l <&3'
  reader awk sh -c 'exec 3< "$0"; echo open; read -r _; awk "END { print NR }" <&3'

  cluster=$(dirname "$TIDEWATER_CLUSTER")
  if [ "$PWD" != "$OTHER" ]; then
    kill -9 $("$TIDEWATER" dev nodes "$cluster" --json | jq '.[] | select(.role == "storage").pid')
    touch "$TMPDIR/go"; sleep 8
    [ "$(cat "$TMPDIR"/*.out | sort -u)" = open ] || echo 'a reader did not wait'
    "$TIDEWATER" dev up "$cluster" &> /dev/null
  fi
  touch "$TMPDIR/go"
  for job in "${readers[@]}"; do wait "$job"; done
  tail "$TMPDIR"/*.out
}
