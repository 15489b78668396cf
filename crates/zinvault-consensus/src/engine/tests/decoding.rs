//! Damaged messages neither panic the decoder nor the engine.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::{RngSeed, TestRunner};

use super::derive_peer_id;
use super::network::{ALL_NODES, OBSERVER, TestNetwork};
use crate::{Delivery, MemoryStore, Message};

/// Runs a lossy network in which a node syncs from a snapshot, and returns one encoded message per kind and length.
fn record_messages(network: &mut TestNetwork) -> Vec<Vec<u8>> {
    let recorded = Rc::new(RefCell::new(BTreeMap::new()));
    let recorder = recorded.clone();
    network.filter = Box::new(move |_, _, message| {
        let bytes = message.encode();
        recorder.borrow_mut().insert((bytes[1], bytes.len()), bytes);
        Some(message)
    });
    network.loss_rate = 0.1;
    network.upload_file(0);
    network.wait_until_final(ALL_NODES, 20);
    network.nodes.iter_mut().for_each(|node| node.store.prune_blocks(u64::MAX));
    network.nodes[OBSERVER].store = MemoryStore::default();
    network.start_nodes([OBSERVER]);
    network.wait_until_final(ALL_NODES, 22);
    recorded.take().into_values().collect()
}

#[test]
fn damaged_messages_decode_canonically_or_fail_and_the_node_keeps_following() {
    let mut network = TestNetwork::start();
    let messages = record_messages(&mut network);
    let network = RefCell::new(network);
    let peer_id = derive_peer_id(1);
    let damage = prop_oneof![prop::collection::vec(any::<u8>(), 1..3), Just(vec![0xff; 8]), Just(vec![0; 8])];
    let config =
        ProptestConfig { cases: 10_000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() };
    let result = TestRunner::new(config).run(&(any::<[Index; 3]>(), damage), |([message, scale, offset], damage)| {
        let mut bytes = message.get(&messages).clone();
        // Heights, lengths and tags cluster at the start of a message.
        let offset = offset.index(bytes.len().min(64 << scale.index(12)));
        prop_assert!(Message::decode(&bytes[..offset]).is_err());
        bytes[offset..].iter_mut().zip(damage).for_each(|(byte, value)| *byte = value);
        if let Ok(message) = Message::decode(&bytes) {
            prop_assert_eq!(message.encode(), bytes);
            network
                .borrow_mut()
                .drive_node(0, |engine, now_ms| engine.handle_message(now_ms, peer_id, Delivery::Direct, &message));
        }
        Ok(())
    });
    result.unwrap();
    network.into_inner().wait_until_final(ALL_NODES, 26);
}
