"""Opens one decision with the shipped Python client, and exits as the command line would."""

import sys

from quorate import Client, PrivateKey, Refused, Unknown

cluster, committee, key, payload, timeout = sys.argv[1:]
try:
    client = Client(cluster, timeout=float(timeout))
    client.committee(committee).open(payload.encode(), PrivateKey.load(key), no_reference=True)
except (Refused, Unknown) as failure:
    print(repr(failure))
    sys.exit(3 if isinstance(failure, Refused) else 6)
