# V7: Three reviews misled

**Found by** a model that used the product as a custody firm would.

| The review said | Cause | Fix |
|---|---|---|
| `"wei":"2` at the end of a row, for 20 ETH | A payload was broken after any character | A number or an ASCII word moves to the next row whole, unless it is longer than a row |
| `survives 2 lost keys`, though one lost member stopped every rule | With rules, only the rotation threshold was counted | It also names the rules that fewer losses can stop. A clause with `except opener` has one key less to spare |
| `1 of a clause; 1 of a clause`, in a plan | Committees are grouped without their members' names | It says `1 of 2 members`. The names follow with the seats, as they did. Committees whose clauses differ in size now fall into different groups |

**Tests.** The three in `reviews.rs` each failed before.

**Left.** By reading, the page lets the browser break a long line anywhere, also inside an amount. A number of over 71 characters is still broken on the command line.
