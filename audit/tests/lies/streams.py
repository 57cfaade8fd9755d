"""Lies by the feed, inbox streams, the executor, the signer and audit exports."""

from copy import deepcopy

from quorate_audit import wire
from quorate_audit.checks.feed import by_reader
from quorate_audit.checks.history import History
from quorate_audit.checks.rules import Rule
from quorate_audit.record import Call, Execution, Retention, Verdict
from quorate_audit.wire import Json

from . import breaks, done, ended


def keen_pages(history: History) -> list[Call]:
    """Those with outcomes, of the reader that follows the feed throughout."""
    readers = (pages for pages in by_reader(history, "outcomes") if pages[0].request.get("proofs"))
    return [page for page in max(readers, key=len) if page.reply["endings"]]


def notices(history: History, kind: str) -> list[Json]:
    batches = done(history, "notices")
    return [each[kind] for batch in batches for each in batch.reply["notices"] if kind in each]


def drop_notices(history: History, unwanted: Json) -> None:
    for batch in done(history, "notices"):
        batch.reply["notices"] = [each for each in batch.reply["notices"] if not unwanted(each)]


def busiest_life(history: History) -> Execution:
    killed = (life for life in history.record.executions if life.exit_code is None)
    return max(killed, key=lambda life: len(life.lines))


@breaks(Rule.FEED_ONCE)
def outcome_comes_twice(history: History) -> None:
    first, second, *_ = keen_pages(history)
    second.reply["endings"][0]["id"] = first.reply["endings"][0]["id"]


@breaks(Rule.FEED_ONCE)
def feed_runs_backwards(history: History) -> None:
    max(done(history, "outcomes"), key=lambda c: len(c.reply["endings"])).reply["endings"].reverse()


@breaks(Rule.FEED_ORDER)
def one_reader_gets_another_order(history: History) -> None:
    first, second = (page.reply["endings"][0] for page in keen_pages(history)[:2])
    first["id"], second["id"] = second["id"], first["id"]


@breaks(Rule.FEED_MISSED)
def feed_skips_an_outcome(history: History) -> None:
    keen_pages(history)[3].reply["endings"].pop()


@breaks(Rule.FEED_MISSED)
def feed_withholds_with_no_loss(history: History) -> None:
    reply = keen_pages(history)[3].reply
    reply["withheld"] = [reply["endings"].pop()]


@breaks(Rule.FEED_MISSED)
def restart_gap_hides_a_skip(history: History) -> None:
    restart = history.record.upsets[-1]
    page = next(page for page in keen_pages(history) if page.sent > restart.start)
    page.reply |= {"gap": "restart", "endings": []}


@breaks(Rule.FEED_GAP)
def power_cut_is_called_a_loss(history: History) -> None:
    next(c for c in done(history, "outcomes") if c.reply.get("gap")).reply["gap"] = "loss"


@breaks(Rule.FEED_GAP)
def gap_comes_before_the_retention(history: History) -> None:
    history.record.retentions.append(Retention(3600, 0))
    keen_pages(history)[-1].reply["gap"] = "retention"


@breaks(Rule.FEED_GAP)
def restart_is_not_told(history: History) -> None:
    for page in done(history, "outcomes"):
        page.reply["gap"] = None


@breaks(Rule.FEED_UNDONE, "backups")
def loss_is_called_a_restart(history: History) -> None:
    for page in done(history, "outcomes"):
        page.reply["gap"] = page.reply.get("gap") and "restart"


@breaks(Rule.FEED_PROOF)
def proof_is_of_another_decision(history: History) -> None:
    first, second = (page.reply["endings"][0] for page in keen_pages(history)[:2])
    first["proof"] = second["proof"]


@breaks(Rule.FEED_PROOF)
def proof_is_withheld(history: History) -> None:
    keen_pages(history)[0].reply["endings"][0]["proof"] = None


@breaks(Rule.FINAL)
def feed_has_another_outcome(history: History) -> None:
    endings = (e for page in reversed(done(history, "outcomes")) for e in page.reply["endings"])
    next(e for e in endings if e["tally"]["outcome"] == "rejected")["tally"]["outcome"] = "approved"


@breaks(Rule.STREAM)
def stream_is_a_strangers(history: History) -> None:
    for batch in done(history, "notices"):
        batch.request["keys"] = history.record.trust.node_keys[:1]


@breaks(Rule.STREAM)
def notice_has_another_payload(history: History) -> None:
    notices(history, "decision")[0]["open"]["body"]["payload"] = "00"


@breaks(Rule.STREAM)
def stream_goes_back_an_epoch(history: History) -> None:
    for batches in by_reader(history, "notices"):
        firsts = [each for batch in batches for each in batch.reply["notices"] if "epoch" in each]
        batches[-1].reply["notices"] += deepcopy(firsts[:1])


@breaks(Rule.STREAM_MISSED)
def stream_has_no_decisions(history: History) -> None:
    drop_notices(history, lambda notice: "decision" in notice)


@breaks(Rule.STREAM_MISSED)
def stream_skips_odd_epochs(history: History) -> None:
    drop_notices(history, lambda notice: "epoch" in notice and notice["epoch"]["number"] % 2)


@breaks(Rule.WHOLE_EPOCH)
def notice_mixes_two_epochs(history: History) -> None:
    first, *_, last = notices(history, "epoch")
    last["config"]["members"] = first["config"]["members"]


@breaks(Rule.EXECUTOR, "backups")
def executor_skips_an_approval(history: History) -> None:
    skipped = busiest_life(history).lines[0]["id"]
    for life in history.record.executions:
        life.lines = [line for line in life.lines if line["id"] != skipped]


@breaks(Rule.EXECUTOR, "backups")
def executor_runs_a_rejection(history: History) -> None:
    item = ended(history, "rejected")
    line = {"id": item.id, "committee": item.committee, "payload": item.body["payload"]}
    history.record.executions[0].lines = [line]


@breaks(Rule.EXECUTOR, "backups")
def executor_runs_backwards(history: History) -> None:
    busiest_life(history).lines.reverse()


@breaks(Rule.EXECUTOR, "backups")
def executor_repeats_what_it_had_saved(history: History) -> None:
    life = busiest_life(history)
    life.long_lived = False
    [each for each in history.record.executions if each.state == life.state][-1].lines = life.lines


@breaks(Rule.EXECUTOR_GAP, "backups")
def executor_goes_past_a_loss(history: History) -> None:
    history.record.executions[-1].exit_code = 0


@breaks(Rule.EXECUTOR_GAP, "backups")
def executor_stops_at_a_power_cut(history: History) -> None:
    busiest_life(history).exit_code = 6


@breaks(Rule.SIGNER)
def signer_misses_a_decision(history: History) -> None:
    history.record.verdicts.append(Verdict(0, "approve", "open"))


@breaks(Rule.SIGNER)
def signer_overrules_its_policy(history: History) -> None:
    history.record.verdicts.append(Verdict(0, "abstain", "approved"))


@breaks(Rule.EXPORT)
def export_lacks_a_decision(history: History) -> None:
    export, item = history.record.exports[0], ended(history, "approved")
    export.lines = [
        line
        for line in export.lines
        if "open" not in line or wire.decision_id(line["open"]["body"]) != item.id
    ]
