"""P1 to P3: epochs never go back, never mix, and form one chain."""

from .. import proofs, wire
from ..record import Call
from .claims import EpochClaim, ItemClaim
from .history import History, Item
from .rules import Findings, Rule

_REFUSALS_OF_THE_LATE = ("stale", "wrong_generation", "interrupted", "too_late", "past_retention")


def check(history: History, findings: Findings) -> None:
    for claim in history.epoch_claims:
        if claim.live:
            _check_fresh(history, findings, claim)
        if claim.content:
            whole = wire.without_nulls(claim.content) == history.signed.get(claim.hash or "")
            findings.expect(Rule.WHOLE_EPOCH, whole, claim.call)
        if claim.hash:
            _check_on_chain(history, findings, claim)
    winners = {}
    for call in history.record.calls:
        if call.done and call.kind == "epochs":
            _check_none_left_out(history, findings, call)
        if call.done and call.kind == "epoch":
            first = history.epoch(call.committee, 1)
            same = first and call.reply["genesis"] == wire.epoch_hash(first)
            findings.expect(Rule.ONE_CHAIN, same, call)
        if call.done and call.kind == "chain":
            numbers = [wire.epoch_of_link(link)["number"] for link in call.reply["links"]]
            asked = range(call.request["from"], call.request["from"] + len(numbers))
            findings.expect(Rule.ONE_CHAIN, numbers == list(asked), call)
            for link in call.reply["links"]:
                if "rotation" in link:
                    winners[wire.proposal_id(link["rotation"]["proposal"]["body"])] = call
    for item in history.items.values():
        if not item.is_decision:
            _check_proposal(history, findings, item, winners.get(item.id))


def _check_fresh(history: History, findings: Findings, claim: EpochClaim) -> None:
    rules = dict.fromkeys(("epoch", "attestation", "chain"), Rule.FRESH_READ)
    rules["epochs"] = Rule.FRESH_LIST
    shown, proof = history.shown_before(claim.committee, claim.call.sent)
    rule = rules.get(claim.call.kind, Rule.FRESH_VERDICT)
    findings.expect(rule, claim.number >= shown, claim.call, proof)


def _check_none_left_out(history: History, findings: Findings, call: Call) -> None:
    listed = {epoch["committee"] for epoch in call.reply["epochs"]}
    for committee in history.chains.keys() - listed:
        shown, proof = history.shown_before(committee, call.sent)
        excused = wire.shard_of(committee, history.record.trust.shards) in call.reply["unreachable"]
        on_later_page = committee > (call.reply.get("next") or committee)
        findings.expect(Rule.FRESH_LIST, not shown or excused or on_later_page, call, proof)


def _check_on_chain(history: History, findings: Findings, claim: EpochClaim) -> None:
    chain = history.chains[claim.committee]
    first, epoch = chain[claim.number], history.epoch(claim.committee, claim.number)
    holds = (
        claim.hash == first.hash
        and epoch
        and (epoch["committee"], epoch["number"]) == (claim.committee, claim.number)
    )
    if holds and claim.number > 1:
        parent = chain.get(claim.number - 1)
        holds = parent is not None and parent.hash == epoch["parent"]
    findings.expect(Rule.ONE_CHAIN, holds, claim.call, first.call)


def _is_justified(history: History, item: Item, claim: ItemClaim) -> bool:
    proposed, call = item.body["next"], claim.call
    parent, waits = history.parent(item), history.has_to_wait(item)
    approvers, rejecters, vetoers = (
        item.voted(choice, call)
        if claim.votes is None or claim.outcome != "open"
        else claim.voters(choice)
        for choice in ("approve", "reject", "veto")
    )
    passes = proofs.approves_rotation(parent, proposed, approvers, item.body["proposer"])
    fails = proofs.rotation_is_out_of_reach(parent, item.body, rejecters)
    vetoed = waits and proofs.vetoes_suffice(parent, vetoers)
    return {
        "open": claim.votes is None or not ((passes and not waits) or fails or vetoed),
        "vetoed": vetoed,
        "executed": passes,
        "rejected": fails,
        "withdrawn": item.may_have_voted(item.body["proposer"], "withdraw", call),
        "barred": passes and _may_overtake_a_revocation(history, item, call),
        "expired": history.is_due(item, "deadline_ms", call),
    }.get(claim.outcome, claim.outcome in ("stale", "interrupted"))


def _may_overtake_a_revocation(history: History, item: Item, call: Call) -> bool:
    """Whether it changes the policy while a rival, which revokes a key that it does not, waits."""
    proposed, parent = item.body["next"], history.parent(item)
    return proposed["config"].get("policy") != parent["config"].get("policy") and any(
        rival.body["next"]["parent"] == proposed["parent"]
        and set(wire.revoked(rival.body["next"])) - set(wire.revoked(proposed))
        and history.has_to_wait(rival)
        and proofs.has_old_quorum(parent, rival.voted("approve", call), rival.body["proposer"])
        for rival in history.items_of[item.committee]
        if not rival.is_decision
    )


def _check_proposal(history: History, findings: Findings, item: Item, link: Call | None) -> None:
    proposed = item.body["next"]
    on_chain = history.epoch(item.committee, proposed["number"])
    won = history.chains[item.committee][proposed["number"]].call if on_chain == proposed else None
    for claim in item.claims:
        if claim.outcome == "executed":
            findings.expect(Rule.PROPOSAL_FATE, on_chain == proposed, claim.call)
        elif claim.is_ending and not (won and history.may_be_undone(claim.call, won)):
            findings.expect(Rule.PROPOSAL_FATE, on_chain != proposed and not link, claim.call, link)
        if claim.exists:
            findings.expect(Rule.PROPOSAL_END, _is_justified(history, item, claim), claim.call)

    shown, proof = history.shown_before(item.committee, item.first_sent)
    for call in filter(lambda call: call.settled, item.submissions):
        if call.refusal == "stale":
            replaced = call.reply["details"]["live"] >= proposed["number"]
            findings.expect(Rule.PROPOSAL_FATE, replaced and on_chain != proposed, call, link)
        if shown >= proposed["number"]:
            refused = call.refusal in _REFUSALS_OF_THE_LATE
            findings.expect(Rule.STALE_REFUSED, refused, call, proof)
        reached, activation = history.shown_before(item.committee, call.sent)
        if on_chain == proposed and reached >= proposed["number"]:
            executed = call.done and call.reply["outcome"] == "executed"
            findings.expect(Rule.WINNER_RETRIED, executed, call, activation)
