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

At first only the command line checked, so an order that was sent by the API passed. We had thought that the service could give no refusal that depends on the moment. That was wrong: a write-off is refused while its node answers, and such a refusal can clear.
Now the node where the order enters calls the old nodes too, before its core sees the order. It does not once it holds the order, so a retry gets the first answer.
The command line keeps its own call, with the same function. A drill often runs on a network from which only the operator's machine reaches the live fleet.

Neither sees a fleet that a firewall hides from both. If the backup is of a restored fleet, the order knows only the roster's nodes and not that fleet's stand-ins, which `cluster restore --close-proving` does know.

## An executor with no genesis was healthy

It left every approval alone, `--once` exited with 0, and `/healthz` passed. Failing at any committee that is left alone would let a stranger fail the executor by founding one.
Refusing to start would break a daemon that is started before its first committee is founded. So it fails only if approvals wait and it has no committee at all. One that it has paid for and whose pin is lost already counted as failing.
