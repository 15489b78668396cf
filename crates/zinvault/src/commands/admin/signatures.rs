//! The files in which treasurers sign a record offline, and which anyone then submits together.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zinvault_client::key_file::read_key_file;
use zinvault_client::read_genesis;
use zinvault_ledger::crypto::{PublicKey, Signature};
use zinvault_ledger::records::{KeyedSignature, Signable};

use super::{ConfigArguments, read_json_file, write_json_file};
use crate::output::Output;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SignatureFile<T> {
    terms: T,
    treasury_key: PublicKey,
    signature: Signature,
}

#[derive(clap::Args)]
pub struct SignArguments {
    /// The treasury key file.
    #[arg(long, value_name = "FILE")]
    treasury_key: PathBuf,
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The signature file to write. It holds no secret.
    #[arg(long = "output", value_name = "FILE")]
    output_path: PathBuf,
}

impl SignArguments {
    /// Signs `record`, and writes the signature with the `terms` from which the record derives.
    pub fn write_signature<T>(self, terms: T, record: impl Signable, output: Output) -> Result<()>
    where
        T: Serialize + DeserializeOwned,
    {
        let Self { treasury_key, genesis, output_path } = self;
        let (genesis, keyring) = (read_genesis(&genesis)?, read_key_file(&treasury_key)?);
        let is_treasurer = genesis.treasury.keys.contains(&keyring.public_key());
        ensure!(is_treasurer, "--treasury-key {} is not a treasury key of this network", treasury_key.display());
        let signer = record.sign(&genesis.compute_network_id(), &keyring).signer;
        let file = SignatureFile { terms, treasury_key: signer.key, signature: signer.signature };
        write_json_file(&output_path, &file)?;
        output.print_result(&file, format_args!("Wrote {}.", output_path.display()))
    }
}

#[derive(clap::Args)]
pub struct SubmitArguments {
    /// The treasurers' signature files.
    #[arg(required = true)]
    signatures: Vec<PathBuf>,
    #[command(flatten)]
    pub config: ConfigArguments,
}

impl SubmitArguments {
    /// Reads the signature files, which must all have the same terms.
    pub fn combine_signatures<T: Clone + PartialEq + DeserializeOwned>(&self) -> Result<(T, Vec<KeyedSignature>)> {
        let (mut first_terms, mut signers) = (None, Vec::new());
        for path in &self.signatures {
            let SignatureFile::<T> { terms, treasury_key, signature } = read_json_file(path)?;
            let has_same_terms = *first_terms.get_or_insert_with(|| terms.clone()) == terms;
            ensure!(has_same_terms, "{} signs other terms than the first file", path.display());
            signers.push(KeyedSignature { key: treasury_key, signature });
        }
        Ok((first_terms.context("no signature file is given")?, signers))
    }
}
