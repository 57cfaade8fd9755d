//! Adds signatures to a file. It needs no network, and judges by the pins alone.

use crate::error::{unverified, usage};
use crate::signing::{Act, Bundle, Signable};
use crate::{Notice, Session};
use anyhow::{Context, Result, ensure};
use quorate_client::plan::Plan;
use quorate_crypto::Hash;
use quorate_pins::Pin;
use quorate_protocol::{Epoch, Name};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

/// What a file to be signed holds.
pub enum Contents {
    /// Changes to many committees, which each person signs once.
    Plan(Plan),
    /// Those of a [`Bundle`].
    Items(Vec<Signable>),
}

impl Contents {
    /// Reads a file of either kind, and checks the signatures that it has.
    pub fn read(path: &Path) -> Result<Self> {
        let text = quorate_keys::read_text(path)?;
        match Plan::from_json(&text)
            .map_err(unverified)
            .with_context(|| quorate_keys::shown(&path.to_string_lossy()))?
        {
            Some(plan) => Ok(Self::Plan(plan)),
            None => Bundle::parse(path, &text).map(Self::Items),
        }
    }
}

/// Why a signer must compare a committee's genesis before signing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum PinWarning {
    /// Nothing on this machine vouches for it.
    Unknown,
    /// To sign its founding drops the pin of an earlier draft, which has this genesis.
    Replaces(Hash),
}

/// The items of a file, compared with this machine's pins and ready to be shown.
pub struct SigningFile<'a> {
    session: &'a Session,
    path: &'a Path,
    items: Vec<Signable>,
    known: Vec<Option<Arc<Epoch>>>,
    unpinned: BTreeMap<(Name, Hash), Arc<Epoch>>,
    warnings: Vec<(Name, PinWarning)>,
}

impl<'a> SigningFile<'a> {
    /// `items` were read from `path`. It fails if a pin says that one is of an impostor.
    pub fn new(session: &'a Session, path: &'a Path, mut items: Vec<Signable>) -> Result<Self> {
        ensure!(!items.is_empty(), usage("there is nothing to sign"));
        let (mut warnings, mut warned) = (Vec::new(), BTreeSet::new());
        let (mut unpinned, mut known) = (BTreeMap::new(), Vec::new());
        for item in &mut items {
            let pin = session.pins.get(item.epoch.network(), item.epoch.committee())?;
            pin.iter().flat_map(|pin| &pin.verified).for_each(|known| item.learn(known, &[]));
            session.attach_policies(item)?;
            let Signable { act, epoch, .. } = &*item;
            known.push(match act {
                Act::Report { .. } | Act::Open { .. } => {
                    session.known_epoch(epoch, pin.as_ref())?
                }
                // The file's own hindsight is not signed, so it must not stand in for the pin's.
                Act::VoteOnDecision { .. } => {
                    let pinned = pin.and_then(|it| it.verified);
                    pinned.filter(|it| it.number() > epoch.number()).or(Some(epoch.clone()))
                }
                _ => Some(epoch.clone()),
            });
            let (is_pinned, warning) = session.check_pin(epoch, *act == Act::Found)?;
            if !is_pinned {
                unpinned.insert((epoch.committee(), epoch.genesis()), epoch.clone());
                let warning = warning.map(|it| (epoch.committee(), it));
                warnings.extend(warning.filter(|it| warned.insert(*it)));
            }
        }
        // A report does not sign its committee's name, so the file could give a true genesis a harmless one.
        let is_report = |it: &&Signable| matches!(it.act, Act::Report { .. });
        let nameless =
            items.iter().zip(&known).filter(|(it, known)| is_report(it) && known.is_none());
        let nameless = Vec::from_iter(nameless.map(|(it, _)| &*it.epoch));
        if let Some((epoch, name)) = session.pins.misnamed(&nameless) {
            let (called, genesis) = (epoch.committee(), epoch.genesis());
            return Err(unverified(format!(
                "the file calls genesis {genesis} {called}, but it is pinned here as {name}"
            )));
        }
        Ok(Self { session, path, items, known, unpinned, warnings })
    }

    /// With what the pins know of later epochs.
    pub fn items(&self) -> &[Signable] {
        &self.items
    }

    /// For each item, the epoch from which its review may take names and rules. A report and an open sign
    /// no epoch's hash, so theirs is only the word of whoever carried the file.
    pub fn known_epochs(&self) -> &[Option<Arc<Epoch>>] {
        &self.known
    }

    /// None comes twice.
    pub fn warnings(&self) -> &[(Name, PinWarning)] {
        &self.warnings
    }

    /// Fails if our keys can sign none of it, or if they would back a policy that is not at hand.
    pub fn check_keys(&self) -> Result<()> {
        let (items, keys) = (&self.items, self.session.signing_keys()?);
        // A file for many committees has items in which these keys have no say.
        if items.iter().all(|item| item.check_signers(&keys).is_err()) {
            items[0].check_signers(&keys)?;
        }
        let is_ours = |item: &&Signable| keys.iter().any(|key| item.may_sign(key).is_ok());
        items.iter().filter(is_ours).try_for_each(Signable::check_policies)
    }

