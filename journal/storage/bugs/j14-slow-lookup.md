# J14: a dead name server, or one broken link, kept nodes unready

**Found by** testers, models that did not write the code.

## The name server

With the first of two name servers dead, a lookup takes five seconds. The one second that a node allows for connecting included the lookup, so a restarted node reached nobody, and after a power cut nothing served.

The lookup is now left to the resolver's own timeouts, and each address that it gives gets its own second. Before, a first address that dropped packets also hid the second.

`a_slow_lookup_takes_nothing_from_the_time_to_connect` in `node/transport/handshake.rs` tests the new function, so it could not run on the old code. The script that found the bug failed before and holds now.

It costs nothing while lookups are quick. While they are slow, each new connection waits for one. I did not try the clients with such a resolver.

## The link

Questions about a shard's head all went to one replica, and that one was cut from the leader. This was already cured: a follower passes the question on. The script holds on the code from before this change,
and `cuts::witnesses_catch_up_though_one_node_is_cut_from_the_leader` tests it.
