//! Random use of a store, beside a naive model that keeps everything in memory.

use crate::pages::all_pages;
use crate::{open, try_open};
use quorate_store::{Error, Job, KEY_BYTES, Key, Run, SimDisk, Snapshot, Store, key};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeMap;

const GROUPS: u64 = 3;

/// All that can be read from one group.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct View {
    state: Vec<u8>,
    base: Option<(u64, Vec<u8>)>,
    entries: Vec<Vec<u8>>,
    archive: Vec<(Key, Vec<u8>)>,
}

pub fn view(store: &Store, group: u64) -> Result<View, Error> {
    let base = store.checkpoint_up_to(group, 0)?.map(|base| (base.index, base.bytes.to_vec()));
    let (first, mut entries) = (store.first_index(group), Vec::new());
    while first + entries.len() as u64 <= store.last_index(group) {
        entries.extend(store.read(group, first + entries.len() as u64, usize::MAX)?);
    }
    Ok(View {
        state: store.state(group).to_vec(),
        base,
        entries: entries.into_iter().map(Vec::from).collect(),
        archive: store.snapshot(group).taken_as_whole().scan(
            &[0; KEY_BYTES],
            &[0xff; KEY_BYTES],
            usize::MAX,
        )?,
    })
}

#[derive(Clone, Default)]
struct Checkpoint {
    time_ms: u64,
    oldest_needed: u64,
    state: Vec<u8>,
    records: Vec<(Key, Vec<u8>)>,
}

#[derive(Clone, Default)]
struct Group {
    state: Vec<u8>,
    base: u64,
    entries: Vec<Vec<u8>>,
    checkpoints: BTreeMap<u64, Checkpoint>,
    /// A crash may lose checkpoints after this one.
    surely_checkpointed: u64,
}

impl Group {
    fn last(&self) -> u64 {
        self.base + self.entries.len() as u64
    }

    fn checkpointed(&self) -> u64 {
        self.checkpoints.last_key_value().map_or(0, |(index, _)| *index)
    }

    fn view(&self) -> View {
        let mut archive: Vec<_> =
            self.checkpoints.values().flat_map(|c| c.records.clone()).collect();
        archive.sort();
        View {
            state: self.state.clone(),
            base: self.checkpoints.get(&self.base).map(|base| (self.base, base.state.clone())),
            entries: self.entries.clone(),
            archive,
        }
    }
}

type Model = [Group; GROUPS as usize];

pub struct Player {
    pub disk: SimDisk,
    pub store: Store,
    rng: SmallRng,
    /// Odd seeds play with rolls, and with committees in the archive. Even ones write what release 0.9.0 does.
    writes_summaries: bool,
    now_ms: u64,
    model: Model,
    /// The model as of each batch.
    history: BTreeMap<u64, Model>,
    jobs: Vec<Job>,
}

impl View {
    /// The entries and the archive, which is what a snapshot shows.
    pub fn is_shown_by(&self, snapshot: &Snapshot) -> bool {
        let entries = snapshot.read(snapshot.first_index(), usize::MAX).unwrap();
        let archive = snapshot
            .clone()
            .taken_as_whole()
            .scan(&[0; KEY_BYTES], &[0xff; KEY_BYTES], usize::MAX)
            .unwrap();
        entries == self.entries && archive == self.archive
    }
}

impl Player {
    pub fn new(seed: u64) -> Self {
        let disk = SimDisk::new(seed);
        let (mut store, writes_summaries) = (open(&disk), seed % 2 == 1);
        writes_summaries.then(|| store.write_summaries());
        Self {
            store,
            writes_summaries,
            disk,
            rng: SmallRng::seed_from_u64(seed),
            now_ms: 1,
            model: Model::default(),
            history: BTreeMap::from([(0, Model::default())]),
            jobs: Vec::new(),
        }
    }

    /// Plays until the steps are done or the disk fails.
    pub fn play(&mut self, steps: usize) -> Result<(), Error> {
        (0..steps).try_for_each(|_| self.step())
    }

    pub fn check(&self) {
        for (id, group) in (0..).zip(&self.model) {
            assert_eq!(view(&self.store, id).unwrap(), group.view(), "group {id}");
            assert_eq!(self.store.last_index(id), group.last());
            let archive = self.store.snapshot(id).taken_as_whole();
            let paged = (0..3).flat_map(|committee| all_pages(&archive, committee, 3, 1));
            assert_eq!(Vec::from_iter(paged), group.view().archive, "group {id}");
        }
    }

    pub fn flush(&mut self) -> Result<(), Error> {
        while let Some(job) = self.jobs.pop() {
            self.finish(job)?;
        }
        while let Some(job) = self.store.take_write().or_else(|| self.store.take_background()) {
            self.finish(job)?;
        }
        self.model.iter_mut().for_each(|group| group.surely_checkpointed = group.checkpointed());
        self.remember();
        Ok(())
    }

