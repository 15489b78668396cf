//! The `--profile` and `--set` options of the commands that create a network.

use anyhow::{Context, Result};
use zinvault_ledger::parameters::Parameters;

/// Builds the parameters of `profile` with `overrides` of the form `PARAMETER=VALUE`.
pub fn build_parameters(profile: &str, overrides: &[String]) -> Result<Parameters> {
    let mut parameters = Parameters::from_profile(profile)?;
    for assignment in overrides {
        let (name, value) =
            assignment.split_once('=').with_context(|| format!("--set is `{assignment}`, expected PARAMETER=VALUE"))?;
        parameters.set_by_name(name, value)?;
    }
    parameters.validate()?;
    Ok(parameters)
}

/// Formats the help text that lists the parameters of `--set`.
pub fn format_parameter_help() -> String {
    let (dev, production) = (Parameters::dev().list_descriptions(), Parameters::production().list_descriptions());
    let rows = dev.iter().zip(production).map(|(dev, production)| {
        format!("  {}\n          {} [dev: {}, production: {}]\n", dev.name, dev.help, dev.value, production.value)
    });
    format!("Parameters:\n{}", rows.collect::<String>())
}
