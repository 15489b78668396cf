//! Uploads, verified reads and receipt verification for Zinvault.
