//! Zinvault's chain database and replica files.
