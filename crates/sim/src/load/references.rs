//! The openers' own ids. Some come back, as from a service that has crashed and signs its work anew.

use crate::{World, pick};
use quorate_protocol::{Payload, Reference};
use rand::Rng;
use rand::seq::IndexedRandom;

/// All committees draw on the same ones, and must not be confused by that.
pub(super) struct References {
    share: f64,
    used: Vec<(Reference, Payload)>,
}

impl References {
    pub fn new(world: &mut World) -> Self {
        Self { share: pick(&mut world.rng, &[0.0, 0.3, 1.0]), used: Vec::new() }
    }

    /// The reference of an open, and its payload, which may be that of an earlier one.
    pub fn draw(
        &mut self,
        world: &mut World,
        payload: Payload,
        must_open: bool,
    ) -> (Option<Reference>, Payload) {
        if !world.rng.random_bool(self.share) {
            return (None, payload);
        }
        // The last few are still open, and the oldest have been archived.
        let reach = pick(&mut world.rng, &[0, 0, 0, 2, usize::MAX, usize::MAX]);
        let earlier = self.used[self.used.len().saturating_sub(reach)..].choose(&mut world.rng);
        match earlier.filter(|_| !must_open).cloned() {
            Some((reference, same)) if world.rng.random_bool(0.7) => (Some(reference), same),
            Some((reference, _)) => (Some(reference), payload),
            None => {
                let new: Reference =
                    format!("w/{}", self.used.len()).parse().expect("a valid reference");
                self.used.push((new.clone(), payload.clone()));
                (Some(new), payload)
            }
        }
    }

    pub fn any(&self, world: &mut World) -> Option<Reference> {
        self.used.choose(&mut world.rng).map(|(reference, _)| reference.clone())
    }
}
