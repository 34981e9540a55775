//! Where Tidewater is put to the test.
//!
//! A [`history`] is what clients asked and were told. The checkers in [`check`] hold it against the
//! reference file system in [`model`]. None of the three knows how the history came about.

pub mod check;
pub mod history;
pub mod model;
pub mod sim;
pub mod workload;
