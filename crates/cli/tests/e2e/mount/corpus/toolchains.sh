# Compilers and package managers that are installed for one user.

use_own_tools
export RUSTUP_HOME=${RUSTUP_HOME:-$HOME/.rustup}

case_cargo() {
  mkdir -p src; printf '[package]\nname = "p"\nedition = "2021"\n[workspace]\n' > Cargo.toml
  echo "fn main() { println!(\"$ROUND\") }" > src/main.rs
  CARGO_INCREMENTAL=0 cargo run -q --offline --target-dir target
}
look_cargo() { target/debug/p; cat Cargo.lock; }

case_go() {
  echo "package main; func main() { println($ROUND) }" > main.go
  go build -o program main.go; ./program
}
look_go() { ./program; }

case_venv_and_pip() {
  python3 -m venv --without-pip env
  mkdir -p "$TMPDIR/wheel/p-$ROUND.dist-info"
  (
    cd "$TMPDIR/wheel"; info=p-$ROUND.dist-info
    echo "def main(): print($ROUND)" > p.py
    printf 'Metadata-Version: 2.1\nName: p\nVersion: %s\n' "$ROUND" > "$info/METADATA"
    printf 'Wheel-Version: 1.0\nRoot-Is-Purelib: true\n' > "$info/WHEEL"
    printf '[console_scripts]\np = p:main\n' > "$info/entry_points.txt"; : > "$info/RECORD"
    zip -qr "$OLDPWD/p-$ROUND-py3-none-any.whl" p.py "$info"
  )
  python3 -m pip --python env/bin/python install -q --no-index --disable-pip-version-check "p-$ROUND-py3-none-any.whl"
  env/bin/p
}
look_venv_and_pip() { describe '*.whl' '*.pyc' '*/RECORD' '*/direct_url.json'; env/bin/python -Bc 'import p; p.main()'; }
