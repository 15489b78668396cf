//! The network's current parameters, which proposals can change.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use zinvault_ledger::parameters::Parameters;
use zinvault_ledger::proposal::ParameterStatus;

use super::LightClient;
use crate::transport::{CallError, Node};
use crate::wire::ParametersRequest;
use crate::{Client, ClientError};

const REFRESH_TIMEOUT: Duration = Duration::from_secs(5);

impl LightClient {
    /// Updates the prices of [`crate::Network::compute_price`], at most once per time unit.
    pub async fn refresh_prices(&self) -> Result<(), ClientError> {
        let mut fetch_time = self.price_fetch_time.lock().await;
        if fetch_time.is_none_or(|time| time.elapsed() >= self.network.time_unit()) {
            Box::pin(self.fetch_parameters()).await?;
            *fetch_time = Some(Instant::now());
        }
        Ok(())
    }

    async fn fetch_parameters(&self) -> Result<ParameterStatus, ClientError> {
        let known_block = self.get_recent_final_block().await;
        let known_anchor_hash = known_block.hash;
        let call_node = |node: Arc<Node>| async move {
            let (anchor, proof) = node.send_request(&ParametersRequest { known_anchor_hash }).await?;
            let header = self.verify_state_anchor(&node, &anchor, known_block).await?;
            proof.verify(&header.state_root).map_err(CallError::from_invalid)?;
            let parameters = proof.parameters.to_version(header.protocol_version);
            Ok(ParameterStatus { parameters, proposals: proof.proposals, ledger_time_ms: proof.ledger_time_ms })
        };
        let status = self.hedge_across_nodes(call_node).get_first_response("the parameters").await?;
        self.network.set_prices(&status.parameters);
        Ok(status)
    }
}

impl Client {
    /// Reads the parameters, prices included, from proven ledger state.
    pub async fn fetch_parameters(&self) -> Result<ParameterStatus, ClientError> {
        self.light_client.fetch_parameters().await
    }

    /// Updates the prices of [`Client::network`], unless that was done within the last time unit.
    pub async fn refresh_prices(&self) -> Result<(), ClientError> {
        self.light_client.refresh_prices().await
    }

    /// Returns the parameters as of the last time unit, or the last known ones while the network does not answer.
    pub async fn get_recent_parameters(&self) -> Parameters {
        let _ = tokio::time::timeout(REFRESH_TIMEOUT, self.light_client.refresh_prices()).await;
        self.network().get_current_parameters()
    }
}
