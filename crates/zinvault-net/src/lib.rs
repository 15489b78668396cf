//! Peers, gossip and transfers between Zinvault nodes.
