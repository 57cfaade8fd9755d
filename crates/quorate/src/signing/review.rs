//! What a signer reads before signing. It is drawn from the parts that the signature binds, apart
//! from what has happened since a decision or proposal opened.

use crate::describe::{self, fields, holder, list, moment, numbered, past_holder, verb};
use crate::terminal::{escape, indent, table};
use quorate_client::guards::Hindsight;
use quorate_client::{Payment, Policies};
use quorate_protocol::fleet::{Node, Order};
use quorate_protocol::{Choice, Endorsement, Epoch, Succession, Terms};
use quorate_session::signing::{Act, Signable};

/// For items whose epochs were verified here.
pub fn review(items: &[Signable]) -> String {
    review_by(items.iter().map(|it| (it, Some(&*it.epoch))))
}

/// Each item comes with the epoch, if any, that may give it names and rules.
pub fn review_by<'a>(items: impl Iterator<Item = (&'a Signable, Option<&'a Epoch>)>) -> String {
    let parts: Vec<_> = items.map(|(item, known)| title_and_details(item, known)).collect();
    // Orders for many shards differ only in their titles, so they share their details.
    let group = |alike: &[(String, String)]| {
        alike.iter().map(|(title, _)| format!("{title}\n")).collect::<String>() + &alike[0].1
    };
    parts.chunk_by(|a, b| a.1 == b.1).map(group).collect()
}

