//! An organization's own signed statement of when it accepted a file. It needs no network, so it survives an outage.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zinvault_ledger::Hash;
use zinvault_ledger::crypto::{Keyring, PublicKey, Signature, SigningDigest};
use zinvault_ledger::ids::{AccountId, FileId, NetworkId};

use super::{BundleDocument, ReceiptError};
use crate::FileDigest;
use crate::bundle::Bundle;
use crate::time::{format_timestamp, parse_timestamp};

const ACCEPTANCE_VERSION: u32 = 1;

/// States that the account's gateway had the whole file at some time, by its own clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acceptance {
    pub account_id: AccountId,
    pub digest: FileDigest,
    pub accepted_at_ms: u64,
}

impl Acceptance {
    fn compute_digest(&self, network_id: &NetworkId) -> SigningDigest {
        SigningDigest::new("acceptance", network_id, self)
    }

    /// Signs it with the account's current key. The same statement always gets the same signature.
    pub fn sign(self, network_id: NetworkId, keyring: &Keyring) -> SignedAcceptance {
        let signature = keyring.sign(&self.compute_digest(&network_id));
        SignedAcceptance { acceptance: self, network_id, key: keyring.public_key(), signature }
    }
}

/// An acceptance with a valid signature of `key`, which need not be a key of the account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedAcceptance {
    pub acceptance: Acceptance,
    network_id: NetworkId,
    pub key: PublicKey,
    signature: Signature,
}

impl SignedAcceptance {
    /// Returns whether the account's id is derived from the key. Only the ledger can link a later key to the account.
    pub fn has_first_key(&self) -> bool {
        AccountId::from_first_key(&self.key) == self.acceptance.account_id
    }

    /// Describes the statement. Unless `is_key_confirmed`, anybody may have signed it.
    pub fn to_summary(&self, is_key_confirmed: bool) -> serde_json::Value {
        let accepted_at = format_timestamp(self.acceptance.accepted_at_ms);
        serde_json::json!({"accepted_at": accepted_at, "key": self.key, "key_confirmed": is_key_confirmed})
    }

    /// Builds the JSON form.
    pub fn to_document(&self) -> AcceptanceDocument {
        let Self { acceptance: Acceptance { account_id, digest, accepted_at_ms }, network_id, key, signature } = *self;
        let (FileDigest { file_id, sha256, size }, accepted_at) = (digest, format_timestamp(accepted_at_ms));
        let version = ACCEPTANCE_VERSION;
        AcceptanceDocument { version, network_id, account_id, file_id, sha256, size, accepted_at, key, signature }
    }
}

/// The JSON form of a [`SignedAcceptance`]. Nothing in it is verified.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AcceptanceDocument {
    pub version: u32,
    pub network_id: NetworkId,
    pub account_id: AccountId,
    pub file_id: FileId,
    pub sha256: Hash,
    pub size: u64,
    /// In RFC 3339 form.
    pub accepted_at: String,
    pub key: PublicKey,
    pub signature: Signature,
}

impl AcceptanceDocument {
    /// Checks that the signature covers every field, and that the network is `expected_network_id`.
    pub fn verify(&self, expected_network_id: NetworkId) -> Result<SignedAcceptance, ReceiptError> {
        let &Self { network_id, account_id, file_id, sha256, size, key, signature, .. } = self;
        if network_id != expected_network_id {
            return Err(ReceiptError::WrongNetwork { found: network_id, expected: expected_network_id });
        }
        let accepted_at_ms = parse_timestamp(&self.accepted_at).ok_or(ReceiptError::InvalidAcceptance)?;
        let acceptance = Acceptance { account_id, digest: FileDigest { file_id, sha256, size }, accepted_at_ms };
        let signed = SignedAcceptance { acceptance, network_id, key, signature };
        let is_valid = signed.to_document() == *self && key.verify(&acceptance.compute_digest(&network_id), &signature);
        is_valid.then_some(signed).ok_or(ReceiptError::InvalidAcceptance)
    }
}

