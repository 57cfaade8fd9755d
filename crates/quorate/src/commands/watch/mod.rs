//! `quorate watch`.

mod webhook;
mod words;

use crate::session::Session;
use crate::{daemon, edits, terminal};
use anyhow::Result;
use quorate_daemons::watch::{self, Delivery, Options, Watched};
use quorate_programs::Guard;
use quorate_protocol::Name;
use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;

#[derive(clap::Args)]
pub struct Args {
    /// [default: every committee in which your key has a say]
    #[arg(value_parser = edits::name)]
    committee: Option<Name>,
    /// Keep the position in this file, and resume from it
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// Stop once this many events have been printed; the last batch is printed whole
    #[arg(long, value_name = "N")]
    count: Option<usize>,
    #[command(flatten)]
    delivery: webhook::Args,
    /// Reads each alarm and each gap as JSON. Each is kept in the state, and given again, until it exits 0
    #[arg(last = true, value_name = "PROGRAM", requires = "state")]
    program: Vec<OsString>,
}

pub async fn run(session: &Session, args: Args) -> Result<()> {
    // Without a program it serves a terminal or a pipe, and should end with that.
    match args.program.is_empty() {
        true if args.delivery.is_given() => {
            terminal::never_block();
            daemon::until_stopped(follow(session, args, None)).await
        }
        true => follow(session, args, None).await,
        false => {
            terminal::never_block();
            let work =
                async |guard| daemon::until_stopped(follow(session, args, Some(guard))).await;
            daemon::guard::over(work).await
        }
    }
}

async fn follow(session: &Session, args: Args, guard: Option<Guard>) -> Result<()> {
    let client = session.client()?;
    let (watched, key) = match args.committee {
        Some(committee) => (Watched::Committee(committee), None),
        None => session.public_key().map(|key| (Watched::Key(key), Some(key)))?,
    };
    let delivery = match args.delivery.open(client, key)? {
        Some(webhook) => Delivery::Webhook(webhook.into()),
        None if args.program.is_empty() => Delivery::None,
        None => Delivery::Program(args.program, guard),
    };
    let options = Options { watched, state: args.state, count: args.count };
    watch::run(
        session,
        options,
        delivery,
        Arc::new(words::Screen { as_json: session.options.json }),
    )
    .await
}
