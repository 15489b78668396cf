//! Two named files that the old gateway stored: one under parity, and one with standbys.

use serde_json::Value;

use crate::harness::{Devnet, compute_file_id, generate_content, run_command, wait_until};

pub struct ProtectedFiles {
    /// Each file's protection, which is also its name, and its content.
    files: [(&'static str, Vec<u8>); 2],
}

fn get_json(devnet: &Devnet, path: &str) -> Value {
    devnet.build_get(path).bearer_auth(&devnet.cluster.clients[0].token).send().unwrap().json().unwrap()
}

fn wait_for_name_and_protection(devnet: &Devnet, protection: &str, file_id: &str) {
    wait_until(&format!("the file `{protection}` is listed and protected"), devnet.get_intervals(90), || {
        let list_entries = || run_command(&[&"ls", &"--config", &devnet.cluster.clients[0].config]);
        get_json(devnet, &format!("/v1/files/{file_id}/status"))["protection"] == protection
            && list_entries().iter().any(|entry| entry["path"] == protection && entry["file_id"] == file_id)
    });
}

impl ProtectedFiles {
    /// The first file closes its volume, and the second leaves its own open.
    pub fn store_files(devnet: &Devnet) -> Self {
        let files = [("parity", generate_content(1, 500_000)), ("standbys", generate_content(2, 5_000))];
        for (protection, content) in &files {
            let request = devnet.build_upload(&devnet.cluster.clients[0].token, content);
            let mut request = request.build().unwrap();
            request.url_mut().query_pairs_mut().append_pair("name", protection);
            devnet.http.execute(request).unwrap().error_for_status().unwrap();
            wait_for_name_and_protection(devnet, protection, &compute_file_id(content));
        }
        Self { files }
    }

    pub fn assert_intact_without_holders(&self, devnet: &mut Devnet) {
        for (protection, content) in &self.files {
            wait_for_name_and_protection(devnet, protection, &compute_file_id(content));
        }
        for (_, content) in &self.files {
            let file_id = compute_file_id(content);
            let history = get_json(devnet, &format!("/v1/files/{file_id}/history"));
            assert!(history["counted_from_height"].as_u64() > history["deal"]["height"].as_u64(), "{history}");
            let holders = devnet.get_holders(&file_id);
            assert_eq!(holders.len(), 3);
            devnet.kill_nodes(&holders);
            devnet.assert_readable(content);
            let events = crate::history::get_events(devnet, &file_id);
            assert!(events.starts_with(history["events"].as_array().unwrap()), "{events:?} after {history}");
            devnet.restart_nodes(&holders);
            holders.iter().for_each(|&index| super::wait_for_current_version(devnet, index));
        }
    }
}
