//! Tests that drive the built program on real processes. Those marked `ignore` are the long runs.

mod bad_input;
mod catalog;
mod chain;
mod cheating;
mod disk_faults;
mod environment;
mod file_index;
mod flooding_peer;
mod founders;
mod harness;
mod history;
mod honest_operators;
mod hosts;
mod integrator;
mod load;
mod lost_quorum;
mod money;
mod openapi;
mod partition;
mod pruning;
mod records_office;
mod repair;
mod restart;
mod round_trip;
mod upgrade;
mod upload_path;
