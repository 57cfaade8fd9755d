//! Whether the generation that a proved link was signed for followed the backup.
//!
//! Dates cannot tell. A backup may be dated by fast clocks, so that all that followed it seems
//! earlier, and so may what an earlier restore gave up, which then seems later. Ids can, since each
//! hashes its parent's.

use quorate_protocol::{Ancestry, Birth, Generation, GenerationId, Link};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What proving needs to know of generations. Its fields are a stored layout.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(super) struct Backups {
    /// The generation of each lost period's backup, by its number.
    by_number: BTreeMap<Generation, Backup>,
    /// The lost generations whose births the ledger has.
    proved: BTreeSet<GenerationId>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Backup {
    id: GenerationId,
    /// An older release began it, and may have gone on to generations that have no birth.
    is_origin: bool,
    /// The generation with which this log went on. What ran from there on was not lost.
    successor: Option<GenerationId>,
}

/// How a link's generation stands to a backup's.
pub(super) enum Kinship {
    Same,
    /// These births lead from the backup's generation to the link's, in the lost fleet.
    Descendant(Vec<Birth>),
    Stranger,
    /// Ids cannot tell.
    Unknown,
}

impl Backups {
    pub fn insert(&mut self, generation: Generation, id: GenerationId, is_origin: bool) {
        self.by_number.insert(generation, Backup { id, is_origin, successor: None });
    }

    /// This log begins a generation.
    pub fn note(&mut self, birth: &Birth) {
        let parents = self.by_number.values_mut().filter(|it| it.id == birth.parent);
        parents.for_each(|it| it.successor = Some(birth.id()));
    }

    /// Returns whether no earlier proof has shown it.
    pub fn note_proved(&mut self, birth: &Birth) -> bool {
        self.proved.insert(birth.id())
    }

    pub fn kinship(&self, backup: Generation, link: &Link, shown: &Ancestry) -> Kinship {
        let (Some(backup), Some(id)) = (self.by_number.get(&backup), link.generation_id()) else {
            return Kinship::Unknown;
        };
        match shown.between(backup.id, id) {
            _ if id == backup.id => Kinship::Same,
            Some(line) if Some(line[0].id()) != backup.successor => Kinship::Descendant(line),
            None if backup.is_origin => Kinship::Unknown,
            _ => Kinship::Stranger,
        }
    }
}
