//! Zinvault's sealing permutation, Merkle trees and chunk proofs.