fn title_and_details(item: &Signable, known: Option<&Epoch>) -> (String, String) {
    let epoch = &*item.epoch;
    let (committee, number) = (epoch.committee(), epoch.number());
    let times = |terms: &Terms| {
        [("submit by", moment(terms.submit_by_ms)), ("expires", moment(terms.deadline_ms))]
    };
    let shout = |choice: &Choice| verb(*choice).to_uppercase();
    let mut facts = vec![("genesis", epoch.genesis().to_string())];
    facts.extend(item.item().map(|(_, id)| ("id", id.to_string())));
    let (title, body) = match &item.act {
        Act::Report { stolen } => {
            // All are alike but for their titles, so thousands take a line each.
            let (genesis, mut body) = (
                epoch.genesis(),
                "Enough reports freeze a committee, and none can be taken back.\n".to_owned(),
            );
            let title = match known {
                Some(known) => format!(
                    "REPORT {} as stolen in {committee}, of genesis {genesis}, by the names of epoch {}",
                    describe::suspect(&(*stolen).into(), known.config()),
                    known.number()
                ),
                None => {
                    body += "WARNING: this machine has verified no epoch there, so it cannot say whose key that is. Compare the key and the genesis.\n";
                    format!(
                        "REPORT this key as stolen in genesis {genesis}, which the file calls {committee}"
                    )
                }
            };
            facts = vec![("key", stolen.to_string())];
            (title, body)
        }
        Act::Found => {
            facts.push(("network", epoch.network().to_string()));
            let policy = describe::policy(None, epoch.config(), &item.policies);
            (
                format!("FOUND {committee}"),
                format!("Epoch 1 would be:\n{}{policy}", describe::epoch(epoch)),
            )
        }
        Act::Open { terms, payload, reference, rule } => {
            facts.extend(rule.map(|name| match known {
                Some(known) => {
                    let (label, clauses) = describe::rule(name, known.config());
                    (label, format!("{clauses}, in epoch {}", known.number()))
                }
                None => ("rule", name.to_string()),
            }));
            facts.extend(reference.as_ref().map(describe::reference));
            facts.extend(times(terms));
            // An open signs no epoch, so a file's own could name any policy, and any address "Acme".
            let payment = match known {
                Some(it) => item.policies.payment(it.config(), &[], payload, *rule, None),
                None => Policies::default()
                    .payment(epoch.config(), &[], payload, *rule, None)
                    .map(|it| Payment { warning: it.warning.filter(|_| it.words.is_none()), ..it }),
            };
            (
                format!("OPEN a decision in {committee}"),
                describe::payment(payment) + &describe::payload(payload),
            )
        }
        Act::Propose { terms, next } => {
            facts.push(("new hash", next.hash().to_string()));
            facts.extend(describe::accusation(terms, epoch));
            facts.extend(times(terms));
            let also = if item.approve { " and APPROVE" } else { "" };
            let title = format!("PROPOSE{also} epoch {} of {committee}", next.number());
            let mut body = describe::rotation(epoch, next)
                + &describe::policy(Some(epoch.config()), next.config(), &item.policies)
                + &describe::wait(Succession::by_vote(epoch, next), None);
            if let Some(recovery) = epoch.config().recovery().filter(|_| item.may_be_recovery()) {
                body += &format!(
                    "If a guardian proposes it, it is a RECOVERY, and waits {}.\n",
                    describe::life(recovery.delay_ms)
                );
            }
            (title, body)
        }
        Act::VoteOnDecision { choice, open } => {
            let (opener, hindsight) = (&open.body.opener, item.hindsight.as_ref());
            // Anyone can write the file's hindsight, so it may add to what is known here, and hide none of it.
            let pinned = known.filter(|it| it.number() > epoch.number());
            let live = pinned.unwrap_or(hindsight.map_or(epoch, |it| &it.live));
            let mut warnings = hindsight.map(|it| it.warnings(epoch, opener)).unwrap_or_default();
            if let Some((pinned, told)) =
                pinned.zip(hindsight).filter(|(pinned, told)| *told.live != **pinned)
            {
                warnings += &Hindsight { live: pinned.clone().into(), ..told.clone() }
                    .warnings(epoch, opener);
            }
            facts.extend(open.body.reference.as_ref().map(describe::reference));
            facts.extend([
                ("opened by", format!("{}, {opener}", past_holder(opener, epoch, live))),
                match open.body.rule {
                    Some(name) => describe::rule(name, epoch.config()),
                    None => {
                        ("needs", format!("{} in epoch {number}", describe::quorum(epoch.config())))
                    }
                },
                ("expires", moment(open.body.terms.deadline_ms)),
            ]);
            facts.extend(item.reason.as_ref().map(|it| ("reason", describe::reason(it.as_str()))));
            let is_stop = item.stop && *choice == Choice::Withdraw;
            warnings += match choice {
                Choice::Withdraw if is_stop && open.body.reference.is_some() => {
                    "A stop is final. Unless the opener signs it, no decision can have this reference again.\n"
                }
                Choice::Withdraw => "",
                _ => "Votes are final.\n",
            };
            let deed = if is_stop { "STOP".into() } else { shout(choice) };
            let later = Vec::from_iter(pinned.into_iter().chain(hindsight.map(|it| &*it.live)));
            let payment = describe::payment(item.policies.payment_of(epoch, &later, &open.body));
            (
                format!("{deed} a decision of {committee}"),
                payment + &describe::payload(&open.body.payload) + &warnings,
            )
        }
        Act::VoteUnseen { choice, .. } => {
            facts.extend(item.reason.as_ref().map(|it| ("reason", describe::reason(it.as_str()))));
            let is_stop = item.stop && *choice == Choice::Withdraw;
            let deed = if is_stop { "STOP".into() } else { shout(choice) };
            let warning =
                "WARNING: its payload cannot be read, so go by its id alone. This is final.\n";
            (format!("{deed} a decision of {committee}"), warning.into())
        }
        Act::VoteOnProposal { choice, proposal } => {
            let (next, proposer) = (&proposal.body.next, &proposal.body.proposer);
            facts.extend([
                ("new hash", next.hash().to_string()),
                ("proposer", format!("{}, {proposer}", holder(proposer, item.epochs()))),
            ]);
            facts.extend(describe::accusation(&proposal.body.terms, epoch));
            let succession = Succession::of(epoch, &proposal.body);
            let deadline = moment(proposal.body.terms.deadline_ms);
            facts.push(match (succession.delay_ms(), item.approved_ms) {
                (Some(_), Some(approved_ms)) => ("approved", moment(approved_ms)),
                // A file does not learn of an approval that comes after it was written.
                (Some(_), None) => {
                    ("expires", format!("{deadline}, unless it has been approved since"))
                }
                (None, _) => ("expires", deadline),
            });
            let title = format!(
                "{} the proposal for epoch {} of {committee}",
                shout(choice),
                next.number()
            );
            let mut wait = describe::wait(succession, item.approved_ms);
            if *choice == Choice::Reject && succession.delay_ms().is_some() {
                wait += "A rejection is not a veto. If others approve it, only vetoes stop it.\n";
            }
            (
                title,
                describe::rotation(epoch, next)
                    + &describe::policy(Some(epoch.config()), next.config(), &item.policies)
                    + &wait,
            )
        }
        Act::Order { order: given, deadline_ms, restore } => {
            facts.extend(restore.map(|id| ("restore", id.to_string())));
            facts.extend([
                ("needs", format!("{} in epoch {number}", describe::quorum(epoch.config()))),
                ("submit by", moment(*deadline_ms)),
            ]);
            (format!("ORDER the fleet to {}", order(given)), consequences(given))
        }
    };
    let binds_no_epoch = matches!(item.act, Act::Report { .. } | Act::Open { rule: Some(_), .. });
    let body = match known.filter(|it| binds_no_epoch && it.number() < number) {
        Some(_) => {
            body + "WARNING: the file claims a later epoch, which this machine has not verified, so these names and rules \
                    may be out of date. Compare the key or the rule with `quorate committee show`.\n"
        }
        None => body,
    };
    if !item.signatures.is_empty() {
        let names =
            if matches!(item.act, Act::VoteOnDecision { .. }) { Some(epoch) } else { known };
        let named = |by: &Endorsement| holder(&by.key, names.into_iter().chain(item.next()));
        facts.push(("signed by", list(item.signatures.iter().map(named))));
    }
    (title, fields(facts) + &body)
}

