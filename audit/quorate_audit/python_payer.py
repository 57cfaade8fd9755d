"""The payer of docs/python.md. For each payment it notes when it asked, and when it was given."""

import json
import sys
import time
from pathlib import Path

from quorate import Client

cluster, name, genesis, notes = sys.argv[1:]
client = Client(cluster)
pinned = [client.committee(name, genesis=genesis)]
with client.feed(committee=name, pinned=pinned) as feed, Path(notes).open("a") as file:
    asked = time.monotonic()
    for page in feed:
        for each in page.certificates:
            if each.outcome == "approved":
                print(json.dumps([each.id, asked, time.monotonic()]), file=file, flush=True)
        time.sleep(0.1)  # So that approvals queue behind a payment, and a freeze overtakes them.
        asked = time.monotonic()
