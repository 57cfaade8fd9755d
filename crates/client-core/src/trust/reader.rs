//! Reads that do not take the server's word: each result descends from a pin, and each id is recomputed.

use super::check_giver;
use crate::error::{invalid, require};
use crate::{Committee, Error, Learned, Live, Roster, Service, VerifiedCertificate};
use quorate_crypto::{BulkVerifier, Hash, PublicKey};
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::proof::{Certificate, Chain, ProofError, Receipt, Trust};
use quorate_protocol::{Epoch, EpochNumber, Id, MAX_PAGE, Name, Open, Proposal, Signed};
use std::sync::Arc;

/// Verified reads from one network. A future that is dropped leaves everything sound.
#[derive(Clone)]
pub struct Reader<S> {
    /// Its answers are not verified.
    pub service: S,
    roster: Arc<Roster>,
    verifier: Arc<BulkVerifier>,
}

impl<S: Service> Reader<S> {
    /// Readers of one network should share `roster`, and all may share `verifier`.
    pub fn new(service: S, roster: Arc<Roster>, verifier: Arc<BulkVerifier>) -> Self {
        Self { service, roster, verifier }
    }

    /// What to verify a proof against. If the key of its receipt is new, the roster's history is
    /// fetched and checked first. If that does not show the key, the proof will not verify.
    pub async fn trust_for(&self, Receipt { key, .. }: &Receipt) -> Result<Arc<Trust>, Error> {
        if !self.roster.learned().has_judged(key) {
            self.service.learn_roster(&self.roster, key, Learned::has_judged).await?;
        }
        Ok(self.roster.learned().trust)
    }

    /// What to save beside a proof, so that it verifies offline against any cluster file of this
    /// network. A founder's receipt needs nothing.
    pub async fn history_for(
        &self,
        receipt @ Receipt { key, .. }: &Receipt,
    ) -> Result<Option<Arc<RosterHistory>>, Error> {
        if !self.roster.learned().has_shown(key) {
            self.service.learn_roster(&self.roster, key, Learned::has_shown).await?;
            self.roster.note_asked(key);
        }
        Ok(self.known_history_for(receipt))
    }

    pub(crate) fn known_history_for(&self, receipt: &Receipt) -> Option<Arc<RosterHistory>> {
        self.roster.learned().history.filter(|it| !it.is_founder(&receipt.key))
    }

    /// Verifies a committee's chain up to its live epoch: all of it, or all after `trusted`.
    ///
    /// With neither `genesis` nor `trusted`, the server chooses which committee has this name.
    pub async fn committee(
        &self,
        name: Name,
        genesis: Option<Hash>,
        trusted: Option<Arc<Epoch>>,
    ) -> Result<Committee, Error> {
        let start = match trusted {
            Some(trusted) => trusted,
            None => self.verify_page(&self.page(name, 1, 1, false).await?, None).await?,
        };
        let is_ours =
            (start.network(), start.committee()) == (self.roster.learned().trust.network, name);
        require!(is_ours, "the epoch is not one of {name} in this network");
        let found = start.genesis();
        require!(genesis.is_none_or(|it| it == found), "{name} has another genesis, {found}");
        let committee = Committee::trusting(start);
        self.live(&committee).await?;
        Ok(committee)
    }

    /// Reads which epoch is live, and verifies the chain up to it. [`Committee::head`] then has it.
    pub async fn live(&self, committee: &Committee) -> Result<Live, Error> {
        // Read first: whatever was verified before we asked had been reported, so an older answer is a rewind.
        let known = committee.head();
        let (name, reached) = (known.committee(), known.number());
        let live @ Live { epoch, genesis, .. } = self.service.live(name).await?;
        require!(genesis == known.genesis(), "{name} has another genesis, {genesis}");
        require!(epoch >= reached, "{name} is said to be at epoch {epoch}, but reached {reached}");
        self.check_activated(committee, epoch, live.hash).await?;
        Ok(live)
    }

    /// Fails unless the committee's chain holds this epoch.
    pub async fn check_activated(
        &self,
        committee: &Committee,
        number: EpochNumber,
        hash: Hash,
    ) -> Result<(), Error> {
        let holds = self.hash_at(committee, number).await? == Some(hash);
        require!(holds, "that is not epoch {number} of the verified chain of {}", committee.name());
        Ok(())
    }

    /// A past epoch, or the live one.
    pub async fn epoch(
        &self,
        committee: &Committee,
        number: EpochNumber,
    ) -> Result<Arc<Epoch>, Error> {
        if let Some(kept) = committee.kept(number) {
            return Ok(kept);
        }
        let page = self.page(committee.name(), number, number, false).await?;
        let epoch = page.links[0].epoch();
        self.check_activated(committee, number, epoch.hash()).await?;
        committee.keep(epoch.clone());
        Ok(epoch.clone())
    }

    /// The whole chain, verified afresh. With `times`, each link says when it was activated.
    pub async fn chain(&self, committee: &Committee, times: bool) -> Result<Chain, Error> {
        let (name, live) = (committee.name(), self.live(committee).await?);
        let mut whole = self.page(name, 1, live.epoch, times).await?;
        let mut last = self.verify_page(&whole, None).await?;
        while last.number() < live.epoch {
            let page = self.page(name, last.number() + 1, live.epoch, times).await?;
            last = self.verify_page(&page, Some(&last)).await?;
            whole.links.extend(page.links);
            whole.time_receipts.extend(page.time_receipts);
            whole.births.extend(page.births);
            whole.receipt = page.receipt;
        }
        self.check_activated(committee, last.number(), last.hash()).await?;
        let births = std::mem::take(&mut whole.births);
        Ok(Chain { live: last.number(), ..whole }.with_births(&births))
    }

