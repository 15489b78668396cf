//! Calls of the first gateway's HTTP API, as the first client.

use std::collections::BTreeMap;
use std::time::Duration;

use reqwest::StatusCode;
use reqwest::blocking::RequestBuilder;
use serde_json::Value;

use super::{Devnet, compute_file_id, poll_until};

impl Devnet {
    pub fn build_get(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.cluster.gateways[0].url))
    }

    /// Builds an upload that does not wait for the receipt.
    pub fn build_upload(&self, token: &str, content: &[u8]) -> RequestBuilder {
        let url = format!("{}/v1/files?wait=false", self.cluster.gateways[0].url);
        self.http.post(url).bearer_auth(token).body(content.to_vec())
    }

    /// Sends `content` until the gateway accepts it, and returns the file id.
    #[track_caller]
    pub fn start_upload(&self, content: &[u8]) -> String {
        let response = poll_until(self.get_intervals(90), || {
            let response = self.build_upload(&self.cluster.clients[0].token, content).send().unwrap();
            (!response.headers().contains_key("retry-after") || response.status().is_success()).then_some(response)
        });
        let response = response.expect("the gateway refuses the upload");
        assert!(response.status().is_success(), "{}: {}", response.status(), response.text().unwrap());
        let file_id = compute_file_id(content);
        assert_eq!(response.json::<Value>().unwrap()["file_id"], file_id);
        file_id
    }

    /// Returns the verified receipt, or `None` if the upload is still pending after `timeout`.
    #[track_caller]
    pub fn poll_receipt(&self, file_id: &str, timeout: Duration) -> Option<Value> {
        let body = poll_until(timeout, || {
            let response = self.build_get(&format!("/v1/files/{file_id}/receipt?wait_ms=500")).send().unwrap();
            match response.status() {
                StatusCode::OK => Some(response.bytes().unwrap()),
                StatusCode::ACCEPTED | StatusCode::SERVICE_UNAVAILABLE => None,
                status => panic!("the receipt of {file_id} has status {status}: {}", response.text().unwrap()),
            }
        })?;
        let network = zinvault_client::Network::read_genesis_file(&self.cluster.genesis).unwrap();
        assert_eq!(network.create_verifier().verify_json(&body).unwrap().entry().file_id.to_string(), file_id);
        Some(serde_json::from_slice(&body).unwrap())
    }

    /// Waits for the receipt for as long as the repair deadline, 90 block intervals.
    #[track_caller]
    pub fn wait_for_receipt(&self, file_id: &str) -> Value {
        let receipt = self.poll_receipt(file_id, self.get_intervals(90));
        assert!(receipt.is_some(), "file {file_id} has no receipt after 90 block intervals");
        receipt.unwrap()
    }

    /// Uploads `content` and returns its receipt.
    #[track_caller]
    pub fn save_file(&self, content: &[u8]) -> Value {
        self.wait_for_receipt(&self.start_upload(content))
    }

    /// Builds a read that the gateway's cache does not answer.
    pub fn build_uncached_read(&self, file_id: &str) -> RequestBuilder {
        self.build_get(&format!("/v1/files/{file_id}")).header("cache-control", "no-cache")
    }

    /// Asserts that the network supplies `content`.
    #[track_caller]
    pub fn assert_readable(&self, content: &[u8]) {
        let response = self.build_uncached_read(&compute_file_id(content)).send().unwrap();
        assert_eq!(response.status(), StatusCode::OK, "{}", response.text().unwrap());
        assert!(response.bytes().unwrap() == content, "a read of {} bytes returned other bytes", content.len());
    }

    /// Lists the node indices that hold a final copy, or none if the gateway cannot tell.
    pub fn get_holders(&self, file_id: &str) -> Vec<usize> {
        let response = self.build_get(&format!("/v1/files/{file_id}/status")).send().unwrap();
        response.error_for_status().map_or(Vec::new(), |response| self.list_holders(&response.json().unwrap()))
    }

    /// Fetches a counter of a node's metrics. Returns `None` if the node is down or lacks it.
    pub fn get_counter(&self, node_index: usize, name: &str) -> Option<u64> {
        self.get_metric(node_index, &format!("{name}_total"))
    }

    pub fn get_metric(&self, node_index: usize, name: &str) -> Option<u64> {
        let url = format!("{}/metrics", self.cluster.nodes[node_index].process.url);
        let (metrics, prefix) = (self.http.get(url).send().ok()?.text().ok()?, format!("zinvault_{name} "));
        metrics.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
    }

    pub fn get_file_status(&self, file_id: &str) -> Value {
        self.build_get(&format!("/v1/files/{file_id}/status")).send().unwrap().json().unwrap()
    }

    /// Lists the node indices that have a final standby copy.
    pub fn get_standbys(&self, file_id: &str) -> Vec<usize> {
        self.list_holders(&serde_json::json!({ "replicas": self.get_file_status(file_id)["standbys"] }))
    }

    /// Lists the records in the blocks of the first node.
    pub fn list_records(&self) -> Vec<Value> {
        let fetch_blocks = |index| {
            let tip_height = self.get_node_json(index, "/v1/status")?["tip_height"].as_u64()?;
            (1..=tip_height).map(|height| self.get_node_json(index, &format!("/v1/blocks/{height}"))).collect()
        };
        let blocks: Vec<Value> = (0..self.cluster.nodes.len()).find_map(fetch_blocks).expect("a node has all blocks");
        blocks.iter().flat_map(|block| block["records"].as_array().unwrap().clone()).collect()
    }

    /// Lists the account's records of `record_type`, `deal` or `catalog_entry`, that no block has released.
    fn list_paid_records(&self, record_type: &str) -> Vec<Value> {
        let mut leaves = Vec::<Value>::new();
        for record in self.list_records() {
            match record["type"].as_str().unwrap() {
                "deal" | "catalog_entry" => leaves.push(record),
                "deals_released" => {
                    let mut kept_indices = 0..record["prefix"]["deal_count"].as_u64().unwrap();
                    leaves.retain(|leaf| leaf["volume_id"] != record["volume_id"] || kept_indices.next().is_some());
                }
                _ => {}
            }
        }
        let account_id = self.cluster.clients[0].account_id.to_string();
        leaves.retain(|leaf| leaf["type"] == record_type && leaf["account_id"] == account_id);
        leaves
    }

    /// Sums the prices of the account's catalog entries that no block has released.
    pub fn sum_entry_prices(&self) -> u64 {
        self.list_paid_records("catalog_entry").iter().map(|entry| entry["price"].as_u64().unwrap()).sum()
    }

    /// Lists the file ids and prices of the account's deals, released ones included.
    pub fn list_deals(&self) -> Vec<(String, u64)> {
        let (account_id, records) = (self.cluster.clients[0].account_id.to_string(), self.list_records().into_iter());
        let deals = records.filter(|record| record["type"] == "deal" && record["account_id"] == account_id);
        deals.map(|deal| (deal["file_id"].as_str().unwrap().to_owned(), deal["price"].as_u64().unwrap())).collect()
    }

    /// Counts the account's deals for `file_id` that no block has released.
    pub fn count_paid_deals(&self, file_id: &str) -> usize {
        self.list_paid_records("deal").iter().filter(|deal| deal["file_id"] == file_id).count()
    }

    /// Asserts that the account has paid exactly `expected` beside its catalog, since it had its `first_balance`.
    #[track_caller]
    pub fn assert_charged(&self, first_balance: u64, expected: u64) {
        let is_catalog_file = |file_id: &str| {
            let response = self.build_get(&format!("/v1/files/{file_id}")).send().unwrap();
            response.bytes().unwrap().starts_with(b"zinvault-catalog/")
        };
        // A catalog deal may be in a block that the balance does not include yet.
        let mut charged = 0;
        let outcome = poll_until(self.get_intervals(60), || {
            let deals = self.list_paid_records("deal");
            let prices = deals.iter().map(|deal| (deal["file_id"].as_str().unwrap(), deal["price"].as_u64().unwrap()));
            let catalog_deals: BTreeMap<_, _> = prices.filter(|(file_id, _)| is_catalog_file(file_id)).collect();
            let remainder = self.get_balance() + catalog_deals.values().sum::<u64>() + self.sum_entry_prices();
            charged = i128::from(first_balance) - i128::from(remainder);
            (charged == expected.into()).then_some(())
        });
        if outcome.is_none() {
            let mut deals = BTreeMap::<_, Vec<_>>::new();
            for record in self.list_records().into_iter().filter(|record| record["type"] == "deal") {
                deals.entry(record["file_id"].to_string()).or_default().push(record.to_string());
            }
            deals.retain(|_, records| records.len() > 1);
            panic!("the files have cost {charged} credits, expected {expected}; files with several deals: {deals:#?}");
        }
    }

    pub fn get_balance(&self) -> u64 {
        let response = self.build_get("/v1/account").bearer_auth(&self.cluster.clients[0].token).send().unwrap();
        response.error_for_status().unwrap().json::<Value>().unwrap()["balance"].as_u64().unwrap()
    }
}
