# Editors, with their swap files, backups and locks.

edit() { vim -u NONE -i NONE -N -e -s -c 'set updatecount=1' "$@"; }

case_vim() {
  for backup in yes no auto; do
    edit -c "set backup backupcopy=$backup" -c "\$put ='round $ROUND'" -c w -c '$put =42' -c wq "copy-$backup"
  done
  edit -c "put ='round $ROUND'" -c 'w! >> appended' -c q!
}

case_vim_forced_write() {
  [ -e text ] || seq 1000 > text
  chmod 444 text
  edit -c "set noreadonly" -c "1s/^/$ROUND/" -c w! -c q text
}

case_vim_recovers_after_a_kill() {
  seq 3 > text
  { edit -c "\$put ='unsaved $ROUND'" -c preserve -c '!kill -9 $PPID' text || true; } &> /dev/null
  (cd "$OTHER"; edit -r -c 'w! recovered' -c q! text &> /dev/null || true)
  rm .text.swp; cat recovered
}

case_nano() {
  python3 - <<'END'
import os, pty
nano, terminal = pty.fork()
if not nano:
    os.execvpe("nano", "nano --ignorercfiles --backup --locking text".split(), {**os.environ, "TERM": "vt100"})
# Control-S saves, and control-X exits.
for awaited, keys in (b"Exit", f"round {os.environ['ROUND']}\r\x13"), (b"Wrote", "\x18"):
    screen = b""
    while awaited not in screen:
        screen += os.read(terminal, 1000)
    os.write(terminal, keys.encode())
print(os.waitpid(nano, 0)[1])
END
}

case_emacs() {
  for copying in t nil; do
    emacs -Q --batch "copying-$copying" --eval "(progn (setq backup-by-copying $copying backup-inhibited nil)
      (auto-save-mode 1) (insert \"round $ROUND\n\") (do-auto-save) (save-buffer) (insert \"more\n\") (save-buffer)
      (append-to-file \"$ROUND\" nil \"appended\"))"
  done
}
