//! Zinvault's records, blocks and state transition, without I/O.
