//! What the ledger's state asks of one operator, as functions of that state.

pub mod admission;
pub mod audit;
pub mod batching;
pub mod interim;
pub mod retention;
pub mod sealing;
