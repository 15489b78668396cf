//! Seeded simulator of the Zinvault protocol.