/// Verifies the acceptance in a gateway's response with status 202, or in a receipt, and the bundle that it is about.
///
/// It ignores the other fields, such as the upload's progress.
pub fn verify_acceptance_json(
    json: &[u8],
    network_id: NetworkId,
) -> Result<(SignedAcceptance, Option<Bundle>), ReceiptError> {
    #[derive(Deserialize)]
    struct Response {
        file_id: FileId,
        acceptance: AcceptanceDocument,
        bundle: Option<BundleDocument>,
    }
    let Response { file_id, acceptance, bundle } = serde_json::from_slice(json).map_err(ReceiptError::Json)?;
    let signed = acceptance.verify(network_id)?;
    let Acceptance { account_id, digest, .. } = signed.acceptance;
    if file_id != digest.file_id {
        return Err(ReceiptError::ForeignAcceptance { account_id, file_id: digest.file_id });
    }
    Ok((signed, bundle.map(|bundle| bundle.verify_index(account_id, digest)).transpose()?))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::AccountKey;

    const NETWORK_ID: NetworkId = Hash([7; 32]);

    fn build_response() -> Value {
        let account = AccountKey::new(Keyring::from_seed(&[1; 32]), None);
        let files = ["main.pdf", "exhibit.pdf"].map(|path| (path.to_owned(), FileDigest::from_bytes(path.as_bytes())));
        let bundle = Bundle::new(&account, files.into()).unwrap();
        let acceptance =
            Acceptance { account_id: account.id, digest: bundle.compute_digest(), accepted_at_ms: 86_399_999 };
        let signed = acceptance.sign(NETWORK_ID, &account.keyring);
        json!({"file_id": acceptance.digest.file_id, "acceptance": signed.to_document(), "bundle": BundleDocument::from(&bundle)})
    }

    fn verify_response(response: &Value) -> Result<(SignedAcceptance, Option<Bundle>), ReceiptError> {
        verify_acceptance_json(response.to_string().as_bytes(), NETWORK_ID)
    }

    fn list_pointers(value: &Value, pointer: String) -> Vec<String> {
        match value {
            Value::Object(fields) => {
                fields.iter().flat_map(|(name, it)| list_pointers(it, format!("{pointer}/{name}"))).collect()
            }
            Value::Array(items) => {
                (0..).zip(items).flat_map(|(index, it)| list_pointers(it, format!("{pointer}/{index}"))).collect()
            }
            _ => vec![pointer],
        }
    }

    #[test]
    fn no_field_of_an_accepted_bundle_can_be_altered() {
        let response = build_response();
        let (signed, bundle) = verify_response(&response).unwrap();
        assert!(signed.has_first_key());
        assert_eq!(bundle.unwrap().get_paths().unwrap().paths, ["main.pdf", "exhibit.pdf"]);
        assert_eq!(response["acceptance"]["accepted_at"], "1970-01-01T23:59:59.999Z");
        for pointer in list_pointers(&response, String::new()) {
            let mut altered = response.clone();
            let field = altered.pointer_mut(&pointer).unwrap();
            *field = match field.as_str() {
                Some(text) => format!("{}{}", if text.starts_with('2') { '3' } else { '2' }, &text[1..]).into(),
                None => (field.as_u64().unwrap() + 1).into(),
            };
            assert!(verify_response(&altered).is_err(), "{pointer}");
        }
    }

    #[test]
    fn signature_of_another_key_is_not_linked_to_the_account() {
        let mut response = build_response();
        let acceptance = Acceptance { accepted_at_ms: 1, ..verify_response(&response).unwrap().0.acceptance };
        response["acceptance"] = json!(acceptance.sign(NETWORK_ID, &Keyring::from_seed(&[2; 32])).to_document());
        assert!(!verify_response(&response).unwrap().0.has_first_key());
    }
}
