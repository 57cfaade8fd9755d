//! Promises P1 and P3 for a fleet that has been rolled back or restored.
//!
//! The checker gives up on chains for good after that. But only what came before may be lost: from
//! the moment that the old disks are in place, each committee has one chain again, which only grows.

use quorate_crypto::Hash;
use quorate_protocol::reply::Outcome;
use quorate_protocol::stream::{Carried, Notice};
use quorate_protocol::{Epoch, EpochNumber, Name, Reply, Request};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Chains {
    /// Answers to what was sent earlier may come from the fleet as it was.
    since: u64,
    /// Each epoch that has been shown, and when first.
    shown: BTreeMap<(Name, EpochNumber), (Hash, u64)>,
}

impl Chains {
    /// The fleet goes back at `now`, and must keep what it had shown before `kept_until`.
    pub fn go_back(&mut self, now: u64, kept_until: u64) {
        self.since = now;
        self.shown.retain(|_, (_, at)| *at < kept_until);
    }

    /// # Panics
    /// If the reply forks a chain, or goes back on it.
    pub fn judge(&mut self, request: &Request, reply: &Reply, sent_at: u64, now: u64) {
        if sent_at <= self.since {
            return;
        }
        match (request, reply) {
            (Request::Found(_) | Request::Prove(_), Reply::Committee(view)) => {
                self.show(&view.epoch, now)
            }
            (_, Reply::Committee(view)) => self.show_live(&view.epoch, sent_at, now),
            (Request::Attest { nonce, .. }, Reply::Attestation(it)) => {
                let is_signed = it.receipt.key.verify(&it.message(), &it.receipt.signature);
                assert!(
                    is_signed && it.nonce == *nonce,
                    "at {now} ms, a false attestation: {it:?}"
                );
                for live in &it.committees {
                    self.check_is_newest(live.committee, live.epoch, sent_at, now);
                    self.show_hash(live.committee, live.epoch, live.hash, now);
                }
            }
            (_, Reply::Reports(all)) => self.show_live(&all.epoch, sent_at, now),
            (_, Reply::Committees(page)) => {
                page.epochs.iter().for_each(|epoch| self.show_live(epoch, sent_at, now))
            }
            (_, Reply::Chain(chain)) => {
                chain.links.iter().for_each(|it| self.show(it.epoch(), now))
            }
            (_, Reply::Notices(page)) => {
                for news in &page.news {
                    if let Carried::Plain(Notice::Epoch(epoch)) = &news.notice {
                        self.show(epoch, now);
                    }
                }
            }
            (_, Reply::Proposal(view)) if view.outcome == Outcome::Executed => {
                self.show(&view.proposal.body.next, now)
            }
            _ => {}
        }
    }

    fn show_live(&mut self, epoch: &Epoch, sent_at: u64, now: u64) {
        self.check_is_newest(epoch.committee(), epoch.number(), sent_at, now);
        self.show(epoch, now);
    }

    fn check_is_newest(&self, name: Name, number: EpochNumber, sent_at: u64, now: u64) {
        let mut later = self.shown.range((name, number + 1)..=(name, EpochNumber::MAX));
        if let Some(((_, shown), _)) = later.rfind(|(_, (_, at))| *at < sent_at) {
            panic!("at {now} ms, {name} is at epoch {number} after epoch {shown} was shown");
        }
    }

    pub fn show(&mut self, epoch: &Epoch, now: u64) {
        let (name, number) = (epoch.committee(), epoch.number());
        let parent = (number > 1).then(|| (number - 1, epoch.parent()));
        for (number, hash) in parent.into_iter().chain([(number, epoch.hash())]) {
            self.show_hash(name, number, hash, now);
        }
    }

    fn show_hash(&mut self, name: Name, number: EpochNumber, hash: Hash, now: u64) {
        let (known, _) = *self.shown.entry((name, number)).or_insert((hash, now));
        assert!(known == hash, "at {now} ms, {name} has a second epoch {number}");
    }
}
