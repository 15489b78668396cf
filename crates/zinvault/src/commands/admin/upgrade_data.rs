//! `zinvault upgrade-data`.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use zinvault_fs::{DEFAULT_MODE, replace_file};
use zinvault_ledger::certificate::BlockRef;
use zinvault_ledger::codec;
use zinvault_ledger::crypto::{PublicKey, Signature};
use zinvault_ledger::data_upgrade::UpgradeApproval;
use zinvault_ledger::records::{KeyedSignature, Signed};
use zinvault_node::config::NodeConfig;
use zinvault_node::data_upgrade::{StoppedNode, UpgradePlan};

use super::{read_json_file, write_json_file};
use crate::output::{Output, format_error};

const PLAN_PREFIX: &[u8] = b"zinvault upgrade plan 1\n";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the last final block and the latest precommit. The node with the latest precommit should propose.
    Status(NodeArguments),
    /// Write a plan: the chain up to this node's latest precommit, the base. Changes no data.
    Propose {
        #[command(flatten)]
        node: NodeArguments,
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Verify a plan and sign its base. Earlier releases no longer start on this node afterwards.
    Approve {
        plan: PathBuf,
        #[command(flatten)]
        node: NodeArguments,
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Migrate this node to a plan that three quarters of the weight have approved. Repeat it after an interruption.
    Apply {
        plan: PathBuf,
        /// The files of `approve`. Invalid ones are skipped.
        #[arg(required = true)]
        approvals: Vec<PathBuf>,
        #[command(flatten)]
        node: NodeArguments,
    },
}

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The TOML configuration of the stopped node.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl NodeArguments {
    fn open_node(&self) -> Result<StoppedNode> {
        StoppedNode::open(NodeConfig::read_file(&self.config)?)
    }
}

/// One entry of an approval file, which has two during a key rotation.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ApprovalEntry {
    base: BlockRef,
    key: PublicKey,
    signature: Signature,
}

pub fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Status(node) => print_status(&node.open_node()?, output),
        Command::Propose { node, output: path } => {
            let chain = node.open_node()?.chain;
            let base = chain.verify_plan(&chain.own_plan)?.base();
            write_plan(&path, &chain.own_plan)?;
            print_base(base, &format!("Wrote {}", path.display()), output)
        }
        Command::Approve { plan, node, output: path } => {
            let approvals = node.open_node()?.approve_plan(&read_plan(&plan)?)?;
            let to_entry = |&Signed { body: UpgradeApproval { base }, signer: KeyedSignature { key, signature } }| {
                ApprovalEntry { base, key, signature }
            };
            let entries = Vec::from_iter(approvals.iter().map(to_entry));
            write_json_file(&path, &entries)?;
            print_base(entries[0].base, &format!("Wrote {}", path.display()), output)
        }
        Command::Apply { plan, approvals, node } => {
            let (plan, config) = (read_plan(&plan)?, NodeConfig::read_file(&node.config)?);
            let base = match StoppedNode::read_applied_base(&config)?.filter(|&base| plan.find_base() == Some(base)) {
                Some(base) => base,
                None => StoppedNode::open(config)?.apply_plan(&plan, &read_approvals(&approvals))?,
            };
            print_base(base, "Migrated the node, which can now be started", output)
        }
    }
}

fn print_status(StoppedNode { chain, .. }: &StoppedNode, output: Output) -> Result<()> {
    let (protocol_version, finalized_height) = (chain.final_state().protocol_version(), chain.final_state().height());
    let precommit = chain.precommit.map_or("none".into(), |precommit| {
        format!("voter set {}, round {}, height {}", precommit.set_id, precommit.round, precommit.block.height)
    });
    output.print_result(
        &json!({"protocol_version": protocol_version, "finalized_height": finalized_height, "precommit": chain.precommit}),
        format_args!("Protocol version {protocol_version}, final to height {finalized_height}. Latest precommit: {precommit}."),
    )
}

fn print_base(base: BlockRef, result: &str, output: Output) -> Result<()> {
    let BlockRef { height, hash } = base;
    output.print_result(&json!({"base": base}), format_args!("{result}. The base is block {hash} at height {height}."))
}

fn has_plan_prefix(path: &Path) -> std::io::Result<bool> {
    let mut prefix = Vec::new();
    std::fs::File::open(path)?.take(PLAN_PREFIX.len() as u64).read_to_end(&mut prefix)?;
    Ok(prefix == PLAN_PREFIX)
}

/// Replaces only another plan, so that a mistaken `--output` destroys no key.
fn write_plan(path: &Path, plan: &UpgradePlan) -> Result<()> {
    let has_content = path.metadata().is_ok_and(|metadata| metadata.len() > 0);
    ensure!(!has_content || has_plan_prefix(path)?, "--output {} exists and is not a plan", path.display());
    replace_file(path, &[PLAN_PREFIX, &codec::encode(plan)].concat(), DEFAULT_MODE)
        .with_context(|| format!("cannot write {}", path.display()))
}

fn read_plan(path: &Path) -> Result<UpgradePlan> {
    let decode_file = || {
        ensure!(has_plan_prefix(path)?, "it is not a file of `zinvault upgrade-data propose`");
        let bytes = std::fs::read(path)?;
        Ok(codec::decode(bytes.get(PLAN_PREFIX.len()..).unwrap_or_default(), bytes.len())?)
    };
    decode_file().with_context(|| format!("cannot read the plan {}", path.display()))
}

/// Skips unreadable files, so that one operator cannot block the others.
fn read_approvals(paths: &[PathBuf]) -> Vec<Signed<UpgradeApproval>> {
    let read_entries = |path: &PathBuf| {
        let entries = read_json_file::<Vec<ApprovalEntry>>(path);
        entries
            .inspect_err(|error| tracing::warn!(error = format_error(error), "skipping an approval"))
            .unwrap_or_default()
    };
    let to_signed = |ApprovalEntry { base, key, signature }| Signed {
        body: UpgradeApproval { base },
        signer: KeyedSignature { key, signature },
    };
    paths.iter().flat_map(read_entries).map(to_signed).collect()
}
