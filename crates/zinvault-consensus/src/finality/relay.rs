//! Which certificates of the certified chain this node has passed to gossip, and which it still owes.

use std::collections::BTreeMap;
use std::sync::Arc;

use zinvault_ledger::certificate::Certificate;
use zinvault_ledger::ids::Height;

use super::interface::Context;
use super::message::FinalityMessage;

/// Whether a certificate has been passed to gossip.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Relay {
    DoneAt(u64),
    /// Publish it at this time, unless gossip has brought one that covers it.
    DueAt(u64),
}

/// A certificate's set id, its target's height, and whether it is a lock quorum.
pub(super) type CertificateKey = (u64, Height, bool);

pub(super) fn get_certificate_key(certificate: &Certificate) -> CertificateKey {
    (certificate.set_id, certificate.target.height, certificate.is_lock_quorum())
}

/// A relayed certificate covers those for its ancestors within its set, so a handover always has a relay of its own.
/// Only a lock quorum covers a lock quorum.
fn is_covered((set_id, height, is_lock_quorum): CertificateKey, relayed: CertificateKey) -> bool {
    set_id == relayed.0 && height <= relayed.1 && is_lock_quorum <= relayed.2
}

/// The certificates of the certified chain that are not final or not relayed yet.
#[derive(Debug, Default)]
pub(super) struct RelayQueue {
    entries: BTreeMap<CertificateKey, (Arc<Certificate>, Relay)>,
    /// The relayed certificates that no other covers.
    relayed_keys: Vec<CertificateKey>,
}

impl RelayQueue {
    pub fn is_relayed(&self, certificate: &Certificate) -> bool {
        self.relayed_keys.iter().any(|&relayed| is_covered(get_certificate_key(certificate), relayed))
    }

    /// Lists the entries by set and height.
    pub fn list_entries(&self) -> impl DoubleEndedIterator<Item = &(Arc<Certificate>, Relay)> + Clone {
        self.entries.values()
    }

    pub fn insert_certificate(&mut self, certificate: Arc<Certificate>, relay: Relay) {
        if !self.is_relayed(&certificate) {
            let key = get_certificate_key(&certificate);
            let (_, known_relay) = self.entries.entry(key).or_insert((certificate, relay));
            *known_relay = relay.min(*known_relay);
            if let Relay::DoneAt(time_ms) = relay {
                self.record_relay(key, time_ms);
            }
        }
    }

    fn record_relay(&mut self, key: CertificateKey, time_ms: u64) {
        for (_, (_, relay)) in self.entries.iter_mut().filter(|(other, _)| is_covered(**other, key)) {
            *relay = Relay::DoneAt(time_ms).min(*relay);
        }
        self.relayed_keys.retain(|&other| !is_covered(other, key) && other.0 + 1 >= key.0);
        self.relayed_keys.push(key);
    }

    /// Publishes the certificates that are due by `due_ms`, highest first.
    pub fn publish_due(&mut self, context: &mut Context, due_ms: u64) {
        let is_due = |(_, relay): &&(_, Relay)| matches!(*relay, Relay::DueAt(time_ms) if time_ms <= due_ms);
        while let Some((certificate, _)) = self.entries.values().rfind(is_due).cloned() {
            self.record_relay(get_certificate_key(&certificate), context.now_ms);
            context.publish_message(FinalityMessage::Certificate(certificate));
        }
    }

    pub fn prune_entries(&mut self, finalized_height: Height) {
        self.entries.retain(|key, (_, relay)| key.1 > finalized_height || matches!(relay, Relay::DueAt(_)));
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        let get_due_ms = |(_, relay): &(_, Relay)| if let Relay::DueAt(due_ms) = *relay { Some(due_ms) } else { None };
        self.entries.values().filter_map(get_due_ms).min()
    }
}
