#!/usr/bin/env bash
# Gives the cluster in $QUORATE_CLUSTER the history that browser.js looks for. Keys go in the working directory.
set -euo pipefail

for who in alice bob carol dana erin frank bob2 bot; do quorate key generate $who.key; done
ssh-keygen -q -t ed25519 -N "" -C "grace at her desk" -f grace.key
ssh-keygen -q -t ecdsa -N "" -f heidi.key

# Acts with the keys of everyone in the first argument.
as() {
  local keys=() who
  for who in $1; do keys+=(--key "$who.key"); done
  quorate "${@:2}" "${keys[@]}" --yes --json
}
id() { grep -oE '\b[0-9a-f]{80}\b' | sed -n 1p; }
propose() { as "$1" rotation propose treasury "${@:2}" | id; }
approve() { for who in $1; do as "$who" "$2" approve treasury "$3"; done; }
open() { as bot decision open treasury "$@" | id; }

as "alice bob carol bot" committee found treasury alice.pub bob.pub carol.pub --opener bot.pub --threshold 2
for n in $(seq 10 39); do as alice committee found "vault-$n" alice.pub --threshold 1; done

approve "alice bob" decision "$(open 'Pay Acme 40,000')"
added=$(propose alice --add dana=dana.pub --threshold 3)
approve "alice bob" rotation "$added"
as dana rotation consent treasury "$added"

approve bob decision "$(as bob decision open treasury 'Pay Mallory 9,000' | id)"
rekeyed=$(propose alice --rekey bob=bob2.pub)
approve "alice carol dana" rotation "$rekeyed"
as bob2 rotation consent treasury "$rekeyed"

approve "alice dana" decision "$(open 'Move 120 BTC from hot wallet 3 to cold storage')"
propose carol --weight carol=3 --approve
replaced=$(propose alice --remove carol --add erin=erin.pub)
approve "alice bob2 dana" rotation "$replaced"
as erin rotation consent treasury "$replaced"

approve erin decision "$(open 'Renew the insurance policy' --reference INV-2027-0042)"
open $'<img src=x onerror=alert(1)>\u202egnp.exe\e[2J'
open --hex 00ff10
approve "alice erin" rotation "$(propose dana --add frank=frank.pub --threshold 4 --max-life 167h)"
as bob2 rotation reject treasury "$(propose erin --rekey dana=carol.pub)"

as "grace heidi" committee found escrow grace=grace.key.pub heidi=heidi.key.pub --threshold 2

# Recovered once, and now locked, with a vetoed takeover, a waiting one, and a second recovery.
for who in notary insurer ivan judy; do quorate key generate $who.key; done
as "ivan notary insurer" committee found warden ivan.pub --threshold 1 \
  --guardian notary.pub --guardian insurer.pub --recovery-delay 100ms
recovered=$(as "notary insurer frank judy" rotation propose warden --add frank.pub --add judy.pub \
  --threshold 2 --rotation-delay 48h --recovery-delay 30d --approve | id)
quorate rotation wait warden "$recovered"
takeover() { as "frank judy" rotation propose warden --remove ivan "$@" --approve | id; }
as "ivan judy" rotation veto warden "$(takeover --threshold 1)"
as ivan rotation veto warden "$(takeover --rotation-delay none)"
as notary rotation propose warden --remove judy --approve

board=$(seq -f 'director-with-a-rather-long-name-that-takes-all-the-room-%g' 10 29)
for who in $board; do quorate key generate "$who.key"; done
# shellcheck disable=SC2046,SC2086
as "$board" committee found board $(printf '%s.pub ' $board) --threshold 11
