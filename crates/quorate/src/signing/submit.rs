//! Sending what was signed, and saying what became of it.

use super::{Act, Bundle, Signable};
use crate::describe::{self, short};
use crate::exit::{self, Stop, failure};
use crate::session::{IN_FLIGHT, Session};
use crate::terminal;
use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use quorate_crypto::Hash;
use quorate_rules::fleet::Order;
use quorate_rules::reply::{Opened, Outcome};
use quorate_rules::{Failure, Name, Reply};
use serde_json::{Value, json};

/// A signed item, and the last reply to it.
pub struct Done {
    pub item: Signable,
    pub reply: Reply,
}

impl Done {
    fn committee(&self) -> Name {
        self.item.epoch.committee()
    }

    pub fn json(&self) -> Value {
        let mut json = match &self.reply {
            Reply::Opened(Opened { tally, .. }) | Reply::Voted(tally) => json!(tally),
            Reply::Proposal(view) => json!({
                "epoch": view.proposal.body.next.number(), "outcome": view.outcome, "tally": view.tally,
            }),
            Reply::Ordered { roster_version } => json!({"roster_version": roster_version}),
            _ => json!({"epoch": 1, "genesis": self.item.epoch.genesis()}),
        };
        json["committee"] = json!(self.committee());
        if let Some((_, id)) = self.item.item() {
            json["id"] = json!(id);
        }
        if let Act::Order { order, .. } = &self.item.act {
            json["order"] = json!(order);
        }
        json
    }

    pub fn text(&self) -> String {
        let committee = self.committee();
        let id = self.item.item().map(|(_, id)| short(id)).unwrap_or_default();
        match (&self.reply, &self.item.act) {
            (Reply::Opened(Opened { tally, .. }) | Reply::Voted(tally), _) => {
                format!("{committee} decision {id} is {}", describe::tally(tally))
            }
            (Reply::Proposal(view), _) => {
                format!("{committee} proposal {id} is {}", describe::standing(view))
            }
            (_, Act::Order { order, .. }) => format!("accepted: {}", super::review::order(order)),
            _ => format!("founded {committee} with genesis {}", self.item.epoch.genesis()),
        }
    }

    pub fn print(&self, session: &Session) -> Result<()> {
        session.print(&self.json(), || self.text())
    }

    pub fn has_ended(&self) -> bool {
        has_ended(&self.reply)
    }
}

fn has_ended(reply: &Reply) -> bool {
    match reply {
        Reply::Opened(Opened { tally, .. }) | Reply::Voted(tally) => tally.outcome != Outcome::Open,
        Reply::Proposal(view) => view.outcome != Outcome::Open,
        _ => true,
    }
}

impl Session {
    /// One result for each item, in order.
    pub async fn submit(&self, items: &[Signable]) -> Vec<Result<Done>> {
        let progress =
            (items.len() > 1).then(|| terminal::progress("submitting", Some(items.len())));
        stream::iter(items)
            .map(|item| self.submit_one(item))
            .buffered(IN_FLIGHT)
            .inspect(|_| progress.iter().for_each(|bar| bar.inc(1)))
            .collect()
            .await
    }

    pub async fn submit_one(&self, item: &Signable) -> Result<Done> {
        let committee = item.epoch.committee();
        item.check_complete(&item.signed_by()).context(committee)?;
        self.in_cluster_file(&item.epoch)?;
        if let Act::Order { order: Order::WriteOff { nodes }, .. } = &item.act {
            self.refuse_if_answering(&self.client()?.fleet().await?, nodes).await?;
        }
        let mut last = None;
        for request in item.requests() {
            // Further keys would only be told that it has ended.
            if last.as_ref().is_some_and(has_ended) {
                break;
            }
            let response = self.client()?.call(request).await;
            last = Some(response.answer.map_err(|why| self.explain(why, item)).context(committee)?);
        }
        match &item.act {
            Act::Found => self.pin_founded(item)?,
            Act::Order { order: Order::ChangeRoster { put, .. }, .. } => self.trust_nodes(put)?,
            _ => {}
        }
        Ok(Done { item: item.clone(), reply: last.context("it is not signed")? })
    }

    /// Running the command again would sign a new nonce and might act twice, so keep what was sent.
    fn explain(&self, why: Failure, item: &Signable) -> anyhow::Error {
        let (Failure::Unknown(_), Act::Open { .. } | Act::Propose { .. }, Some((_, id))) =
            (&why, &item.act, item.item())
        else {
            return failure(why);
        };
        let path = self.home.join(format!("unsettled/{:.16}.json", Hash::of(&id.0)));
        failure(why).context(match Bundle::write(&path, std::slice::from_ref(item)) {
            Ok(()) => format!(
                "{id} may have gone through; to retry safely, run `quorate submit {}`",
                path.display()
            ),
            Err(why) => {
                format!("{id} may have gone through, and was not saved for a retry ({why:#})")
            }
        })
    }

    fn pin_founded(&self, item: &Signable) -> Result<()> {
        let pin = self.pins.get(item.epoch.network(), item.epoch.committee())?;
        match pin.filter(|pin| pin.verified.is_some()) {
            Some(pin) => self.pins.check(&item.epoch, Some(&pin)).map(drop),
            None => self.pins.pin_verified(&item.epoch),
        }
    }

    /// Prints each result, and fails as the first failure did.
    pub fn print_results(&self, results: Vec<Result<Done>>) -> Result<()> {
        let json = |result: &Result<Done>| match result {
            Ok(done) => done.json(),
            Err(why) => json!({"failure": exit::to_json(why)}),
        };
        let text = |result: &Result<Done>| match result {
            Ok(done) => done.text() + "\n",
            Err(why) => format!("FAILED {why:#}\n"),
        };
        let all = json!({"results": results.iter().map(json).collect::<Vec<_>>()});
        self.print(&all, || results.iter().map(text).collect())?;
        first_failure(results.iter().map(|result| result.as_ref().err()))
    }
}

pub fn first_failure<'a>(
    results: impl ExactSizeIterator<Item = Option<&'a anyhow::Error>>,
) -> Result<()> {
    let total = results.len();
    match results.flatten().collect::<Vec<_>>().as_slice() {
        [] => Ok(()),
        failed @ [first, ..] => {
            let summary = format!("{} of {total} failed", failed.len());
            Err(Stop::Partly { code: exit::code(first), summary }.into())
        }
    }
}
