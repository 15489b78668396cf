//! Selects the nodes at which a client subscribes. Their answers are hints or proofs, so only their distance matters.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::chain::LightClient;
use crate::transport::Node;

/// The number of subscriptions. One honest and current node among them delivers every receipt.
pub(super) const SLOT_COUNT: usize = 3;
/// A node that has failed or is suspected is avoided for this many time units.
const AVOIDANCE_TIME_UNITS: u32 = 6;
/// Round trips that differ by less than this count as equal, which spreads the clients of one site over its nodes.
const ROUND_TRIP_STEP_MS: u128 = 16;

/// One subscription's node.
#[derive(Clone)]
pub(super) struct Slot {
    pub node: Arc<Node>,
    /// Cancelled when the node is replaced.
    pub replacement: CancellationToken,
    /// Whether the node has answered a subscription. Earlier releases do not.
    is_confirmed: bool,
}

struct Avoidance {
    node: Arc<Node>,
    end_time: Instant,
    /// A node that is only suspected is still selected if there is no other.
    has_failed: bool,
}

#[derive(Default)]
struct Selection {
    slots: [Option<Slot>; SLOT_COUNT],
    avoidances: Vec<Avoidance>,
    next_replacement_time: Option<Instant>,
}

pub(super) struct NearNodes {
    light_client: Arc<LightClient>,
    selection: Mutex<Selection>,
}

fn rank_node(node: &Node) -> (u128, u32) {
    (node.round_trip.get_estimate().unwrap_or(Duration::MAX).as_millis() / ROUND_TRIP_STEP_MS, node.random_rank)
}

impl NearNodes {
    pub fn new(light_client: Arc<LightClient>) -> Self {
        Self { light_client, selection: Mutex::default() }
    }

    /// Gives the slot at `index` the nearest node that no other slot has.
    pub fn fill_slot(&self, index: usize) -> Option<Slot> {
        let (Selection { slots, avoidances, .. }, now) = (&mut *self.selection.lock(), Instant::now());
        avoidances.retain(|avoidance| now < avoidance.end_time);
        let previous = slots[index].take();
        let find_avoidance = |node: &Arc<Node>| avoidances.iter().rfind(|it| Arc::ptr_eq(&it.node, node));
        let is_usable = |node: &Arc<Node>| {
            !slots.iter().flatten().any(|slot| Arc::ptr_eq(&slot.node, node))
                && find_avoidance(node).is_none_or(|avoidance| !avoidance.has_failed)
        };
        let candidates = self.light_client.directory.list_nearest_nodes(usize::MAX).into_iter().filter(is_usable);
        let node = candidates.min_by_key(|node| (find_avoidance(node).map(|it| it.end_time), rank_node(node)))?;
        let is_confirmed = previous.is_some_and(|slot| slot.is_confirmed && Arc::ptr_eq(&slot.node, &node));
        Some(slots[index].insert(Slot { node, replacement: CancellationToken::new(), is_confirmed }).clone())
    }

    /// Notes that the node of the slot at `index` has answered.
    pub fn confirm_slot(&self, index: usize) {
        self.selection.lock().slots[index].iter_mut().for_each(|slot| slot.is_confirmed = true);
    }

    /// Empties the slot at `index`, whose node has failed.
    pub fn record_failure(&self, index: usize) {
        self.vacate_slot(&mut self.selection.lock(), index, true);
    }

    /// Replaces all nodes, at most once in a time unit, because an upload has waited for them in vain.
    pub fn replace_nodes(&self) {
        let (mut selection, now) = (self.selection.lock(), Instant::now());
        if selection.next_replacement_time.is_none_or(|time| time <= now) {
            selection.next_replacement_time = Some(now + self.light_client.network.time_unit());
            (0..SLOT_COUNT).for_each(|index| self.vacate_slot(&mut selection, index, false));
        }
    }

    fn vacate_slot(&self, selection: &mut Selection, index: usize, has_failed: bool) {
        if let Some(Slot { node, replacement, .. }) = selection.slots[index].take() {
            replacement.cancel();
            let end_time = Instant::now() + AVOIDANCE_TIME_UNITS * self.light_client.network.time_unit();
            selection.avoidances.push(Avoidance { node, end_time, has_failed });
        }
    }

    /// Returns the slot of the nearest node that has answered a subscription.
    pub fn find_confirmed_slot(&self) -> Option<Slot> {
        let selection = self.selection.lock();
        let slots = selection.slots.iter().flatten().filter(|slot| slot.is_confirmed);
        slots.min_by_key(|slot| rank_node(&slot.node)).cloned()
    }
}
