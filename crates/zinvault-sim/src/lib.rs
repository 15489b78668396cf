//! A seeded simulator of the Zinvault protocol.
//!
//! The real ledger and consensus engine run in virtual time, in a [`world::World`] of simulated links, clocks and
//! disks. Everything else is an [`simulation::Actor`]: holders, clients, faults, adversaries, and the checks of the
//! promises. One seed replays a run exactly. `docs/internals/simulator.md` lists what is real and what is modelled.

pub mod actors;
pub mod adversaries;
pub mod baseline;
pub mod checks;
pub mod config;
pub mod durability;
pub mod report;
pub mod scenarios;
pub mod simulation;
pub mod sweep;
pub mod world;
