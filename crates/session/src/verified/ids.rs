//! Finds a decision or a proposal by the first digits of its id.

use crate::error::{failure, usage};
use crate::{Session, Task};
use anyhow::{Context, Result};
use quorate_client::words::SHOWN_DIGITS;
use quorate_protocol::reply::{GapCause, Items};
use quorate_protocol::{Id, Name, Refusal, Subject, Topic};
use std::ops::ControlFlow;
use std::str::FromStr;

const LEAST_PREFIX_DIGITS: usize = 4;

/// An id, or its first digits.
#[derive(Clone)]
pub struct IdPrefix(String);

impl IdPrefix {
    /// Whether `id` begins with these digits.
    pub fn starts(&self, id: Id) -> bool {
        id.to_string().starts_with(&self.0)
    }

    /// Whether it has all the digits.
    pub fn is_whole(&self) -> bool {
        self.0.parse::<Id>().is_ok()
    }

    fn among(&self, items: &Items, subject: Subject) -> Vec<Id> {
        let mut ids: Vec<_> = match subject {
            Subject::Decision => items.decisions.iter().map(|item| item.id).collect(),
            Subject::Proposal => items.proposals.iter().map(|item| item.id).collect(),
        };
        ids.retain(|id| self.starts(*id));
        ids
    }
}

impl FromStr for IdPrefix {
    type Err = String;
    fn from_str(text: &str) -> Result<Self, String> {
        let (digits, most) = (text.trim().to_lowercase(), 2 * size_of::<Id>());
        let valid = (LEAST_PREFIX_DIGITS..=most).contains(&digits.len())
            && digits.bytes().all(|byte| byte.is_ascii_hexdigit());
        valid
            .then_some(Self(digits))
            .ok_or(format!("an id is {LEAST_PREFIX_DIGITS} to {most} hex digits"))
    }
}

impl Session {
    /// An opener can make two decisions that share the digits which are shown, withdraw the one that
    /// was read, and open the other. A veto cannot wait for the history, so a proposal is the first that fits.
    pub async fn resolve(&self, committee: Name, subject: Subject, id: &IdPrefix) -> Result<Id> {
        let all = subject == Subject::Decision || id.0.len() < SHOWN_DIGITS;
        self.resolve_among(committee, subject, id, all).await
    }

    /// Looks among what is pending first, and then through the history: `all` of it, or up to a match.
    pub async fn resolve_among(
        &self,
        committee: Name,
        subject: Subject,
        id: &IdPrefix,
        all: bool,
    ) -> Result<Id> {
        if let Ok(id) = id.0.parse() {
            return Ok(id);
        }
        let client = self.client()?;
        let mut found = match subject {
            Subject::Decision => id.among(
                &client.pending(Topic::Committee(committee)).await.context(committee)?,
                subject,
            ),
            // A veto must not have to page through a flood of decisions.
            Subject::Proposal => {
                let open = client.proposals_of(committee, false).await.context(committee)?;
                open.iter().map(|view| view.id).filter(|it| id.starts(*it)).collect()
            }
        };
        let mut missing = None;
        if all || found.is_empty() {
            let _progress = self.observer.begin(Task::SearchingHistory, None);
            let search = |page: Items| {
                found.extend(id.among(&page, subject));
                missing = missing.take().or(page.gaps.iter().find_map(|gap| match gap.cause {
                    GapCause::Retention => Some(Refusal::PastRetention),
                    GapCause::Loss => Some(Refusal::Interrupted),
                    GapCause::Restart => None,
                }));
                if all || found.is_empty() {
                    ControlFlow::Continue(())
                } else {
                    ControlFlow::Break(())
                }
            };
            self.read_history(committee, search).await?;
        }
        found.sort_unstable();
        found.dedup();
        match found.as_slice() {
            [id] => Ok(*id),
            // A prefix does not say when its item opened, so it may lie in any gap.
            [] => Err(match missing {
                Some(why) => failure(why).context(format!(
                    "{committee} {}: no id that is still kept starts so, and only a whole id tells more",
                    id.0
                )),
                None => failure(Refusal::NoSuchItem).context(format!("{committee} {}", id.0)),
            }),
            _ => Err(usage(format!("{} ids start with {}; give more digits", found.len(), id.0))),
        }
    }
}
