//! In a third of all runs, members report keys, truly or not, pardon them, and send proposals with their approvals.

use super::{Load, anyone};
use crate::keys::secret;
use crate::{World, pick};
use quorate_crypto::PublicKey;
use quorate_protocol::{
    Approved, Config, Epoch, Name, Nonce, Pardon, Proposal, Report, Request, Signed, Succession,
    Suspect,
};
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// So that no reporter comes to a limit, which the checker would not excuse.
const MOST_REPORTED: usize = 12;

/// Every key that was ever reported in each committee, or was to be revoked there.
pub(super) type Suspects = BTreeMap<Name, BTreeSet<PublicKey>>;

fn has_thefts(world: &World) -> bool {
    world.charter.network().0[1].is_multiple_of(3)
}

impl Load {
    /// Some members report one key, or one reads the reports. Returns false if none did anything.
    pub(super) fn report(&mut self, world: &mut World, committee: Name) -> bool {
        let known = self.committees[&committee].known.clone();
        let Some(super::CommitteeView { epoch, .. }) =
            known.filter(|_| has_thefts(world) && world.rng.random_bool(0.15))
        else {
            return false;
        };
        let suspects = self.suspects.entry(committee).or_default();
        let stolen = match world.rng.random_range(0..8) {
            0 if suspects.len() < MOST_REPORTED => Some(anyone(world)),
            1 | 2 if suspects.len() < MOST_REPORTED => epoch.keys().choose(&mut world.rng).copied(),
            3 => suspects.iter().choose(&mut world.rng).copied(),
            _ => None,
        };
        if let Some(stolen) = stolen {
            suspects.insert(stolen);
            let epoch = self.with_rival_pardon(world, &epoch).unwrap_or(epoch);
            let share = pick(&mut world.rng, &[0.0, 0.3, 1.0]);
            let within_ms = pick(&mut world.rng, &[5, 100, 2000]);
            let mut reporters = Vec::from_iter(epoch.keys().copied());
            reporters.retain(|_| world.rng.random_bool(share));
            for reporter in reporters.into_iter().chain([anyone(world)]) {
                let mut report = Report::new(
                    &epoch,
                    stolen,
                    crate::keys::endorse(&reporter, &Report::message_for(&epoch, &stolen)),
                );
                report.since += u64::from(world.rng.random_bool(0.02));
                self.send_signed(world, within_ms, Request::Report(Box::new(report)));
            }
            self.client.send(world, 2 * within_ms, Request::Committee { committee });
        }
        self.client.send(world, 300, Request::Reports { committee });
        true
    }

    /// Now and then, an epoch whose pardon is another of the same number. A restore lost it, or it lost a race.
    fn with_rival_pardon(&mut self, world: &mut World, live: &Epoch) -> Option<Arc<Epoch>> {
        let is_rival = |it: &&Arc<Epoch>| {
            (it.genesis(), it.reports_since()) == (live.genesis(), live.reports_since())
                && it.config().pardon != live.config().pardon
        };
        let rival = self.epochs.values().filter(is_rival).choose(&mut world.rng);
        let rival = rival.filter(|_| world.rng.random_bool(0.4))?;
        self.client.summary.add("runs", "rival_pardons", 1);
        Some(rival.clone())
    }

    /// A calm one pardons all that might bar it. Another may pardon all, some or none.
    pub(super) fn successor(
        &mut self,
        world: &mut World,
        epoch: &Epoch,
        mut config: Config,
    ) -> Epoch {
        let suspects = self.suspects.entry(epoch.committee()).or_default();
        suspects.extend(config.revoked_keys());
        let thaws = epoch.config().frozen && !config.frozen;
        let mut pardoned = suspects.clone();
        if self.is_calm {
            pardoned.retain(|_| thaws || has_thefts(world));
        } else if has_thefts(world) {
            let shares = if thaws { &[0.0, 0.7, 1.0, 1.0] } else { &[0.0, 0.0, 0.0, 0.9] };
            let share = pick(&mut world.rng, shares);
            pardoned.retain(|_| world.rng.random_bool(share));
            if world.rng.random_bool(0.2) {
                config.stop_threshold = Some(world.rng.random_range(1..=config.rotation_threshold));
            }
        } else {
            pardoned.clear();
        }
        // No epoch can be made that thaws over the key that it lists.
        pardoned.extend(epoch.config().reported.iter().filter(|_| thaws).map(|it| it.key));
        let pardons_loss =
            thaws && world.restores > 0 && (self.is_calm || world.rng.random_bool(0.7));
        let pardoned = pardoned.into_iter().map(Suspect::Key);
        let pardoned = pardoned.chain(pardons_loss.then_some(Suspect::LOST));
        let nonce = Nonce((self.items.len() as u128).to_be_bytes());
        epoch.settling(config, Pardon::after(epoch, pardoned, nonce)).expect("a valid epoch")
    }

    /// It may come with its approvals, or now and then with too few.
    pub(super) fn submission(
        &self,
        world: &mut World,
        parent: &Epoch,
        proposal: Signed<Proposal>,
    ) -> Request {
        if self.is_calm || !has_thefts(world) || world.rng.random_bool(0.6) {
            return Request::Propose(Box::new(proposal));
        }
        let (succession, share) =
            (Succession::of(parent, &proposal.body), pick(&mut world.rng, &[0.7, 1.0, 1.0]));
        let mut keys = BTreeSet::from_iter(parent.keys().chain(succession.new.keys()).copied());
        keys.retain(|key| succession.has_a_say(key) && world.rng.random_bool(share));
        Request::Enact(Box::new(Approved::by(proposal, keys.iter().map(secret))))
    }
}
