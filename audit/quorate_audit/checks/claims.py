"""Reduces each reply, whatever its route, to claims about epochs and about items.

An item is a decision or a proposal.
"""

from collections.abc import Iterator
from dataclasses import dataclass

from .. import wire
from ..record import NAME_PREFIX, Call
from ..wire import Json

IGNORANCE = {"interrupted": "forgotten", "past_retention": "dropped"}
"""By refusal, the claim that the service does not know the item."""
_REFUSALS_NAMING_LIVE = {
    "stale": "live",
    "wrong_parent": "live",
    "not_an_opener": "epoch",
    "wrong_rule": "epoch",
    "frozen": "epoch",
}


@dataclass(slots=True)
class EpochClaim:
    """The committee has reached this epoch. Number 0 says that it does not exist."""

    call: Call
    committee: str
    number: int
    hash: str | None = None
    content: Json = None
    live: bool = False
    """And it has gone no further."""


@dataclass(slots=True)
class ItemClaim:
    call: Call
    item: str
    outcome: str
    """As on the wire, or one of `IGNORANCE`, or `absent`."""
    judge_number: int | None = None
    judge_hash: str | None = None
    tally: Json = None
    votes: set[tuple[str, str]] | None = None
    """The key and choice of every counted approval, rejection and veto, if the reply lists them."""

    def voters(self, choice: str) -> set[str]:
        return {key for key, cast in self.votes or () if cast == choice}

    @property
    def current(self) -> bool:
        """Whether it describes the item as of the call. An event describes its past."""
        return not self.call.kind.endswith(("events", "outcomes"))

    @property
    def exists(self) -> bool:
        return self.outcome != "absent" and self.outcome not in IGNORANCE.values()

    @property
    def is_ending(self) -> bool:
        return self.exists and self.outcome != "open"


Claim = EpochClaim | ItemClaim


def claims_of(call: Call) -> Iterator[Claim]:
    if call.done:
        yield from _of_reply(call, call.reply)
    elif call.refusal:
        yield from _of_refusal(call, call.refusal, call.reply["details"])


def _of_reply(call: Call, reply: Json) -> Iterator[Claim]:
    match call.kind:
        case "epoch" | "found":
            content, live = wire.epoch_of_read(reply), call.kind == "epoch"
            yield EpochClaim(call, call.committee, reply["epoch"], reply["hash"], content, live)
        case "attestation":
            for each in reply["committees"]:
                yield EpochClaim(call, each["committee"], each["epoch"], each["hash"], live=True)
        case "epochs":
            ours = (
                epoch for epoch in reply["epochs"] if epoch["committee"].startswith(NAME_PREFIX)
            )
            yield from (_whole_epoch(call, epoch, live=True) for epoch in ours)
        case "chain":
            yield from (_whole_epoch(call, wire.epoch_of_link(link)) for link in reply["links"])
            yield EpochClaim(call, call.committee, reply["live"], live=True)
        case "open":
            yield from _of_tally(call, call.item, reply["tally"], reply["epoch_hash"])
        case "vote" if call.request["subject"] == "decision":
            yield from _of_tally(call, call.item, reply)
        case "vote" | "propose" | "proposal":
            yield from _of_proposal(call, reply)
        case "decision":
            yield from _of_decision(call, reply)
        case "certificate":
            yield from _of_certificate(call, reply)
        case "pending" | "history" | "inbox":
            for decision in reply["decisions"]:
                yield from _of_decision(call, decision)
            for proposal in reply["proposals"]:
                yield from _of_proposal(call, proposal)
        case "events" | "inbox_events":
            for event in reply["events"]:
                yield from _of_event(call, event)
        case "outcomes":
            for ending in reply["endings"] + reply.get("withheld", []):
                yield from _of_tally(call, ending["id"], ending["tally"])
        case "notices":
            for notice in reply["notices"]:
                yield from _of_notice(call, notice)


def _of_refusal(call: Call, code: str, details: Json) -> Iterator[Claim]:
    if code in _REFUSALS_NAMING_LIVE:
        yield EpochClaim(call, call.committee, details[_REFUSALS_NAMING_LIVE[code]], live=True)
    if code == "no_such_committee":
        yield EpochClaim(call, call.committee, 0, live=True)
    elif code == "decision_ended":
        yield from _of_tally(call, call.item, details["tally"])
    elif code == "proposal_ended":
        yield ItemClaim(call, call.item, details["outcome"])
    elif code in IGNORANCE:
        yield ItemClaim(call, call.item, IGNORANCE[code])
    elif call.item and (code == "no_such_item" or call.kind in ("open", "propose")):
        yield ItemClaim(call, call.item, "absent")


def _whole_epoch(call: Call, epoch: Json, live: bool = False) -> EpochClaim:
    digest = wire.epoch_hash(epoch)
    return EpochClaim(call, epoch["committee"], epoch["number"], digest, epoch, live)


def _of_tally(
    call: Call, item: str, tally: Json, judge: str | None = None, votes: Json = None
) -> Iterator[Claim]:
    yield EpochClaim(call, call.committee, tally["epoch"], judge)
    yield ItemClaim(call, item, tally["outcome"], tally["epoch"], judge, tally, votes)


def _of_decision(call: Call, view: Json) -> Iterator[Claim]:
    return _of_tally(call, view["id"], view["tally"], view["epoch_hash"], _votes(view))


def _of_certificate(call: Call, certificate: Json) -> Iterator[Claim]:
    judge = _whole_epoch(call, certificate["epoch"])
    votes = {(each["key"], "approve") for each in certificate["approvals"]}
    votes |= {(each["key"], "reject") for each in certificate["rejections"]}
    yield judge
    yield ItemClaim(call, call.item, certificate["outcome"], judge.number, judge.hash, None, votes)


def _of_proposal(call: Call, view: Json) -> Iterator[Claim]:
    proposed, outcome = view["proposal"]["body"]["next"], view["outcome"]
    parent = proposed["number"] - 1
    yield EpochClaim(call, call.committee, parent, proposed["parent"], live=outcome == "open")
    yield ItemClaim(call, view["id"], outcome, votes=_votes(view))
    if outcome == "executed":
        yield _whole_epoch(call, proposed)


def _of_event(call: Call, event: Json) -> Iterator[Claim]:
    number, digest = event["epoch"], event["epoch_hash"]
    yield EpochClaim(call, event["committee"], number, digest)
    if event["change"] != "epoch_activated":
        item = event["change"]["item"]
        yield ItemClaim(call, item["id"], item["outcome"], number, digest)


def _of_notice(call: Call, notice: Json) -> Iterator[Claim]:
    match notice:
        case {"epoch": epoch}:
            yield _whole_epoch(call, epoch)
        case {"decision": {"id": item, "epoch": number, "epoch_hash": digest}}:
            yield EpochClaim(call, call.committee, number, digest)
            yield ItemClaim(call, item, "open", number, digest)
        case {"proposal": view}:
            yield from _of_proposal(call, view)


def _votes(view: Json) -> set[tuple[str, str]]:
    return {(cast["key"], cast["choice"]) for cast in view["votes"] if cast["choice"] != "withdraw"}
