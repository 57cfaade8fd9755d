//! Pages of the lists that a user asks for. They are the server's word.

use super::newer;
use super::task::{Ask, Host};
use crate::Error;
use crate::watch::LeftOut;
use quorate_crypto::Hash;
use quorate_protocol::reply::{Gap, GapCause, Items};
use quorate_protocol::{Id, Millis, Name};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use std::collections::BTreeSet;

#[derive(Serialize)]
pub(super) struct Listed<T> {
    pub page: T,
    /// What only a newer release can read.
    left_out: BTreeSet<LeftOut>,
}

impl Host {
    pub async fn page<T: DeserializeOwned>(
        &self,
        path: &str,
        query: Value,
    ) -> Result<Listed<T>, Error> {
        let (body, mut left_out) = (self.fetch(Ask::get(path.into(), query)).await?, [].into());
        Ok(Listed { page: newer::read_list(&body, &mut left_out)?, left_out })
    }

    /// With no query it gives the empty page past the end, which has the gaps and the dating.
    pub async fn history(&self, of: Name, query: Option<Value>) -> Result<Listed<Items>, Error> {
        let end = || json!({"after": Id::from_parts(Hash::ZERO, u64::MAX), "limit": 1});
        self.page(&format!("/committees/{of}/history"), query.unwrap_or_else(end)).await
    }
}

/// What a page says of its history from a true time on.
#[derive(Serialize)]
pub(super) struct Period {
    /// A list that starts after this holds all that opened since.
    after: Option<Id>,
    gaps: Vec<Gap>,
    /// The last gap that has surely taken a part of the period.
    lack: Option<Gap>,
}

impl Period {
    /// `now_ms` must be read after the page has come.
    pub fn of(page: Items, now_ms: Millis, since_ms: Option<Millis>) -> Self {
        let Items { dating, gaps, .. } = page.received_at(now_ms);
        let first_ms = since_ms.map(|ms| dating.map_or(ms, |it| it.earliest_date_ms(ms)));
        let stamp = first_ms.and_then(|ms| ms.saturating_mul(1 << 16).checked_sub(1));
        let is_lack = |it: &&Gap| {
            it.cause != GapCause::Restart && since_ms.is_some_and(|ms| it.until_ms >= ms)
        };
        let lack = gaps.iter().rfind(is_lack).copied();
        Self { after: stamp.map(|it| Id::from_parts(Hash::ZERO, it)), gaps, lack }
    }
}
