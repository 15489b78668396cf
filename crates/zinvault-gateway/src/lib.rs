//! HTTP API and web page for Zinvault clients.
