//! Verifies and pins the epochs that a watch is told, so that this machine refuses an older chain.

use super::Audience;
use crate::retry;
use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use quorate_pins::Distrust;
use quorate_protocol::{Failure, Name};
use quorate_session::Session;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

/// A committee whose chain does not verify, and why.
pub type Contradiction = (Name, String);

pub struct Pinner<'a> {
    session: &'a Session,
    audience: &'a dyn Audience,
    /// Those that are being read, and whether an epoch was told since that read began.
    due: BTreeMap<Name, bool>,
    reads: FuturesUnordered<LocalBoxFuture<'a, (Name, Option<String>)>>,
}

impl<'a> Pinner<'a> {
    pub fn new(session: &'a Session, audience: &'a dyn Audience) -> Self {
        Self { session, audience, due: BTreeMap::new(), reads: FuturesUnordered::new() }
    }

    pub fn due(&self) -> Vec<Name> {
        self.due.keys().copied().collect()
    }

    pub fn is_due(&self, committee: &Name) -> bool {
        self.due.contains_key(committee)
    }

    pub fn add(&mut self, committee: Name) {
        match self.due.entry(committee) {
            Entry::Occupied(mut again) => drop(again.insert(true)),
            Entry::Vacant(new) => {
                new.insert(false);
                self.reads.push(
                    pin(self.session, self.audience, committee)
                        .map(move |it| (committee, it))
                        .boxed_local(),
                );
            }
        }
    }

    /// Returns once a read has ended. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Option<Contradiction> {
        let Some((committee, why)) = self.reads.next().await else {
            return std::future::pending().await;
        };
        if self.due.remove(&committee) == Some(true) {
            self.add(committee);
        }
        why.map(|why| (committee, why))
    }
}

/// Tries until the live epoch is pinned, or says why it does not verify.
async fn pin(session: &Session, audience: &dyn Audience, committee: Name) -> Option<String> {
    for pause in retry::pauses() {
        let why = session.live(committee).await.err()?;
        if let Some(Distrust::Unverified(_)) = why.downcast_ref() {
            return Some(format!("{why:#}"));
        }
        audience.note(&format!("cannot pin {committee}: {why:#}"));
        if why.downcast_ref().is_some_and(|it: &Failure| !it.is_transient()) {
            break;
        }
        tokio::time::sleep(pause).await;
    }
    None
}
