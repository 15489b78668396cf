//! `zinvault gateway token`.

use std::path::PathBuf;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use zinvault_client::config::GatewayConfig;
use zinvault_gateway::tokens::{Rights, Scope, TokenDocument, TokenState, create_token, list_tokens, revoke_token};
use zinvault_ledger::ids::{AccountId, Credits};

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a token, and print its secret, which is not stored.
    Create(CreateArguments),
    /// List the created tokens, with what they have spent in this month.
    List(ConfigArgument),
    /// Refuse all further requests with a token, and its presigned URLs.
    Revoke {
        name: String,
        #[command(flatten)]
        config: ConfigArgument,
    },
}

#[derive(clap::Args)]
pub struct ConfigArgument {
    /// The gateway's TOML configuration file.
    #[arg(long = "config", value_name = "FILE")]
    path: PathBuf,
}

#[derive(clap::Args)]
pub struct CreateArguments {
    /// Who uses the token. The access log and the catalog's versions show it.
    name: String,
    /// What it may do: any of read, list, write and withhold, separated by commas.
    #[arg(long, visible_alias = "scope", value_name = "LIST", value_delimiter = ',', required = true)]
    scopes: Vec<Scope>,
    /// The only directory that it may use. For S3 it starts with the bucket.
    #[arg(long, value_name = "DIRECTORY", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    prefix: Option<String>,
    /// What its requests may cost in each calendar month in UTC.
    #[arg(long, value_name = "CREDITS")]
    budget: Option<Credits>,
    /// When it stops working: a duration such as `90days`, or a time in UTC such as `2027-06-30T17:00:00Z`.
    #[arg(long, value_name = "WHEN", value_parser = parse_expiry_ms)]
    expires: Option<u64>,
    /// Let it store only encrypted files.
    #[arg(long)]
    encrypt: bool,
    /// The paying account, if the gateway has several.
    #[arg(long, value_name = "ACCOUNT_ID")]
    account: Option<AccountId>,
    #[command(flatten)]
    config: ConfigArgument,
}

fn parse_expiry_ms(text: &str) -> Result<u64> {
    let add_duration = || SystemTime::now().checked_add(humantime::parse_duration(text).ok()?);
    let time = humantime::parse_rfc3339(text).ok().or_else(add_duration);
    let time = time.context("expected a duration such as 90days, or a time in UTC such as 2027-06-30T17:00:00Z")?;
    Ok(time.duration_since(UNIX_EPOCH)?.as_millis().try_into()?)
}

fn format_token(token: &TokenDocument) -> String {
    let state = match token.state {
        TokenState::Active => "active",
        TokenState::Expired => "expired",
        TokenState::Revoked => "revoked",
    };
    let scopes = Vec::from_iter(token.scopes.iter().map(Scope::to_string)).join(",");
    let limits = [
        (!token.prefix.is_empty()).then(|| format!("prefix {:?}", token.prefix)),
        token.spent.zip(token.monthly_budget).map(|(spent, budget)| format!("{spent} of {budget} credits this month")),
        token.expires_at.as_ref().map(|time| format!("until {time}")),
        token.encrypt.then(|| "encrypts".into()),
    ];
    let text =
        format!("{:16}  {state:7}  {}  account {:.12}  {scopes}", token.name, token.s3_access_key_id, token.account_id);
    limits.into_iter().flatten().fold(text, |text, limit| format!("{text}  {limit}"))
}

impl Command {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Create(CreateArguments { name, scopes, prefix, budget, expires, encrypt, account, config }) => {
                let (scopes, prefix) = (scopes.into_iter().collect(), prefix.unwrap_or_default());
                let rights = Rights { scopes, prefix, monthly_budget: budget, expires_at_ms: expires, encrypt };
                let created = create_token(&GatewayConfig::read_file(&config.path)?, account, &name, rights)?;
                let text = format!(
                    "{}\nToken and S3 secret access key (shown only now): {}\nS3 access key id: {}",
                    format_token(&created.document),
                    created.token,
                    created.document.s3_access_key_id
                );
                output.print_result(&created, text)
            }
            Self::List(config) => {
                let tokens = list_tokens(&GatewayConfig::read_file(&config.path)?)?;
                tokens.iter().try_for_each(|token| output.print_result(token, format_token(token)))
            }
            Self::Revoke { name, config } => {
                revoke_token(&GatewayConfig::read_file(&config.path)?, &name)?;
                let result = serde_json::json!({"name": name, "state": TokenState::Revoked});
                output.print_result(&result, format_args!("The token {name} is revoked."))
            }
        }
    }
}
