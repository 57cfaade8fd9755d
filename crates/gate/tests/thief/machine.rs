//! The gate's machine: its clocks, its record on a real disk, and a token that can fail at any call.

use crate::fleet::{Fleet, GATE, key};
use anyhow::{Result, ensure};
use k256::ecdsa::{Signature, SigningKey, signature::hazmat::PrehashSigner};
use quorate_client_core::Moment;
use quorate_crypto::{Hash, PublicKey};
use quorate_gate::{AssetKey, Gate, Record, Setup, Token};
use quorate_gate_api::{Answer, Request};
use quorate_protocol::Millis;
use std::cell::Cell;
use std::path::PathBuf;
use std::{fs, rc::Rc};

const EARLY: &str = "died before its commit";
const AS_MEMBER: &str = "died at a vote or a voucher";
const LATE: &str = "died after its commit";

pub struct Device {
    pub keys: Vec<(AssetKey, SigningKey)>,
    mark: Cell<Option<Hash>>,
    /// The gate dies after so many more steps of the token.
    pub steps_left: Cell<Option<u32>>,
    /// Where it last died.
    pub death: Cell<&'static str>,
}

#[derive(Clone)]
pub struct FakeToken(pub Rc<Device>);

impl FakeToken {
    fn step(&self, death: &'static str) -> Result<()> {
        let left = self.0.steps_left.take();
        self.0.steps_left.set(left.and_then(|it| it.checked_sub(1)));
        self.0.death.set(death);
        ensure!(left != Some(0), "killed");
        Ok(())
    }
}

impl Token for FakeToken {
    fn keys(&self) -> Vec<AssetKey> {
        self.0.keys.iter().map(|it| it.0).collect()
    }

    fn sign(&self, genesis: Hash, digest: &[u8; 32]) -> Result<[u8; 64]> {
        self.step(EARLY)?;
        let (_, secret) = self.0.keys.iter().find(|it| it.0.genesis == genesis).unwrap();
        let low: Signature = secret.sign_prehash(digest)?;
        // A real token gives the higher value of `s` half the time.
        let high = Signature::from_scalars(low.r(), -low.s())?;
        Ok(if digest[0].is_multiple_of(2) { low } else { high }.to_bytes().into())
    }

    fn member_keys(&self) -> Vec<PublicKey> {
        vec![key(GATE).public_key()]
    }

    fn sign_as_member(&self, _: &PublicKey, message: &[u8]) -> Result<quorate_crypto::Signature> {
        self.step(AS_MEMBER)?;
        Ok(key(GATE).sign(message))
    }

    fn mark(&self) -> Result<Option<Hash>> {
        self.step(EARLY).map(|()| self.0.mark.get())
    }

    fn set_mark(&self, mark: Hash) -> Result<()> {
        self.step(LATE)?;
        self.0.mark.set(Some(mark));
        self.step(LATE)
    }
}

pub struct Machine {
    pub token: FakeToken,
    /// How far its time of day is ahead, or behind.
    pub clock_error_ms: i64,
    gate: Option<Gate>,
    clock: Rc<Cell<Moment>>,
    folder: tempfile::TempDir,
}

impl Machine {
    pub fn new(fleet: &Fleet) -> Self {
        let keys = [0, 1].map(|vault| {
            let (secret, first) =
                (SigningKey::from_slice(&[vault as u8 + 1; 32]).unwrap(), &fleet.firsts[vault]);
            (
                AssetKey {
                    vault: first.committee(),
                    genesis: first.genesis(),
                    public: *secret.verifying_key(),
                },
                secret,
            )
        });
        let (mark, steps_left, death) = Default::default();
        let folder = tempfile::tempdir().unwrap();
        let unused = FakeToken(Device { keys: Vec::new(), mark, steps_left, death }.into());
        Record::create(&folder.path().join("record"), &unused, fleet.now(), false).unwrap();
        let token =
            FakeToken(Device { keys: keys.into(), ..Rc::into_inner(unused.0).unwrap() }.into());
        let clock = Rc::new(Cell::new(Moment { uptime_ms: 0, wall_ms: 0 }));
        let mut machine = Self { token, clock_error_ms: 0, gate: None, clock, folder };
        machine.restart(fleet);
        machine
    }