    /// Where a decision stands. It does not say whether an approval may be acted on.
    pub async fn certificate(
        &self,
        committee: &Committee,
        id: Id,
    ) -> Result<VerifiedCertificate, Error> {
        let certificate = self.service.certificate(committee.name(), id).await?;
        require!(certificate.open.body.id() == id, "the certificate is that of another decision");
        Ok(self.verify(vec![(committee.clone(), certificate)]).await?.remove(0))
    }

    /// Verifies certificates that came some other way. Together they cost less.
    pub async fn verify(
        &self,
        all: Vec<(Committee, Certificate)>,
    ) -> Result<Vec<VerifiedCertificate>, Error> {
        let mut placed = Vec::with_capacity(all.len());
        for (committee, certificate) in all {
            self.trust_for(&certificate.receipt).await?;
            let activated = self.hash_at(&committee, certificate.epoch.number()).await?;
            placed.push((certificate, activated));
        }
        VerifiedCertificate::check_all(placed, &self.roster.learned().trust, &self.verifier)
    }

    /// Fails unless `next` would follow an epoch of the verified chain, and seats only sound keys.
    pub async fn check_next(&self, committee: &Committee, next: &Epoch) -> Result<(), Error> {
        let place = |it: &Epoch| (it.network(), it.committee(), it.genesis());
        let (is_ours, name) = (place(next) == place(&committee.head()), committee.name());
        require!(is_ours, "the proposed epoch does not continue the chain of {name}");
        self.check_activated(committee, next.number() - 1, next.parent()).await?;
        next.keys().try_for_each(PublicKey::check_enrollable).map_err(invalid)
    }

    /// [`Self::check_next`], and that the proposer signed it.
    pub async fn check_proposal(
        &self,
        committee: &Committee,
        Signed { body, signature }: &Signed<Proposal>,
    ) -> Result<(), Error> {
        if !body.proposer.verify(&body.message(), signature) {
            return Err(ProofError::BadSignature(body.proposer).into());
        }
        self.check_next(committee, &body.next).await
    }

    /// Fails unless an opener of this epoch signed the request. Returns that epoch.
    pub async fn check_open(
        &self,
        committee: &Committee,
        number: EpochNumber,
        open: &Signed<Open>,
    ) -> Result<Arc<Epoch>, Error> {
        let epoch = self.epoch(committee, number).await?;
        crate::guards::check_open(open, &epoch, &self.verifier).map(|()| epoch)
    }

    /// Grows the verified chain, at either end, until it spans `number`.
    async fn hash_at(
        &self,
        committee: &Committee,
        number: EpochNumber,
    ) -> Result<Option<Hash>, Error> {
        while let head = committee.head()
            && head.number() < number
        {
            let page = self.page(head.committee(), head.number() + 1, number, false).await?;
            self.verify_page(&page, Some(&head)).await?;
            page.links.iter().try_for_each(|link| committee.push(link.epoch()))?;
        }
        if (1..committee.first()).contains(&number) {
            self.add_ancestors(committee, number).await?;
        }
        Ok(committee.hash_at(number))
    }

    /// An activated epoch's hash vouches for all before it, so no signature needs checking.
    async fn add_ancestors(&self, committee: &Committee, from: EpochNumber) -> Result<(), Error> {
        let (name, anchor) = (committee.name(), committee.first().max(from));
        let mut hashes = Vec::new();
        while let next = from + hashes.len() as u64
            && next <= anchor
        {
            for link in self.page(name, next, anchor, false).await?.links {
                let (epoch, number) = (link.epoch(), link.epoch().number());
                let follows = hashes.last().is_none_or(|parent| *parent == epoch.parent());
                require!(follows, "the chain of {name} breaks at epoch {number}");
                hashes.push(epoch.hash());
            }
        }
        let leads_there = hashes.last().copied() == committee.hash_at(anchor);
        require!(leads_there, "the chain of {name} does not lead to the trusted epoch");
        committee.push_ancestors(from, &hashes);
        Ok(())
    }

    /// The first of the links `from..=to`, and at least one. They are not verified.
    async fn page(
        &self,
        name: Name,
        from: EpochNumber,
        to: EpochNumber,
        times: bool,
    ) -> Result<Chain, Error> {
        let limit = (to - from).min(u64::from(MAX_PAGE) - 1) as u32 + 1;
        let page = self.service.links(name, from, limit, times).await?;
        let places = page.links.iter().map(|it| (it.epoch().committee(), it.epoch().number()));
        let is_asked_for = places.eq((from..=to).take(page.links.len()).map(|it| (name, it)));
        require!(is_asked_for && !page.links.is_empty(), "the answer holds other epochs of {name}");
        Ok(page)
    }

    async fn verify_page(&self, page: &Chain, parent: Option<&Epoch>) -> Result<Arc<Epoch>, Error> {
        let trust = self.trust_for(&page.receipt).await?;
        check_giver(&trust, &page.receipt)?;
        Ok(page.verify_page(&trust, parent, &self.verifier)?)
    }
}
