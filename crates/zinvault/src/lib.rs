//! Zinvault's command line, local network and load generator.
