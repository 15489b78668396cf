//! `zinvault operator`. Only `describe` reads the node's key; the owner's key signs the rest, on any machine.

mod earnings;
mod maintenance;
mod status;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use serde_json::json;
use zinvault_client::config::ClientConfig;
use zinvault_client::key_file::read_key_file;
use zinvault_client::{AccountKey, Client, Network};
use zinvault_ledger::crypto::{PublicKey, Signature};
use zinvault_ledger::declaration::{Declaration, validate_declared_text};
use zinvault_ledger::genesis::Founder;
use zinvault_ledger::ids::{AccountId, OperatorId};
use zinvault_ledger::operator::{Operator, OperatorProfile};
use zinvault_ledger::records::{AccountAction, ProvenKeys};

use self::status::Roster;
use super::{
    ConfigArguments, check_public_key, parse_public_key, read_json_file, submit_action, submit_built_action,
    write_json_file,
};
use crate::output::Output;
use crate::process::run_async;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a node's public description, for `zinvault genesis`, `register` or `rotate-keys`.
    Describe(DescribeArguments),
    /// Join a running network. The configured account pays the bond and owns the operator.
    Register {
        /// The file from `describe --genesis`.
        description: PathBuf,
        #[command(flatten)]
        config: ConfigArguments,
    },
    /// Show an operator's standing, usage, earnings and audit results, and why it gets no new work.
    Status(OwnTarget),
    /// List an operator's earnings and fees by month.
    Earnings(earnings::Arguments),
    /// Announce that the node will be down, and wait until it may stop without delaying a receipt or losing its copies.
    Maintenance(maintenance::Arguments),
    /// List all operators with their owners, standing, and declared names, sites and regions.
    List(ConfigArguments),
    /// Change an operator's addresses, capacity, sealing rate, name, site or region. More capacity raises the bond.
    Update(UpdateArguments),
    /// Replace the node's key. The operator keeps its id and its copies.
    RotateKeys {
        #[command(flatten)]
        target: Target,
        /// The file from `describe --genesis` for the new key.
        description: PathBuf,
    },
    /// Start leaving. Keep the node running until `status` shows `unbonding`.
    Exit(Target),
}

#[derive(clap::Args)]
pub struct Target {
    operator_id: OperatorId,
    #[command(flatten)]
    config: ConfigArguments,
}

/// A [`Target`] that may be left out.
#[derive(clap::Args)]
pub struct OwnTarget {
    /// By default, the only operator that the configured account owns.
    operator_id: Option<OperatorId>,
    #[command(flatten)]
    config: ConfigArguments,
}

impl OwnTarget {
    async fn resolve_id(&self, client: &Client, config: &ClientConfig) -> Result<OperatorId> {
        if let Some(operator_id) = self.operator_id {
            return Ok(operator_id);
        }
        let owner_id = AccountKey::from_config(config).context("without OPERATOR_ID, the owner's key is needed")?.id;
        let mut operators = client.list_operators().await?;
        operators.retain(|operator| operator.owner_id == owner_id);
        match &operators[..] {
            [operator] => Ok(operator.id),
            _ => bail!(
                "account {owner_id} owns {} operators, so pass an OPERATOR_ID from `operator list`",
                operators.len()
            ),
        }
    }
}

#[derive(clap::Args)]
pub struct DescribeArguments {
    /// The node's key file.
    #[arg(long, value_name = "FILE")]
    node_key: PathBuf,
    /// The first public key of the account that owns the operator and receives its pay.
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = parse_public_key)]
    owner_key: PublicKey,
    /// Where peers connect.
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    p2p_address: String,
    /// Where clients connect, such as `http://archive.example:9000`.
    #[arg(long, value_parser = parse_url)]
    url: String,
    /// The space for sealed copies, such as `600GB`.
    #[arg(long)]
    capacity: ByteSize,
    /// What the node can fetch and seal each second, such as `40MB`. Deadlines follow from it.
    #[arg(long)]
    sealing_rate: ByteSize,
    #[command(flatten)]
    declaration: DeclarationArguments,
    /// The genesis file of the network to join. A founder has none yet.
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// The file to write. It holds no secret.
    #[arg(long = "output", value_name = "FILE")]
    output_path: PathBuf,
}

