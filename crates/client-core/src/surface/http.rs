//! A [`Service`] whose reads leave the core as values, for the host to send over HTTP.

use super::newer::{self, salvage, unreadable};
use super::task::{Ask, Host};

use crate::error::require;
use crate::{Error, Learned, Live, Roster, Service};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::attestation::Attestation;
use quorate_protocol::proof::{Certificate, Chain};
use quorate_protocol::stream::{FeedQuery, Outcomes};
use quorate_protocol::{EpochNumber, Failure, GenerationId, Id, Name, Nonce, Refusal};
use serde::de::DeserializeOwned;
use serde_json::{Map, Value, json};

/// Nodes that are asked for the roster's history. One may lag, or have no receipt that counts here.
const OPINIONS: usize = 5;

impl Ask {
    pub(super) fn get(path: String, query: Value) -> Self {
        let mut query = query.as_object().cloned().unwrap_or_default();
        query.retain(|_, value| !value.is_null() && *value != false);
        for value in query.values_mut().filter(|it| !it.is_string()) {
            *value = value.to_string().into();
        }
        Self { path, query, ..Self::default() }
    }
}

impl Host {
    pub async fn get<T: DeserializeOwned>(&self, get: Ask) -> Result<T, Error> {
        newer::read(&self.fetch(get).await?)
    }

    /// A node of 0.9.0 has no such route, which reads as `forbidden`. Its fleet is at level 7, and so takes
    /// a founding that names no generation.
    pub async fn generation_to_found_in(&self, name: Name) -> Result<Option<GenerationId>, Error> {
        #[derive(serde::Deserialize)]
        struct Founding {
            generation_id: Option<GenerationId>,
        }
        match self.get(Ask::get(format!("/committees/{name}/founding"), Value::Null)).await {
            Err(Error::Failure(Failure::Refused(Refusal::Forbidden { .. }))) => Ok(None),
            answer => answer.map(|it: Founding| it.generation_id),
        }
    }
}

impl Service for Host {
    async fn pause(&self, wait_ms: u32) {
        _ = self.fetch(Ask { wait_ms, ..Ask::default() }).await;
    }

    async fn live(&self, committee: Name) -> Result<Live, Error> {
        self.get(Ask::get(format!("/committees/{committee}"), Value::Null)).await
    }

    async fn glance(&self, committee: Name) -> Result<Live, Error> {
        self.get(Ask {
            is_glance: true,
            ..Ask::get(format!("/committees/{committee}"), Value::Null)
        })
        .await
    }

    async fn attestation(
        &self,
        nonce: Nonce,
        committees: &[Name],
        elsewhere: bool,
    ) -> Result<Attestation, Error> {
        let names = Vec::from_iter(committees.iter().map(Name::as_str)).join(",");
        let get = Ask::get("/attestation".into(), json!({"nonce": nonce, "committees": names}));
        self.get(Ask { elsewhere, ..get }).await
    }

    async fn links(
        &self,
        committee: Name,
        from: EpochNumber,
        limit: u32,
        times: bool,
    ) -> Result<Chain, Error> {
        let query = json!({"from": from, "limit": limit, "times": times});
        self.get(Ask::get(format!("/committees/{committee}/chain"), query)).await
    }

    async fn reports(&self, committee: Name) -> Result<quorate_protocol::Reports, Error> {
        self.get(Ask::get(format!("/committees/{committee}/reports"), Value::Null)).await
    }

    async fn certificate(&self, committee: Name, id: Id) -> Result<Certificate, Error> {
        let path = format!("/committees/{committee}/decisions/{id}/certificate");
        // Only with `times` does a receipt cover who voted.
        let body = self.fetch(Ask::get(path, json!({"times": true}))).await?;
        let mut fields: Map<String, Value> = newer::read(&body)?;
        // That is the node's word. The core judges by the chain.
        fields.remove("clearance");
        Certificate::deserialize(Value::from(fields)).map_err(unreadable)
    }

    async fn outcomes(
        &self,
        asked: FeedQuery,
        elsewhere: bool,
    ) -> Result<(Outcomes, Vec<Id>), Error> {
        let FeedQuery {
            shard, selection, after, from_now, wait_ms, may_lag, nonce, missed, ..
        } = asked;
        let query = json!({
            "committee": selection.committee,
            "prefix": selection.prefix,
            "proofs": selection.proofs,
            "times": selection.times,
            "after": after,
            "from_now": from_now,
            "may_lag": may_lag,
            "nonce": nonce,
            "missed": missed,
        });
        let get = Ask { wait_ms, elsewhere, ..Ask::get(format!("/outcomes/{shard}"), query) };
        let body = self.fetch(get).await?;
        let read = serde_json::from_slice(&body).map(|page| (page, Vec::new()));
        let (page, too_new): (Outcomes, _) =
            read.or_else(|_| salvage(&body)).map_err(unreadable)?;
        require!(page.shard == shard, "the page is not one of shard {shard}");
        Ok((page, too_new))
    }

    async fn tokens(&self) -> Result<Vec<Hash>, Error> {
        let token = self.fetch(Ask { wants_token: true, ..Ask::default() }).await?;
        Ok(Vec::from_iter((!token.is_empty()).then(|| Hash::of(&token))))
    }

    async fn learn_roster(
        &self,
        roster: &Roster,
        key: &PublicKey,
        is_enough: fn(&Learned, &PublicKey) -> bool,
    ) -> Result<(), Error> {
        let mut flaw = Ok(());
        for opinion in 0..OPINIONS {
            let page = |links, orders| async move {
                let paged = Ask::get("/roster".into(), json!({"links": links, "orders": orders}));
                self.get(Ask { elsewhere: opinion > 0 && links + orders == 0, ..paged }).await
            };
            match roster.fetch(page).await {
                Err(why @ (Error::Proof(_) | Error::Invalid(_))) => flaw = Err(why),
                fetched => fetched?,
            }
            if is_enough(&roster.learned(), key) {
                return Ok(());
            }
        }
        flaw
    }
}
