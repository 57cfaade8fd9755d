//! `quorate committee`.

use super::{all_reached, nothing, print_done};
use crate::describe::{self, fields};
use crate::edits::{self, Edits, Settings};
use crate::exit::usage;
use crate::session::Session;
use crate::signing::{Act, Offline, Signable};
use crate::{files, terminal};
use anyhow::Result;
use quorate_api::json::LiveEpoch;
use quorate_crypto::PublicKey;
use quorate_protocol::reply::CommitteeView;
use quorate_protocol::{Config, Epoch, EpochNumber, Link, Name};
use serde_json::json;
use std::{path::PathBuf, sync::Arc};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Found a committee; every member signs, with --key for each or in a file made with --out
    Found {
        /// The committee's name
        #[arg(value_parser = edits::name)]
        committee: Name,
        /// A voter: NAME=KEY, or a file such as alice.pub
        #[arg(value_name = "MEMBER", value_parser = edits::named_key, required_unless_present = "file")]
        members: Vec<(Name, PublicKey)>,
        #[command(flatten)]
        settings: Settings,
        #[command(flatten)]
        offline: Offline,
    },
    /// Verify and show the live epoch
    Show {
        /// The committee's name
        #[arg(value_parser = edits::name)]
        committee: Name,
        /// Show this past epoch
        #[arg(long, value_name = "N")]
        epoch: Option<EpochNumber>,
    },
    /// List all committees, or with --key those that hold that key (its public half will do)
    List,
    /// Verify and show every epoch, with what it changed and who signed
    History {
        /// The committee's name
        #[arg(value_parser = edits::name)]
        committee: Name,
        /// Write the chain to a file, for `quorate verify`
        #[arg(long, value_name = "FILE", value_parser = files::new_path)]
        out: Option<PathBuf>,
    },
    /// Drop this machine's pin of a committee
    Forget {
        /// The committee's name
        #[arg(value_parser = edits::name)]
        committee: Name,
    },
}

pub async fn run(session: &Session, command: Command) -> Result<()> {
    match command {
        Command::Found { committee, members, settings, offline } => {
            if settings.threshold.is_none() && settings.file.is_none() {
                return Err(usage(
                    "give --threshold, the number of approvals that a decision needs",
                ));
            }
            if committee == Name::fleet() {
                return Err(usage(
                    "the name fleet belongs to the committee that governs the nodes",
                ));
            }
            let edits = Edits { add: members, settings, ..Edits::default() };
            let config = edits.apply(&Config::new(Vec::new(), 1))?;
            let epoch =
                Epoch::first(session.cluster()?.network, committee, config).map_err(usage)?;
            let item = Signable::new(epoch.into(), Act::Found);
            print_done(session, session.carry_out_one(item, "", &offline).await?)
        }
        Command::Show { committee, epoch } => show(session, committee, epoch).await,
        Command::List => list(session).await,
        Command::History { committee, out } => history(session, committee, out).await,
        Command::Forget { committee } => {
            session.pins.forget(session.cluster()?.network, committee)?;
            session.print(&json!({"committee": committee}), || format!("forgot {committee}"))
        }
    }
}

async fn show(session: &Session, committee: Name, number: Option<EpochNumber>) -> Result<()> {
    let live = session.live(committee).await?;
    let epoch = session.epoch(committee, number.unwrap_or(live.epoch.number())).await?;
    session.print(&LiveEpoch::from(&CommitteeView { epoch: epoch.clone(), ..live }), || {
        let state = if epoch == live.epoch { "live" } else { "retired" };
        let hashes =
            fields([("genesis", epoch.genesis().to_string()), ("hash", epoch.hash().to_string())]);
        format!(
            "{committee}, epoch {} ({state})\n{hashes}Members:\n{}",
            epoch.number(),
            describe::epoch(&epoch)
        )
    })
}

async fn list(session: &Session) -> Result<()> {
    let key = (!session.options.keys.is_empty()).then(|| session.public_key()).transpose()?;
    let progress = terminal::progress("listing committees", None);
    let found = session.client()?.committees(key).await?;
    drop(progress);
    let json = |epoch: &Arc<Epoch>| {
        let config = epoch.config();
        json!({
            "committee": epoch.committee(), "epoch": epoch.number(), "genesis": epoch.genesis(),
            "members": config.members.len(), "total_weight": config.total_weight(),
            "threshold": config.threshold, "rotation_threshold": config.rotation_threshold,
            "frozen": config.frozen, "seat": key.and_then(|key| epoch.member(&key)),
        })
    };
    let row = |epoch: &Arc<Epoch>| {
        let config = epoch.config();
        let seat = key.map(|key| format!("as {}", describe::holder(&key, [&**epoch])));
        let notes: Vec<_> =
            seat.into_iter().chain(config.frozen.then(|| "frozen".into())).collect();
        [
            epoch.committee().to_string(),
            epoch.number().to_string(),
            config.members.len().to_string(),
            describe::quorum(config),
            describe::losses_survived(config, config.rotation_threshold).to_string(),
            notes.join(", "),
        ]
    };
    let committees: Vec<_> = found.epochs.iter().map(json).collect();
    session.print(&json!({"committees": committees, "unreachable": found.unreachable}), || {
        let headings = ["COMMITTEE", "EPOCH", "MEMBERS", "DECIDES BY", "SPARE KEYS", ""];
        let empty = nothing("no committees", &found.unreachable);
        terminal::listing(headings, found.epochs.iter().map(row), empty)
    })?;
    all_reached(&found.unreachable)
}

async fn history(session: &Session, committee: Name, out: Option<PathBuf>) -> Result<()> {
    let chain = session.chain(committee).await?;
    let portable = session.portable(&chain, &chain.receipt).await?;
    if let Some(path) = out {
        files::write_json(&path, &portable)?;
        return session.print(&json!({"file": path, "epochs": chain.links.len()}), || {
            format!(
                "wrote {} of {committee} to {}",
                describe::count(chain.links.len(), "epoch"),
                path.display()
            )
        });
    }
    session.print(&portable, || {
        let parents =
            std::iter::once(None).chain(chain.links.iter().map(|link| Some(&**link.epoch())));
        let row = |(link, parent): (&Arc<Link>, Option<&Epoch>)| {
            let epoch = &**link.epoch();
            let signers = link
                .signers()
                .iter()
                .map(|by| describe::holder(&by.key, [epoch].into_iter().chain(parent)));
            [
                epoch.number().to_string(),
                format!("{:.12}", epoch.hash()),
                describe::quorum(epoch.config()),
                parent.map_or("founded".into(), |it| {
                    describe::change_summary(it.config(), epoch.config())
                }),
                describe::list(signers),
            ]
        };
        let headings = ["EPOCH", "HASH", "DECIDES BY", "CHANGE", "SIGNED BY"];
        terminal::listing(headings, chain.links.iter().zip(parents).map(row), "")
    })
}
