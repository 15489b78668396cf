//! Private files: their mark in the catalog, and the selection of their keys among an account's secrets.

use std::collections::HashSet;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use zinvault_client::encryption::{AccountSecret, FileKey, Plaintext, Trailer};
use zinvault_client::{ClientError, FileDigest, run_blocking};
use zinvault_ledger::ids::{AccountId, FileId};

use crate::records::{PRIVATE_ORIGIN_SECTION, build_key};
use crate::time::get_current_time_ms;
use crate::{Attributes, Catalog, Change, Entry, Origin, PendingWrite, View};

impl Attributes {
    /// The key in `headers` for the digest of a private file's plaintext. It is no S3 header.
    ///
    /// Its value has a fixed length, since the length of a catalog entry is public.
    pub const PLAINTEXT_KEY: &str = "x-zinvault-plaintext";

    /// Marks the file as the ciphertext of `plaintext`, or with `None` as public.
    pub fn set_plaintext(&mut self, plaintext: Option<&FileDigest>) {
        self.headers.remove(Self::PLAINTEXT_KEY);
        let encode_digest = |digest| BASE64.encode(borsh::to_vec(digest).expect("a Vec accepts every write"));
        self.headers.extend(plaintext.map(|digest| (Self::PLAINTEXT_KEY.into(), encode_digest(digest))));
    }
}

impl PendingWrite {
    /// Like [`Attributes::set_plaintext`], for the write's naming. Call it before the write is sent.
    pub fn set_plaintext(&mut self, plaintext: Option<&FileDigest>) {
        self.entry.naming.iter_mut().for_each(|naming| naming.attributes.set_plaintext(plaintext));
    }
}

impl Entry {
    /// Returns whether the path's writer has encrypted it. A version that [`View::rewind_tree`] restores does not say.
    pub fn is_private(&self) -> bool {
        self.attributes.headers.contains_key(Attributes::PLAINTEXT_KEY)
    }

    /// Returns the digest of what the owner reads: that of a private file's plaintext, or else that of the stored file.
    pub fn get_content_digest(&self) -> FileDigest {
        let text = self.attributes.headers.get(Attributes::PLAINTEXT_KEY);
        text.and_then(|text| borsh::from_slice(&BASE64.decode(text).ok()?).ok()).unwrap_or(self.digest)
    }
}

fn build_origin_key(origin: Origin) -> Option<Vec<u8>> {
    let Origin::LocalPath(hash) = origin else { return None };
    Some(build_key(PRIVATE_ORIGIN_SECTION, &hash.to_be_bytes()))
}

impl View {
    /// Builds the change that states that all files of the local path `origin` were stored as private ones. It is empty
    /// if the catalog says so already.
    pub async fn describe_private_origin(&self, origin: Origin) -> Change {
        let mut change = Change::default();
        if let Some(key) = build_origin_key(origin)
            && self.sources.get_value(key.clone()).await.is_none()
        {
            change.add_record(key, 0, 0, &());
        }
        change
    }

    /// Lists the origins of [`View::describe_private_origin`].
    pub async fn list_private_origins(&self) -> HashSet<Origin> {
        let records = self.sources.read_records(vec![PRIVATE_ORIGIN_SECTION]).await.into_iter();
        records.filter_map(|(key, _)| Some(Origin::LocalPath(u64::from_be_bytes(*key.last_chunk()?)))).collect()
    }

    /// Returns whether the catalog lists a deal for `file_id` whose term has not ended.
    pub async fn has_unexpired_deal(&self, file_id: &FileId) -> bool {
        let file = self.find_file(file_id).await.unwrap_or_default();
        file.get_latest_deal().is_some_and(|deal| deal.expires_at_ms > get_current_time_ms())
    }
}

impl Catalog {
    /// Lists the secret of this process's key, and then the former ones in its key file and in the last known state.
    pub fn list_known_secrets(&self) -> Vec<AccountSecret> {
        let (mut secrets, snapshot) = (self.account.list_secrets(), self.snapshot.lock().clone());
        for secret in self.list_secrets(&snapshot).into_iter().map(AccountSecret::from) {
            if !secrets.contains(&secret) {
                secrets.push(secret);
            }
        }
        secrets
    }

    /// Like [`Catalog::list_known_secrets`], but after a key rotation it needs a state that this key has read.
    pub async fn fetch_secrets(&self) -> Result<Vec<AccountSecret>, ClientError> {
        let is_rotated = self.account.id != AccountId::from_first_key(&self.account.keyring.public_key());
        if is_rotated && self.get_local_view().snapshot.error.is_some() {
            let view = self.get_recent_view().await;
            if let Some(error) = &view.snapshot.error {
                return Err(ClientError::Catalog(format!("cannot read the secrets of the former keys: {error}")));
            }
        }
        Ok(self.list_known_secrets())
    }

    /// Returns the key of the file with `trailer`, or `None` if this account has not encrypted it.
    pub async fn recover_file_key(&self, trailer: &Trailer) -> Result<Option<FileKey>, ClientError> {
        let find_key = |secrets: Vec<AccountSecret>| secrets.iter().find_map(|secret| secret.recover_file_key(trailer));
        match find_key(self.list_known_secrets()) {
            Some(key) => Ok(Some(key)),
            None => Box::pin(self.fetch_secrets()).await.map(find_key),
        }
    }

    /// Returns the key for an upload of `plaintext`. That is a former key's if the account has stored it under that,
    /// so that it is not paid for twice. Each former key takes one pass over the content.
    pub async fn select_file_key(&self, plaintext: &Plaintext) -> Result<FileKey, ClientError> {
        let secrets = Box::pin(self.fetch_secrets()).await?;
        // Files under former keys precede the rotation, so any state that this key has read lists them.
        let view = self.get_local_view();
        for key in secrets[1..].iter().map(|secret| plaintext.derive_key(secret)) {
            let (plaintext, task_key) = (plaintext.clone(), key.clone());
            let file_id = run_blocking(move || plaintext.compute_file_id(&task_key)).await;
            if view.has_unexpired_deal(&file_id.map_err(|error| ClientError::Content(error.to_string()))?).await {
                return Ok(key);
            }
        }
        view.check_queried_blocks()?;
        Ok(plaintext.derive_key(&secrets[0]))
    }
}
