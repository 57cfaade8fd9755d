//! Skips that name no reference, since 0.8.0 gave them or the service was away.
//!
//! A skip must hold any other approval with its reference. So the executor asks the service for those that
//! it lacks, and meanwhile pays nothing of that committee that has one.

use crate::Halt;
use crate::machine::Proven;
use crate::prover::FETCHES_AT_ONCE;
use crate::record::{Order, ReferenceHash};
use crate::store::Store;
use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use quorate_client::{Client, now_ms};
use quorate_protocol::{Id, Name};
use std::sync::{Arc, Mutex};

/// Gives again, with its reference, each skip whose decision the service still has.
pub async fn complete(
    client: &Client,
    store: Arc<Mutex<Store>>,
    skips: Vec<(Name, Id)>,
) -> Result<Vec<Order>> {
    let ask = async |(committee, id)| {
        let reference = client.decision(committee, id).await.ok()?.reference;
        Some(Order::skip(committee, id, Some(ReferenceHash::of(committee, &reference)), now_ms()))
    };
    let found = stream::iter(skips).map(ask).buffered(FETCHES_AT_ONCE);
    let orders: Vec<_> = found.flat_map(stream::iter).collect().await;
    if orders.is_empty() {
        return Ok(orders);
    }
    let store = move || store.lock().expect("no save panics").order(&orders).map(|_| orders);
    tokio::task::spawn_blocking(store).await.context("the save was cut short")?
}

/// Fails if this approval may have the reference of a decision that was skipped.
pub fn check(approval: Proven, (committee, skipped): (Name, Id)) -> Result<Proven> {
    let why = format!(
        "it may have the reference of the skipped decision {skipped}, which the service does not give. If that is \
         lost or past the retention, run `quorate executor skip {committee} {skipped}` again, with --reference TEXT or --no-reference"
    );
    ensure!(approval.reference == Some(ReferenceHash::NONE), Halt::Usage(why));
    Ok(approval)
}