/// An order on one line.
pub fn order(order: &Order) -> String {
    match order {
        Order::ChangeRoster { from_version, put, remove } => {
            let put: Vec<_> = put.iter().map(|node| node.id).collect();
            let parts = [("admit or update", &put), ("remove", remove)].into_iter();
            let parts = parts.filter(|(_, nodes)| !nodes.is_empty());
            let parts = parts.map(|(what, nodes)| format!("{what} {}", numbered("node", nodes)));
            format!("{}, from roster version {from_version}", list(parts))
        }
        Order::WriteOff { nodes } | Order::WriteOffByKey { nodes, .. } => {
            format!("write off {}", numbered("node", nodes))
        }
        Order::Rebuild { shard, lineage, replicas }
        | Order::Resume { shard, lineage, replicas, .. } => {
            format!("rebuild shard {shard} on {} (lineage {lineage})", numbered("node", replicas))
        }
        Order::Revive { .. } => format!("revive {}", numbered("node", &order.gives_up())),
        Order::AllowFatalZone { from_version, .. } => {
            format!("allow a fatal zone, in one change from roster version {from_version}")
        }
        Order::Drain { nodes, made_ms, until_ms } if until_ms <= made_ms => {
            format!("end the drain of {} at {}", numbered("node", nodes), moment(*until_ms))
        }
        Order::Drain { nodes, until_ms, .. } => {
            format!("drain {} until {}", numbered("node", nodes), moment(*until_ms))
        }
        Order::RaiseLevel { level } => format!("finish the upgrade to level {level}"),
        Order::CloseProving {} => "close proving".into(),
        Order::Intent { .. } => "agree on another order".into(),
        Order::SetShelf { from_version, shelf } => {
            let window = describe::life(shelf.window_ms);
            format!(
                "move log entries to the shelf after {window}, from roster version {from_version}"
            )
        }
        Order::SetLeadingZones { from_version, zones } if zones.is_empty() => {
            format!("let all zones lead alike, from roster version {from_version}")
        }
        Order::SetLeadingZones { from_version, zones } => {
            let zones = zones.join(", then ");
            format!("lead in {}, from roster version {from_version}", escape(&zones, |_| false))
        }
        Order::SetLimits { from_version, .. } => {
            format!("set the limits, from roster version {from_version}")
        }
        Order::SetRetention { from_version, retention_ms } => {
            let span = retention_ms.map_or("ever".into(), describe::life);
            format!("keep ended decisions for {span}, from roster version {from_version}")
        }
    }
}

fn consequences(order: &Order) -> String {
    const WRITE_OFF: &str = "This is final, and each node counts as a lost disk. Sign only if they can never run again.";
    let row = |node: &Node| {
        let text = |text: &str| escape(text, |_| false);
        [
            format!("node {}", node.id),
            format!("peers {}", text(&node.peer_address)),
            format!("clients {}", text(&node.client_address)),
            format!("zone {}", text(&node.zone)),
            node.key.to_string(),
        ]
    };
    indent(&match order {
        Order::ChangeRoster { put, .. } => table(put.iter().map(row)),
        Order::WriteOff { .. } => WRITE_OFF.into(),
        Order::WriteOffByKey { keys, .. } => {
            table(keys.iter().map(|key| ["with the key".into(), key.to_string()])) + WRITE_OFF
        }
        Order::Revive { nodes, .. } => {
            table(nodes.iter().map(row)).trim_end().to_owned()
                + "\nThe old machines are shut out, and each counts as a lost disk. Sign only if they can never run again."
        }
        Order::AllowFatalZone { .. } => "After that change, the loss of one zone may stop the fleet and lose decisions.".into(),
        Order::Drain { made_ms, until_ms, .. } if until_ms <= made_ms => "From then on they may lead, and their replicas are replaced if they stay down.".into(),
        Order::Drain { .. } => "Until then they lead nothing. If they stop, their shards do without those replicas.".into(),
        Order::Rebuild { .. } => "Committees keep every epoch. No replica of this shard is left, so its decisions are lost.".into(),
        Order::Resume { .. } => "Committees keep every epoch, and the decisions that the surviving replicas hold.".into(),
        Order::SetRetention { retention_ms: Some(_), .. } => {
            "Every node deletes what is older, with its signatures, for good.".into()
        }
        Order::SetLimits { limits, .. } => table(limits.named().into_iter().map(|(name, it)| [name.into(), it.to_string()])),
        Order::SetShelf { shelf, .. } => {
            let stores = shelf.stores.iter().map(|name| ["store".into(), name.to_string()]);
            let risk = match shelf.has_one_store {
                true => "WARNING: there is only one store. Whoever loses or empties it takes them for good.",
                false => "They are lost if both stores are.",
            };
            table(stores.chain([["key".into(), shelf.key_hash.to_string()]]))
                + "This is final. Old payloads and certificates will need the shelf and its key. "
                + risk
        }
        Order::SetLeadingZones { zones, .. } if zones.is_empty() => "Replicas and leaders spread over all nodes.".into(),
        Order::SetLeadingZones { .. } => "Replicas move to those zones. The nodes of the first lead every shard, so they must be large enough.".into(),
        Order::RaiseLevel { .. } => "This is final. No node can run the earlier release again.".into(),
        Order::CloseProving {} => "This is final. An epoch that the restore lost, and that nobody has proved, stays lost.".into(),
        Order::Intent { .. } => "No node takes this from a client.".into(),
        Order::SetRetention { .. } => "Nothing more is deleted.".into(),
    })
}
