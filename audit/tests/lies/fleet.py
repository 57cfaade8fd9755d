"""Lies about a fleet that excuses dead nodes, and one that spans regions."""

from quorate_audit.checks.history import History
from quorate_audit.checks.rules import Rule

from . import breaks, done, refuse


@breaks(Rule.EXCUSED, "excuses")
def running_node_is_excused(history: History) -> None:
    last = history.record.excuses[-1]
    last.excused.append(min(set(range(last.nodes)) - set(last.silent)))


@breaks(Rule.EXCUSED, "excuses")
def too_many_are_excused(history: History) -> None:
    last = history.record.excuses[-1]
    last.excused = last.silent


@breaks(Rule.OUTAGE_WAITS, "excuses")
def power_cut_does_not_wait_for_a_node_past_the_excuses(history: History) -> None:
    outage = history.record.outages[0]
    read = next(call for call in done(history, "epoch") if call.sent > outage.end)
    read.sent, read.received = outage.end - 1, outage.end - 0.5


@breaks(Rule.FRESH_READ, "excuses")
def power_cut_loses_the_epochs_since_an_excuse(history: History) -> None:
    since = next(each.start for each in history.record.excuses if each.excused)
    reads = done(history, "epoch")
    after = next(call for call in reads if call.sent > history.record.outages[0].end)
    after.reply = next(call for call in reads if call.sent > since).reply


@breaks(Rule.ZONE_SPREAD, "regions")
def leading_zone_gets_most_of_a_shard(history: History) -> None:
    zones = history.record.layouts[-1].replicas[0]
    zones[:3] = [history.record.layouts[-1].leading[0]] * 3


@breaks(Rule.ZONE_LEADS, "regions")
def second_zone_leads(history: History) -> None:
    layout = history.record.layouts[-1]
    layout.leaders[0], layout.was_short_of_cpu = layout.leading[1], False


@breaks(Rule.ITEM_KEPT, "regions")
def commit_that_a_follower_found_is_lost_in_a_power_cut(history: History) -> None:
    cut = history.record.faults[-1]
    before = [call for call in done(history, "open") if call.received < cut.start]
    refuse(history.items[before[-1].item].submissions[-1], 404, "no_such_item")


@breaks(Rule.CURSOR_HASH, "regions")
def cursor_of_other_events_is_honoured(history: History) -> None:
    done(history, "events")[-1].request["hash"] ^= 1


@breaks(Rule.CURSOR_HASH, "regions")
def one_place_has_two_hashes(history: History) -> None:
    page = [call for call in done(history, "events") if call.request.get("hash")][-1]
    cursor = {name: page.request[name] for name in ("generation", "sequence", "hash")}
    page.reply |= {"events": [], "alarms": [], "cursor": cursor | {"hash": cursor["hash"] ^ 1}}
