"""A signer command that does what a browser and a passkey would, for `old_clients.py`."""

import base64
import json
import sys
from hashlib import sha256

from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, utils

ORIGIN = "http://localhost"
SECRET = ec.derive_private_key(7, ec.SECP256R1())

if sys.argv[1] == "public-key":
    form = serialization.Encoding.X962, serialization.PublicFormat.CompressedPoint
    key = SECRET.public_key().public_bytes(*form) + sha256(ORIGIN.encode()).digest()[:8]
    print(f"passkey:{key.hex()}")
else:
    challenge = base64.urlsafe_b64encode(sha256(sys.stdin.buffer.read()).digest()).decode()
    fields = {"type": "webauthn.get", "challenge": challenge.rstrip("="), "origin": ORIGIN}
    parts = sha256(b"localhost").digest() + bytes([5, 0, 0, 0, 0]), json.dumps(fields).encode()
    der = SECRET.sign(parts[0] + sha256(parts[1]).digest(), ec.ECDSA(hashes.SHA256()))
    r, s = utils.decode_dss_signature(der)
    print(f"{r:064x}{s:064x}01" + "".join(f"{len(it):016x}{it.hex()}" for it in parts))
