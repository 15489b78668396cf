//! Signed S3 requests to the gateways of a local network, as the first client.

use std::time::Duration;

use reqwest::Method;
use reqwest::blocking::RequestBuilder;
use ring::hmac;
use sha2::{Digest, Sha256};
use zinvault_client::time::{format_timestamp, get_current_time_ms};

use crate::harness::Devnet;

/// Builds a request with signature version 4. `path` needs no escaping.
pub fn build_s3_request(
    devnet: &Devnet,
    gateway_index: usize,
    method: Method,
    path: &str,
    body: &[u8],
    copy_source: Option<&str>,
) -> RequestBuilder {
    let (url, client) = (devnet.cluster.gateways[gateway_index].s3_url.as_ref().unwrap(), &devnet.cluster.clients[0]);
    let time = format_timestamp(get_current_time_ms())[..19].replace(['-', ':'], "") + "Z";
    let (host, body_hash) = (url.trim_start_matches("http://"), hex::encode(Sha256::digest(body)));
    let signed_headers =
        format!("host;x-amz-content-sha256;{}x-amz-date", copy_source.map_or("", |_| "x-amz-copy-source;"));
    let copy_line = copy_source.map(|source| format!("x-amz-copy-source:{source}\n")).unwrap_or_default();
    let headers = format!("host:{host}\nx-amz-content-sha256:{body_hash}\n{copy_line}x-amz-date:{time}\n");
    let request_hash = Sha256::digest(format!("{method}\n/{path}\n\n{headers}\n{signed_headers}\n{body_hash}"));
    let scope = format!("{}/us-east-1/s3/aws4_request", &time[..8]);
    let signed_text = format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{}", hex::encode(request_hash));
    let sign_text = |key: Vec<u8>, text: &str| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), text.as_bytes()).as_ref().into()
    };
    let secret = format!("AWS4{}", client.s3_secret_access_key);
    let signature = hex::encode(scope.split('/').chain([&*signed_text]).fold(secret.into(), sign_text));
    let fields = format!("Credential={}/{scope}, SignedHeaders={signed_headers}", client.s3_access_key_id);
    let request = devnet.http.request(method, format!("{url}/{path}")).timeout(Duration::from_secs(60));
    (copy_source.into_iter().fold(request, |request, source| request.header("x-amz-copy-source", source)))
        .header("authorization", format!("AWS4-HMAC-SHA256 {fields}, Signature={signature}"))
        .header("x-amz-content-sha256", body_hash)
        .header("x-amz-date", time)
        .body(body.to_vec())
}
