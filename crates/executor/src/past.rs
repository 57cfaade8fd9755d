//! The end of a committee's chain, and the hold that it puts on an approval.

use crate::record::Hold;
use quorate_client::leavers::{Deed, is_reported, removes, removes_in_a_freeze, retired};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::proof::Certificate;
use quorate_protocol::{Clearance, Epoch, EpochNumber, Reports};
use std::sync::Arc;

fn revokes(parent: &Epoch, child: &Epoch, _: Deed, key: &PublicKey) -> bool {
    child.has_revoked(key) && !parent.has_revoked(key)
}

/// Newest first, from the live epoch.
#[derive(Clone)]
pub struct Past(pub Vec<Arc<Epoch>>);

impl Past {
    pub fn live(&self) -> &Arc<Epoch> {
        &self.0[0]
    }

    pub fn oldest(&self) -> &Arc<Epoch> {
        self.0.last().expect("it starts with one")
    }

    pub fn epoch(&self, number: EpochNumber) -> Option<&Arc<Epoch>> {
        self.0.get(usize::try_from(self.live().number().checked_sub(number)?).ok()?)
    }

    /// The hold for a revoked key. It must reach back to the epoch that the certificate captured.
    pub fn revocation(&self, certificate: &Certificate) -> Option<Hold> {
        if certificate.clearance(self.live()) != Some(Clearance::Revoked) {
            return None;
        }
        let hold = self.last_step(self.steps(certificate), certificate, "revoked", revokes);
        Some(hold.expect("the captured epoch has revoked none of its own keys"))
    }

    /// The hold for a key that left with or during a freeze and was not revoked, as release 0.3.0 removed a thief.
    ///
    /// That release also held for a key which left before a freeze. So does this, if the approval
    /// `is_inherited` from it, or an incident that spans the upgrade would pay its thief at the thaw.
    pub fn unmarked_incident(&self, certificate: &Certificate, is_inherited: bool) -> Option<Hold> {
        let is_calm = |step: &&[Arc<Epoch>]| step.iter().all(|epoch| !epoch.config().frozen);
        let steps = self.steps(certificate).skip_while(is_calm);
        let strikes = if is_inherited { removes } else { removes_in_a_freeze };
        self.last_step(steps, certificate, "retired in an incident", strikes)
    }

    /// The hold for a key that has left, if it is reported.
    pub fn report(&self, certificate: &Certificate, reports: &Reports) -> Option<Hold> {
        let strikes = |parent: &Epoch, child: &Epoch, deed, key: &PublicKey| {
            removes(parent, child, deed, key)
                && is_reported(reports, key)
                && retired(certificate, self.live()).any(|it| it == *key)
        };
        let fate = "retired, and that is reported as stolen";
        self.last_step(self.steps(certificate), certificate, fate, strikes)
    }

    /// Every epoch that could be the one of its hold.
    pub fn grounds_for_holding(&self, certificate: &Certificate) -> Vec<Hash> {
        let strikes = |step: &&[Arc<Epoch>]| {
            Deed::all_in(certificate).any(|(deed, key)| {
                revokes(&step[1], &step[0], deed, &key) || removes(&step[1], &step[0], deed, &key)
            })
        };
        self.steps(certificate).filter(strikes).map(|step| step[0].hash()).collect()
    }

    /// Each epoch since the one that the certificate captured, with its parent.
    fn steps(&self, certificate: &Certificate) -> impl Iterator<Item = &[Arc<Epoch>]> {
        let captured = certificate.epoch.number();
        self.0.windows(2).take_while(move |step| step[0].number() > captured)
    }

    /// The newest of `steps` that `strikes` one of the certificate's keys.
    fn last_step<'a>(
        &self,
        mut steps: impl Iterator<Item = &'a [Arc<Epoch>]>,
        certificate: &Certificate,
        fate: &str,
        strikes: impl Fn(&Epoch, &Epoch, Deed, &PublicKey) -> bool,
    ) -> Option<Hold> {
        steps.find_map(|step| {
            let mut deeds = Deed::all_in(certificate);
            let (deed, key) = deeds.find(|(deed, key)| strikes(&step[1], &step[0], *deed, key))?;
            let deed = if deed == Deed::Opened { "opened" } else { "approved" };
            let (since, name) = (step[0].number(), certificate.epoch.name_of(&key));
            let whose = name.map_or(String::new(), |name| format!("{name}'s "));
            Some(Hold {
                since,
                since_hash: Some(step[0].hash()),
                revoked: Deed::all_in(certificate)
                    .map(|it| it.1)
                    .filter(|it| self.live().has_revoked(it))
                    .collect(),
                why: format!("{deed} by a key that epoch {since} {fate}: {whose}{key}"),
                ..Hold::default()
            })
        })
    }
}
