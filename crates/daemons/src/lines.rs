//! The JSON in which a user's program is given a decision. Its fields are a contract with those programs.

use quorate_client::guards::may_open;
use quorate_client::words::holder;
use quorate_protocol::Epoch;
use quorate_protocol::proof::Certificate;
use quorate_session::decisions::votes;
use serde_json::{Value, json};

fn request_json(open: &quorate_protocol::Open, epoch: &Epoch, opened_ms: u64) -> Value {
    json!({
        "committee": open.committee, "genesis": open.genesis, "id": open.id(), "epoch_hash": epoch.hash(),
        "opener": holder(&open.opener, [epoch]), "opener_key": open.opener,
        "opened_ms": opened_ms, "deadline_ms": open.terms.deadline_ms,
        "payload": open.payload, "payload_text": str::from_utf8(&open.payload.0).ok(),
        "reference": open.reference, "rule": open.rule,
    })
}

/// As [`with_hindsight`] while `captured` is live, but with no votes and no counts.
pub(crate) fn invitation_json(
    invitation: &quorate_protocol::stream::Invitation,
    captured: &Epoch,
) -> Value {
    let mut json = request_json(&invitation.open.body, captured, invitation.opened_ms);
    (json["epoch"], json["live_epoch"]) = (captured.number().into(), captured.number().into());
    json["threshold"] =
        json!(captured.jury(&invitation.open.body).ok().map(|it| it.quorum().threshold));
    (json["frozen"], json["opener_retired"]) = (false.into(), false.into());
    json
}

/// All that a certificate says, apart from its signatures.
pub fn to_json(certificate: &Certificate) -> Value {
    let mut json = without_votes(certificate);
    let votes = votes(certificate);
    if let Some(jury) = certificate.jury().ok().filter(|it| it.rule().is_some()) {
        json["clauses"] = json!(jury.clauses(&votes));
    }
    json["votes"] = json!(votes);
    json
}

pub(crate) fn without_votes(certificate: &Certificate) -> Value {
    let mut json = request_json(&certificate.open.body, &certificate.epoch, certificate.opened_ms);
    if let (Value::Object(json), Value::Object(tally)) = (&mut json, json!(certificate.tally())) {
        json.extend(tally);
        json.remove("clearance");
    }
    json
}

/// The same, with what has changed by the epoch `live`. A signer's policy reads this.
pub fn with_hindsight(certificate: &Certificate, live: &Epoch) -> Value {
    let mut json = to_json(certificate);
    json["live_epoch"] = live.number().into();
    json["frozen"] = live.config().frozen.into();
    json["clearance"] = json!(certificate.clearance(live));
    json["opener_retired"] = (!may_open(live, &certificate.open.body.opener)).into();
    for (place, cast) in votes(certificate).iter().enumerate() {
        json["votes"][place]["retired"] = (!live.decides(&cast.key)).into();
    }
    json
}
