//! Keeps back a new open that has no reference, if another process has opened [an equal one](crate::equals).

use super::{Sending, Write, bad_answer, own_failure};
use crate::Error;
use crate::equals::{Equals, Question};
use crate::surface::READS_AT_ONCE;
use crate::surface::lists::Lists;
use crate::surface::task::{ErrorBody, Host};
use futures_util::{StreamExt, stream};
use std::{collections::BTreeMap, sync::LazyLock};

static EQUALS: LazyLock<Equals> = LazyLock::new(Equals::default);

/// Gives each of those its failure. An open of which a copy may have gone is a retry, and is always sent.
pub(super) async fn refuse(host: &Host, all: &mut [Sending]) {
    let mut new = BTreeMap::<_, Vec<_>>::new();
    for it in all {
        let Write::Open(open) = &it.write else { continue };
        let (open, id) = (&open.body, open.body.id());
        if open.reference.is_some() || EQUALS.is_own(id) {
            continue;
        }
        if it.in_doubt {
            EQUALS.note_own(id);
        } else {
            let question = Question::of(&open.payload, open.rule);
            new.entry((open.committee, open.opener)).or_default().push((id, question, it));
        }
    }
    let lists = &Lists::without_patience(host.clone());
    let look = |(committee, opener)| async move {
        EQUALS.barred((lists, host), committee, &[opener]).await
    };
    let looks = stream::iter(Vec::from_iter(new.keys().copied())).map(look);
    let looks: Vec<_> = looks.buffered(READS_AT_ONCE).collect().await;
    for (barred, opens) in looks.iter().zip(new.into_values()) {
        for (id, question, it) in opens {
            it.waits_for_rate = barred.as_ref().is_ok_and(|fetched| !fetched.is_empty());
            match barred.as_ref().map(|barred| barred.get(&question)) {
                Ok(None) => EQUALS.note_own(id),
                Ok(Some(equal)) => {
                    let mut refusal = own_failure("refused", "equal_decision", equal);
                    refusal.details.insert("id".into(), equal.id.to_string().into());
                    it.failure = Some(refusal);
                }
                Err(why) => it.failure = Some(unchecked(why)),
            }
        }
    }
}

fn unchecked(why: &Error) -> ErrorBody {
    let mut failure = match why {
        Error::Failure(why) => why.into(),
        other => bad_answer(other),
    };
    failure.message +=
        "; it was not sent, since an open with no reference needs a look at the history";
    failure
}
