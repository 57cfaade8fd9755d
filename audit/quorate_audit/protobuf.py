"""Translates between the HTTP API's JSON and gRPC's messages, as a node's reflection gives them."""

from collections.abc import Iterator
from typing import Any

import grpc
from google.protobuf.descriptor import FieldDescriptor
from google.protobuf.descriptor_pool import DescriptorPool
from google.protobuf.message_factory import GetMessageClass
from grpc_reflection.v1alpha.proto_reflection_descriptor_database import (
    ProtoReflectionDescriptorDatabase,
)

from . import wire
from .record import WRITES, Call
from .wire import Json

Message = Any
Field = Any

_KEY_FIELDS = (
    "key",
    "voter",
    "opener",
    "proposer",
    "revoked",
    "stolen",
    "reporter",
    "by",
    "implied_by",
    "keys",
)
_MESSAGES = ("Request", "RequestBatch", "Response", "ResponseBatch", "InboxQuery", "NoticeBatch")
_ALGORITHMS = {8: "fingerprint:", 20: "ethereum:", 32: "ed25519:", 33: "p256:", 41: "passkey:"}


class Messages:
    def __init__(
        self, address: str, authority: str | None = None, token: str | None = None
    ) -> None:
        options = [("grpc.enable_http_proxy", 0)]
        if authority and token:
            trust = grpc.ssl_channel_credentials(authority.encode())
            bearer = grpc.access_token_call_credentials(token)
            both = grpc.composite_channel_credentials(trust, bearer)
            channel = grpc.secure_channel(address, both, options)
        else:
            channel = grpc.insecure_channel(address, options)
        with channel:
            pool = DescriptorPool(ProtoReflectionDescriptorDatabase(channel))
            self._types = {
                name: GetMessageClass(pool.FindMessageTypeByName(f"quorate.v1.{name}"))
                for name in _MESSAGES
            }

    def request(self, call: Call) -> bytes:
        return self._encode("Request", _request(call))

    def batch(self, calls: list[Call]) -> bytes:
        tagged = [{"tag": tag, "request": _request(call)} for tag, call in enumerate(calls)]
        return self._encode("RequestBatch", {"requests": tagged})

    def response(self, encoded: bytes) -> Json:
        return _response(self._types["Response"].FromString(encoded))

    def responses(self, encoded: bytes) -> Iterator[Json]:
        batch: Message = self._types["ResponseBatch"].FromString(encoded)
        return map(_response, batch.responses)

    def inbox_query(self, call: Call) -> bytes:
        return self._encode("InboxQuery", call.request)

    def notices(self, encoded: bytes) -> list[Json]:
        return list(_json(self._types["NoticeBatch"].FromString(encoded))["notices"])

    def _encode(self, name: str, value: Json) -> bytes:
        kind = self._types[name]
        return kind(**_fields(kind.DESCRIPTOR, value)).SerializeToString()


def _request(call: Call) -> Json:
    if call.kind in WRITES:
        return {call.kind: call.request}
    given, named = dict(call.request or {}), {"committee": call.committee}
    topic: Json = named
    if "key" in given:
        topic = {"inbox": {name: given.pop(name) for name in ("key", "shard")}}
    match call.kind:
        case "epoch":
            return {"committee": named}
        case "attestation":
            return {"attest": given | {"committees": [call.committee]}}
        case "reports":
            return {"reports": named}
        case "epochs":
            return {"committees": given}
        case "chain" | "history":
            return {call.kind: named | {"limit": 100} | given}
        case "decision" | "proposal":
            return {"item": named | given | {"subject": call.kind, "id": call.item}}
        case "reference":
            return {"referenced": named | given}
        case "certificate":
            return {"certificate": named | given | {"id": call.item}}
        case "outcomes":
            chosen = {k: given.pop(k) for k in ("committee", "prefix", "proofs") if k in given}
            return {"outcomes": given | {"selection": chosen}}
        case "pending" | "inbox":
            return {"pending": given | {"topic": topic}}
        case _:
            after = {k: given.pop(k) for k in ("generation", "sequence", "hash") if k in given}
            return {"events": given | {"topic": topic, "after": after}}


def _response(response: Message) -> Json:
    verdict = response.WhichOneof("answer")
    [(case, answer)] = _json(getattr(response, verdict)).items()
    if verdict != "reply":
        answer = {"error": verdict, "code": case, "details": answer}
    elif case == "committee":
        hold = {"revocation": answer["revocation"]} if "revocation" in answer else {}
        answer = wire.read_of_epoch(answer["epoch"]) | wire.generation_in(answer) | hold
    elif case == "held_certificate":
        answer = answer["certificate"] | {"clearance": answer["clearance"]}
    elif case == "events":
        for event in answer["events"]:
            if "epoch_activated" in event["change"]:
                event["change"] = "epoch_activated"
    heading = {"tag": response.tag, "served_by": response.served_by}
    return heading | {"done": verdict == "reply", "answer": answer}


def _fields(descriptor: Any, value: Json) -> dict[str, Any]:  # noqa: ANN401
    fields = ((descriptor.fields_by_name[name], each) for name, each in value.items())
    return {
        field.name: [_in(field, x) for x in each] if field.is_repeated else _in(field, each)
        for field, each in fields
    }


def _in(field: Field, value: Json) -> object:
    if field.message_type:
        return _fields(field.message_type, value)
    if field.enum_type:
        return f"{field.enum_type.name}_{value}".upper()
    if field.type == FieldDescriptor.TYPE_BYTES:
        return bytes.fromhex(value.split(":")[-1])
    return value


def _json(message: Message) -> Json:
    result: Json = {}
    for field in message.DESCRIPTOR.fields:
        name, value = field.name, getattr(message, field.name)
        if field.is_repeated:
            result[name] = [_out(field, each) for each in value]
        elif not field.has_presence or message.HasField(name):
            result[name] = _out(field, value)
    if message.DESCRIPTOR.name == "Config":
        result = {name: value for name, value in result.items() if value != []}
    # JSON has no such field. A wrong one stays, so that the epoch equals none that was signed.
    if message.DESCRIPTOR.name == "Epoch" and result.get("hash") == wire.epoch_hash(result):
        del result["hash"]
    return result


def _out(field: Field, value: Message) -> Json:
    if isinstance(value, bytes):
        return (_ALGORITHMS[len(value)] if field.name in _KEY_FIELDS else "") + value.hex()
    if field.message_type:
        return _json(value)
    if field.enum_type:
        words_of_type = sum(map(str.isupper, field.enum_type.name))
        return field.enum_type.values_by_number[value].name.split("_", words_of_type)[-1].lower()
    return value
