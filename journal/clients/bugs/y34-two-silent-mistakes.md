# Y34: a drill that went live, and an executor that paid nothing

**Found by** a tester, a model that did not write the code.

## A drill closed proving beside the live fleet

Both fleets then took rotations, and a committee had two chains that verified. Only a sentence in the docs stood in the way.

`fleet close-proving`, `submit` and `cluster restore --close-proving` now call each node of the backup at its peer address, and refuse if that node's key answers.

| Probe | Verdict |
|---|---|
| Does anything listen there? | Stand-ins often take the old addresses |
| Ask the client port for its network | A restore replaces the authority and every token, so the operator may have neither |
| Begin the peers' TLS handshake with a throwaway key | Chosen. A node proves its key to any caller, and no stand-in has an old key |

The check is in the command line. In the service it would be a refusal that depends on the moment, while a retry of an order must get the first answer.
It does not see a fleet behind a firewall. If the backup is of a restored fleet, the order knows only the roster's nodes and not that fleet's stand-ins, which `cluster restore --close-proving` does know.

## An executor with no genesis was healthy

It left every approval alone, `--once` exited with 0, and `/healthz` passed. Failing at any committee that is left alone would let a stranger fail the executor by founding one.
Refusing to start would break a daemon that is started before its first committee is founded. So it fails only if approvals wait and it has no committee at all. One that it has paid for and whose pin is lost already counted as failing.
