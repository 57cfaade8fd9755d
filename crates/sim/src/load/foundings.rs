//! Foundings that a loss has taken, and a thief who sends them again.
//!
//! The load's own committees are founded before any disk is copied, so only a wipe takes those. Further
//! committees are founded all through the run, and do nothing else. A rollback or a restore takes them too.

use crate::client::Client;
use crate::keys::operator;
use crate::{World, pick};
use quorate_protocol::{
    Answer, Config, Epoch, Failure, GenerationId, Link, Name, Refusal, Reply, Request,
};
use rand::seq::IndexedRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const MOST_LATECOMERS: usize = 12;

#[derive(Default)]
pub(super) struct Foundings {
    /// The names that were drawn for latecomers, and whether each has been signed for.
    latecomers: BTreeMap<Name, bool>,
    signed: Vec<Founding>,
}

struct Founding {
    link: Arc<Link>,
    /// The generation of its first acknowledgement.
    acknowledged_in: Option<Option<GenerationId>>,
    /// It has no stamp, and a read has since asked for one.
    is_outdated: bool,
    /// The generations, other than its own, in which a read has shown that it is not on record.
    absent_in: BTreeSet<GenerationId>,
}

impl Foundings {
    /// The thief reads every founding from its chain.
    pub fn note(&mut self, link: Arc<Link>) {
        self.signed.push(Founding {
            link,
            acknowledged_in: None,
            is_outdated: false,
            absent_in: BTreeSet::new(),
        });
    }

    pub fn requests(&self) -> Vec<Request> {
        self.signed.iter().map(|it| Request::Found(it.link.clone())).collect()
    }

    pub fn is_latecomer(&self, name: &Name) -> bool {
        self.latecomers.contains_key(name)
    }

    /// Founds another committee, or has the thief look for one that is missing.
    pub fn arrive(&mut self, world: &mut World, client: &mut Client) {
        let count = self.latecomers.len();
        let committee = match self.signed.choose(&mut world.rng) {
            Some(old) if count == MOST_LATECOMERS || pick(&mut world.rng, &[true, false]) => {
                old.link.epoch().committee()
            }
            _ => {
                let name = format!("late{count}").parse().expect("a valid name");
                self.latecomers.insert(name, false);
                name
            }
        };
        client.send(world, 0, Request::Founding { committee });
    }

    /// Has the thief look for each one.
    pub fn look_for_all(&self, world: &mut World, client: &mut Client) {
        for it in &self.signed {
            client.send(world, 200, Request::Founding { committee: it.link.epoch().committee() });
        }
    }

    /// # Panics
    /// If a founding has taken effect in a generation that it does not name.
    pub fn handle_answer(
        &mut self,
        world: &mut World,
        client: &mut Client,
        request: &Request,
        answer: &Answer,
    ) {
        match (request, answer) {
            (&Request::Founding { committee }, &Ok(Reply::Founding { generation_id })) => {
                self.handle_generation(world, client, committee, generation_id)
            }
            // Its founders draft it again, as the refusal advises.
            (Request::Found(link), _) if crate::wiped::lacks_a_stamp(request, answer) => {
                client.send(world, 500, Request::Founding { committee: link.epoch().committee() })
            }
            (Request::Found(link), _) => {
                let Some(it) = self.signed.iter_mut().find(|it| it.link == *link) else { return };
                match answer {
                    Ok(Reply::Committee(view)) => {
                        let has_run =
                            view.generation_id.is_some_and(|id| it.absent_in.contains(&id));
                        let first = *it.acknowledged_in.get_or_insert(view.generation_id);
                        let committee = link.epoch().committee();
                        // One with no stamp may run after a read has missed it. If it is first seen in a
                        // generation that follows no loss, that is its own generation.
                        let follows_no_loss = view.generation == 0
                            || !client.may_have_lost_data(committee.shard(world.scenario.shards));
                        let is_own = link.epoch().config().stamps().next().is_none()
                            && follows_no_loss
                            && first == view.generation_id;
                        assert!(!has_run || is_own, "{committee} was founded again");
                    }
                    Err(Failure::Refused(Refusal::Interrupted)) if it.acknowledged_in.is_some() => {
                        client.summary.add("runs", "lost_foundings_refused", 1)
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }

    fn handle_generation(
        &mut self,
        world: &mut World,
        client: &mut Client,
        committee: Name,
        id: Option<GenerationId>,
    ) {
        if self.latecomers.get_mut(&committee).is_some_and(|it| !std::mem::replace(it, true)) {
            let (key, member) = operator(1);
            let (network, config) = (world.charter.network(), Config::new(vec![member], 1));
            let epoch = Epoch::first_in(id, network, committee, config);
            self.note(Link::found(epoch.expect("a valid epoch"), [key]).into());
        }
        for it in self.signed.iter_mut().filter(|it| it.link.epoch().committee() == committee) {
            let own = it.link.epoch().config().stamps().next();
            // One with no stamp is sent only while the service asks for none, and once more by the thief.
            if own.is_none() && id.is_some() && std::mem::replace(&mut it.is_outdated, true) {
                continue;
            }
            it.absent_in.extend(id.filter(|id| own != Some(*id)));
            client.send(world, 0, Request::Found(it.link.clone()));
        }
    }
}
