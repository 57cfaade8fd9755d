//! The client as the core's [`Service`], and which nodes it asks for the roster's history.

use crate::client::ask;
use crate::{ChainError, Client, ClusterFile};
use quorate_client_core::{Error, Learned, Live, Reader, Roster, Service};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::attestation::Attestation;
use quorate_protocol::fleet::{Node, RosterHistory};
use quorate_protocol::proof::{Certificate, Chain, ProofError, Receipt, Trust};
use quorate_protocol::reply::FleetView;
use quorate_protocol::stream::{FeedQuery, Outcomes};
use quorate_protocol::{EpochNumber, Failure, Id, Name, NodeId, Nonce, Refusal, Reply, Request};
use rand::seq::SliceRandom;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// Nodes that are asked for their history when the first one's falls short.
const SECOND_OPINIONS: usize = 4;
const GLANCE: Duration = Duration::from_secs(1);

/// What a client and its clones know of the roster.
pub(crate) struct Knowledge {
    pub from_file: Trust,
    pub roster: Arc<Roster>,
    /// Many reads meet a new key at once, and one of them asks for all.
    asking: tokio::sync::Mutex<()>,
    /// Counts the attestations that were asked of another node, so that each node has its turn.
    detours: AtomicUsize,
    /// For a client that was given none.
    verifier: std::sync::OnceLock<Arc<quorate_crypto::BulkVerifier>>,
}

impl Knowledge {
    pub fn new(file: &ClusterFile) -> Self {
        let roster = Roster::new(file.trust(), file.fleet()).into();
        let (asking, detours, verifier) = Default::default();
        Self { from_file: file.trust(), roster, asking, detours, verifier }
    }
}

impl From<Error> for ChainError {
    fn from(why: Error) -> Self {
        match why {
            Error::Failure(why) => Self::Failure(why),
            Error::Proof(why) => Self::Proof(why),
            Error::Untrusted(_) => Self::Proof(ProofError::Receipt),
            other => Self::Failure(Refusal::invalid(other).into()),
        }
    }
}

impl Client {
    /// The reads that verify what they give: chains, certificates and proposals.
    pub fn reader(&self) -> Reader<Self> {
        let Knowledge { roster, verifier, .. } = &*self.knowledge;
        let verifier = self.verifier.as_ref().unwrap_or_else(|| verifier.get_or_init(Arc::default));
        Reader::new(self.clone(), roster.clone(), verifier.clone())
    }

    /// See [`Reader::trust_for`].
    pub async fn trust_for(&self, receipt: &Receipt) -> Result<Arc<Trust>, ChainError> {
        Ok(self.reader().trust_for(receipt).await?)
    }

    /// See [`Reader::history_for`].
    pub async fn history_for(
        &self,
        receipt: &Receipt,
    ) -> Result<Option<Arc<RosterHistory>>, ChainError> {
        Ok(self.reader().history_for(receipt).await?)
    }

    /// The roster's history, fetched now and verified, with the trust that follows from it.
    pub async fn roster(&self) -> Result<(Arc<RosterHistory>, Arc<Trust>), ChainError> {
        let roster = &self.knowledge.roster;
        self.fetch_history(roster).await?;
        let history = self.known_history().expect("one was just learned");
        // A receipt that vouches for the newest key vouches for every order before it.
        if let Some(newest) = history.entries().last() {
            self.learn_roster(roster, &newest.key, |it, key| it.trust.accepts(key)).await?;
        }
        let learned = roster.learned();
        Ok((learned.history.unwrap_or(history), learned.trust))
    }

    /// The same, for a caller that has surveyed the `fleet`. A node that is cut off gives an older history
    /// than that, so some that reported are then asked too. The result may still be older.
    pub async fn roster_of(
        &self,
        fleet: &FleetView,
    ) -> Result<(Arc<RosterHistory>, Arc<Trust>), ChainError> {
        let mut found = self.roster().await?;
        let mut reports = Vec::from_iter(&fleet.reports);
        reports.shuffle(&mut rand::rng());
        for report in reports.into_iter().take(SECOND_OPINIONS) {
            if found.0.version() < fleet.network.roster_version {
                found = self.via(report.node).roster().await?;
            }
        }
        Ok(found)
    }

    /// Whether a process answers under that node's number with a key that the node never had, as a new
    /// machine does that waits to be revived at the old address.
    pub async fn finds_a_successor_of(&self, node: &Node) -> bool {
        let Some(key) = self.key_that_answers_as(node.id).await else { return false };
        let Ok(()) = self.fetch_history(&self.knowledge.roster).await else { return false };
        let history = self.known_history().expect("one was just learned");
        history.entries().chain([node]).all(|it| it.key != key)
    }

