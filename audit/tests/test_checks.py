"""The checks can fail: each lie told in a true record breaks the rule that it should."""

from pathlib import Path

import pytest
from lies import (  # noqa: F401
    LIES,
    Lie,
    alarms,
    attestations,
    backups,
    core,
    fleet,
    holds,
    named_rules,
    operations,
    overloads,
    references,
    reports,
    safeguards,
    seals,
    shelves,
    stops,
    streams,
    tenants,
    thefts,
)

from quorate_audit import checks, report
from quorate_audit.checks.history import History
from quorate_audit.checks.rules import Findings, Rule
from quorate_audit.record import Record


def told(sample: str, *lies: Lie) -> set[Rule]:
    """The rules that are broken once these lies are in the sample."""
    record = Record.load(Path(__file__).with_name("samples") / f"{sample}.jsonl.xz")
    history = History(record)
    for lie in lies:
        lie(history)
    findings = Findings()
    checks.check(record, findings)
    return {rule for rule in Rule if report.verdict(findings, rule).startswith("BROKEN")}


@pytest.mark.parametrize("sample", sorted({sample for _, sample in LIES.values()}))
def test_a_true_record_breaks_nothing(sample: str) -> None:
    assert told(sample) == set()


@pytest.mark.parametrize("lie", LIES, ids=lambda lie: lie.__name__)
def test_a_lie_is_caught(lie: Lie) -> None:
    rule, sample = LIES[lie]
    assert rule in told(sample, lie)


@pytest.mark.parametrize(
    "lie", [core.outcome_is_forgotten, core.interrupted_though_no_disk_was_lost]
)
def test_a_loss_of_disks_excuses_what_the_documents_allow(lie: Lie) -> None:
    broken = told("crashes", lambda history: core.upset(history, "loss"), lie)
    assert not broken & {Rule.ITEM_KEPT, Rule.PRICE}


def test_a_lagging_page_may_keep_back_the_proof_of_a_held_approval() -> None:
    assert Rule.FEED_PROOF not in told(thefts.SAMPLE, thefts.let_pages_lag)


def test_a_loss_may_hold_references_until_their_committee_rotates() -> None:
    broken = told(references.SAMPLE, lambda it: references.hold_an_open_after_a_loss(it, 0))
    assert Rule.ON_HOLD not in broken


def test_a_stream_may_begin_with_old_news_that_it_then_corrects() -> None:
    assert Rule.VOTE_KEPT not in told("crashes", core.begin_a_stream_with_old_news)


def test_a_true_attestation_breaks_nothing() -> None:
    assert told("crashes", attestations.attest_truly) == set()


def test_a_true_watch_breaks_nothing() -> None:
    assert told("crashes", core.watch_all) == set()


def test_every_rule_has_a_lie() -> None:
    assert {rule for rule, _ in LIES.values()} == set(Rule)


def test_a_rule_that_was_never_checked_has_not_held() -> None:
    assert report.verdict(Findings(), Rule.FINAL) == "NOT CHECKED"
