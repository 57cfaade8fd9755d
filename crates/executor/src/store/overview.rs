//! A state as the executor will have it, once it has read the orders.

use super::Location;
use crate::record::{Approval, Backlog, Followed, Hold, Record, Rulings};
use anyhow::Result;
use quorate_protocol::{Id, Name};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Overview {
    pub follows: Option<Followed>,
    pub committees: BTreeMap<Name, Remainder>,
    rulings: Rulings,
}

/// What is left to do for one committee, each part in its order.
#[derive(Default)]
pub struct Remainder {
    pub held: Vec<(Approval, Hold)>,
    pub waiting: Vec<Approval>,
    pub backlog: Backlog,
}

impl Overview {
    pub fn of(state: &Location) -> Result<Self> {
        let mut overview = Self::default();
        let Self { follows, committees, rulings } = &mut overview;
        state.read(|record| match record {
            Record::Origin(origin) => *follows = Some(origin.follows),
            Record::Bookmark(..)
            | Record::Horizon(..)
            | Record::Floor(..)
            | Record::Served(_)
            | Record::Rewound(..)
            | Record::Paid(..) => {}
            Record::Backlog(name, backlog) => {
                committees.entry(name).or_default().backlog = *backlog
            }
            Record::Waiting(it) => committees.entry(it.committee).or_default().waiting.push(it),
            Record::Held(it, hold) => {
                committees.entry(it.committee).or_default().held.push((it, hold))
            }
            Record::Order(_, order) => rulings.add(order),
        })?;
        for Remainder { held, waiting, .. } in committees.values_mut() {
            held.sort_by_key(|(it, _)| it.number);
            let ruled = held
                .extract_if(.., |(it, hold)| rulings.skips(it.id) || rulings.excuses(it.id, hold));
            waiting.extend(ruled.map(|(it, _)| it));
            waiting.retain(|it| !rulings.skips(it.id));
        }
        Ok(overview)
    }

    pub fn blind_skips(&self) -> impl Iterator<Item = (Name, Id)> {
        self.rulings.blind_skips()
    }

    pub fn skips(&self, id: Id) -> bool {
        self.rulings.skips(id)
    }
}