    /// The key of the process that answers under this number, by its own word.
    pub async fn key_that_answers_as(&self, node: NodeId) -> Option<PublicKey> {
        // The last page of the roster's history ends with a receipt by whoever gives it.
        let last_page = Request::Roster { paged: true, links: u32::MAX, orders: u32::MAX };
        let response = self.probing(node).call(last_page).await;
        let Ok(Reply::Roster(page)) = response.answer else { return None };
        page.receipts.last().filter(|_| response.served_by == node).map(|it| it.receipt.key)
    }

    /// The longest history that this client has verified.
    pub fn known_history(&self) -> Option<Arc<RosterHistory>> {
        self.knowledge.roster.learned().history
    }

    /// As [`Service::attestation`] for one committee, and it also covers these decisions and the shard's time.
    pub async fn attestation_of_decisions(
        &self,
        nonce: Nonce,
        committee: Name,
        decisions: Vec<Id>,
        elsewhere: bool,
    ) -> Result<Attestation, Error> {
        self.attest(Request::Attest { nonce, committees: vec![committee], decisions }, elsewhere)
            .await
    }

    async fn attest(&self, request: Request, elsewhere: bool) -> Result<Attestation, Error> {
        Ok(ask!(self.detour(elsewhere).await?, request, Reply::Attestation(it) => *it)?)
    }

    /// This client, or with `elsewhere` one that sends to each node in turn.
    async fn detour(&self, elsewhere: bool) -> Result<Self, Failure> {
        if !elsewhere {
            return Ok(self.clone());
        }
        let nodes = self.network().await?.nodes;
        let next = nodes.get(self.knowledge.detours.fetch_add(1, Relaxed) % nodes.len().max(1));
        Ok(next.map_or_else(|| self.clone(), |it| self.via(it.id)))
    }

    async fn fetch_history(&self, roster: &Roster) -> Result<(), Error> {
        let page = |links, orders| async move {
            let request = Request::Roster { paged: true, links, orders };
            Ok(ask!(self, request, Reply::Roster(history) => *history)?)
        };
        roster.fetch(page).await
    }
}

impl Service for Client {
    async fn pause(&self, ms: u32) {
        tokio::time::sleep(Duration::from_millis(ms.into())).await;
    }

    async fn live(&self, committee: Name) -> Result<Live, Error> {
        Ok(self.committee(committee).await?.into())
    }

    async fn glance(&self, committee: Name) -> Result<Live, Error> {
        Ok(self.with_deadline(GLANCE).committee(committee).await?.into())
    }

    async fn attestation(
        &self,
        nonce: Nonce,
        committees: &[Name],
        elsewhere: bool,
    ) -> Result<Attestation, Error> {
        self.attest(
            Request::Attest { nonce, committees: committees.into(), decisions: Vec::new() },
            elsewhere,
        )
        .await
    }

    async fn links(
        &self,
        committee: Name,
        from: EpochNumber,
        limit: u32,
        times: bool,
    ) -> Result<Chain, Error> {
        Ok(ask!(self, Request::Chain { committee, from, limit, times }, Reply::Chain(it) => *it)?)
    }

    async fn reports(&self, committee: Name) -> Result<quorate_protocol::Reports, Error> {
        Ok(Client::reports(self, committee).await?)
    }

    async fn certificate(&self, committee: Name, id: Id) -> Result<Certificate, Error> {
        Ok(Client::certificate(self, committee, id).await?)
    }

    async fn outcomes(
        &self,
        query: FeedQuery,
        elsewhere: bool,
    ) -> Result<(Outcomes, Vec<Id>), Error> {
        let (client, request) = (self.detour(elsewhere).await?, Request::Outcomes(query.into()));
        Ok((ask!(client, request, Reply::Outcomes(it) => *it)?, Vec::new()))
    }

    async fn tokens(&self) -> Result<Vec<Hash>, Error> {
        Ok(self.dialer.tokens())
    }

    /// One node's history may lag. It may also lack a receipt that this client can use, as for an
    /// order that version 0.1.0 stored, and then a trusted node's own receipt makes up for it.
    async fn learn_roster(
        &self,
        roster: &Roster,
        key: &PublicKey,
        is_enough: fn(&Learned, &PublicKey) -> bool,
    ) -> Result<(), Error> {
        let knows_enough = || is_enough(&roster.learned(), key);
        let _turn = self.knowledge.asking.lock().await;
        if !knows_enough() {
            self.fetch_history(roster).await?;
        }
        if knows_enough() {
            return Ok(());
        }
        let (mut nodes, Learned { trust, history, .. }) =
            (self.network().await?.nodes, roster.learned());
        let is_founder = |key: &PublicKey| history.as_ref().is_some_and(|it| it.is_founder(key));
        nodes.shuffle(&mut rand::rng());
        nodes.sort_by_key(|it| (it.key != *key, !is_founder(&it.key), !trust.accepts(&it.key)));
        for node in nodes.iter().take(SECOND_OPINIONS) {
            self.via(node.id).fetch_history(roster).await?;
            if knows_enough() {
                break;
            }
        }
        Ok(())
    }
}
