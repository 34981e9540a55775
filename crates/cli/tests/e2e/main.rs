//! Real processes, driven through the `tidewater` binary as a user or a script would.

mod commands;
mod contents;
mod dev;
mod harness;
mod keeping;
mod metadata_faults;
mod mistakes;
mod roles;
mod transfers;
