//! Zinvault's lottery, witnesses, fork choice, finality and sync, without I/O.

pub mod duties;
pub mod finality;
