//! The decisions of a Zinvault holder, without I/O.

pub mod admission;
pub mod audit;
pub mod batching;
pub mod interim;
pub mod retention;
pub mod sealing;
