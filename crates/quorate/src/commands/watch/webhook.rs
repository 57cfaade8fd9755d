//! The arguments of `quorate watch --webhook`.

use crate::exit::usage;
use anyhow::Result;
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use quorate_client::Client;
use quorate_crypto::PublicKey;
use quorate_delivery::{Address, Kind, Secrets, Webhook};
use std::path::PathBuf;

#[derive(clap::Args)]
#[group(id = "delivery")]
pub struct Args {
    /// Post each event to this address, signed, until it answers with a status of 2xx
    #[arg(long, value_name = "URL", requires_all = ["state", "webhook_secret"], conflicts_with = "program")]
    webhook: Option<String>,
    /// Holds the secret that signs them, `whsec_...`. With several lines, each secret signs
    #[arg(long, value_name = "FILE", requires = "webhook")]
    webhook_secret: Option<PathBuf>,
    /// The events to post, with commas between them [default: all]
    #[arg(long, value_name = "KINDS", value_delimiter = ',', value_parser = kinds(), requires = "webhook")]
    events: Vec<Kind>,
}

fn kinds() -> impl TypedValueParser<Value = Kind> {
    const ALL: [(Kind, &str, &str); 5] = [
        (Kind::Opens, "opens", "A decision or a proposal has opened"),
        (Kind::Outcomes, "outcomes", "One has ended"),
        (Kind::Epochs, "epochs", "Any new epoch"),
        (Kind::Freezes, "freezes", "Only the epochs that freeze or thaw"),
        (Kind::Alarms, "alarms", "Recoveries, waits, vetoes, and reports of stolen keys"),
    ];
    PossibleValuesParser::new(ALL.map(|(_, name, help)| PossibleValue::new(name).help(help)))
        .map(|name| ALL.iter().find(|it| it.1 == name).expect("it is a possible value").0)
}

impl Args {
    pub fn is_given(&self) -> bool {
        self.webhook.is_some()
    }

    /// `key` is that of a watch by key.
    pub fn open(self, client: &Client, key: Option<PublicKey>) -> Result<Option<Webhook>> {
        let (Some(url), Some(secrets)) = (self.webhook, self.webhook_secret) else {
            return Ok(None);
        };
        let address = Address::parse(&url).ok_or_else(|| {
            usage("--webhook takes an address that starts with https:// or http://")
        })?;
        // The secret itself may have been given, so the path is not repeated.
        let secrets = Secrets::read(&secrets).ok_or_else(|| {
            usage(
                "--webhook-secret takes a file with `whsec_` and 24 to 64 bytes in base64 on each line; \
                 `echo whsec_$(openssl rand -base64 32)` prints such a line",
            )
        })?;
        Webhook::new(address, secrets, client.clone(), key, self.events).map(Some)
    }
}
