"""Verifies links, receipts and certificates by the steps in docs/signed-bytes.md."""

from . import jury, wire
from .record import Trust
from .signing import is_valid
from .wire import Json

MOST_REVOKED = 1000


def _has_quorum(epoch: Json, approvers: set[str]) -> bool:
    return bool(wire.weight(epoch, approvers) >= epoch["config"]["rotation_threshold"])


def has_old_quorum(parent: Json, approvers: set[str], proposer: str) -> bool:
    if proposer not in wire.guardians(parent):
        return _has_quorum(parent, approvers)
    needed: int = parent["config"]["safeguards"]["recovery"]["threshold"]
    return len(approvers.intersection(wire.guardians(parent))) >= needed


def approves_rotation(
    parent: Json, proposed: Json, approvers: set[str], proposer: str = ""
) -> bool:
    return (
        has_old_quorum(parent, approvers, proposer)
        and _has_quorum(proposed, approvers)
        and wire.added(parent, proposed) <= approvers
    )


def delay_ms(parent: Json, proposal: Json) -> int:
    old, new = map(wire.without_nulls, (parent["config"], proposal["next"]["config"]))
    if proposal["proposer"] in wire.guardians(parent):
        return int(old["safeguards"]["recovery"]["delay_ms"])
    only_freezes = not old["frozen"] and new == old | {"frozen": True}
    return (
        0 if only_freezes or not old.get("safeguards") else old["safeguards"]["rotation_delay_ms"]
    )


def proposal_voters(parent: Json, proposal: Json) -> set[str]:
    """Whoever can approve or reject it."""
    proposed, is_recovery = proposal["next"], proposal["proposer"] in wire.guardians(parent)
    old_side = wire.guardians(parent) if is_recovery else wire.voters(parent)
    return {*old_side, *wire.voters(proposed), *wire.added(parent, proposed)}


def rotation_is_out_of_reach(parent: Json, proposal: Json, rejecters: set[str]) -> bool:
    rest = proposal_voters(parent, proposal) - rejecters
    return not approves_rotation(parent, proposal["next"], rest, proposal["proposer"])


def vetoes_suffice(parent: Json, keys: set[str]) -> bool:
    safeguards = parent["config"].get("safeguards")
    return bool(safeguards and wire.weight(parent, keys) >= safeguards["veto_threshold"])


def is_well_signed(kind: str, request: Json) -> bool:
    """For an open, a proposal or a vote."""
    if kind == "vote":
        signed = (request[field] for field in ("subject", "epoch_hash", "id", "choice"))
        return is_valid(request["voter"], request["signature"], wire.vote_message(*signed))
    body = request["body"]
    item = wire.decision_id(body) if kind == "open" else wire.proposal_id(body)
    return is_valid(wire.author(body), request["signature"], wire.message(kind, item))


def signers(endorsements: list[Json]) -> set[str]:
    return {endorsement["key"] for endorsement in endorsements}


def link_is_valid(link: Json, parent: Json | None, trust: Trust) -> bool:
    epoch = wire.epoch_of_link(link)
    if epoch["network"] != trust.network or ("genesis" in link) != (parent is None):
        return False
    if parent is None:
        founders = link["genesis"]["founders"]
        return (
            epoch["number"] == 1
            and sorted(founder["key"] for founder in founders) == sorted(wire.holders(epoch))
            and _all_sign(founders, wire.message("found", wire.epoch_hash(epoch)))
        )
    if not _follows(epoch, parent):
        return False
    if "stop" in link:
        return _is_stop(epoch, link["stop"]["reports"], parent)
    proposal, approvals = link["rotation"]["proposal"], link["rotation"]["approvals"]
    proposer, item = proposal["body"]["proposer"], wire.proposal_id(proposal["body"])
    return (
        _carries_reports_on(epoch, parent)
        and (wire.weight(parent, {proposer}) > 0 or proposer in wire.guardians(parent))
        and is_valid(proposer, proposal["signature"], wire.message("propose", item))
        and _all_sign(approvals, wire.vote_message("proposal", epoch["parent"], item, "approve"))
        and approves_rotation(parent, epoch, signers(approvals), proposer)
        and _waited(link["rotation"], parent)
    )


def _follows(epoch: Json, parent: Json) -> bool:
    return bool(
        epoch["committee"] == parent["committee"]
        and epoch["genesis"] == wire.genesis_hash(parent)
        and epoch["number"] == parent["number"] + 1
        and epoch["parent"] == wire.epoch_hash(parent)
        and set(wire.listed(parent)) <= set(wire.listed(epoch))
    )


def _is_revoked(epoch: Json, key: str) -> bool:
    listed = wire.listed(epoch)
    return key in listed or (len(listed) == MOST_REVOKED and key not in wire.holders(epoch))


def _is_stop(epoch: Json, reports: list[Json], parent: Json) -> bool:
    old, new = map(wire.without_nulls, (parent["config"], epoch["config"]))
    blocking = sum(wire.weights(parent).values()) - old["threshold"] + 1
    needed = old.get("stop_threshold", min(blocking, old["rotation_threshold"]))
    return bool(
        (reported := new.get("reported"))
        and not old["frozen"]
        and new == old | {"frozen": True, "reported": reported}
        and not _is_revoked(parent, reported["key"])
        and sorted(each["key"] for each in reports) == sorted(set(reported["by"]))
        and signers(reports) <= {*wire.voters(parent), *jury.deciders(parent)}
        and _all_sign(reports, wire.report_message(parent, reported["key"]))
        and (
            wire.weight(parent, signers(reports)) >= needed
            or jury.could_block_every_rule(parent, signers(reports))
        )
    )


