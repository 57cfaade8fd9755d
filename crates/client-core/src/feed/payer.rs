//! The libraries' queue of approvals, which hands each over when its [`Word`] allows.
//!
//! A payer acts on a page and then saves its place. So a node [attests](Reader::attest) the page's committees
//! just before it is handed over, and a freeze stops the very next payment. An approval
//! that a freeze holds is named in the place until the thaw, so a restart cannot lose it.
//!
//! Each method changes its state only after its last read, so a failed or dropped call loses nothing.

use super::checked::{CheckedPage, Entry, Notes, approval};
use super::{FeedOptions, Footing, LOOK_EVERY_MS, Place, Wait, Word};
use crate::{
    Committee, Committees, Error, Held, Live, Permits, Reader, Service, VerifiedCertificate,
};
use quorate_planted::planted;
use quorate_protocol::attestation::MAX_ATTESTED;
use quorate_protocol::reply::GapCause;
use quorate_protocol::reply::Revocation;
use quorate_protocol::stream::Bookmark;
use quorate_protocol::{Clearance, Epoch, Failure, Id, Millis, Name, Refusal, ShardId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// Over HTTP an attestation's names are in its URL, and a default nginx takes a first line of 8 KB.
const MOST_BYTES_OF_NAMES: usize = 7000;

/// How much a [`Payer`] hands over.
#[derive(Debug, Clone, Copy)]
pub struct PayerOptions {
    /// No freeze stops a page that is in hand. So raise it above 1 only if a page's payments all start at once.
    pub approvals_per_page: usize,
    /// Otherwise it stays before a loss or a gap of retention, and fails with [`Error::Gap`].
    pub allow_gaps: bool,
}

/// Some outcomes of one shard. Save [`Payer::places`] once they are dealt with.
#[derive(Debug, Clone, Default)]
pub struct Page {
    /// Whose they are.
    pub shard: ShardId,
    /// Check each one's outcome. An approval here may be acted on now.
    pub certificates: Vec<VerifiedCertificate>,
    /// Approvals that must not be acted on. One that is frozen comes again after the thaw.
    pub held: Vec<(VerifiedCertificate, Held)>,
    /// Whether it reaches the shard's newest outcome.
    pub is_caught_up: bool,
    /// What it lacks.
    pub notes: Notes,
}

/// What one read of a committee has shown.
#[derive(Clone, Copy, Default)]
struct Reading {
    wait: Option<Wait>,
    revocation: Option<Revocation>,
}

/// An approval with the reason for its `clearance`, unless that is clear. Another task may have moved the
/// pin since the clearance was judged.
fn explained(
    approval: VerifiedCertificate,
    clearance: Clearance,
    committee: &Committee,
    revocation: Option<Revocation>,
) -> Option<(VerifiedCertificate, Held)> {
    let known =
        committee.held(&approval, revocation).filter(|it| it.cause.clearance() == clearance);
    Some((approval, known.or_else(|| Held::of_clearance(clearance))?))
}

/// Hands over each committee's approvals in order. One that is frozen or silent keeps no other waiting.
pub struct Payer {
    footing: Footing<Bookmark>,
    options: PayerOptions,
    committees: Arc<Committees>,
    places: BTreeMap<ShardId, Place>,
    in_hand: VecDeque<CheckedPage>,
    /// Committees whose last read failed. Their approvals are owed until they answer again.
    silent: BTreeSet<Name>,
    /// Those of them that contradict their pins, and the notices of that which are yet to be given.
    contradicted: BTreeSet<Name>,
    notices: VecDeque<Page>,
    /// What is left of the present round of looks for thaws.
    to_look_at: VecDeque<(ShardId, Name)>,
    /// When the next round is due. It is set at the first call after a round, since that may be slow.
    look_at_ms: Option<Millis>,
}

impl Payer {
    /// `places` has those of the shards that `feed` follows, as an earlier run saved them.
    pub fn new(
        feed: &FeedOptions,
        mut places: BTreeMap<ShardId, Place>,
        committees: Arc<Committees>,
        options: PayerOptions,
    ) -> Self {
        for (shard, place) in &mut places {
            place.bookmark = feed.first_query(*shard).after.unwrap_or(place.bookmark);
        }
        Self {
            footing: Footing::new(feed.selection.clone()),
            options,
            committees,
            places,
            in_hand: VecDeque::new(),
            silent: BTreeSet::new(),
            contradicted: BTreeSet::new(),
            notices: VecDeque::new(),
            to_look_at: VecDeque::new(),
            look_at_ms: Some(0),
        }
    }

    /// Where it stands: just after the last page.
    pub fn places(&self) -> &BTreeMap<ShardId, Place> {
        &self.places
    }

    /// Changes [`PayerOptions::approvals_per_page`] from the next page on.
    pub fn set_approvals_per_page(&mut self, most: usize) {
        self.options.approvals_per_page = most;
    }

    /// Takes a shard's next page.
    pub fn handle_page(&mut self, page: CheckedPage) {
        self.in_hand.push_back(page);
    }

    /// Takes back an approval of the last page that was not acted on. It is owed, and comes again.
    pub fn put_back(&mut self, shard: ShardId, approval: &VerifiedCertificate) {
        let (name, id) = (approval.open.body.committee, approval.open.body.id());
        self.places.entry(shard).or_default().owed.entry(name).or_default().push_front(id);
        self.to_look_at.push_front((shard, name));
    }

    /// If there is none, call again with another page in hand, or after [`LOOK_EVERY_MS`].
    pub async fn poll_page(
        &mut self,
        reader: &Reader<impl Service>,
        now_ms: Millis,
    ) -> Result<Option<Page>, Error> {
        // A page is saved by its shard's place, so there must be one.
        if let Some(notice) = self.notices.pop_front_if(|it| self.places.contains_key(&it.shard)) {
            return Ok(Some(notice));
        }
        if self.to_look_at.is_empty()
            && now_ms >= *self.look_at_ms.get_or_insert(now_ms + LOOK_EVERY_MS)
        {
            let owed =
                self.places.iter().flat_map(|(at, it)| it.owed.keys().map(|name| (*at, *name)));
            self.to_look_at = owed.filter(|(_, name)| self.committees.covers(name)).collect();
            self.look_at_ms = None;
        }
        while let Some(&(shard, name)) = self.to_look_at.front() {
            let found = self.first_owed(reader, shard, name).await;
            if let Ok(Some(page)) = found {
                return Ok(Some(page));
            }
            self.to_look_at.pop_front();
            if let Err(why) = found {
                self.set_aside(shard, name, self.committees.set_aside(why)?);
            }
        }
        self.next_in_hand(reader).await
    }

    fn set_aside(&mut self, shard: ShardId, name: Name, why: String) {
        self.silent.insert(name);
        if self.contradicted.insert(name) {
            let notes = Notes { contradicted: vec![(name, why)], ..Notes::default() };
            self.notices.push_back(Page { shard, notes, ..Page::default() });
        }
    }

    /// Reads the committees of the first page, as far as one permit and the size of a page allow.
    /// Returns how many of its entries that covers, and what each committee waits for.
    async fn read_for_page(
        &mut self,
        reader: &Reader<impl Service>,
    ) -> Result<(usize, BTreeMap<Name, Reading>), Error> {
        let (rest, service, mut permits) = (&self.in_hand[0], &reader.service, Permits::default());
        let (shard, bookmark, length) = (rest.shard, rest.bookmark, rest.left.len());
        let approvals =
            rest.left.iter().enumerate().filter(|(_, it)| it.is_approval && it.certificate.is_ok());
        let approvals = approvals.take(self.options.approvals_per_page.max(1).saturating_add(1));
        let approvals = Vec::from_iter(approvals.map(|(at, it)| (at, it.committee.clone())));
        let (mut permit, mut may_batch) = (permits.next(service).await?, true);
        let mut asked = crate::Asked::default();
        loop {
            let (mut count, mut waits) = (length, BTreeMap::new());
            let all = approvals.iter().take(self.options.approvals_per_page.max(1));
            let all = all.filter(|_| may_batch).map(|it| &it.1);
            let together = self.attest_together(reader, shard, all).await;
            // One that fails slowly would use up every permit.
            may_batch &= !together.is_empty() || permit.has_room(service.now());
            for (nth, &(at, ref committee)) in approvals.iter().enumerate() {
                let name = committee.name();
                let needs_read = !waits.contains_key(&name)
                    && !self.owes(shard, &name)
                    && !self.silent.contains(&name);
                let is_late = needs_read
                    && !together.contains_key(&name)
                    && !waits.is_empty()
                    && !permit.has_room(service.now());
                if is_late || nth == self.options.approvals_per_page.max(1) {
                    count = at;
                    break;
                }
                if needs_read {
                    let attested = together.get(&name).cloned();
                    let mut read = self.refresh(reader, committee, attested, shard, bookmark).await;
                    if read.as_ref().is_ok_and(|it| it.wait.is_none()) {
                        let left = self.in_hand[0].left.iter().flat_map(|it| &it.certificate);
                        let own = Vec::from_iter(left.filter(|it| it.epoch.committee() == name));
                        read = reader.check_retired(committee, own, &mut asked).await.and(read);
                    }
                    self.silent.extend(matches!(read, Err(Error::Failure(_))).then_some(name));
                    match read {
                        Ok(reading) => _ = waits.insert(name, reading),
                        Err(why) => self.set_aside(shard, name, self.committees.set_aside(why)?),
                    }
                }
            }
            if waits.is_empty()
                || permit.left_ms(service.now()) > 0
                || planted!("payer-outlives-its-permit")
            {
                return Ok((count, waits));
            }
            permit =
                permits.next(service).await.inspect_err(|_| self.silent.extend(waits.keys()))?;
        }
    }

    /// As much of the first page as [`Self::read_for_page`] has covered.
    async fn next_in_hand(&mut self, reader: &Reader<impl Service>) -> Result<Option<Page>, Error> {
        let Some(rest) = self.in_hand.front() else { return Ok(None) };
        let (shard, bookmark) = (rest.shard, rest.bookmark);
        self.pass(shard, rest.notes.gap)?;
        let (count, waits) = loop {
            let read = self.read_for_page(reader).await?;
            if !self.in_hand[0].renew_receipts(reader).await? {
                break read;
            }
        };
        let has_lost = waits.values().any(|it| it.wait == Some(Wait::Feed));

        let rest = &mut self.in_hand[0];
        let mut page = Page { shard, notes: std::mem::take(&mut rest.notes), ..Page::default() };
        page.notes.gap = has_lost.then_some(GapCause::Loss).or(page.notes.gap);
        let place = self.places.entry(shard).or_default();
        let mut flaws = Vec::new();
        for Entry { id, bookmark, committee, is_approval, certificate } in rest.left.drain(..count)
        {
            let name = committee.name();
            let Ok(certificate) = certificate.map_err(|why| flaws.push((name, why))) else {
                place.bookmark = bookmark;
                match is_approval {
                    true => place.owed.entry(name).or_default().push_back(id),
                    false => page.notes.unpinned.push(id),
                }
                continue;
            };
            let Reading { wait, revocation } = waits.get(&name).copied().unwrap_or_default();
            let is_held = wait == Some(Wait::Thaw);
            let clearance = committee.clearance(&certificate, is_held);
            let certificate = certificate.marked(clearance);
            place.bookmark = bookmark;
            match clearance {
                None => page.certificates.push(certificate),
                // After a loss it is owed, and so is read again before anybody pays it.
                Some(Clearance::Clear)
                    if !has_lost
                        && waits.contains_key(&name)
                        && !place.owed.contains_key(&name) =>
                {
                    page.certificates.push(certificate)
                }
                Some(Clearance::Revoked) => {
                    page.held.extend(explained(certificate, Clearance::Revoked, &committee, None))
                }
                Some(clearance) => {
                    place.owed.entry(name).or_default().push_back(id);
                    page.held.extend(explained(certificate, clearance, &committee, revocation));
                }
            }
        }
        if rest.left.is_empty() {
            (place.bookmark, page.is_caught_up) = (bookmark, rest.is_caught_up);
            self.in_hand.pop_front();
        }
        flaws.into_iter().for_each(|(name, why)| self.set_aside(shard, name, why));
        Ok(Some(page))
    }

    /// The oldest approval that is owed to a committee, unless that is still frozen or silent.
    async fn first_owed(
        &mut self,
        reader: &Reader<impl Service>,
        shard: ShardId,
        name: Name,
    ) -> Result<Option<Page>, Error> {
        let place = &self.places[&shard];
        let Some(&id) = place.owed.get(&name).and_then(VecDeque::front) else { return Ok(None) };
        let (bookmark, mut page) = (place.bookmark, Page { shard, ..Page::default() });
        let committee = match self.committees.get(reader, name).await {
            Err(why) if is_lost(&why) => return self.settle_as_gone(reader, name, id, page).await,
            found => found?,
        };
        let head = committee.head();
        if head.config().frozen || self.silent.contains(&name) {
            match reader.service.glance(name).await {
                Err(Error::Failure(Failure::Unknown(_))) => return Ok(None),
                Ok(live) if live.revocation.is_some() => return Ok(None),
                Ok(live) if head.config().frozen && live.hash == head.hash() => return Ok(None),
                Err(why) if is_lost(&why) => {
                    return self.settle_as_gone(reader, name, id, page).await;
                }
                read => read?,
            };
        }
        match approval(reader, &committee, id).await? {
            Ok(certificate) => {
                let (mut permits, mut asked) = (Permits::default(), crate::Asked::default());
                let wait = loop {
                    let permit = permits.next(&reader.service).await?;
                    let wait = self.refresh(reader, &committee, None, shard, bookmark).await?.wait;
                    if wait.is_none() {
                        reader.check_retired(&committee, [&certificate], &mut asked).await?;
                    }
                    if permit.left_ms(reader.service.now()) > 0 {
                        break wait;
                    }
                };
                if reader.check_present(&certificate.receipt.key).is_err() {
                    return Ok(None);
                }
                let clearance = committee.clearance(&certificate, wait == Some(Wait::Thaw));
                let certificate = certificate.marked(clearance);
                match clearance {
                    // The feed's next page tells of the loss, which must come first.
                    _ if wait == Some(Wait::Feed) => return Ok(None),
                    Some(Clearance::Revoked) => page.held.extend(explained(
                        certificate,
                        Clearance::Revoked,
                        &committee,
                        None,
                    )),
                    Some(Clearance::Clear) => page.certificates.push(certificate),
                    _ => return Ok(None),
                }
            }
            Err(cause) => page.notes.gap = Some(cause),
        }
        self.settle(name, page)
    }

    async fn settle_as_gone(
        &mut self,
        reader: &Reader<impl Service>,
        name: Name,
        id: Id,
        mut page: Page,
    ) -> Result<Option<Page>, Error> {
        page.notes.gap = Some(reader.why_gone(name, id).await?);
        self.settle(name, page)
    }

    /// The page tells what has become of the oldest approval that is owed to this committee.
    fn settle(&mut self, name: Name, page: Page) -> Result<Option<Page>, Error> {
        let shard = page.shard;
        self.pass(shard, page.notes.gap)?;
        self.silent.remove(&name);
        self.contradicted.remove(&name);
        let owed = &mut self.places.entry(shard).or_default().owed;
        let ids = owed.entry(name).or_default();
        // After a loss the feed goes back, so it may have shown this one again while it was owed.
        let settled = ids.pop_front();
        ids.retain(|id| Some(*id) != settled);
        if ids.is_empty() {
            owed.remove(&name);
        }
        Ok(Some(page))
    }

    fn owes(&self, shard: ShardId, name: &Name) -> bool {
        self.places.get(&shard).is_some_and(|it| it.owed.contains_key(name))
    }

    /// One signature clears a page of several committees. Each that it lacks is then read by itself, which
    /// also tells why. Each result comes with the epoch that was verified before the read.
    async fn attest_together(
        &self,
        reader: &Reader<impl Service>,
        shard: ShardId,
        committees: impl Iterator<Item = &Committee>,
    ) -> BTreeMap<Name, (Arc<Epoch>, Live)> {
        let (mut known, mut bytes) = (BTreeMap::new(), 0);
        for committee in committees {
            let name = committee.name();
            if known.contains_key(&name) || self.owes(shard, &name) || self.silent.contains(&name) {
                continue;
            }
            bytes += name.as_str().replace('@', "%40").len() + "%2C".len();
            if known.len() == MAX_ATTESTED || bytes > MOST_BYTES_OF_NAMES {
                break;
            }
            known.insert(name, committee.head());
        }
        let names = Vec::from_iter(known.keys().copied());
        let attested = if names.len() > 1 { reader.attest(&names).await.ok() } else { None };
        let read = |(name, head)| Some((name, (head, attested.as_ref()?.of(name)?)));
        known.into_iter().filter_map(read).collect()
    }

    /// Judges by an attestation, which it asks for unless it is given one. It asks the feed at once, so
    /// [`Wait::Feed`] here means a loss since `after`.
    async fn refresh(
        &self,
        reader: &Reader<impl Service>,
        committee: &Committee,
        attested: Option<(Arc<Epoch>, Live)>,
        shard: ShardId,
        after: Bookmark,
    ) -> Result<Reading, Error> {
        let (known, live) = match attested {
            Some(read) => read,
            None => (committee.head(), reader.attest_one(committee.name()).await?.0),
        };
        reader.check_live(committee, &known, &live).await?;
        let revocation = live.revocation;
        let wait = Word::of(&committee.head(), live, &reader.learned())?.wait(Some(&after));
        let has_lost = match wait {
            Some(Wait::Thaw) => return Ok(Reading { wait, revocation }),
            None if self.footing.stands(shard, reader.service.now(), |it| it == after) => false,
            Some(Wait::Feed) | None => self.footing.ask(reader, shard, after, after).await?,
        };
        self.pass(shard, has_lost.then_some(GapCause::Loss))?;
        Ok(Reading { wait: has_lost.then_some(Wait::Feed), revocation })
    }

    fn pass(&self, shard: ShardId, gap: Option<GapCause>) -> Result<(), Error> {
        let barred = gap.filter(|it| *it != GapCause::Restart && !self.options.allow_gaps);
        barred.map_or(Ok(()), |cause| Err(Error::Gap { shard, cause }))
    }
}

/// A committee that is owed an approval has existed, so only a loss can have taken it.
fn is_lost(why: &Error) -> bool {
    matches!(why, Error::Failure(Failure::Refused(Refusal::NoSuchCommittee)))
}