    /// Nothing if the gate died meanwhile. It has then been started again.
    pub fn call(&mut self, fleet: &Fleet, request: Request) -> Option<Answer> {
        self.set_clock(fleet);
        // It crosses the socket as JSON.
        let request = serde_json::from_slice(&serde_json::to_vec(&request).unwrap()).unwrap();
        match self.gate.as_mut().unwrap().handle(vec![request]) {
            Ok(mut answers) => answers.pop(),
            Err(fault) => {
                assert_eq!(fault.to_string(), "killed", "{fault:#}");
                let death = self.token.0.death.get();
                self.restart(fleet);
                self.token.0.death.set(death);
                None
            }
        }
    }

    /// What the gate's server does every few seconds while nobody calls.
    pub fn idle(&mut self, fleet: &Fleet) {
        self.set_clock(fleet);
        self.gate.as_mut().unwrap().handle(Vec::new()).unwrap();
    }

    pub fn restart(&mut self, fleet: &Fleet) {
        self.start(fleet).unwrap();
    }

    pub fn copy_record(&mut self, fleet: &Fleet) {
        self.stop();
        fs::copy(self.path("record"), self.path("copy")).unwrap();
        self.restart(fleet);
    }

    /// Starts the gate on the copy, if there is one. Returns whether it refused, and got its own record back.
    pub fn put_copy_back(&mut self, fleet: &Fleet) -> bool {
        if !self.path("copy").exists() {
            return false;
        }
        self.stop();
        fs::rename(self.path("record"), self.path("newest")).unwrap();
        fs::rename(self.path("copy"), self.path("record")).unwrap();
        let Err(refusal) = self.start(fleet) else { return false };
        assert!(refusal.to_string().contains("is an old copy"), "{refusal:#}");
        fs::rename(self.path("newest"), self.path("record")).unwrap();
        self.restart(fleet);
        true
    }

    pub fn lose_record(&mut self, fleet: &Fleet) {
        self.stop();
        fs::remove_file(self.path("record")).unwrap();
        assert!(Record::create(&self.path("record"), &self.token, fleet.now(), false).is_err());
        Record::create(&self.path("record"), &self.token, self.time_of_day(fleet), true).unwrap();
        self.restart(fleet);
    }

    pub fn rewind(&mut self, fleet: &Fleet, vault: usize) {
        self.stop();
        Record::open(&self.path("record"), &self.token)
            .unwrap()
            .rewind(fleet.firsts[vault].genesis())
            .unwrap();
        self.restart(fleet);
    }

    /// Reads one column of the record, as another release would.
    pub fn peek<T: rusqlite::types::FromSql>(&mut self, fleet: &Fleet, sql: &str) -> T {
        self.stop();
        let value =
            rusqlite::Connection::open(self.path("record"))
                .unwrap()
                .query_row(sql, [], |it| it.get(0));
        self.restart(fleet);
        value.unwrap()
    }

    fn stop(&mut self) {
        self.gate = None;
        self.token.0.steps_left.set(None);
    }

    fn start(&mut self, fleet: &Fleet) -> Result<()> {
        self.stop();
        self.set_clock(fleet);
        let clock = self.clock.clone();
        self.gate = Some(Gate::open(Setup {
            record: self.path("record"),
            token: Box::new(self.token.clone()),
            trust: fleet.trust.clone(),
            fleet: fleet.nodes.clone(),
            clock: Box::new(move || clock.get()),
        })?);
        Ok(())
    }

    pub fn time_of_day(&self, fleet: &Fleet) -> Millis {
        fleet.now().saturating_add_signed(self.clock_error_ms)
    }

    fn set_clock(&self, fleet: &Fleet) {
        self.clock
            .set(Moment { uptime_ms: fleet.script.world.now(), wall_ms: self.time_of_day(fleet) });
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }
}