def _carries_reports_on(epoch: Json, parent: Json) -> bool:
    reported, pardon = parent["config"].get("reported"), epoch["config"].get("pardon")
    pardoned = pardon["keys"] if pardon and pardon["epoch"] == epoch["number"] else []
    if not pardoned and pardon != parent["config"].get("pardon"):
        return False
    is_settled = not reported or (
        reported["key"] in pardoned
        or _is_revoked(epoch, reported["key"])
        or all(_is_revoked(epoch, key) for key in reported["by"])
    )
    kept = epoch["config"].get("reported")
    return kept is None if is_settled else kept == reported and not pardoned


def _waited(rotation: Json, parent: Json) -> bool:
    body, wait = rotation["proposal"]["body"], rotation.get("wait")
    delay = delay_ms(parent, body)
    if not (wait and delay):
        return not (wait or delay)
    veto = wire.vote_message("proposal", wire.epoch_hash(parent), wire.proposal_id(body), "veto")
    return bool(
        rotation["activated_ms"] >= wait["approved_ms"] + delay
        and _all_sign(wait["vetoes"], veto)
        and not vetoes_suffice(parent, signers(wait["vetoes"]))
    )


def times_are_valid(chain: Json, trust: Trust) -> bool:
    """For a chain from epoch 1, all of whose links have times."""
    links, covered = chain["links"], 0
    for each in chain.get("time_receipts", []):
        message = wire.time_receipt_message(links[covered : each["last"]])
        if each["first"] != covered + 1 or not _is_receipt(each["receipt"], message, trust):
            return False
        covered = each["last"]
    return covered == len(links)


def births_are_whole(chain: Json) -> bool:
    """Whether they give each id that its proposals sign."""
    rotations = (link["rotation"] for link in chain["links"] if "rotation" in link)
    signed = {each["proposal"]["body"]["terms"].get("generation_id") for each in rotations}
    return signed <= {None, *map(wire.generation_id, chain.get("births", []))}


def chain_receipt_is_valid(chain: Json, trust: Trust) -> bool:
    last = wire.epoch_hash(wire.epoch_of_link(chain["links"][-1]))
    return _is_receipt(chain["receipt"], wire.message("epoch-receipt", last), trust)


def certificate_is_valid(certificate: Json, captured: Json, trust: Trust) -> bool:
    body, outcome = certificate["open"]["body"], certificate["outcome"]
    item, judge = wire.decision_id(body), wire.epoch_hash(captured)
    votes = {
        "approve": certificate["approvals"],
        "reject": certificate["rejections"],
        "withdraw": [certificate["withdrawal"]] if certificate.get("withdrawal") else [],
    }
    approvers, rejecters = signers(votes["approve"]), signers(votes["reject"])
    may_withdraw = {body["opener"], *wire.stoppers(captured)}
    receipt = wire.decision_receipt_message(judge, item, certificate["opened_ms"], outcome)
    if times := certificate.get("voted_ms"):
        receipt += wire.vote_times([each["key"] for cast in votes.values() for each in cast], times)
    return (
        wire.epoch_hash(certificate["epoch"]) == judge
        and body["committee"] == captured["committee"]
        and body["genesis"] == wire.genesis_hash(captured)
        and may_open(captured, body["opener"])
        and jury.fits(captured, body.get("rule"))
        and is_valid(body["opener"], certificate["open"]["signature"], wire.message("open", item))
        and all(
            _all_sign(
                cast, wire.vote_message("decision", judge, item, choice), wire.open_bytes(body)
            )
            for choice, cast in votes.items()
        )
        and outcome in jury.Jury(captured, body).outcomes(approvers, rejecters)
        and (outcome != "withdrawn" or bool(signers(votes["withdraw"]) & may_withdraw))
        and _is_receipt(certificate["receipt"], receipt, trust)
    )


def attestation_is_valid(attestation: Json, nonce: str, trust: Trust) -> bool:
    return (
        attestation["nonce"] == nonce
        and attestation["fleet"] in (trust.network, *trust.restores)
        and _is_receipt(attestation["receipt"], wire.attestation_message(attestation), trust)
    )


def page_is_valid(page: Json, query: Json, trust: Trust) -> bool:
    cut_for, token = page.get("signature", {}).get("cut_for"), query.get("token")
    if cut_for and token and cut_for != wire.bearer(query["nonce"], token):
        return False
    return "signature" in page and any(
        _is_receipt(page["signature"]["receipt"], wire.page_message(page, query, fleet), trust)
        for fleet in (trust.network, *trust.restores)
    )


def listing_is_valid(listing: Json, trust: Trust) -> bool:
    return _is_receipt(listing["receipt"], wire.listing_message(listing, trust.network), trust)


def may_open(epoch: Json, key: str) -> bool:
    return any(each["key"] == key and each["may_open"] for each in epoch["config"]["members"])


def _all_sign(endorsements: list[Json], message: bytes, opened: bytes | None = None) -> bool:
    return all(is_valid(each["key"], each["signature"], message, opened) for each in endorsements)


def _is_receipt(receipt: Json, message: bytes, trust: Trust) -> bool:
    return receipt["key"] in trust.node_keys and _all_sign([receipt], message)
