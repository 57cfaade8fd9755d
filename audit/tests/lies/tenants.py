"""Lies about scopes, quotas and limits."""

from quorate_audit import wire
from quorate_audit.checks.history import History
from quorate_audit.checks.rules import Rule
from quorate_audit.record import Call

from . import breaks, done, refuse


def calls(history: History, credential: str, kind: str, refusal: str | None = None) -> list[Call]:
    settled = (call for call in history.record.calls if call.settled and call.refusal == refusal)
    return [call for call in settled if (call.credential, call.kind) == (credential, kind)]


def metered_reads(history: History, refusal: str | None = None) -> list[Call]:
    kinds = ("epoch", "history", "outcomes")
    return [call for kind in kinds for call in calls(history, "metered", kind, refusal)]


def accept_as(call: Call, model: Call) -> None:
    call.status, call.reply = 200, model.reply


def limit(call: Call, name: str) -> None:
    refuse(call, 429, "limit_reached", name=name, limit=1, whose="")


@breaks(Rule.SCOPE, "tenants")
def writer_reads(history: History) -> None:
    accept_as(calls(history, "writer", "epoch", "forbidden")[0], done(history, "epoch")[0])


@breaks(Rule.SCOPE, "tenants")
def stranger_learns_that_a_name_is_free(history: History) -> None:
    refuse(calls(history, "founder", "epoch", "forbidden")[0], 404, "no_such_committee")


@breaks(Rule.SCOPE, "tenants")
def reader_is_forbidden_its_own(history: History) -> None:
    refuse(calls(history, "reader", "epoch")[0], 403, "forbidden")


@breaks(Rule.SCOPE, "tenants")
def name_covers_its_neighbour(history: History) -> None:
    scope = history.record.credentials[0].named["elsewhere"]["read"]
    scope[0] = scope[0].removesuffix("*")


@breaks(Rule.REFUSAL, "tenants")
def forbidden_open_takes_effect(history: History) -> None:
    item = calls(history, "writer", "open")[0].item
    for call in history.items[item].submissions:
        refuse(call, 403, "forbidden")


@breaks(Rule.SCOPED_LIST, "tenants")
def feed_shows_another_tenant(history: History) -> None:
    whole = next(call for call in calls(history, "auditor", "outcomes") if call.reply["endings"])
    accept_as(calls(history, "elsewhere", "outcomes")[0], whole)


@breaks(Rule.SCOPED_LIST, "tenants")
def list_hides_a_tenants_own(history: History) -> None:
    for call in calls(history, "reader", "epochs"):
        call.reply["epochs"] = []


@breaks(Rule.QUOTA, "tenants")
def rate_is_not_limited(history: History) -> None:
    for call in metered_reads(history, "limit_reached"):
        accept_as(call, done(history, call.kind)[0])


@breaks(Rule.QUOTA, "tenants")
def one_founding_too_many(history: History) -> None:
    accept_as(calls(history, "metered", "found", "limit_reached")[0], done(history, "found")[0])


@breaks(Rule.QUOTA, "tenants")
def quota_is_shared_between_nodes(history: History) -> None:
    crowded = metered_reads(history, "limit_reached")[0].node
    elsewhere = [call for call in metered_reads(history) if call.node != crowded]
    limit(elsewhere[-1], "requests_per_s")


@breaks(Rule.QUOTA, "tenants")
def reads_use_up_the_quota_of_proposals(history: History) -> None:
    limit(calls(history, "metered", "propose")[-1], "requests_per_s")


@breaks(Rule.NEIGHBOUR, "tenants")
def neighbour_pays_for_the_pool(history: History) -> None:
    limit(calls(history, "", "open")[-1], "decisions_per_shard")


@breaks(Rule.NEIGHBOUR, "tenants")
def honest_member_pays_for_the_rogue(history: History) -> None:
    hostile = history.record.crowdings[0].hostile
    opens = calls(history, "hog", "open")
    limit(
        next(c for c in opens if wire.author(c.request["body"]) not in hostile), "open_per_member"
    )


@breaks(Rule.NEIGHBOUR_SERVED, "tenants")
def neighbours_starve(history: History) -> None:
    end = history.record.crowdings[0].end
    [wait for wait in history.record.waits if wait.start < end][-1].happened = False


@breaks(Rule.REMOVAL, "tenants")
def removal_is_crowded_out(history: History) -> None:
    limit(calls(history, "hog", "propose")[-1], "proposals_per_member")


@breaks(Rule.REMOVAL, "tenants")
def removal_never_executes(history: History) -> None:
    for call in calls(history, "hog", "vote") + calls(history, "hog", "propose"):
        call.reply["outcome"] = "open"


@breaks(Rule.LIMIT, "tenants")
def one_proposal_too_many(history: History) -> None:
    accept_as(calls(history, "hog", "propose", "limit_reached")[0], done(history, "propose")[0])


@breaks(Rule.LIMIT, "tenants")
def member_is_refused_short_of_its_limit(history: History) -> None:
    history.record.crowdings[0].limits["open_per_member"] += 1


@breaks(Rule.LIMIT, "tenants")
def one_committee_takes_the_pool(history: History) -> None:
    history.record.crowdings[0].limits["decisions_per_shard"] //= 2
