//! What an inbox stream tells, verified, and the approvals that its signer has had to hold back.

use super::items::Item;
use super::task::Host;
use super::{READS_AT_ONCE, VERIFIER, newer};
use crate::feed::why_gone;
use crate::guards::{self, Objection};
use crate::watch::Sign;
use crate::{Committees, Error, Reader, lock};
use futures_util::{StreamExt, TryStreamExt, stream};
use quorate_protocol::reply::{Outcome, ProposalView};
use quorate_protocol::{EpochNumber, Failure, Id, Name, Open, Refusal, Signed};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

pub(super) struct Inbox {
    pub committees: Committees,
    /// The latest epoch that the stream has told of.
    told: Mutex<BTreeMap<Name, EpochNumber>>,
    /// Each comes again once its committee has left that epoch, which may have been the thaw.
    held_back: Mutex<BTreeMap<Id, (Name, EpochNumber)>>,
}

/// It ignores what a newer release may add, but for that which a member would sign.
#[derive(Deserialize)]
struct Notice {
    epoch: Option<Rotated>,
    decision: Option<Invitation>,
    proposal: Option<ProposalView>,
    caught_up: Option<IgnoredAny>,
    missed: Option<IgnoredAny>,
    lost: Option<Lost>,
}

#[derive(Deserialize)]
struct Lost {
    committee: Name,
    id: Id,
}

#[derive(Deserialize)]
struct Rotated {
    committee: Name,
    number: EpochNumber,
}

#[derive(Deserialize)]
struct Invitation {
    open: Signed<Open>,
    epoch: EpochNumber,
}

impl Notice {
    fn sign(&self) -> Sign {
        match self {
            Self { caught_up: Some(_), .. } => Sign::CaughtUp,
            Self { missed: Some(_), .. } => Sign::Missed,
            _ => Sign::News,
        }
    }

    fn item_of(&self) -> Option<Name> {
        let proposed = self.proposal.as_ref().map(|it| it.proposal.body.next.committee());
        self.decision.as_ref().map(|it| it.open.body.committee).or(proposed)
    }
}

#[derive(Default, Serialize)]
pub(super) struct Heard {
    items: Vec<Item>,
    /// Why some notices are left out.
    unrecognized: Vec<String>,
    /// Pinned names whose items are left out, since their committees have another genesis.
    strangers: Vec<Name>,
    /// Pinned committees of which some items are left out, since those do not verify, and why.
    contradicted: Vec<(Name, String)>,
    /// Whether all that was waiting when the stream began has now come.
    caught_up: bool,
    /// For the operation `outage`.
    sign: Sign,
}

impl Inbox {
    pub fn new(committees: Committees) -> Self {
        Self { committees, told: Mutex::default(), held_back: Mutex::default() }
    }

    pub fn hold_back(&self, committee: Name, id: Id, objection: &Objection) {
        if !objection.is_final {
            lock(&self.held_back).insert(id, (committee, objection.live));
        }
    }

    pub async fn hear(&self, reader: &Reader<Host>, events: &[String]) -> Result<Heard, Error> {
        let (mut heard, mut notices) = (Heard::default(), Vec::new());
        for event in events {
            match newer::read::<Notice>(event.as_bytes()) {
                Err(Error::Failure(Failure::Refused(Refusal::Unrecognized { reason }))) => {
                    heard.unrecognized.push(reason);
                }
                notice => notices.push(notice?),
            }
        }
        heard.caught_up = notices.iter().any(|it| it.caught_up.is_some());
        let too_new = heard.unrecognized.iter().map(|_| Sign::News);
        heard.sign = Sign::of_batch(too_new.chain(notices.iter().map(Notice::sign)));
        // Anyone can invite a key, and so choose how many chains there are to read.
        let covered = |name: &Name| self.committees.covers(name);
        let lost = notices.iter().flat_map(|it| &it.lost).filter(|it| covered(&it.committee));
        heard.unrecognized.extend(lost.map(|Lost { committee, id }| {
            format!("{committee}: the request of decision {id} is damaged on every replica")
        }));
        let rotated = notices.iter().flat_map(|it| &it.epoch).filter(|it| covered(&it.committee));
        lock(&self.told).extend(rotated.map(|it| (it.committee, it.number)));
        let names = BTreeSet::from_iter(notices.iter().filter_map(Notice::item_of).filter(covered));
        let pins =
            Vec::from_iter(names.iter().map(|it| self.committees.unless_a_strangers(reader, *it)));
        let pins: Vec<_> = stream::iter(pins).buffered(READS_AT_ONCE).try_collect().await?;
        let pins = BTreeMap::from_iter(pins.into_iter().flatten().map(|it| (it.name(), it)));
        heard.strangers = names.into_iter().filter(|it| !pins.contains_key(it)).collect();

        let (thawed, mut opens, mut flaws) = (self.thawed(), Vec::new(), Vec::new());
        for (id, name) in &thawed {
            let now = reader.certificate(&self.committees.get(reader, *name).await?, *id).await;
            match now {
                // It has ended so long ago that it was dropped, or has been lost.
                Err(Error::Failure(why)) if why_gone(&why).is_some() => {}
                // It is open, but has lost its payload.
                Err(Error::Failure(Failure::Refused(Refusal::OnHold { .. }))) => {}
                Err(why) => flaws.push((*name, self.committees.set_aside(why)?)),
                Ok(now) if now.outcome != Outcome::Open => {}
                Ok(now) => heard.items.push(now.into()),
            }
        }
        // Each with the place of its open among `opens`.
        let mut items = Vec::new();
        for notice in notices {
            let Some(committee) = notice.item_of().and_then(|it| pins.get(&it)) else { continue };
            let found = if let Some(Invitation { open, epoch }) = notice.decision {
                reader.epoch(committee, epoch).await.map(|captured| {
                    let item = Item::decision(open.body.clone(), epoch, captured.hash());
                    opens.push((open, captured));
                    (item, Some(opens.len() - 1))
                })
            } else if let Some(seen) = notice.proposal {
                let seen = reader.proposal_seen(committee, seen).await;
                seen.map(|seen| (Item::Proposal { seen }, None))
            } else {
                continue;
            };
            match found {
                Ok(item) => items.push(item),
                Err(why) => flaws.push((committee.name(), self.committees.set_aside(why)?)),
            }
        }
        let opens = Vec::from_iter(opens.iter().map(|(open, captured)| (open, &**captured)));
        let are_all_sound = guards::check_opens(&opens, &VERIFIER).is_ok();
        for (item, place) in items {
            match place.filter(|_| !are_all_sound).map(|at| opens[at]) {
                Some(open) if let Err(why) = guards::check_opens(&[open], &VERIFIER) => {
                    flaws.push((open.1.committee(), self.committees.set_aside(why)?));
                }
                _ => heard.items.push(item),
            }
        }
        heard.contradicted = BTreeMap::from_iter(flaws).into_iter().collect();
        lock(&self.held_back).retain(|id, _| !thawed.contains_key(id));
        Ok(heard)
    }

    fn thawed(&self) -> BTreeMap<Id, Name> {
        let (told, held_back) = (lock(&self.told), lock(&self.held_back));
        let due = held_back.iter().filter(|(_, (name, epoch))| told.get(name) > Some(epoch));
        due.map(|(id, (name, _))| (*id, *name)).collect()
    }
}
