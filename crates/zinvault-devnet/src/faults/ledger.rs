//! Reads the upload order and the final volumes from whichever node answers.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use zinvault_client::wire::{HeaderProofRequest, Request, StateAnchor, StateRequest, UploadOrder, UploadOrderRequest};
use zinvault_ledger::codec;
use zinvault_ledger::ids::{Height, OperatorId, VolumeId};
use zinvault_ledger::upload_order::VolumeRole;
use zinvault_ledger::volume::Volume;

use crate::cluster::Cluster;

/// Covers two round trips and a handshake on the slowest links.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_ATTEMPT_COUNT: usize = 8;
const PAGE_LENGTH: VolumeId = 256;

pub struct LedgerReader {
    http: reqwest::Client,
    /// The first is asked first. One that fails moves to the end.
    urls: Vec<String>,
}

impl LedgerReader {
    /// Prefers the nodes of this host, and never asks the operators of `excluded_ids`.
    pub fn new(cluster: &Cluster, excluded_ids: &BTreeSet<OperatorId>) -> Result<Self> {
        let mut nodes = Vec::from_iter(&cluster.nodes);
        nodes.retain(|node| node.operator_id.is_none_or(|id| !excluded_ids.contains(&id)));
        nodes.sort_by_key(|node| (!node.process.is_local(), node.operator_id.is_some()));
        let urls = nodes.into_iter().map(|node| node.process.url.clone()).collect();
        Ok(Self { http: reqwest::Client::builder().no_proxy().timeout(REQUEST_TIMEOUT).build()?, urls })
    }

    async fn send_request<R: Request>(&mut self, request: &R) -> Result<R::Response> {
        let mut attempt_count = 0;
        loop {
            let url = format!("{}{}", self.urls.first().context("no node is left to ask")?, R::PATH);
            let exchange = async {
                let response = self.http.post(url).body(codec::encode(request)).send().await?.error_for_status()?;
                anyhow::Ok(codec::decode(&response.bytes().await?, R::MAX_RESPONSE_LENGTH)?)
            };
            attempt_count += 1;
            match exchange.await {
                Err(_) if attempt_count < MAX_ATTEMPT_COUNT => self.urls.rotate_left(1),
                result => return result.with_context(|| format!("no node answers {}", R::PATH)),
            }
        }
    }

    pub async fn fetch_upload_order(&mut self) -> Result<UploadOrder> {
        self.send_request(&UploadOrderRequest).await
    }

    /// Fetches the volumes that are active for small files.
    pub async fn fetch_active_volumes(&mut self) -> Result<Vec<Volume>> {
        let order = self.fetch_upload_order().await?;
        let active = order.volumes.iter().filter(|it| it.role == VolumeRole::Active && !it.is_bulk);
        self.fetch_volumes(&Vec::from_iter(active.map(|it| it.volume_id))).await
    }

    /// Fetches those of `volume_ids` that exist.
    pub async fn fetch_volumes(&mut self, volume_ids: &[VolumeId]) -> Result<Vec<Volume>> {
        let mut volumes = Vec::new();
        for page in volume_ids.chunks(PAGE_LENGTH as usize) {
            let response = self.send_request(&StateRequest { volume_ids: page.to_vec(), ..Default::default() }).await?;
            let state_root = match &response.anchor {
                StateAnchor::Known(header) => header.state_root,
                StateAnchor::New(proof) => proof.header.state_root,
            };
            for (volume_id, proof) in page.iter().zip(&response.volumes) {
                volumes.extend(proof.verify(&state_root, volume_id)?.cloned());
            }
        }
        Ok(volumes)
    }

    /// Fetches the timestamps of the final blocks at `heights`.
    pub async fn fetch_timestamps(&mut self, heights: [Height; 2]) -> Result<[u64; 2]> {
        let headers = self.send_request(&HeaderProofRequest { heights: heights.into() }).await?.headers;
        let timestamps_ms = Vec::from_iter(headers.iter().map(|proof| proof.header.timestamp_ms));
        timestamps_ms.try_into().ok().with_context(|| format!("the response lacks the headers at {heights:?}"))
    }

    /// Fetches all volumes from `first_id` on. Their ids have gaps, but few beyond that of the newest open volume.
    pub async fn fetch_volumes_from(&mut self, first_id: VolumeId) -> Result<Vec<Volume>> {
        let order = self.fetch_upload_order().await?;
        let (newest_open_id, mut volumes) = (order.volumes.iter().map(|it| it.volume_id).max(), Vec::new());
        for start_id in (first_id..).step_by(PAGE_LENGTH as usize) {
            let page = self.fetch_volumes(&Vec::from_iter(start_id..start_id + PAGE_LENGTH)).await?;
            if page.is_empty() && Some(start_id) > newest_open_id {
                break;
            }
            volumes.extend(page);
        }
        Ok(volumes)
    }
}
