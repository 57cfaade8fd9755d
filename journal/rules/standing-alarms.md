# An alarm that stands, and a revocation that says what is left

> Alarms outlast cursors and redirects, and `key revoke` says what it left undone.

## The problem

In 0.3.0 an alarm was an event, so it reached only a watch that was there and held a good cursor. Scripts on real processes lost one in five ways. A watch started while a takeover
waited. A takeover ran while the watch was off, and its cursor expired. A restart cancelled a waiting revocation. The webhook answered 308. The watch got SIGHUP.

## Finding what stands

A proposal's lock shows every alarm that it has raised, and a watch already remembered which it had told. So no server had to change.

| Option | Verdict |
|---|---|
| List the alarming proposals at each start | One request, but it misses one that waited at the saved cursor and has ended since |
| Raise alarms again now and then, in the shard | Changes the numbers of events, which replicas compare, and repeats for every reader |
| Note the alarms that are owed, in the first look | Does nothing for a state file of 0.3.0 |
| **At each start, read each proposal that the memory holds as open** | Chosen. One request for each, eight at a time |

The page of events is read after those proposals, and an alarm that is in both is left to the page. That keeps a proposal's opening before its alarms. This is a step after the first look,
so `--count 0` saves a position and uses up no alarm.

A recovery from the history now gives the alarms of ended proposals too, so an expired cursor changes nothing that a pager hears. We added no cause for "executed": a late `waiting`
carries the present outcome in its body. `interrupted` is the one new cause. Only a watch makes it, since the restart that causes it also drops every event.

**Not done:** `rotation alarms`, the console and the metrics list only open proposals, so an interruption shows only to a watch that began before it. To list it, a shard would have to keep
an ended proposal out of its archive, by some rule for when that alarm is over.

The body's details take two reads. If they fail for five seconds the alarm goes without them, and they bypass the pins, since a chain that looks wrong is no reason for silence.

## The webhook

| Command | 308 | 302 to a login page |
|---|---|---|
| `curl -f` | Lost | Lost |
| `curl -fL` | Delivered | Lost: the POST becomes a GET, which gets 200 |
| `curl -fL --max-redirs 0` | Retried until someone reads the log | Retried |
| **`curl -L`, and the last request must be a POST that got 2xx** | Delivered | Retried |

A `--webhook` option could not be mistyped, but would bring an HTTP client, its proxies and its authorities into the binary. The guide's test now answers 500, 302 and 308 in turn.

## `key revoke`

It looked only at proposals that keep the key, on the belief that one which drops it does our work. A stolen guardian's key proposed the thief's new key in place of everybody, itself included.

| An open proposal | Is |
|---|---|
| What this command would propose | Left alone, whoever made it. The key's owner may run the command too |
| Any other by the key, or one that gives it power | Opposed, and fails the command while it is left |
| Any other that waits ahead of the revocation | Named, and fails the command. One that drops the key unmarked counts, since the thief's approvals would be paid |

**Former seats.** Someone who swaps a stolen key first and revokes it afterwards must not hear that there is nothing to do. Reading every chain is too much: the full fleet makes 288,000 links a day.
So it reads those of the signer's own committees, which are the only ones where it could sign. Such a committee is frozen only if the mark has to wait.

**Scopes.** Lists do not say that a scope cut them, but a page of events does, so the command asks for an empty one. A warning alone would leave a script with exit 0 beside a seated thief.
So it exits with 6, and a tenant who knows that the key sits nowhere else passes `--within-scope`.

A revocation that is signed and waits still exits with 0, as every signer but the last has done all that they can. It says where the key is not yet revoked.