#[derive(clap::Args)]
pub struct UpdateArguments {
    #[command(flatten)]
    target: Target,
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    p2p_address: Option<String>,
    #[arg(long, value_parser = parse_url)]
    url: Option<String>,
    #[arg(long)]
    capacity: Option<ByteSize>,
    #[arg(long)]
    sealing_rate: Option<ByteSize>,
    #[command(flatten)]
    declaration: DeclarationArguments,
}

#[derive(clap::Args)]
struct DeclarationArguments {
    /// The operator's public name. Like the site and the region it has at most 64 bytes, and "" declares none.
    #[arg(long, value_parser = |text: &str| parse_declared_text("name", text))]
    name: Option<String>,
    /// Equal for all operators that can fail together, such as `example-hosting/fra1`. A volume's copies avoid equal sites.
    #[arg(long, value_parser = |text: &str| parse_declared_text("site", text))]
    site: Option<String>,
    /// Where the site is, such as `DE-HE`. It is only displayed.
    #[arg(long, value_parser = |text: &str| parse_declared_text("region", text))]
    region: Option<String>,
}

impl DeclarationArguments {
    /// Replaces the fields of `current` that have an argument.
    fn apply_to(&self, current: Declaration) -> Declaration {
        Declaration {
            name: self.name.clone().unwrap_or(current.name),
            site: self.site.clone().unwrap_or(current.site),
            region: self.region.clone().unwrap_or(current.region),
        }
    }

    fn is_empty(&self) -> bool {
        self.name.is_none() && self.site.is_none() && self.region.is_none()
    }
}

fn parse_declared_text(field: &'static str, text: &str) -> Result<String> {
    validate_declared_text(field, text)?;
    Ok(text.to_owned())
}

/// The file that `describe` writes.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Description {
    pub operator: Founder,
    /// The node key's consent to its owner on one network.
    consent: Option<Signature>,
}

impl Description {
    /// Reads the file at `path`, and checks its addresses again, since its author may have edited them.
    pub fn read_file(path: &Path) -> Result<Self> {
        let description: Self = read_json_file(path)?;
        let OperatorProfile { p2p_address, url, .. } = &description.operator.profile;
        parse_address(p2p_address).with_context(|| format!("{} has p2p_address {p2p_address:?}", path.display()))?;
        parse_url(url).with_context(|| format!("{} has url {url:?}", path.display()))?;
        check_public_key(description.operator.owner_key)
            .with_context(|| format!("{} has a wrong owner_key", path.display()))?;
        description
            .operator
            .declaration
            .validate_format()
            .with_context(|| format!("{} has a wrong declaration", path.display()))?;
        Ok(description)
    }
}

fn parse_address(text: &str) -> Result<String> {
    ensure!(!text.contains(char::is_whitespace), "expected HOST:PORT without white space");
    let (host, port) = text.rsplit_once(':').context("expected HOST:PORT")?;
    ensure!(!host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok(), "expected HOST:PORT");
    Ok(text.to_owned())
}

fn parse_url(text: &str) -> Result<String> {
    ensure!(!text.contains(char::is_whitespace), "expected http://HOST:PORT without white space");
    zinvault_config::address::parse_operator_url(text)
        .map_err(anyhow::Error::msg)
        .context("expected http://HOST:PORT")?;
    Ok(text.trim_end_matches('/').to_owned())
}

pub fn run(command: Command, output: Output) -> Result<()> {
    let (action, target) = match command {
        Command::Describe(arguments) => return write_description(arguments, output),
        Command::Status(target) => return print_status(&target, output),
        Command::Earnings(arguments) => return run_async(earnings::run(arguments, output)),
        Command::Maintenance(arguments) => return run_async(maintenance::run(arguments, output)),
        Command::List(config) => {
            return run_async(
                config.run_with_client(async |client, _| Roster::fetch(client).await?.print_operators(output)),
            );
        }
        Command::Register { description, config } => {
            let (keys, Founder { profile, declaration, .. }) = read_description(&description)?;
            let operator_id = OperatorId::from_first_key(&keys.keys.signing_key);
            let action = match declaration.is_empty() {
                true => AccountAction::RegisterOperator { keys, profile },
                false => AccountAction::RegisterDeclaredOperator { keys, profile, declaration },
            };
            (action, Target { operator_id, config })
        }
        Command::Update(arguments) => return update_profile(arguments, output),
        Command::RotateKeys { target, description } => {
            let keys = read_description(&description)?.0;
            (AccountAction::RotateOperatorKeys { operator_id: target.operator_id, keys }, target)
        }
        Command::Exit(target) => (AccountAction::ExitOperator { operator_id: target.operator_id }, target),
    };
    submit_action(&target.config, action)?;
    print_status(&OwnTarget { operator_id: Some(target.operator_id), config: target.config }, output)
}

