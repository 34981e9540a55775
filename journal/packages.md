# Packages

`scripts/package` builds a Debian package with `dpkg-deb`, and a wheel with maturin. `cargo-deb` would have been one more tool to build, for a list of ten files.

- **The package starts and restarts nothing.** A restart of a mount fails its open files, and servers must be restarted one at a time.
- **The compiler is pinned in `packaging/`, not at the top.** With a `rust-toolchain.toml` at the top, rustup downloads that exact release for every build, even where `stable` is the same compiler.
  That fails on a machine that reaches only package registries. So releases are pinned, and a checkout asks only for 1.95 or later. The price is that a newer clippy may find more to say.
- **The wheel uses Python's stable ABI**, so one file serves 3.11 and later.
