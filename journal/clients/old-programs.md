# What old programs still cost

> A node cannot tell a client of 0.3.0 from one of 0.7.0, so the fence that keeps the first from paying a thief stays.

A review listed the code that served only old programs. Its plan was to refuse clients below a minimum version, and then to delete all of it.

**That refusal cannot be built.** No client before 0.8.0 names its release. Those of 0.3.0 and 0.7.0 use the same version of tonic, and so send the same user agent, and their Python clients send the same headers.
Their reads are byte for byte the same too: between those releases, the protobuf requests gained only `revoked` in a configuration and `restore` in an order. So whatever refuses 0.3.0 also refuses 0.7.0, which must keep working.

| Code | Fate |
|---|---|
| Proofs that the feed left out for a reader that did not say `references=true` | Deleted. A client of 0.2.0 now fails to verify such a page, and pays nothing. The parameter is still accepted |
| The bench's `--no-clearances`, and the backup's allowance for nodes that cannot list their provers | Deleted. Use an old release's own commands with its nodes |
| The fence: no proof in the feed for a held approval of a committee that has revoked a key | Kept. Without it, the executor of 0.3.0 pays the thief. Refusing every unnamed client at such a committee would delete it, but would stop the executors of 0.7.0 there just when a key has been stolen. CI therefore still tests 0.3.0 beside 0.7.0 |
| The executor's hold on a key that left during a freeze, in a committee that has never revoked one | Kept, for the same reason: a client of 0.3.0 can still handle a theft that way |
| The command line's check for a key that returns after 1,000 revocations | Kept. It also spares people from signing a file that the service will refuse |
| A checksum in blanks in `owner`, and one in a comment in `profiles.toml` | Kept. The old forms must be read anyway, so a new form would add code |
