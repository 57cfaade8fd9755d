# H10: A withdrawn token's stream went on, and its held requests still ran

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** Two tokens shared a connection, as behind a proxy, and one was withdrawn. If the other had called last, the withdrawn token's inbox went on giving
payloads. If not, the innocent stream was closed. On any connection, 10,000 foundings that the throttle held ran after the token got 401.

**Cause.** A connection remembered only the token of its latest call, and closing the connection was the whole of a withdrawal. The throttle kept a request's account, and
not its token.

**Fix.** Each call keeps its own grant, and its response gives no further piece once that is withdrawn. A connection closes when every token that it has shown is
withdrawn. A held request keeps its grant, and is dropped with it.

**Test.** `withdrawals::a_withdrawn_token_loses_its_stream_and_its_neighbour_does_not` and `requests_that_were_held_back_do_not_run_once_their_token_is_withdrawn` in the
server's `front` tests. Both failed before the fix.

**Cost.** One relaxed load for each piece of a response.

**Considered.** Waking every call at a reload. It is not needed: what matters is that no byte follows, and streams are polled each second for their sign of life. An idle
`Exchange` on a shared connection keeps its place until its next request.