    /// Opens the store again, and requires it to be the last durable batch or the one after.
    pub fn restart(&mut self) -> Result<(), Error> {
        self.jobs.clear();
        let (store, recovered) = try_open(&self.disk)?;
        let durable = self.store.durable();
        let matching = self.history.range(durable..=durable + 1).find_map(|(_, model)| {
            let mut model = model.clone();
            for (id, group) in (0..).zip(&mut model) {
                let found = recovered.groups.get(&id).and_then(|group| group.checkpoint.as_ref());
                let index = found.map_or(0, |checkpoint| checkpoint.index);
                group.checkpoints.split_off(&(index + 1));
                let expected = group.checkpoints.get(&index).map(|c| c.state.as_slice());
                let matches = index >= group.surely_checkpointed
                    && found.map(|checkpoint| &checkpoint.bytes[..]) == expected
                    && view(&store, id).unwrap() == group.view();
                group.surely_checkpointed = matches.then_some(index)?;
            }
            Some(model)
        });
        self.model = matching.expect("the store is as it was after some whole, recent batch");
        self.history = BTreeMap::from([(0, self.model.clone())]);
        self.store = store;
        self.writes_summaries.then(|| self.store.write_summaries());
        Ok(())
    }

    fn remember(&mut self) {
        self.history.insert(self.store.staged(), self.model.clone());
    }

    fn finish(&mut self, job: Job) -> Result<(), Error> {
        let result = self.store.finish(job.run());
        self.remember();
        result
    }

    fn bytes(&mut self) -> Vec<u8> {
        let most = if self.rng.random_ratio(1, 8) { 1200 } else { 40 };
        let len = self.rng.random_range(0..most);
        // Real data is full of zeros and small numbers, which can look like padding or offsets.
        if self.rng.random() {
            return (0..len / 8)
                .flat_map(|_| (16 * self.rng.random_range(0..3u64)).to_le_bytes())
                .collect();
        }
        (0..len).map(|_| self.rng.random()).collect()
    }

    fn step(&mut self) -> Result<(), Error> {
        self.now_ms += 1;
        let id = self.rng.random_range(0..GROUPS).min(self.rng.random_range(0..GROUPS + 1));
        let (bytes, choice) = (self.bytes(), self.rng.random_range(0..100));
        let group = &mut self.model[id as usize];
        let unsettled = self.rng.random_range(group.checkpointed() + 1..=group.last() + 1);
        match choice {
            0..40 => {
                let index = if choice < 3 { unsettled } else { group.last() + 1 };
                self.store.append(id, index, &bytes);
                group.entries.truncate((index - group.base - 1) as usize);
                group.entries.push(bytes);
            }
            40..42 => {
                self.store.truncate(id, unsettled);
                group.entries.truncate((unsettled - group.base - 1) as usize);
            }
            42..46 => {
                self.store.set_state(id, &bytes);
                group.state = bytes;
            }
            46 if bytes.len() % 2 == 0 => {
                self.store.drop_group(id);
                *group = Group::default();
            }
            47 if bytes.len() % 2 == 0 => {
                self.store.install_base(id, unsettled, bytes.clone());
                let base = Checkpoint { state: bytes, ..Checkpoint::default() };
                (group.base, group.surely_checkpointed) = (unsettled, unsettled);
                (group.entries, group.checkpoints) = (Vec::new(), [(unsettled, base)].into());
            }
            48..56 if unsettled <= group.last() => self.checkpoint(id, unsettled, bytes),
            56..62 => self.trim(id)?,
            62..74 => self.jobs.extend(self.store.take_write()),
            74..80 => self.jobs.extend(self.store.take_background()),
            80..98 if !self.jobs.is_empty() => {
                let job = self.jobs.swap_remove(self.rng.random_range(0..self.jobs.len()));
                self.finish(job)?;
            }
            98.. => self.flush()?,
            _ => {}
        }
        self.remember();
        Ok(())
    }

    fn checkpoint(&mut self, id: u64, index: u64, state: Vec<u8>) {
        let (mut run, mut records) = (Run::new(), Vec::new());
        for _ in 0..self.rng.random_range(0..5) {
            let stamp = self.rng.random_range(0..=self.now_ms);
            let record =
                (key(self.rng.random_range(0..3), stamp, &self.rng.random()), self.bytes());
            run.push(&record.0, &record.1);
            records.push(record);
        }
        let group = &mut self.model[id as usize];
        let needed_before = group.checkpoints.values().last().map_or(0, |c| c.oldest_needed);
        let oldest_needed = self.rng.random_range(needed_before..=index + 1);
        self.store.checkpoint(id, index, self.now_ms, oldest_needed, state.clone(), run);
        let checkpoint = Checkpoint { time_ms: self.now_ms, oldest_needed, state, records };
        group.checkpoints.insert(index, checkpoint);
    }

    /// The store may keep more than it must, so the model follows it and checks that it kept enough.
    fn trim(&mut self, id: u64) -> Result<(), Error> {
        let before = self.now_ms.saturating_sub(self.rng.random_range(0..60));
        self.store.trim(id, before)?;
        let (group, after) = (&mut self.model[id as usize], view(&self.store, id)?);
        let mut oldest_needed = 0;
        for checkpoint in group.checkpoints.values_mut().take_while(|c| c.time_ms < before) {
            if checkpoint.records.iter().any(|record| after.archive.contains(record)) {
                break;
            }
            checkpoint.records.clear();
            oldest_needed = checkpoint.oldest_needed;
        }
        let base = self.store.first_index(id) - 1;
        assert!(base == group.base || base < oldest_needed, "a kept run lost its entries");
        group.entries.drain(..(base - group.base) as usize);
        group.base = base;
        assert_eq!(after, group.view());
        Ok(())
    }
}
