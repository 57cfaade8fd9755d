//! Finds the policy documents that a review needs, and keeps those that its user signs for.
//!
//! The home's folder `policies` has each document that was drafted or signed here, under its hash. So the
//! review of a later change can show the difference, and that of a transfer can name its address.

use crate::Session;
use crate::error::usage;
use crate::signing::Signable;
use anyhow::Result;
use quorate_client::{Payment, Policies};
use quorate_crypto::Hash;
use quorate_pins::policies;
use quorate_policy::{Amount, Policy, Transfer};
use quorate_protocol::{Epoch, Name, Open, Payload};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

/// Where a session looks for documents, and what it has found.
#[derive(Default)]
pub(crate) struct Library {
    pub folders: Vec<PathBuf>,
    found: Mutex<Found>,
}

#[derive(Default)]
struct Found {
    policies: Policies,
    /// A list may name one file for thousands of committees.
    files: BTreeMap<PathBuf, Hash>,
}

impl Session {
    fn found(&self) -> MutexGuard<'_, Found> {
        self.library.found.lock().expect("no holder of this lock panics")
    }

    fn own_policies(&self) -> PathBuf {
        self.home().join("policies")
    }

    /// Reads the document in a file, has it at hand from now on, and returns its hash.
    pub fn read_policy(&self, path: &Path) -> Result<Hash> {
        if let Some(hash) = self.found().files.get(path) {
            return Ok(*hash);
        }
        let policy = policies::read(path).map_err(|why| usage(format!("{why:#}")))?;
        let Found { policies, files } = &mut *self.found();
        Ok(*files.entry(path.into()).or_insert(policies.add(policy)))
    }

    /// The document with this hash, if it is at hand, in the home, or in one of the session's folders.
    pub fn policy(&self, hash: Hash) -> Result<Option<Arc<Policy>>> {
        if let Some(known) = self.found().policies.get(hash) {
            return Ok(Some(known.clone()));
        }
        let kept = policies::read(&self.own_policies().join(format!("{hash}.toml")));
        let found = match kept.ok().filter(|it| it.hash() == hash) {
            None => policies::find(&self.library.folders, hash)?,
            kept => kept,
        };
        Ok(found.map(Arc::new).inspect(|it| _ = self.found().policies.add(it.clone())))
    }

    /// Those of the `wanted` documents that can be found.
    pub fn policies(&self, wanted: impl IntoIterator<Item = Hash>) -> Result<Policies> {
        let mut all = Policies::default();
        for hash in std::collections::BTreeSet::from_iter(wanted) {
            self.policy(hash)?.into_iter().for_each(|it| _ = all.add(it));
        }
        Ok(all)
    }

    /// What a decision that has captured `epoch` would pay. A folder that cannot be read only leaves the address unnamed.
    pub fn payment(&self, epoch: &Epoch, live: &Epoch, open: &Open) -> Option<Payment> {
        let wanted = [epoch.config().policy?].into_iter().chain(live.config().policy);
        self.policies(wanted).unwrap_or_default().payment_of(epoch, &[live], open)
    }

    /// The payload that pays `amount` to an address, or to whom the committee's live policy calls `to`.
    pub async fn transfer(&self, committee: Name, amount: Amount, to: &str) -> Result<Payload> {
        let live = self.live(committee).await?.epoch;
        let hash = live
            .config()
            .policy
            .ok_or_else(|| usage(format!("{committee} has no policy, so no gate pays for it")))?;
        let to = match to.starts_with("0x") {
            true => to.parse().map_err(usage)?,
            false => {
                let lack = || {
                    usage(format!(
                        "the policy {hash} is not here, so {to} has no address; pass --policies FOLDER"
                    ))
                };
                let policy = self.policy(hash)?.ok_or_else(lack)?;
                policy.address(to).ok_or_else(|| {
                    usage(format!("the policy of {committee} has no address named {to}"))
                })?
            }
        };
        Ok(Payload(Transfer { amount, to }.payload().into()))
    }

    /// Gives `item` each document that its review reads, if it lacks that and it can be found.
    pub fn attach_policies(&self, item: &mut Signable) -> Result<()> {
        let found = self.policies(item.policies.lacking(item.wanted_policies()));
        // A folder that cannot be read must not stand in the way of a stop, a veto or a member's removal.
        let is_needed = item.is_in_favour() && !item.keeps_policy();
        let found = found.or_else(|why| if is_needed { Err(why) } else { Ok(<_>::default()) })?;
        found.all().for_each(|it| _ = item.policies.add(it.clone()));
        Ok(())
    }

    /// Saves these documents in the home.
    pub fn keep_policies(&self, all: &Policies) -> Result<()> {
        for policy in all.all() {
            let path = self.own_policies().join(format!("{}.toml", policy.hash()));
            if policies::read(&path).ok().as_ref() != Some(policy) {
                quorate_files::private::write_at_home(&path, policy.text())?;
            }
        }
        Ok(())
    }
}
