//! Builds signed records for the tip of a [`TestChain`].

use zinvault_seal::Hash;
use zinvault_seal::content::{ContentDigest, hash_content};

use super::{TestChain, derive_treasury_keyring};
use crate::attestation::Attestation;
use crate::batch::{Batch, VerifiedBatch};
use crate::chunk_proof::ReplicaVersion;
use crate::crypto::{Keyring, PublicKey};
use crate::deal::Deal;
use crate::ids::{AccountId, Credits, OperatorId, VolumeId};
use crate::records::{
    AccountAction, AccountRecord, Acknowledgement, DealBatch, Deposit, KeyedDeal, KeyedSignature, OperatorAction,
    OperatorRecord, SealBatch, SealRecord, Signable, Signed, SignedDeposit,
};

impl TestChain {
    /// Returns the operator's current keys.
    pub fn get_operator_keyring(&self, operator_id: &OperatorId) -> &Keyring {
        self.get_keyring(&self.state.get_operator(operator_id).expect("the operator exists").keys.signing_key)
    }

    /// Returns the account's current key.
    pub fn get_account_keyring(&self, account_id: &AccountId) -> &Keyring {
        self.get_keyring(&self.state.get_account(account_id).expect("the account exists").key)
    }

    /// Verifies a batch that is expected to be well formed.
    pub fn verify_batch(&self, batch: Batch) -> VerifiedBatch {
        batch.verify(self.state.network_id()).expect("the batch is well formed")
    }

    /// Builds a deal with the longest lifetime, and gives `content` to the holders.
    pub fn build_deal(&mut self, account_id: AccountId, content: &[u8]) -> Deal {
        self.holdings.add_file(content);
        let ContentDigest { file_id, sha256, size, .. } = hash_content(content);
        let expiry_tick = self.state.tick() + self.state.parameters().compute_deal_lifetime(size);
        Deal { account_id, file_id, sha256, size, sequence: 0, expiry_tick, catalog_entry: None, reservation: None }
    }

    /// Signs `deal` with its account's current key.
    pub fn sign_deal(&self, deal: Deal) -> KeyedDeal {
        let keyring = self.get_account_keyring(&deal.account_id);
        KeyedDeal::new(deal.sign(self.state.network_id(), keyring), keyring.public_key())
    }

    /// Has the volume's three holders acknowledge all of `deals`.
    pub fn acknowledge_deals(&self, volume_id: VolumeId, deals: Vec<KeyedDeal>) -> DealBatch {
        let (deals_hash, accepted) = (DealBatch::hash_deals(volume_id, &deals), vec![true; deals.len()]);
        let acknowledgements = self.state.get_volume(volume_id).expect("the volume exists").holder_ids().map(|id| {
            Acknowledgement::new(
                &self.state,
                self.get_operator_keyring(&id),
                id,
                &deals_hash,
                &accepted,
                self.state.timestamp_ms(),
            )
        });
        DealBatch { volume_id, deals, acknowledgements }
    }

    /// Finds an open volume whose holders are all online.
    pub fn find_writable_volume(&self) -> Option<VolumeId> {
        let mut volumes = self.state.list_open_volumes();
        Some(volumes.find(|volume| !volume.holder_ids().iter().any(|id| self.offline_ids.contains(id)))?.id)
    }

    /// Builds the batch that uploads one file.
    pub fn build_upload(&mut self, account_id: AccountId, volume_id: VolumeId, content: &[u8]) -> VerifiedBatch {
        let deal = self.build_deal(account_id, content);
        self.verify_batch(Batch::Deals(self.acknowledge_deals(volume_id, vec![self.sign_deal(deal)])))
    }

    /// Like [`TestChain::build_upload`]. The holders that `has_root` marks state the root of their presealed file.
    pub fn build_presealed_upload(
        &mut self,
        account_id: AccountId,
        volume_id: VolumeId,
        content: &[u8],
        has_root: [bool; 3],
    ) -> VerifiedBatch {
        let deal = self.build_deal(account_id, content);
        let mut batch = self.acknowledge_deals(volume_id, vec![self.sign_deal(deal)]);
        let deals_hash = DealBatch::hash_deals(volume_id, &batch.deals);
        for (holder, _) in batch.acknowledgements.iter_mut().zip(has_root).filter(|(_, has_root)| *has_root) {
            let tree = self.holdings.preseal_file(&holder.operator_id, &deal.compute_id(), &deal.file_id);
            holder.presealed_root =
                Some(crate::preseal::compute_presealed_root(&tree.compute_root(), tree.leaf_count()));
            *holder = holder.clone().sign(
                self.state.network_id(),
                self.get_operator_keyring(&holder.operator_id),
                &deals_hash,
            );
        }
        self.verify_batch(Batch::Deals(batch))
    }

    /// Seals all that the ledger expects of the operator, under `salt`.
    pub fn seal_volumes(&mut self, operator_id: &OperatorId, salt: Hash) -> Vec<SealRecord> {
        let seal_volume = |volume| {
            let chunks = self.holdings.extend_copy(operator_id, volume, salt);
            self.holdings.store_copy(operator_id, volume, chunks)
        };
        self.state.list_unsealed_volumes(operator_id).map(seal_volume).collect()
    }

    /// Acknowledges all that the ledger expects of the operator as a standby. No rule reads the chunks under the roots.
    pub fn build_standby_records(&self, operator_id: &OperatorId) -> Vec<SealRecord> {
        Vec::from_iter(self.state.list_incomplete_standby_volumes(operator_id).map(|volume| SealRecord {
            volume_id: volume.id,
            prefix: volume.prefix,
            sealed_chunk_count: volume.prefix.chunk_count,
            previous_root: Hash::ZERO,
            replica_root: volume.prefix.deal_root,
        }))
    }

