//! Stores random files of 2 KiB concurrently, and reads each back.
//!
//! Usage: `store_files CLIENT_CONFIG FILE_COUNT`

use std::error::Error;
use std::time::Instant;

use tokio::task::JoinSet;
use zinvault_catalog::CatalogClient;
use zinvault_client::config::ClientConfig;
use zinvault_client::{AccountKey, Client, UploadRequest};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, config_path, file_count] = &arguments[..] else {
        return Err("usage: store_files CLIENT_CONFIG FILE_COUNT".into());
    };
    let config = ClientConfig::read_file(config_path.as_ref())?;
    let (client, account) = (Client::from_config(&config)?, AccountKey::from_config(&config)?);

    let (start_time, mut uploads) = (Instant::now(), JoinSet::new());
    for _ in 0..file_count.parse::<usize>()? {
        let bytes: Vec<u8> = rand::random_iter().take(2048).collect();
        let (client, request) = (client.clone(), UploadRequest::from_bytes(account.clone(), bytes.clone()));
        uploads.spawn(async move { client.upload_file(&request).await.map(|receipt| (receipt, bytes)) });
    }
    let stored_files = uploads.join_all().await.into_iter().collect::<Result<Vec<_>, _>>()?;
    let upload_time = start_time.elapsed();
    for (receipt, bytes) in stored_files {
        assert_eq!(client.open_file(receipt.entry().file_id).await?.read_to_vec().await?, bytes);
    }
    println!("receipts after {upload_time:.2?}, sequential reads in {:.2?}", start_time.elapsed() - upload_time);
    Ok(client.publish_catalogs().await?)
}