/// The record replaces the whole profile, so each attempt takes the other fields from the current one.
fn update_profile(arguments: UpdateArguments, output: Output) -> Result<()> {
    let UpdateArguments { target, p2p_address, url, capacity, sealing_rate, declaration } = arguments;
    let operator_id = target.operator_id;
    let configure_client = |client: &Client| url.iter().for_each(|_| client.allow_unconfirmed_accounts());
    submit_built_action(&target.config, configure_client, async |client| {
        // An older profile than the nonce would revert the update in between.
        client.wait_until_state_is_visible().await;
        let Operator { profile: current, declaration: current_declaration, .. } =
            get_registered_operator(client, operator_id).await?;
        let profile = OperatorProfile {
            p2p_address: p2p_address.clone().unwrap_or(current.p2p_address),
            url: url.clone().unwrap_or(current.url),
            capacity_bytes: capacity.map_or(current.capacity_bytes, |size| size.0),
            sealing_rate: sealing_rate.map_or(current.sealing_rate, |size| size.0),
        };
        Ok(match declaration.is_empty() {
            true => AccountAction::UpdateOperator { operator_id, profile },
            false => AccountAction::UpdateDeclaredOperator {
                operator_id,
                profile,
                declaration: declaration.apply_to(current_declaration),
            },
        })
    })?;
    print_status(&OwnTarget { operator_id: Some(target.operator_id), config: target.config }, output)
}

fn write_description(arguments: DescribeArguments, output: Output) -> Result<()> {
    let DescribeArguments {
        node_key,
        owner_key,
        p2p_address,
        url,
        capacity,
        sealing_rate,
        declaration,
        genesis,
        output_path,
    } = arguments;
    let keyring = read_key_file(&node_key)?;
    let network = genesis.as_deref().map(Network::read_genesis_file).transpose()?;
    ensure!(owner_key != keyring.public_key(), "--owner-key is the node's own key, expected the key of an account");
    let owner_id = AccountId::from_first_key(&owner_key);
    let profile = OperatorProfile { p2p_address, url, capacity_bytes: capacity.0, sealing_rate: sealing_rate.0 };
    let description = Description {
        operator: Founder {
            owner_key,
            keys: (&keyring).into(),
            profile,
            declaration: declaration.apply_to(Declaration::default()),
        },
        consent: network.as_ref().map(|network| ProvenKeys::new(&network.id(), &keyring, &owner_id).signature),
    };
    write_json_file(&output_path, &description)?;
    let operator_id = description.operator.compute_id();
    let bond = network.map(|network| network.parameters().compute_bond(capacity.0));
    let bond_text = bond.map(|bond| format!(" The bond is {bond} credits.")).unwrap_or_default();
    let text = format!("Wrote {} for operator {operator_id}.{bond_text}", output_path.display());
    output.print_result(&json!({ "operator_id": operator_id, "bond": bond }), text)
}

fn read_description(path: &Path) -> Result<(ProvenKeys, Founder)> {
    let Description { operator, consent } = Description::read_file(path)?;
    let signature = consent.with_context(|| format!("{} was written without --genesis", path.display()))?;
    Ok((ProvenKeys { keys: operator.keys, signature }, operator))
}

fn print_status(target: &OwnTarget, output: Output) -> Result<()> {
    run_async(target.config.run_with_client(async |client, config| {
        let operator = get_registered_operator(client, target.resolve_id(client, config).await?).await?;
        Roster::fetch(client).await?.print_status(&operator, output)
    }))
}

async fn get_registered_operator(client: &Client, operator_id: OperatorId) -> Result<Operator> {
    client.get_operator(operator_id).await?.with_context(|| format!("operator {operator_id} is not on the ledger"))
}
