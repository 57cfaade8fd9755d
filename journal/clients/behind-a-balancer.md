# Behind a load balancer or a proxy

A backup calls again until it reaches its node, `fleet trust` keeps a gateway's address, and the status judges `ca.pem` itself.

## The problems

A tester put ordinary things around a fleet.

| Surroundings | What happened | Cause |
|---|---|---|
| A TCP balancer, and a firewall before the nodes | `fleet backup` hung | It dialled the roster's addresses, and never the file's |
| The same | `fleet trust --prune` cut the client off | It wrote the roster's addresses over the balancer's |
| nginx with a plain `proxy_pass` | The console was blank | A browser sends `Origin` for a page's own modules, and nginx had changed `Host` |
| An authority that ends before its certificates | `curl` and Python refused every node, and the status said `healthy` | rustls does not look at a root's dates, and the reader dropped what it could not parse |

## A backup

It needs the files of particular nodes. The choices were weighed by reading.

| Option | Verdict |
|---|---|
| A node relays to the one that is meant | Every byte would cross two nodes, and nodes would need each other's tokens, or a bulk channel in the peer protocol |
| Ask who answers, and then use that connection | A pool may replace the connection at any time, and an HTTP balancer chooses for each request |
| The request names its node, another node answers 421, and the client connects again | Chosen. It takes about as many connections as there are nodes, for each store that is copied |

A balancer that hashes the client's address never leads elsewhere. After 32 answers from one wrong node the attempt fails, and the next prefers the nodes that have answered. That is enough where one node holds every shard.

## The cluster file

An entry's address is a gateway's if the roster's history knows the entry's key and has never had that address. `fleet trust` keeps such an address. After an order, where no history is at hand, an address that several entries share is kept.

## The console

Trusting `Sec-Fetch-Site` was the first idea, but browsers send it only over HTTPS or to loopback. The console only reads, and a page's own reads carry no `Origin`. So only its files are exempt from the check, and they hold nothing of the fleet.

## The authority

A client that refused a damaged `ca.pem` would turn a spare certificate's fault into an outage. So clients still use what they can, and the status names each part that is damaged or out of date.
