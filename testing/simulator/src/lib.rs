//! Where Tidewater is put to the test.
//!
//! A [`workload`] draws calls, [`drive`] makes them through the real client, and a [`history`] is
//! what was asked and answered. The checkers in [`check`] hold it against the reference file system
//! in [`model`]. [`sharing`] does all that for files that many write. None of these knows whether the cluster is real.
//!
//! [`sim`] is machines and a network that one number controls. On it runs a [`cluster`] of the real
//! servers, which [`faults`] strike. A [`seed`] draws all of that, and a [`sweep`] runs many.
//! Long seeds also keep an [`archive`] of files through accidents, and end with an [`audit`].

pub mod archive;
pub mod audit;
pub mod bursts;
pub mod check;
pub mod cluster;
pub mod drive;
pub mod faults;
pub mod history;
pub mod model;
pub mod moves;
pub mod seed;
pub mod sharing;
pub mod sim;
pub mod sweep;
pub mod workload;
