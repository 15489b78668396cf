//! What a node says about itself.

use serde::{Deserialize, Serialize};
use zinvault_ledger::ids::{Height, NetworkId};
use zinvault_ledger::standby::ProtectionCounts;
use zinvault_ledger::state::RepairCapacity;

/// Answers `GET` with JSON, even while the node is catching up.
pub const STATUS_PATH: &str = "/v1/status";
/// The response header with the node's network id, from which a client recognizes a wrong genesis file.
pub const NETWORK_HEADER: &str = "zinvault-network";

/// The response header with the bytes of new files that the archive takes, if that is less than the largest file. A hint.
pub const ARCHIVE_ROOM_HEADER: &str = "zinvault-archive-room";

/// The fields at [`STATUS_PATH`] that clients read. A hint.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    pub network_id: NetworkId,
    pub synced: bool,
    pub tip_height: Height,
    /// Why no new receipt can be issued.
    pub pause_reason: Option<String>,
    /// As of the last final block. The first release does not report it.
    pub volumes_by_protection: Option<ProtectionCounts>,
    /// As of the last final block. Earlier releases, and networks of three operators, do not report it.
    pub repair_capacity: Option<RepairCapacity>,
}
