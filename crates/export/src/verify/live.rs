//! Whether the approvals in some files may be paid now, which only a node can say.
//!
//! Files cannot show a freeze or a hold that began after they were saved. So a node attests each of their
//! committees, and the approvals are judged by the epoch and the hold that it signs.

use super::Verified;
use super::holds::{self, Standing};
use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use quorate_client::{Client, Error, Live, Permit, Permits, Place, Reader};
use quorate_pins::{Distrust, Pins, contradiction, unverified};
use quorate_protocol::attestation::MAX_ATTESTED;
use quorate_protocol::proof::ProofError;
use quorate_protocol::reply::Revocation;
use quorate_protocol::{Link, Name};
use std::collections::BTreeMap;
use std::sync::Arc;

impl Verified {
    /// Brings [`held`](Self::held) up to the present. A payment may start while the result is good.
    pub async fn ask_nodes(&mut self, pins: &Pins, client: &Client) -> Result<Permit> {
        let (reader, mut permits) = (client.reader(), Permits::default());
        let names = Vec::from_iter(self.committees.keys().copied());
        // They had been reported before we ask, so an older answer is a rewind.
        let known = self.committees.values().map(|it| holds::newest(pins, it.last()));
        let known = known.collect::<Result<Vec<_>>>()?;
        let mut chains = Vec::from_iter(self.committees.values().map(|it| it.chain.links.clone()));
        let mut judged_by = Vec::new();
        loop {
            let permit = permits.next(client).await?;
            let lives = attest(&reader, &names).await.map_err(read_error)?;
            self.givers.iter().try_for_each(|it| reader.check_present(it))?;
            // Many approvals can take longer to judge than a permit lasts, so that is not done twice.
            if lives != judged_by {
                let mut standings = BTreeMap::new();
                for ((live, links), known) in lives.iter().zip(&mut chains).zip(&known) {
                    extend(&reader, links, live).await.context(live.committee)?;
                    let last = links.last().expect("no chain is empty").epoch();
                    if links.get(known.number() as usize - 1).is_none_or(|it| it.epoch() != known) {
                        return Err(contradiction(last, known));
                    }
                    // It fails if the node cannot tell.
                    Revocation::holds(live.revocation)?;
                    let mut standing = Standing::of(links, last.clone(), live.revocation);
                    if self.holds.has_retired_key(last) {
                        standing.reports = Some(client.reports(live.committee).await?);
                    }
                    standings.insert(live.committee, standing);
                }
                (self.held, self.unvouched) = self.holds.judge(&standings)?;
                judged_by = lives;
            }
            if let Some(id) = self.unvouched.first() {
                bail!(Distrust::Undecided(format!("decision {id}: {}", ProofError::Unvouched)));
            }
            if permit.is_good() {
                return Ok(permit);
            }
        }
    }
}

/// One result for each name. A committee that its batch lacks is read by itself, which also tells why.
async fn attest(reader: &Reader<Client>, names: &[Name]) -> Result<Vec<Live>, Error> {
    let batches = try_join_all(names.chunks(MAX_ATTESTED).map(|it| reader.attest(it))).await?;
    let mut lives = Vec::new();
    for (nth, &name) in names.iter().enumerate() {
        lives.push(match batches[nth / MAX_ATTESTED].of(name) {
            Some(live) => live,
            None => reader.attest_one(name).await?.0,
        });
    }
    Ok(lives)
}

/// Adds the verified links up to `live`, and fails unless they then end with that.
async fn extend(reader: &Reader<Client>, links: &mut Vec<Arc<Link>>, live: &Live) -> Result<()> {
    let last = |links: &[Arc<Link>]| links.last().expect("no chain is empty").epoch().clone();
    let trusted = last(links);
    if live.against(&trusted) == Place::Later {
        let later = reader.links(live.committee, Some(&trusted), Some(live.epoch), false).await;
        links.extend(later.map_err(read_error)?.links);
    }
    match live.against(&last(links)) {
        Place::Same => Ok(()),
        _ => Err(unverified(format!(
            "a node attests that epoch {} ({:.12}) is live, which does not continue the chain in these files",
            live.epoch, live.hash
        ))),
    }
}

fn read_error(why: Error) -> anyhow::Error {
    match why {
        Error::Failure(why) => why.into(),
        other => unverified(other),
    }
}