    /// Signs the records of every standby, and the holders' attestations of only those.
    pub fn sign_attested_standby_records(&self) -> Vec<VerifiedBatch> {
        let mut batches = Vec::new();
        for standby_id in self.state.list_operators().map(|operator| operator.id) {
            for record in self.build_standby_records(&standby_id) {
                let (volume_id, version_id) = (record.volume_id, record.to_version().compute_id(&standby_id));
                let holder_ids = self.state.get_volume(volume_id).expect("the volume exists").holder_ids();
                batches.push(self.sign_seals(standby_id, vec![record]));
                let attestations = vec![Attestation { volume_id, version_id }];
                batches.extend(holder_ids.map(|id| self.sign_seal_batch(id, Vec::new(), attestations.clone())));
            }
        }
        batches
    }

    /// Signs seal records.
    pub fn sign_seals(&self, operator_id: OperatorId, records: Vec<SealRecord>) -> VerifiedBatch {
        self.sign_seal_batch(operator_id, records, Vec::new())
    }

    /// Signs seal records and attestations.
    pub fn sign_seal_batch(
        &self,
        operator_id: OperatorId,
        records: Vec<SealRecord>,
        mut attestations: Vec<Attestation>,
    ) -> VerifiedBatch {
        attestations.sort_unstable();
        let batch = SealBatch { operator_id, challenge: self.state.latest_challenge(), records, attestations };
        self.verify_batch(Batch::Seals(batch.sign(self.state.network_id(), self.get_operator_keyring(&operator_id))))
    }

    /// Attests the correctly sealed versions of online co-holders that are recorded, or that `batches` would record.
    pub fn attest_versions(&self, operator_id: OperatorId, batches: &[VerifiedBatch]) -> Option<VerifiedBatch> {
        let mut versions = Vec::new();
        for batch in batches {
            if let Batch::Seals(Signed { body, .. }) = batch.batch() {
                versions.extend(body.records.iter().map(|it| (it.volume_id, body.operator_id, it.to_version())));
            }
        }
        for volume in self.state.list_operator_volumes(&operator_id) {
            for replica in volume.list_attestable_replicas() {
                versions.extend(replica.unattested().iter().map(|it| (volume.id, replica.operator_id, it.version)));
            }
        }
        // See `build_standby_records`.
        let is_standby_root = |version: &ReplicaVersion| version.replica_root == version.prefix.deal_root;
        versions.retain(|(volume_id, holder_id, version)| {
            self.state.get_volume(*volume_id).is_some_and(|volume| volume.holder_ids().contains(&operator_id))
                && *holder_id != operator_id
                && !self.offline_ids.contains(holder_id)
                && (is_standby_root(version) || self.holdings.is_sealed(holder_id, *volume_id, version))
        });
        let attestations = Vec::from_iter(versions.iter().map(|&(volume_id, holder_id, version)| Attestation {
            volume_id,
            version_id: version.compute_id(&holder_id),
        }));
        (!attestations.is_empty()).then(|| self.sign_seal_batch(operator_id, Vec::new(), attestations))
    }

    /// Signs an operator's action.
    pub fn sign_operator_action(&self, operator_id: OperatorId, action: OperatorAction) -> VerifiedBatch {
        let record = OperatorRecord { operator_id, challenge: self.state.latest_challenge(), action };
        self.verify_batch(Batch::Operator(
            record.sign(self.state.network_id(), self.get_operator_keyring(&operator_id)),
        ))
    }

    /// Signs an account's action with its next nonce.
    pub fn sign_account_action(&self, account_id: AccountId, action: AccountAction) -> VerifiedBatch {
        let nonce = self.state.get_account(&account_id).map_or(0, |account| account.nonce);
        let record = AccountRecord { account_id, nonce, action };
        self.verify_batch(Batch::Account(record.sign(self.state.network_id(), self.get_account_keyring(&account_id))))
    }

    /// Signs the next deposit with the first `signer_count` treasury keys.
    pub fn sign_deposit(&self, first_key: PublicKey, amount: Credits, signer_count: usize) -> VerifiedBatch {
        let deposit =
            Deposit { sequence: self.state.next_deposit_sequence(), first_key, amount, reference: String::new() };
        let digest = deposit.compute_digest(self.state.network_id());
        let signers = (0..signer_count).map(|index| KeyedSignature::new(&derive_treasury_keyring(index), &digest));
        self.verify_batch(Batch::Deposit(SignedDeposit { deposit, signers: signers.collect() }))
    }

    /// Builds what an honest operator sends at this tip: seal records, audit answers and its return from suspension.
    pub fn perform_duties(&mut self, operator_id: OperatorId, salt: Hash) -> Vec<VerifiedBatch> {
        let mut records = self.seal_volumes(&operator_id, salt);
        records.extend(self.build_standby_records(&operator_id));
        records.sort_by_key(|record| record.volume_id);
        let seals = (!records.is_empty()).then(|| self.sign_seals(operator_id, records));
        let must_resume = self.state.get_operator(&operator_id).is_some_and(|operator| operator.must_resume());
        let actions = (self.state.list_obligations(&operator_id))
            .map(|(volume_id, obligation)| {
                OperatorAction::AnswerAudit(self.holdings.build_answer(volume_id, obligation))
            })
            .chain(must_resume.then_some(OperatorAction::Resume));
        actions.map(|action| self.sign_operator_action(operator_id, action)).chain(seals).collect()
    }
}
