#!/usr/bin/env bash
# How release 0.3.0 made `state.json` and `state.json.orders`, in an empty folder.
set -eu
export QUORATE_CLUSTER=net/cluster.toml QUORATE_HOME=home
open() { quorate decision open "$1" "$2" --approve -k "$3.key" --yes --json | jq -r .id; }
execute() { quorate executor --state state.json --once -- sh -c '! grep -q bad' || true; }

quorate cluster up --dir net --nodes 1 --shards 2
for who in alice thief; do quorate key generate $who.key; done
for name in robbed frozen failing; do
  quorate committee found $name alice.pub thief.pub --threshold 1 -k alice.key -k thief.key --yes
done
QUORATE_HOME=elsewhere quorate committee found stranger thief.pub --threshold 1 -k thief.key --yes
QUORATE_HOME=elsewhere open stranger pay thief
open robbed held thief
released=$(open robbed released thief)
skipped=$(open robbed skipped thief)
open frozen pay alice
for payload in bad next; do open failing $payload alice; done
quorate rotation propose frozen --freeze --approve -k alice.key -k thief.key --yes
quorate rotation propose robbed --remove thief --freeze --approve -k alice.key -k thief.key --yes
quorate rotation propose robbed --unfreeze --approve -k alice.key --yes
execute
quorate executor release robbed "$released" --state state.json --yes
quorate executor skip robbed "$skipped" --state state.json --yes
quorate executor status --state state.json --json > status.json
quorate cluster down --dir net
