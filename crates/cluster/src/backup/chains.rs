//! Chains that clients have saved, which may be newer than a backup.

use anyhow::{Context, Result, bail, ensure};
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::proof::{Chain, ProofError, Trust};
use serde_json::Value;
use std::path::Path;

/// The verified chains in a saved chain or an audit export. Each starts at its genesis.
pub fn read_chains(path: &Path, trust: &Trust) -> Result<Vec<Chain>> {
    let read = || {
        let (mut trust, mut chains) = (trust.clone(), Vec::new());
        let text = quorate_files::open_text(path)?;
        for value in serde_json::Deserializer::from_reader(text).into_iter() {
            let mut value: serde_json::Map<String, Value> = value?;
            // A saved chain has the roster's history within it, and an export on a line of its own.
            let bare = value.contains_key("charter").then(|| std::mem::take(&mut value).into());
            if let Some(roster) = bare.or(value.remove("roster")) {
                trust = trust.extended(&serde_json::from_value::<RosterHistory>(roster)?)?;
            }
            let bare = value.contains_key("links").then(|| std::mem::take(&mut value).into());
            if let Some(chain) = bare.or(value.remove("chain")) {
                let chain: Chain = serde_json::from_value(chain)?;
                match chain.verify_any_genesis(&trust) {
                    Err(why @ ProofError::CutShort { last, .. }) => {
                        bail!("{why}; if the rest is lost for good, change `live` to {last}")
                    }
                    verified => verified?,
                };
                chains.push(chain);
            }
        }
        ensure!(!chains.is_empty(), "it holds no chain");
        Ok(chains)
    };
    read().with_context(|| path.display().to_string())
}
