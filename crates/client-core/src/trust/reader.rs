//! Reads that do not take the server's word: each result descends from a pin, and each id is recomputed.

use super::check_giver;
use crate::error::{invalid, require};
use crate::leavers::Leavers;
use crate::{Committee, Error, Learned, Live, Place, Roster, Service, VerifiedCertificate};
use futures_util::future::try_join;
use quorate_crypto::{BulkVerifier, Hash, PublicKey};
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::proof::{Certificate, Chain, ProofError, Receipt, Trust};
use quorate_protocol::{
    Epoch, EpochNumber, Failure, Id, LinkError, MAX_PAGE, Name, Open, Proposal, Signed, Unknown,
};
use std::sync::Arc;

/// Verified reads from one network. A future that is dropped leaves everything sound.
#[derive(Clone)]
pub struct Reader<S> {
    /// Its answers are not verified.
    pub service: S,
    pub(super) roster: Arc<Roster>,
    pub(super) verifier: Arc<BulkVerifier>,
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

    /// What is known of the roster now.
    pub fn learned(&self) -> Learned {
        self.roster.learned()
    }

    /// Fails if `giver` has left the fleet, since its receipt could then be anyone's. Any node gives another, so
    /// the failure says to try again. A payer asks this after its attestation, which may tell of a departure.
    pub fn check_present(&self, giver: &PublicKey) -> Result<(), Failure> {
        if !self.roster.learned().has_left(giver) {
            return Ok(());
        }
        let reason = format!(
            "the receipt is by {giver}, which has left the fleet and may be in anyone's hands; fetch the proof again"
        );
        Err(Unknown::Disconnected { reason }.into())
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
    /// With neither `genesis` nor `trusted`, the server chooses which committee has this name. Then
    /// nothing that leads to a payment takes it.
    pub async fn committee(
        &self,
        name: Name,
        genesis: Option<Hash>,
        trusted: Option<Arc<Epoch>>,
    ) -> Result<Committee, Error> {
        let is_chosen = genesis.is_some() || trusted.is_some();
        let start = match trusted {
            Some(trusted) => trusted,
            None => self.first_epoch(name).await?,
        };
        let is_ours =
            (start.network(), start.committee()) == (self.roster.learned().trust.network, name);
        require!(is_ours, "the epoch is not one of {name} in this network");
        let found = start.genesis();
        require!(genesis.is_none_or(|it| it == found), "{name} has another genesis, {found}");
        let committee = Committee::starting(start, is_chosen);
        self.live(&committee).await?;
        Ok(committee)
    }

    /// The genesis under this name, by a node's receipt. It checks none of the founders' signatures, of
    /// which a stranger can make thousands. So it is good only for passing a committee over.
    pub(super) async fn receipted_genesis(&self, name: Name) -> Result<Hash, Error> {
        let page = self.page(name, 1, 1, false).await?;
        let trust = self.trust_for_page(&page).await?;
        page.check_receipts(&trust)?;
        let first = page.links[0].epoch();
        require!(first.network() == trust.network, "the epoch is not one of this network");
        Ok(first.genesis())
    }

    async fn first_epoch(&self, name: Name) -> Result<Arc<Epoch>, Error> {
        self.verify_page(&self.page(name, 1, 1, false).await?, None).await
    }

    /// Reads which epoch is live, and verifies the chain up to it. [`Committee::head`] then has it.
    ///
    /// Nobody signs that this epoch is still live, so pay only on [`Self::attested`].
    pub async fn live(&self, committee: &Committee) -> Result<Live, Error> {
        // Read first: whatever was verified before we asked had been reported, so an older answer is a rewind.
        let known = committee.head();
        let live = self.service.live(known.committee()).await?;
        self.check_live(committee, &known, &live).await.map(|()| live)
    }

    /// Verifies the chain up to `live`. `known` is the committee's head from before that was asked for.
    pub(crate) async fn check_live(
        &self,
        committee: &Committee,
        known: &Epoch,
        live: &Live,
    ) -> Result<(), Error> {
        let (name, reached) = (known.committee(), known.number());
        let Live { epoch, genesis, .. } = *live;
        let place = live.against(known);
        require!(place != Place::OtherGenesis, "{name} has another genesis, {genesis}");
        require!(
            place != Place::Earlier,
            "{name} is said to be at epoch {epoch}, but reached {reached}"
        );
        self.check_activated(committee, epoch, live.hash).await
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
        self.add_ancestors(committee, number, |_| ()).await?;
        if let Some(kept) = committee.kept(number) {
            return Ok(kept);
        }
        let page = self.page(committee.name(), number, number, false).await?;
        let epoch = page.links[0].epoch();
        self.check_activated(committee, number, epoch.hash()).await?;
        committee.keep(epoch.clone());
        Ok(epoch.clone())
    }

    /// The epochs before `child`, newest first, back to that with `number`. The caller vouches for `child`.
    pub async fn ancestors(
        &self,
        child: Arc<Epoch>,
        number: EpochNumber,
    ) -> Result<Vec<Arc<Epoch>>, Error> {
        let mut all = Vec::new();
        self.add_ancestors(&Committee::trusting(child), number, |it| all.push(it.clone())).await?;
        Ok(all.into_iter().rev().skip(1).collect())
    }

    /// The whole chain, verified afresh. With `times`, each link says when it was activated.
    pub async fn chain(&self, committee: &Committee, times: bool) -> Result<Chain, Error> {
        let live = self.live(committee).await?.epoch;
        let whole = self.links(committee.name(), None, Some(live), times).await?;
        let last = whole.links.last().expect("no page is empty").epoch();
        self.check_activated(committee, live, last.hash()).await?;
        Ok(Chain { live, ..whole })
    }

    /// The verified links after `trusted`, or from whichever genesis the server shows, for a caller
    /// that keeps its own pins. They end at epoch `to`, or else at the live one. There must be one.
    pub async fn links(
        &self,
        name: Name,
        trusted: Option<&Epoch>,
        to: Option<EpochNumber>,
        times: bool,
    ) -> Result<Chain, Error> {
        let mut pages = Vec::new();
        let keep = |page| {
            pages.push(page);
            Ok(())
        };
        self.walk(name, trusted, to, times, keep).await?;
        let join = |mut whole: Chain, page: Chain| {
            whole.links.extend(page.links);
            whole.time_receipts.extend(page.time_receipts);
            whole.births.extend(page.births);
            Chain { receipt: page.receipt, live: page.live, ..whole }
        };
        let mut whole = pages.into_iter().reduce(join).expect("a walk reads a page");
        let births = std::mem::take(&mut whole.births);
        Ok(whole.with_births(&births))
    }

    /// Where a decision stands. It does not say whether an approval may be acted on.
    pub async fn certificate(
        &self,
        committee: &Committee,
        id: Id,
    ) -> Result<VerifiedCertificate, Error> {
        let certificate = self.service.certificate(committee.name(), id).await?;
        let verified = self.check_certificate(committee, id, certificate).await?;
        let clearance = committee.clearance(&verified, false);
        Ok(verified.marked(clearance))
    }

    /// Verifies what a node gave as the certificate of `id`.
    pub async fn check_certificate(
        &self,
        committee: &Committee,
        id: Id,
        certificate: Certificate,
    ) -> Result<VerifiedCertificate, Error> {
        require!(certificate.open.body.id() == id, "the certificate is that of another decision");
        Ok(self.verify(vec![(committee.clone(), certificate)]).await?.remove(0))
    }

    /// Verifies certificates that came some other way. Together they cost less.
    ///
    /// As in an audit, a node that has left may have given a receipt. To pay, also [check that](Self::check_present).
    pub async fn verify(
        &self,
        all: Vec<(Committee, Certificate)>,
    ) -> Result<Vec<VerifiedCertificate>, Error> {
        self.verify_apart(all).await?.into_iter().collect()
    }

    pub(crate) async fn verify_apart(
        &self,
        all: Vec<(Committee, Certificate)>,
    ) -> Result<Vec<Result<VerifiedCertificate, Error>>, Error> {
        let mut placed = Vec::with_capacity(all.len());
        for (committee, certificate) in all {
            self.trust_for(&certificate.receipt).await?;
            let activated = self.hash_at(&committee, certificate.epoch.number()).await?;
            placed.push((certificate, activated));
        }
        VerifiedCertificate::check_apart(placed, &self.roster.learned().trust, &self.verifier)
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
        let head = committee.head();
        if head.number() < number {
            let push =
                |page: Chain| page.links.iter().try_for_each(|it| committee.push(it.epoch()));
            Box::pin(self.walk(head.committee(), Some(&head), Some(number), false, push)).await?;
        }
        self.add_ancestors(committee, number, |_| ()).await?;
        Ok(committee.hash_at(number))
    }

    /// Gives `take` each page of [`Self::links`] once it is verified.
    async fn walk(
        &self,
        name: Name,
        trusted: Option<&Epoch>,
        to: Option<EpochNumber>,
        times: bool,
        mut take: impl FnMut(Chain) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let after = |number: EpochNumber| {
            self.page(name, number.saturating_add(1), to.unwrap_or(EpochNumber::MAX), times)
        };
        let mut reached = trusted.map_or(0, Epoch::number);
        let (mut next, mut parent) = (Some(after(reached).await?), None::<Arc<Epoch>>);
        while let Some(page) = next {
            reached = reached.saturating_add(page.links.len() as u64);
            let has_more = reached < to.unwrap_or(page.live);
            // The next page travels while this one is checked.
            let fetch = async { if has_more { after(reached).await.map(Some) } else { Ok(None) } };
            let check = async {
                parent = Some(self.verify_page(&page, parent.as_deref().or(trusted)).await?);
                take(page)
            };
            (next, ()) = try_join(fetch, check).await?;
        }
        Ok(())
    }

    /// Extends the verified chain back to epoch `from`, if it begins later. An activated epoch's hash
    /// vouches for all before it, so no signature needs checking. `see` is shown each epoch, up to the
    /// one that was first, and may believe them only once this has succeeded.
    async fn add_ancestors(
        &self,
        committee: &Committee,
        from: EpochNumber,
        mut see: impl FnMut(&Arc<Epoch>),
    ) -> Result<(), Error> {
        let anchor = committee.first();
        if !(1..anchor).contains(&from) {
            return Ok(());
        }
        let (name, mut hashes, mut oldest) = (committee.name(), Vec::new(), None);
        let (mut leavers, mut last) = (Leavers::default(), None);
        while let next = from + hashes.len() as u64
            && next <= anchor
        {
            for link in self.page(name, next, anchor, false).await?.links {
                let (epoch, number) = (link.epoch(), link.epoch().number());
                let follows = hashes.last().is_none_or(|parent| *parent == epoch.parent());
                require!(follows, "the chain of {name} breaks at epoch {number}");
                hashes.push(epoch.hash());
                oldest.get_or_insert_with(|| epoch.clone());
                last.replace(epoch.clone()).inspect(|parent| leavers.note(parent, epoch));
                see(epoch);
            }
        }
        let leads_there = hashes.last().copied() == committee.hash_at(anchor);
        require!(leads_there, "the chain of {name} does not lead to the trusted epoch");
        committee.push_ancestors(from, &hashes, leavers);
        oldest.into_iter().for_each(|it| committee.keep(it));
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
        match is_asked_for {
            _ if page.links.is_empty() => Err(ProofError::Empty.into()),
            false => Err(ProofError::Link(from, LinkError::NotNext).into()),
            true => Ok(page),
        }
    }

    async fn verify_page(&self, page: &Chain, parent: Option<&Epoch>) -> Result<Arc<Epoch>, Error> {
        let trust = self.trust_for_page(page).await?;
        Ok(page.verify_page(&trust, parent, &self.verifier)?)
    }

    /// A key that has left could vouch for a rotation that was signed and never ran, and a pin keeps that for good.
    async fn trust_for_page(&self, Chain { receipt, .. }: &Chain) -> Result<Arc<Trust>, Error> {
        let trust = self.trust_for(receipt).await?;
        check_giver(&trust, receipt)?;
        self.check_present(&receipt.key)?;
        Ok(trust)
    }
}
