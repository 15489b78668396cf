//! Tests of the ledger's rules through its public interface, on chains with really sealed tickets.

mod blocks;
mod support;
