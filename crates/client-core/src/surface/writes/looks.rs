//! The last look at a committee, before each attempt to send an approval of what an inbox gave.
//!
//! What the stream last told may be seconds old, a policy takes time, and so does an outage.

use super::own_failure;
use crate::surface::READS_AT_ONCE;
use crate::surface::inboxes::Inbox;
use crate::surface::session::{Handle, held, pin};
use crate::surface::task::{ErrorBody, Host};
use crate::{Error, Moment, Permit, Permits, Reader};
use futures_util::stream::{FuturesUnordered, StreamExt};
use quorate_crypto::Hash;
use quorate_protocol::{EpochNumber, Vote};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Guard {
    inbox: Handle,
    committee: Handle,
    /// The one that the decision captured.
    epoch: EpochNumber,
    /// The live epoch that had no objection. To judge again takes reads, which could spend every permit.
    #[serde(skip)]
    passed: Option<Hash>,
    /// Whether the last read of its committee left room in a permit. Absent before the first.
    #[serde(skip)]
    was_prompt: Option<bool>,
}

#[derive(Default)]
pub(super) struct Look {
    pub permit: Option<Permit>,
    reads: BTreeMap<Handle, Result<(), Error>>,
    prompt: BTreeSet<Handle>,
}

impl Look {
    /// Reads the first guards' committees, as many as one permit has time for.
    ///
    /// One silent or slow committee spends the permit of all that are read beside it. So the first look
    /// reads every one, which fails the silent, and later looks leave the slow until the rest are done.
    pub async fn take(reader: &Reader<Host>, guards: &[Guard], permits: &mut Permits) -> Self {
        let mut seen = BTreeSet::new();
        let best = guards.iter().map(|it| it.was_prompt).max().flatten();
        let all = guards.iter().filter(|it| it.was_prompt == best);
        let all = all.map(|it| it.committee).filter(|it| seen.insert(*it));
        let (all, mut look) = (Vec::from_iter(all), Self::default());
        if all.is_empty() {
            return look;
        }
        let permit = match permits.next(&reader.service).await {
            Ok(permit) => *look.permit.insert(permit),
            Err(why) => {
                look.reads.extend(all.into_iter().map(|it| (it, Err(why.clone().into()))));
                return look;
            }
        };
        let read = |handle| async move {
            let own = Permit::begin();
            let read = async { reader.live(&pin(handle)?).await.map(drop) }.await;
            (handle, read, own.has_room(Moment::now()))
        };
        let has_time = |nth| best.is_none() || nth == 0 || permit.has_room(Moment::now());
        let due = all.into_iter().enumerate().take_while(|(nth, _)| has_time(*nth));
        let mut due = due.map(|(_, handle)| read(handle));
        let mut reads = FuturesUnordered::from_iter(due.by_ref().take(READS_AT_ONCE));
        while let Some((handle, read, is_prompt)) = reads.next().await {
            look.reads.insert(handle, read);
            look.prompt.extend(is_prompt.then_some(handle));
            reads.extend(due.next());
        }
        look
    }

    pub fn covers(&self, guard: &Guard) -> bool {
        self.reads.contains_key(&guard.committee)
    }

    /// Why a vote that it covers must not be sent now.
    pub async fn objection(
        &self,
        reader: &Reader<Host>,
        guard: &mut Guard,
        vote: &Vote,
    ) -> Result<Option<ErrorBody>, Error> {
        guard.was_prompt = Some(self.prompt.contains(&guard.committee));
        let committee = pin(guard.committee)?;
        let live = committee.head().hash();
        let judged = match self.reads[&guard.committee].clone() {
            Ok(()) if guard.passed == Some(live) => Ok(None),
            Ok(()) => reader.objection(&committee, guard.epoch, vote.id, &vote.voter).await,
            Err(why) => Err(why),
        };
        match judged {
            Ok(None) => {
                guard.passed = Some(live);
                Ok(None)
            }
            Ok(Some(objection)) => {
                held::<Inbox>(guard.inbox)?.hold_back(vote.committee, vote.id, &objection);
                Ok(Some(own_failure("refused", "held_back", objection.doubts.join("; "))))
            }
            Err(Error::Failure(why)) => Ok(Some((&why).into())),
            Err(why) => Err(why),
        }
    }
}
