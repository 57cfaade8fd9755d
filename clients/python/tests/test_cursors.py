"""A watch's cursor that comes from another timeline."""

from msgspec.structs import replace


def test_it_expires_and_the_watch_misses_nothing(proxy, proxied, committee, alice):
    saved = proxied.pending().position
    [cursor] = saved.cursors
    assert cursor.hash != 0
    other = replace(cursor, hash=2 if cursor.hash == 1 else 1)
    opened = committee.open(b"on this timeline", alice, reference="rent")
    refused = []

    def note(path, answer):
        if answer.get("code") == "cursor_expired":
            refused.append(path)
        return answer

    proxy.alter = note
    watch = proxied.client.watch(replace(saved, cursors=(other,), checksum=None))
    items = (event.item for event in iter(lambda: watch.poll(30), None) if event.item)
    assert next(items).id == opened.id
    assert refused and f"hash={other.hash}" in refused[0]
