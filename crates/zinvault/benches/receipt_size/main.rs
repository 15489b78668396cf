//! Measures the largest receipt in a network of 600 voters, in each of its forms, and prints one JSON object.
//!
//! Valid blocks fill one volume with the most deals that the ledger accepts, and save it during the upload peak, when
//! blocks have the most outcomes. The chain then grows, and a real pruned node proves that old block. Both stored
//! forms are verified from the genesis document.

#[path = "../common/mod.rs"]
mod common;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use serde_json::json;
use zinvault_archive::{ReceiptStore, read_receipt_file};
use zinvault_client::Network;
use zinvault_client::receipt::{Receipt, ReceiptForm, SharedProof, VolumeProof};
use zinvault_client::wire::ChainProofRequest;
use zinvault_ledger::batch::{Batch, MAX_BATCH_RECORDS, VerifiedBatch};
use zinvault_ledger::codec;
use zinvault_ledger::saved::SavedProof;
use zinvault_ledger::transition::build_saved_proofs;
use zinvault_node::config::Role;
use zinvault_store::chain::ChainStore;

use common::generator::Generator;
use common::node_process::NodeProcess;

const MAX_COMPACT_BYTES: u64 = 4_000;
/// The uploads of one block at 40,000 a minute.
const PEAK_DEAL_COUNT: usize = 6_667;

#[derive(Parser)]
struct Arguments {
    /// The length of the chain when the receipt is fetched.
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(100..))]
    chain_blocks: u64,
    /// Passed by Cargo.
    #[arg(long, hide = true)]
    bench: bool,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (arguments, directory) = (Arguments::parse(), tempfile::tempdir()?);
    let mut generator = Generator::new();
    std::fs::write(directory.path().join("genesis.json"), generator.chain.genesis.to_json())?;
    let (store, _) = ChainStore::open(&directory.path().join("node/chain"), &generator.chain.genesis, None)?;
    let saved_proof = save_full_volume(&mut generator, &store)?;
    generator.write_pruned_blocks(&store, arguments.chain_blocks)?;
    store.sync()?;

    // A node without a peer is never synced.
    let node = NodeProcess::start(directory.path(), "node", 0, Role::Observer, None)?;
    let _peer = NodeProcess::start(directory.path(), "peer", u64::MAX, Role::Observer, Some(node.config.p2p.listen))?;
    let saved = saved_proof.saved;
    let request = ChainProofRequest { seal_height: saved.seal_height(), outcome_height: saved_proof.outcome_height };
    let chain_proof_bytes = node.wait_for_response(request).await?;
    let chain_proof = node.send_request(&request).await?;
    // The first deal has the longest path.
    let deal_proof = generator.chain.holdings.prove_deal(saved.volume_id, 0, &saved.prefix);
    let mut report = json!({
        "volume_deal_count": saved.prefix.deal_count,
        "outcome_path_length": saved_proof.path.len(),
        "deal_proof_bytes": codec::encode(&deal_proof).len(),
        "saved_proof_bytes": codec::encode(&saved_proof).len(),
        "chain_proof_bytes": chain_proof_bytes,
        "voter_set_bytes": codec::encode(&chain_proof.anchor.voters).len(),
        "certificate_bytes": codec::encode(&chain_proof.anchor.certificate).len(),
    });

    let network = Network::from(&generator.chain.genesis);
    let shared_proof = Arc::new(SharedProof::verify(&chain_proof, network.founders(), network.confirmation_depth())?);
    report["shared_file_bytes"] = shared_proof.as_base64().len().into();
    let receipt = Receipt::new(deal_proof, VolumeProof::verify(saved_proof, shared_proof)?)?;
    report["gateway_body_bytes"] = serde_json::to_vec(&receipt.to_document(ReceiptForm::Standalone))?.len().into();
    let receipts = Arc::new(ReceiptStore::new(directory.path(), receipt.entry().account_id, network.create_verifier()));
    let measure_file = async |form| {
        let path = receipts.save_receipt(receipt.clone(), form).await?;
        read_receipt_file(&path, &network.create_verifier())?;
        anyhow::Ok(path.metadata()?.len())
    };
    report["standalone_file_bytes"] = measure_file(ReceiptForm::Standalone).await?.into();
    let compact_bytes = measure_file(ReceiptForm::Compact).await?;
    report["compact_file_bytes"] = compact_bytes.into();
    println!("{report}");
    ensure!(
        compact_bytes <= MAX_COMPACT_BYTES,
        "the compact receipt has {compact_bytes} bytes, above {MAX_COMPACT_BYTES}"
    );
    Ok(())
}

/// Fills one volume, and extends the chain until the block that saves its last deal is buried.
fn save_full_volume(generator: &mut Generator, store: &ChainStore) -> Result<SavedProof> {
    let parameters = generator.chain.genesis.parameters.clone();
    let volume_id = generator.chain.find_writable_volume().context("no volume is open")?;
    // A volume closes at `volume_deal_limit`, and then accepts as many deals again that were in flight.
    let deal_limit = parameters.volume_deal_limit as usize;
    let mut peak_batches = generator.sign_deals(PEAK_DEAL_COUNT);
    peak_batches.retain(|batch| !matches!(&*batch.to_shared(), Batch::Deals(deals) if deals.volume_id == volume_id));
    let empty_blocks = (0..=parameters.confirmation_depth).map(|_| (0, Vec::new()));
    let mut saved_proof = None;
    for (deal_count, mut batches) in
        [(deal_limit - 1, Vec::new()), (deal_limit + 1, peak_batches)].into_iter().chain(empty_blocks)
    {
        let deals: Vec<_> = (0..deal_count).map(|_| generator.sign_random_deal()).collect();
        batches.extend(deals.chunks(MAX_BATCH_RECORDS).map(|deals| {
            VerifiedBatch::assume_verified(Batch::Deals(generator.chain.acknowledge_deals(volume_id, deals.to_vec())))
        }));
        let block = generator.produce_block_with(batches);
        let mut proofs = build_saved_proofs(block.header().height, &block.applied.outcomes).into_iter();
        saved_proof = proofs.find(|proof| proof.saved.volume_id == volume_id).or(saved_proof);
        generator.finalize_tip(store, block)?;
    }
    saved_proof.with_context(|| format!("volume {volume_id} has no Saved outcome"))
}
