//! Real processes, driven through the `tidewater` binary as a user or a script would.

mod admin;
mod attacks;
mod bench;
mod check;
mod clocks;
mod comforts;
mod commands;
mod console;
mod contents;
mod demo;
mod deployment;
mod dev;
mod formats;
mod harness;
mod import;
mod keeping;
mod library;
mod metadata_faults;
mod mistakes;
mod monitoring;
mod mount;
mod operations;
mod revocation;
mod roles;
mod rolling_restart;
mod transfers;
