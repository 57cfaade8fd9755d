"""Signers whose signatures have an envelope: passkeys, Ethereum wallets and batches."""

from __future__ import annotations

from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING, Any

from .core import call
from .errors import Invalid
from .keys import Signer, signature_by

if TYPE_CHECKING:
    from .messages import Open


class Passkey:
    """A WebAuthn credential that counts at `origin`. Its `public_key` is SPKI or a P-256 point.

    `get_assertion(challenge)` returns the authenticator data, the client data and the signature.
    """

    def __init__(
        self,
        public_key: bytes,
        origin: str,
        get_assertion: Callable[[bytes], tuple[bytes, bytes, bytes]],
    ) -> None:
        self.public_key = call("passkey_key", str, public_key=public_key.hex(), origin=origin)
        self._get_assertion = get_assertion

    def sign(self, message: bytes, /) -> bytes:
        challenge = bytes.fromhex(call("passkey_challenge", str, message=message.hex()))
        authenticator_data, client_data, signature = self._get_assertion(challenge)
        whole = call(
            "passkey_signature",
            str,
            key=self.public_key,
            message=message.hex(),
            authenticator_data=authenticator_data.hex(),
            client_data=client_data.hex(),
            signature=signature.hex(),
        )
        return bytes.fromhex(whole)


class Wallet:
    """An Ethereum account. `sign_typed_data` takes EIP-712's JSON, and returns 65 bytes."""

    def __init__(self, address: str, sign_typed_data: Callable[[dict[str, Any]], bytes]) -> None:
        self.public_key = call("key_text", str, key=f"ethereum:{address}")
        self._sign_typed_data = sign_typed_data

    def sign(self, message: bytes, /) -> bytes:
        return self.sign_about(message, None)

    def sign_about(self, message: bytes, open: Open | None, /) -> bytes:
        """`open` is the decision that the message opens or votes on, which the wallet displays."""
        act = {"message": message.hex(), "open": open}
        answer = self._sign_typed_data(call("wallet_typed_data", dict[str, Any], **act))
        whole = call("wallet_signature", str, key=self.public_key, signature=answer.hex(), **act)
        return bytes.fromhex(whole)


class Batch:
    """Has `signer` sign once, and then stands in for it on each of `messages`.

    They may be those of foundings, proposals, votes on proposals and reports.
    """

    def __init__(self, signer: Signer, messages: Iterable[bytes]) -> None:
        self.public_key = signer.public_key
        texts = [message.hex() for message in messages]
        root = signature_by(signer, bytes.fromhex(call("batch_message", str, messages=texts)))
        signatures = call("batch_signatures", list[str], messages=texts, signature=root)
        self._signatures = dict(zip(texts, signatures, strict=True))

    def sign(self, message: bytes, /) -> bytes:
        if message.hex() not in self._signatures:
            raise Invalid("the batch does not hold this message")
        return bytes.fromhex(self._signatures[message.hex()])