    /// Signs, saves the file, and pins each genesis. It returns the items as they were saved.
    pub fn sign(self) -> Result<Vec<Signable>> {
        let Self { session, path, mut items, unpinned, .. } = self;
        let (keys, count_read) = (session.signing_keys()?, items.len());
        let unsigned =
            Vec::from_iter((0..items.len()).filter(|at| items[*at].signatures.is_empty()));
        session.presign(items.iter().filter(|it| it.check_policies().is_ok()))?;
        items.iter_mut().try_for_each(|item| session.sign_confirmed(item))?;
        session.add_approvals(&mut items, &unsigned)?;
        let is_ours = |it: &&Signable| it.signed_by().iter().any(|key| keys.contains(key));
        items.iter().filter(is_ours).try_for_each(|it| session.keep_new_policies(it))?;
        save_signed(path, &mut items, count_read)?;
        for epoch in unpinned.into_values() {
            let is_its = |it: &Signable| {
                (it.epoch.committee(), it.epoch.genesis()) == (epoch.committee(), epoch.genesis())
            };
            if items.iter().filter(is_ours).any(|it| it.act == Act::Found && is_its(it)) {
                session.pins.choose_founding(&epoch)?;
            } else if items.iter().any(|it| it.act != Act::Found && is_its(it)) {
                session.pins.pin_genesis(&epoch)?;
            } else {
                continue;
            }
            if !session.in_cluster_file(&epoch)? {
                session.observer.notice(Notice::FirstUse(&epoch));
            }
        }
        Ok(items)
    }
}

impl Session {
    /// Fails if the pin is of another committee. Says whether there is one, and what a signer must be told.
    pub(crate) fn check_pin(
        &self,
        epoch: &Epoch,
        is_founding: bool,
    ) -> Result<(bool, Option<PinWarning>)> {
        let mut pin = self.pins.get(epoch.network(), epoch.committee())?;
        // A founder may be handed a second draft. Only a committee that was seen to exist is fixed.
        let draft = pin.take_if(|it| is_founding && it.verified.is_none()).map(|it| it.genesis);
        let known = self.pins.check(epoch, pin.as_ref())? | self.in_cluster_file(epoch)?;
        let warning = match draft.filter(|it| *it != epoch.genesis()) {
            Some(other) => Some(PinWarning::Replaces(other)),
            None if known || is_founding => None,
            None => Some(PinWarning::Unknown),
        };
        Ok((pin.is_some(), warning))
    }

    /// Fails if `--genesis` or the pin is of another committee. A draft that was signed here counts too.
    pub(crate) fn check_carried(&self, epoch: &Epoch) -> Result<()> {
        let (committee, pin) =
            (epoch.committee(), self.pins.get(epoch.network(), epoch.committee())?);
        let checked = self.pins.check(epoch, pin.as_ref()).map(drop);
        match pin.is_some_and(|it| it.verified.is_none() && it.genesis != epoch.genesis()) {
            true => checked.context(format!(
                "nothing was sent, since another {committee} was signed or pinned here. If this file \
                 rightly replaces that one, run `quorate committee forget {committee}`"
            )),
            false => checked,
        }
    }

    /// The latest epoch of a committee that does not rest on a file's word. A first epoch is its own genesis.
    fn known_epoch(&self, claimed: &Arc<Epoch>, pin: Option<&Pin>) -> Result<Option<Arc<Epoch>>> {
        self.pins.check(claimed, pin)?;
        match pin.and_then(|it| it.verified.as_ref()) {
            Some(known) if known.number() == claimed.number() && known != claimed => {
                Err(unverified(format!(
                    "the file was altered: its epoch {} of {} is not the one that this machine has verified",
                    known.number(),
                    known.committee()
                )))
            }
            Some(known) => Ok(Some(known.clone())),
            None => Ok((claimed.number() == 1).then(|| claimed.clone())),
        }
    }

    /// A proposal has no id until it is signed, so only then can its approval join the file.
    fn add_approvals(&self, items: &mut Vec<Signable>, unsigned_before: &[usize]) -> Result<()> {
        for &at in unsigned_before {
            let proposal = &items[at];
            if let Some(mut vote) =
                proposal.approval(proposal.epoch.clone()).filter(|_| proposal.approve)
            {
                self.sign_confirmed(&mut vote)?;
                items.push(vote);
            }
        }
        Ok(())
    }
}

/// Others may have signed the file during the review, and their signatures stay.
fn save_signed(path: &Path, items: &mut [Signable], count_read: usize) -> Result<()> {
    let _lock = quorate_files::lock(path)?;
    let present = Bundle::read(path)?;
    let absorbs = |(ours, theirs): (&mut Signable, &Signable)| {
        let (is_same, kept) = (ours.merge(theirs), ours.signed_by());
        is_same && theirs.signed_by().iter().all(|key| kept.contains(key))
    };
    ensure!(
        present.len() == count_read && items.iter_mut().zip(&present).all(absorbs),
        "{} has changed during the review, so your signature was not saved; run this again",
        path.display()
    );
    Bundle::write(path, items)
}
